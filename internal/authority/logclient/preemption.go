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

// SetUrgent sets whether a commit that waits for a large one interrupts that. The large one then fails, and may still take effect.
func (l *Log[State]) SetUrgent(isUrgent bool) { l.isUrgent.Store(isUrgent) }

// sendWrite is Repository.WriteLog, subject to SetUrgent. A write with objects is never interrupted, since it may revoke a key.
func (l *Log[State]) sendWrite(ctx context.Context, write publication.LogWrite) (publication.LogResult, error) {
	if len(write.Commit) <= publication.UploadBatchBytes || write.NeedsLease() {
		return (*l.repository.Load()).WriteLog(ctx, write)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, preemptionInterval) {
			if l.isUrgent.Load() && l.waitingCommitCount.Load() > 0 {
				cancel(errPreempted)
			}
		}
	}()
	result, err := (*l.repository.Load()).WriteLog(ctx, write)
	if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
		err = errPreempted
	}
	return result, err
}

// acquireCommitSlot returns the error of ctx if that ends first.
func (l *Log[State]) acquireCommitSlot(ctx context.Context) error {
	l.waitingCommitCount.Add(1)
	defer l.waitingCommitCount.Add(-1)
	select {
	case l.commitSlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
