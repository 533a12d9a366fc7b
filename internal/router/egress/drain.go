package egress

import (
	"math"
	"slices"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

// changeBarrier tells when the changes that were queued at some moment have been dequeued. Later changes do not
// delay it, so route churn cannot hold a drain. All keys share its passes, one at a time.
type changeBarrier struct {
	// finishedCount counts the passes that have ended, and requiredCount those that a key waits for.
	finishedCount, requiredCount uint64
	waits                        map[model.KeyID]barrierWait
}

// barrierWait ends with pass number passCount. It applies while the key has the same probe round and rib.KeyUsage.StoreCount.
type barrierWait struct{ round, storeCount, passCount uint64 }

// HasQueuedResigns reports whether a peer that was sent the probe's key may have routes under it whose re-signs, replacements
// or withdrawals are still queued. No usable route may depend on the key. Options.KeyDrained is signalled once they are dequeued.
// For an emergency whose re-signs are sent first, only those count.
func (p *Pipeline) HasQueuedResigns(tx *rib.ReadTx, probe api.Probe) (isQueued bool) {
	storeCount := tx.GetKeyUsage(probe.Key).StoreCount
	isPrioritized := probe.Emergency && slices.Contains(p.emergencyASNs, probe.Key.ASN)
	for _, s := range p.senders {
		s.mutex.Lock()
		if s.sentKeys.containsKey(probe.Key) {
			isQueued = s.awaitChanges(probe, storeCount) || isQueued || s.awaitResigns(isPrioritized)
		}
		s.mutex.Unlock()
	}
	return isQueued
}

func (s *Sender) awaitResigns(isEmergency bool) (isQueued bool) {
	queue := &s.queue.resigned
	if isEmergency {
		queue = &s.queue.lanes[laneEmergency]
	}
	if queue.Len() > 0 && !slices.Contains(s.awaitedSets, queue) {
		s.awaitedSets = append(s.awaitedSets, queue)
	}
	return queue.Len() > 0
}

// awaitChanges reports whether a change to an advertised route has been queued since before the first call with these arguments.
func (s *Sender) awaitChanges(probe api.Probe, storeCount uint64) (isQueued bool) {
	barrier := &s.barrier
	wait := barrier.waits[probe.Key]
	if wait.round != probe.ProbeRound || wait.storeCount != storeCount {
		// A pass that is in progress lacks the latest changes.
		barrier.requiredCount = min(barrier.requiredCount+1, barrier.finishedCount+2)
		wait = barrierWait{probe.ProbeRound, storeCount, barrier.requiredCount}
		barrier.waits[probe.Key] = wait
		if barrier.requiredCount == barrier.finishedCount+1 {
			s.startBarrierPass()
			s.advanceBarrier()
		}
	}
	return barrier.finishedCount < wait.passCount
}

func (s *Sender) startBarrierPass() {
	s.copyLoggedChanges(math.MaxInt, math.MaxInt)
	s.queue.markAwaitedChanges()
}

// advanceBarrier reports whether a pass has ended.
func (s *Sender) advanceBarrier() (hasAdvanced bool) {
	barrier := &s.barrier
	for barrier.finishedCount < barrier.requiredCount && s.queue.awaitedChanges.Len() == 0 {
		hasAdvanced = true
		barrier.finishedCount++
		if barrier.finishedCount < barrier.requiredCount {
			s.startBarrierPass()
		}
	}
	return hasAdvanced
}

// signalDrainedQueues follows each dequeue.
func (s *Sender) signalDrainedQueues() {
	awaitedCount := len(s.awaitedSets) + len(s.retiredSKIs)
	s.awaitedSets = slices.DeleteFunc(s.awaitedSets, func(queue *rib.Set) bool { return queue.Len() == 0 })
	if s.queue.countLane(laneRetiredKey) == 0 {
		s.retiredSKIs = nil
	}
	if s.advanceBarrier() || len(s.awaitedSets)+len(s.retiredSKIs) < awaitedCount {
		notify.Send(s.pipeline.options.KeyDrained)
	}
}
