package logclient

import (
	"context"
	"errors"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// preemptionInterval is how long a large commit can keep an emergency's commit waiting.
const preemptionInterval = 2 * time.Second

var errPreempted = errors.New("the upload of a large commit was interrupted for the commit of an emergency")

// CommitUrgently is Commit. While it waits for a large commit and isUrgent returns true, it interrupts that one,
// which then fails and may still take effect.
func (l *Log[State]) CommitUrgently(
	ctx context.Context, isUrgent func() bool, buildChange func(View[State]) (Change[State], error),
) (Result[State], error) {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	go func() {
		for clock.Sleep(waiting, preemptionInterval/2) { // A second large commit may be waiting ahead of this one.
			if cancel := l.cancelUpload.Load(); cancel != nil && isUrgent() && waiting.Err() == nil {
				(*cancel)(errPreempted)
			}
		}
	}()
	return l.Commit(ctx, func(view View[State]) (Change[State], error) {
		stopWaiting()
		return buildChange(view)
	})
}

// sendWrite is Repository.WriteLog, subject to CommitUrgently. A write with objects is never interrupted, since it may revoke a key.
func (l *Log[State]) sendWrite(ctx context.Context, write publication.LogWrite) (publication.LogResult, error) {
	if len(write.Commit) <= publication.UploadBatchBytes || write.NeedsLease() {
		return (*l.repository.Load()).WriteLog(ctx, write)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	l.cancelUpload.Store(&cancel)
	defer l.cancelUpload.Store(nil)
	result, err := (*l.repository.Load()).WriteLog(ctx, write)
	if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
		err = errPreempted
	}
	return result, err
}
