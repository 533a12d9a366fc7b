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
		queue := &s.resignedOnce
		if isEmergency {
			queue = &s.emergency
		}
		isQueued := queue.Len() > 0 && s.sentKeys[id]
		if isQueued && !slices.Contains(s.awaitedQueues, queue) {
			s.awaitedQueues = append(s.awaitedQueues, queue)
		}
		return isQueued
	})
}

// signalDrainedQueues follows each dequeue.
func (s *Sender) signalDrainedQueues() {
	awaitedCount := len(s.awaitedQueues) + len(s.retiredSKIs)
	s.awaitedQueues = slices.DeleteFunc(s.awaitedQueues, func(queue *rib.Set) bool { return queue.Len() == 0 })
	if s.underRetiredKey.Len() == 0 {
		s.retiredSKIs = nil
	}
	if len(s.awaitedQueues)+len(s.retiredSKIs) < awaitedCount {
		notify.Send(s.pipeline.options.KeyDrained)
	}
}
