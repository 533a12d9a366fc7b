package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// HasQueuedResigns reports whether received re-signs are still queued for a peer that was sent the
// key. If so, Options.KeyDrained is signalled once that peer's are dequeued. With isEmergency, only
// the re-signs that are sent first count.
func (p *Pipeline) HasQueuedResigns(_ *rib.ReadTx, id model.KeyID, isEmergency bool) bool {
	return slices.ContainsFunc(p.senders, func(s *Sender) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		queue := &s.queue.resigned
		if isEmergency {
			queue = &s.queue.lanes[laneEmergency]
		}
		isQueued := queue.Len() > 0 && s.sentKeys[id]
		if isQueued && !slices.Contains(s.awaitedSets, queue) {
			s.awaitedSets = append(s.awaitedSets, queue)
		}
		return isQueued
	})
}

// signalDrainedQueues follows each dequeue.
func (s *Sender) signalDrainedQueues() {
	awaitedCount := len(s.awaitedSets) + len(s.retiredSKIs)
	s.awaitedSets = slices.DeleteFunc(s.awaitedSets, func(queue *rib.Set) bool { return queue.Len() == 0 })
	if s.queue.countLane(laneRetiredKey) == 0 {
		s.retiredSKIs = nil
	}
	if len(s.awaitedSets)+len(s.retiredSKIs) < awaitedCount {
		notify.Send(s.pipeline.options.KeyDrained)
	}
}
