package cache

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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

// While keys drain, a change is read at most once per pushIntervalPerProbe for each of them. Every read costs the cache
// and its routers work on all keys, and every rollover publishes twice. Emergencies and routers' requests are exempt.
const (
	pushIntervalPerProbe = 5 * time.Millisecond
	maxPushInterval      = 8 * time.Second
	// The keys of a federation-wide emergency are published before any drains. So after pushBurstCount changes in
	// a row, one is also read at most once per pushIntervalPerKey for each key.
	pushBurstCount     = 4
	pushIntervalPerKey = 400 * time.Microsecond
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

	pushLimiter *rate.Limiter
	probeCount  atomic.Int64
	// emergencyPosition is the latest argument of expediteRead, or nil. pushPolicyChanged follows a change of it or of probeCount.
	emergencyPosition atomic.Pointer[model.Position]
	pushPolicyChanged chan struct{}

	readCount, failureCount atomic.Uint64
}

func newFetcher(source repository, output *publisher, cycle time.Duration) *fetcher {
	return &fetcher{repository: source, publisher: output, cycle: cycle, readRequested: make(chan struct{}, 1),
		pacer: pace.NewPacer(expeditedReadCount, expeditedReadInterval), pushPolicyChanged: make(chan struct{}, 1),
		readFailed: make(chan struct{}, 1), pushLimiter: rate.NewLimiter(1, pushBurstCount)}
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
		f.emergencyPosition.Store(&position)
		notify.Send(f.pushPolicyChanged)
	}
}

func (f *fetcher) setProbeCount(count int) {
	f.probeCount.Store(int64(count))
	notify.Send(f.pushPolicyChanged)
}

// waitForPushInterval returns when a change after served, which has been served since servedAt, is due to be read.
func (f *fetcher) waitForPushInterval(ctx context.Context, served *rtr.Data, servedAt time.Time) {
	maxInterval := min(maxPushInterval, model.Cycle(f.cycle).PollInterval())
	keyInterval := min(time.Duration(len(served.Keys))*pushIntervalPerKey, maxInterval)
	f.pushLimiter.SetLimit(rate.Every(max(keyInterval, pushIntervalPerKey)))
	reservation := f.pushLimiter.Reserve()
	for ctx.Err() == nil {
		interval := min(time.Duration(f.probeCount.Load())*pushIntervalPerProbe, maxInterval)
		delay := max(time.Until(servedAt.Add(interval)), reservation.Delay())
		if delay <= 0 {
			return
		}
		if awaited := f.emergencyPosition.Load(); awaited != nil && awaited.Compare(served.Attestation.Position) > 0 {
			reservation.Cancel()
			return
		}
		select {
		case <-ctx.Done():
		case <-f.pushPolicyChanged:
		case <-time.After(delay):
		}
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
		servedAt := time.Now()
		if f.retryUntilSuccess(ctx, func(ctx context.Context) error { return f.repository.WaitForChange(ctx, position) }) {
			f.waitForPushInterval(ctx, data, servedAt)
			f.requestChanges()
		}
		data = f.publisher.waitForData(ctx, func(data *rtr.Data) bool { return data.Attestation.Position != position })
	}
}
