package egress

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file measures how far a peer is behind the table, so that the audit can tell a late UPDATE from one without a cause.
// The peer's acknowledgement of a marker covers the queue, the network and its own input.

const (
	// backlogInterval is the least time between two measurements, and the interval at which an unfinished one is reported.
	backlogInterval = 2 * time.Second
	// minReportedBacklog is below the audit's shortest settle time.
	minReportedBacklog = 3 * backlogInterval
	// backlogPollInterval is how often a measurement checks the queue.
	backlogPollInterval = 100 * time.Millisecond
)

// backlogState is guarded like the queues of its Sender.
type backlogState struct {
	// queued is nil unless measureBacklog runs.
	queued chan struct{}
	// queuedAt is the time of the first change that no measurement covers, or zero.
	queuedAt time.Time
	// hasSigningChange means that the queued re-signs add or remove the router's signature.
	hasSigningChange bool
}

// noteChange starts a measurement that covers whatever the current transaction queues. getTime returns the time of its records.
func (b *backlogState) noteChange(getTime func() time.Time) {
	if b.queued != nil && b.queuedAt.IsZero() {
		b.queuedAt = getTime()
		notify.Send(b.queued)
	}
}

// measureBacklog writes transition.KindBacklog records until ctx ends.
func (s *Sender) measureBacklog(ctx context.Context) {
	state := &s.backlog
	for ctx.Err() == nil {
		select {
		case <-state.queued:
		case <-ctx.Done():
			return
		}
		var queuedAt time.Time
		s.accessState(func(*rib.ReadTx) { queuedAt = state.queuedAt })
		clock.Sleep(ctx, time.Until(queuedAt.Add(backlogInterval)))
		consumed := make(chan struct{})
		go func() {
			defer close(consumed)
			s.waitQueueConsumed(ctx)
		}()
		for isWaiting := true; isWaiting; {
			select {
			case <-consumed:
				isWaiting = false
			case <-time.After(backlogInterval):
			}
			if time.Since(queuedAt) >= minReportedBacklog {
				isPending := isWaiting || s.session.Err() != nil
				s.recordEvent(transition.KindBacklog, transition.Event{QueuedAt: queuedAt, Pending: isPending})
			}
		}
	}
}

// waitQueueConsumed returns when the peer has consumed the changes that are queued now, or ctx has ended.
func (s *Sender) waitQueueConsumed(ctx context.Context) {
	waitUntil := func(condition func() bool) {
		for isMet := false; ; {
			if s.accessState(func(*rib.ReadTx) { isMet = condition() }); isMet || !clock.Sleep(ctx, backlogPollInterval) {
				return
			}
		}
	}
	var logSequence uint64
	s.accessState(func(*rib.ReadTx) { logSequence, s.backlog.queuedAt = s.pipeline.log.sequence, time.Time{} })
	waitUntil(func() bool { return s.logReader.sequence >= logSequence })
	s.accessState(func(*rib.ReadTx) {
		s.queue.markMeasuredChanges(s.backlog.hasSigningChange)
		s.backlog.hasSigningChange = false
	})
	waitUntil(func() bool { return s.queue.measuredChanges.Len() == 0 })
	_ = s.WaitOutputConsumed(ctx) // The caller checks the session.
}

// recordEvent adds a record about the peer to the transition log, if there is one. It starts a transaction.
func (s *Sender) recordEvent(kind transition.Kind, event transition.Event) {
	if record := s.pipeline.options.RecordEvent; record != nil {
		event.Peer = s.source.Name()
		s.table.Update(transition.CauseUpdate, func(tx *rib.Tx) { record(tx, kind, event) })
	}
}
