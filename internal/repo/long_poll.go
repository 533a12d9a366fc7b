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

// readAfterLongPoll is readConfirmed once hasNews accepts a state, or wait has passed. It ends early on a replica
// that has lost its quorum, so that the client moves to another.
func (r *replica) readAfterLongPoll(ctx context.Context, wait time.Duration, hasNews func(*state) bool) (*replicaView, error) {
	return r.readAfterWatch(ctx, wait, hasNews, watchNothing)
}

func watchNothing() <-chan struct{} { return nil }

// readLaterState is readAfterLongPoll for a hasNews that, within epoch, accepts only a state that is ahead of the client.
// That needs no confirmation: every applied state is committed, and the client polls again.
func (r *replica) readLaterState(ctx context.Context, wait time.Duration, epoch uint64, hasNews func(*state) bool) (*replicaView, error) {
	view, isConfirmed, err := r.waitForNews(ctx, wait, hasNews, watchNothing)
	if isConfirmed || err != nil || wait > 0 && hasLeader(view) && view.state.Position.Epoch == epoch && view.state.hasLedger() {
		return view, err
	}
	return r.readConfirmed(ctx)
}

// readAfterWatch is readAfterLongPoll for a hasNews that also depends on something outside the state, whose changes watch reports.
func (r *replica) readAfterWatch(
	ctx context.Context, wait time.Duration, hasNews func(*state) bool, watch func() <-chan struct{},
) (*replicaView, error) {
	if view, isConfirmed, err := r.waitForNews(ctx, wait, hasNews, watch); isConfirmed || err != nil {
		return view, err
	}
	return r.readConfirmed(ctx)
}

// waitForNews returns a confirmed view once wait has passed. Any other view has news or no leader, unless wait is 0.
func (r *replica) waitForNews(
	ctx context.Context, wait time.Duration, hasNews func(*state) bool, watch func() <-chan struct{},
) (view *replicaView, isConfirmed bool, err error) {
	changed := watch()
	timeout := time.NewTimer(min(wait, rrdp.MaxWait))
	defer timeout.Stop()
	read := &sharedRead{}
	for view = r.view.Load(); wait > 0 && hasLeader(view) && !hasNews(view.state); view = r.view.Load() {
		select {
		case <-view.replaced:
		case <-changed:
			changed = watch()
		case <-timeout.C:
			read = r.joinSharedRead()
		case <-read.done:
			return read.view, true, read.err
		case <-ctx.Done():
			return nil, false, r.explainUnavailability()
		}
	}
	return view, false, nil
}
