package repo

import (
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// The long-polls that time out and the leases that are renewed within one cycle divided by sharedReadsPerCycle share a confirmed read.
// A round of heartbeats for each would be most of an idle leader's work. The delay is an eighth of a client's hedge delay.
const (
	sharedReadsPerCycle = 120
	maxSharedReadDelay  = 375 * time.Millisecond
)

// sharedRead is one call of readConfirmed. done closes once view and err are set.
type sharedRead struct {
	done chan struct{}
	view *replicaView
	err  error
}

// readScheduler holds the sharedRead that has not started yet, if any.
type readScheduler struct {
	mutex sync.Mutex
	next  *sharedRead
}

// joinSharedRead returns a read that starts after this call.
func (r *replica) joinSharedRead() *sharedRead {
	scheduler := &r.sharedReads
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if scheduler.next == nil {
		read := &sharedRead{done: make(chan struct{})}
		scheduler.next = read
		time.AfterFunc(min(time.Duration(r.cycle)/sharedReadsPerCycle, maxSharedReadDelay), func() {
			scheduler.mutex.Lock()
			scheduler.next = nil
			scheduler.mutex.Unlock()
			read.view, read.err = r.readConfirmed(context.Background()) // It has a timeout.
			close(read.done)
		})
	}
	return scheduler.next
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, rrdp.MaxWait.Seconds()) * float64(time.Second))
}

// longPoll describes what a request waits for.
type longPoll struct {
	wait    time.Duration
	hasNews func(*state) bool
	// member, if set, is the only network whose publisher and ledger entries hasNews reads.
	member *uint32
	// watchOther, if set, reports the changes of something outside the state that hasNews reads.
	watchOther func() <-chan struct{}
}

// readAfterLongPoll is readConfirmed once poll has news, or its wait has passed. It ends early on a replica
// that has lost its quorum, so that the client moves to another.
func (r *replica) readAfterLongPoll(ctx context.Context, poll longPoll) (*replicaView, error) {
	if view, isConfirmed, err := r.waitForNews(ctx, poll); isConfirmed || err != nil {
		return view, err
	}
	return r.readConfirmed(ctx)
}

// readLaterState is readAfterLongPoll for a hasNews that, within epoch, accepts only a state that is ahead of the client.
// That needs no confirmation: every applied state is committed, and the client polls again.
func (r *replica) readLaterState(ctx context.Context, epoch uint64, poll longPoll) (*replicaView, error) {
	view, isConfirmed, err := r.waitForNews(ctx, poll)
	if isConfirmed || err != nil || poll.wait > 0 && hasLeader(view) && view.state.Position.Epoch == epoch && view.state.hasLedger() {
		return view, err
	}
	return r.readConfirmed(ctx)
}

// waitForNews returns a confirmed view once poll.wait has passed. Any other view has news or no leader, unless poll.wait is 0.
func (r *replica) waitForNews(ctx context.Context, poll longPoll) (view *replicaView, isConfirmed bool, err error) {
	if poll.wait <= 0 {
		return r.view.Load(), false, nil
	}
	timeout := time.NewTimer(min(poll.wait, rrdp.MaxWait))
	defer timeout.Stop()
	for read := (&sharedRead{}); ; {
		var stateChanged, otherChanged <-chan struct{}
		if poll.member != nil {
			stateChanged = r.memberSignals.watchMember(*poll.member)
		}
		if poll.watchOther != nil {
			otherChanged = poll.watchOther()
		}
		if view = r.view.Load(); !hasLeader(view) || poll.hasNews(view.state) {
			return view, false, nil
		} else if poll.member == nil {
			stateChanged = view.replaced
		}
		select {
		case <-stateChanged:
		case <-otherChanged:
		case <-timeout.C:
			read = r.joinSharedRead()
		case <-read.done:
			return read.view, true, read.err
		case <-ctx.Done():
			return nil, false, r.explainUnavailability()
		}
	}
}
