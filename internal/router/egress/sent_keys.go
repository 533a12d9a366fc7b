package egress

import (
	"context"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file tracks under which keys each peer has been sent routes, and whether it has consumed them.

// confirmationDelay is how long a sender leaves output unconfirmed unless a drain asks. A peer that
// fails later holds no drain because of that output.
const confirmationDelay = 5 * time.Second

// sendRounds numbers the intervals between the confirmations of all senders.
type sendRounds struct {
	// endedCount is one less than the current round.
	endedCount atomic.Uint64
	// removedSenders holds the keys of ended sessions, as sentKeys.rounds does. The table's lock guards it.
	removedSenders map[model.KeyID]uint64
}

// sentKeys is guarded like the queues of its Sender.
type sentKeys struct {
	// rounds holds the last round in which a route under each key was dequeued.
	rounds                   map[model.KeyID]uint64
	lastRound, consumedRound uint64
	// sent wakes confirmOutput, and requested ends its delay. isAwaited asks it to signal Options.KeyDrained.
	sent, requested chan struct{}
	isAwaited       bool
}

func newSentKeys() sentKeys {
	return sentKeys{rounds: map[model.KeyID]uint64{}, sent: make(chan struct{}, 1), requested: make(chan struct{}, 1)}
}

func (k *sentKeys) containsKey(id model.KeyID) bool { return k.rounds[id] != 0 }

func (s *Sender) recordSentKey(id model.KeyID) {
	keys, round := &s.sentKeys, s.pipeline.sendRounds.endedCount.Load()+1
	keys.rounds[id] = round
	if keys.lastRound <= keys.consumedRound {
		notify.Send(keys.sent)
	}
	keys.lastRound = round
}

// HasSentKey reports whether the session has carried a route under a key that is still in the view.
func (s *Sender) HasSentKey(id model.KeyID) (hasSent bool) {
	s.accessState(func(*rib.ReadTx) { hasSent = s.sentKeys.containsKey(id) })
	return hasSent
}

// confirmOutput advances sentKeys.consumedRound until ctx ends.
func (s *Sender) confirmOutput(ctx context.Context) {
	keys := &s.sentKeys
	for {
		select {
		case <-keys.sent:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(confirmationDelay):
		case <-keys.requested:
		case <-ctx.Done():
		}
		// A route with this round is dequeued under the sender's lock, so it precedes the wait.
		round := s.pipeline.sendRounds.endedCount.Add(1)
		if s.WaitOutputConsumed(ctx) != nil {
			return
		}
		s.accessState(func(*rib.ReadTx) {
			keys.consumedRound = round
			if keys.lastRound > round {
				notify.Send(keys.sent)
			}
			if keys.isAwaited {
				keys.isAwaited = false
				notify.Send(s.pipeline.options.KeyDrained)
			}
		})
	}
}

// CheckKeyOutput returns the last round in which any session was sent a route under the key, or 0. Once that output is consumed,
// any further route has a later round. Options.KeyDrained is signalled when hasUnconsumedOutput may have become false.
func (p *Pipeline) CheckKeyOutput(_ *rib.ReadTx, id model.KeyID) (lastRound uint64, hasUnconsumedOutput bool) {
	lastRound = p.sendRounds.removedSenders[id]
	for _, s := range p.senders {
		s.mutex.Lock()
		keys := &s.sentKeys
		round := keys.rounds[id]
		lastRound = max(lastRound, round)
		if round > keys.consumedRound {
			hasUnconsumedOutput, keys.isAwaited = true, true
			notify.Send(keys.requested)
		}
		s.mutex.Unlock()
	}
	return lastRound, hasUnconsumedOutput
}

func (r *sendRounds) removeSender(sender *Sender) {
	r.endedCount.Add(1)
	if r.removedSenders == nil {
		r.removedSenders = map[model.KeyID]uint64{}
	}
	for id, round := range sender.sentKeys.rounds {
		r.removedSenders[id] = max(r.removedSenders[id], round)
	}
}

// ForgetKeys makes Sender.HasSentKey false for keys that have left the view.
func (p *Pipeline) ForgetKeys(_ *rib.Tx, ids []model.KeyID) {
	for _, id := range ids {
		delete(p.sendRounds.removedSenders, id)
		for _, sender := range p.senders {
			delete(sender.sentKeys.rounds, id)
			delete(sender.barrier.waits, id)
		}
	}
}
