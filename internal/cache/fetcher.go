package cache

import (
	"context"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pace"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// Emergencies start expeditedReadCount reads early, and then one per expeditedReadInterval.
const (
	expeditedReadCount    = 16
	expeditedReadInterval = time.Second
)

// repository is the part of rrdp.Client that a cache uses.
type repository interface {
	Sync(context.Context) (*rrdp.Update, error)
	WaitForChange(ctx context.Context, after model.Position) error
	RequestSnapshot()
	AllowRecentRead()
}

// fetcher decides when the repository is read, and passes each read to the publisher.
type fetcher struct {
	repository    repository
	publisher     *publisher
	cycle         time.Duration
	readRequested chan struct{}
	readFailed    chan struct{}
	// isRenewalRequested means that a quorum must confirm the next read.
	isRenewalRequested atomic.Bool
	pacer              *pace.Pacer
	// checkReplicaList, if set, receives each update.
	checkReplicaList func(*rrdp.Update)

	refetch refetchPolicy

	readCount, failureCount atomic.Uint64
}

func newFetcher(source repository, output *publisher, cycle time.Duration) *fetcher {
	return &fetcher{repository: source, publisher: output, cycle: cycle, readRequested: make(chan struct{}, 1),
		pacer: pace.NewPacer(expeditedReadCount, expeditedReadInterval), readFailed: make(chan struct{}, 1)}
}

// requestRead makes a read start after this call, subject to the rate limit. It does not block.
func (f *fetcher) requestRead() {
	f.isRenewalRequested.Store(true)
	notify.Send(f.readRequested)
}

// requestChanges is requestRead for changes that a replica has announced.
func (f *fetcher) requestChanges() { notify.Send(f.readRequested) }

// expediteRead exempts the next requested read from the ordinary rate limit, unless the served data has position.
func (f *fetcher) expediteRead(position model.Position) {
	if data := f.publisher.server.GetData(); data != nil && data.Attestation.Position.Compare(position) < 0 {
		f.pacer.Expedite()
	}
}

// runReads reads once per cycle, on a schedule that neither slow nor requested reads shift.
func (f *fetcher) runReads(ctx context.Context) {
	schedule := time.NewTicker(f.cycle)
	limiter := rtr.NewRefreshLimiter(f.cycle)
	defer schedule.Stop()
	for f.retryUntilSuccess(ctx, f.readRepository) {
		select {
		case <-ctx.Done():
		case <-schedule.C:
			f.isRenewalRequested.Store(true)
		case <-f.readRequested:
			reservation := limiter.Reserve()
			if isShortened := f.pacer.Pause(ctx, reservation.Delay()); isShortened {
				reservation.Cancel()
			}
		}
	}
}

// retryUntilSuccess reports false if ctx ends first. The delay between attempts is at most 0.1 cycle.
func (f *fetcher) retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) bool {
	backOff := retry.NewBackOff(min(model.Cycle(f.cycle).PollInterval(), 5*time.Second))
	for delay := time.Duration(0); clock.Sleep(ctx, delay); delay = backOff.NextBackOff() {
		if attempt(ctx) == nil {
			return true
		}
	}
	return false
}

func (f *fetcher) readRepository(ctx context.Context) error {
	select {
	case <-f.readRequested: // This read starts after the request.
	default:
	}
	if !f.isRenewalRequested.Swap(false) && f.readCount.Load() > 0 {
		f.repository.AllowRecentRead()
	}
	err := f.fetchAndPublish(ctx)
	if err == nil {
		f.readCount.Add(1)
		f.publisher.alarms.Clear(alarmReadFailed)
	} else if ctx.Err() == nil {
		f.isRenewalRequested.Store(true)
		f.failureCount.Add(1)
		notify.Send(f.readFailed)
		f.publisher.alarms.Raise(alarmReadFailed, daemon.SeverityWarning, err.Error())
	}
	return err
}

func (f *fetcher) fetchAndPublish(ctx context.Context) error {
	update, err := f.repository.Sync(ctx)
	if err != nil {
		return err
	}
	if f.checkReplicaList != nil {
		f.checkReplicaList(update)
	}
	f.publisher.alarms.CheckClock(time.Now().Add(update.ClockOffset).Round(0))
	err = f.publisher.applyUpdate(update)
	if result, _ := f.publisher.getResult(); f.refetch.shouldRefetch(result.Problems, time.Now(), f.cycle) {
		f.repository.RequestSnapshot()
		f.requestRead()
	}
	return err
}

// runLongPoll requests a read whenever the repository has advanced beyond the served position.
func (f *fetcher) runLongPoll(ctx context.Context) {
	data := f.publisher.waitForData(ctx, func(*rtr.Data) bool { return true })
	for data != nil {
		position := data.Attestation.Position
		if f.retryUntilSuccess(ctx, func(ctx context.Context) error { return f.repository.WaitForChange(ctx, position) }) {
			f.requestChanges()
		}
		data = f.publisher.waitForData(ctx, func(data *rtr.Data) bool { return data.Attestation.Position != position })
	}
}
