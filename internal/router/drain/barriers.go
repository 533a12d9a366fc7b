package drain

import (
	"context"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
)

// Session is one BGP session. Values are comparable. Its barriers end at the latest with the session.
type Session interface {
	// HasSentKey reports whether a route with the key may have been sent.
	HasSentKey(model.KeyID) bool
	// WaitInputConsumed returns when the input received so far is in the table.
	WaitInputConsumed(context.Context) error
	// WaitOutputConsumed returns when the peer has consumed every route dequeued so far.
	WaitOutputConsumed(context.Context) error
	// ProbePeer returns when the peer has consumed a new message, which an idle session would not send otherwise.
	ProbePeer(context.Context) error
}

// barrier runs one wait at a time, which serves every key that was drained before it started.
type barrier struct {
	passedRound atomic.Uint64
	isRunning   atomic.Bool
}

type sessionBarriers struct{ input, output barrier }

// barriers holds the barriers of all sessions. A round is one call of AnswerProbes.
type barriers struct {
	progressed chan<- struct{}
	round      uint64
	sessions   map[Session]*sessionBarriers
	group      sync.WaitGroup
}

func (b *barriers) beginRound(sessions []Session) {
	previous := b.sessions
	b.round++
	b.sessions = make(map[Session]*sessionBarriers, len(sessions))
	for _, session := range sessions {
		state := previous[session]
		if state == nil {
			state = &sessionBarriers{}
		}
		b.sessions[session] = state
	}
}

// checkInputPassed reports whether the input barriers have passed since round, and starts the missing ones.
func (b *barriers) checkInputPassed(ctx context.Context, round uint64) bool {
	hasPassed := true
	for session, state := range b.sessions {
		if state.input.passedRound.Load() < round {
			hasPassed = false
			b.startBarrier(ctx, &state.input, session.WaitInputConsumed)
		}
	}
	return hasPassed
}

// checkOutputPassed is checkInputPassed for the output of the sessions that were sent key.
func (b *barriers) checkOutputPassed(ctx context.Context, key model.KeyID, round uint64) bool {
	hasPassed := true
	for session, state := range b.sessions {
		if state.output.passedRound.Load() < round && session.HasSentKey(key) {
			hasPassed = false
			b.startBarrier(ctx, &state.output, session.WaitOutputConsumed)
		}
	}
	return hasPassed
}

func (b *barriers) startBarrier(ctx context.Context, state *barrier, wait func(context.Context) error) {
	if state.isRunning.Swap(true) {
		return
	}
	round := b.round
	b.group.Go(func() {
		err := wait(ctx)
		if err == nil {
			state.passedRound.Store(round)
			defer notify.Send(b.progressed)
		}
		state.isRunning.Store(false)
	})
}
