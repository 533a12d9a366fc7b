package report

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pace"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxReportAge is how long a cache keeps a router's last report, which tells a new leader the sessions of a silent router.
const maxReportAge = 7 * 24 * time.Hour

// viewBurstCount covers the views of one rollover.
const viewBurstCount = 8

// ForwarderOptions configures a Forwarder.
type ForwarderOptions struct {
	Client *Client
	Cycle  time.Duration
	// Push enables the long-poll for probes. Without it, probes arrive every 0.1 cycle.
	Push bool
	// OnProbes receives the complete lists after each change. Calls do not overlap.
	OnProbes func([]api.ProbeList)
	// OnAwaitedPosition, which may be nil, receives the latest position that an emergency waits for in every view.
	OnAwaitedPosition func(model.Position)
	// ListStandardClients, which may be nil, returns the source addresses of the cache's standard RTR sessions.
	ListStandardClients func() []netip.Addr
	// ListenAddress, which may be empty, is the `host:port` of the cache's TLS listener.
	ListenAddress string
	Logger        *slog.Logger
}

// Forwarder is a cache's side of reporting: it sends its routers' reports to the repository,
// on change and every 0.1 cycle, and receives the active probes.
type Forwarder struct {
	options ForwarderOptions
	cycle   model.Cycle
	changed chan struct{}
	pacer   *pace.Pacer

	reportsMutex sync.Mutex
	reports      map[routerID]*forwardedReport
	emergencies  emergencyState
	// viewLimiter spaces the batches that only new views cause. viewTimer is set while one of them waits.
	viewLimiter *rate.Limiter
	viewTimer   *time.Timer

	probesMutex sync.Mutex // held during OnProbes; precedes reportsMutex
	known       knownProbes

	// hasDecodingFailed makes the next request ask for the whole list of probes.
	hasDecodingFailed atomic.Bool
	// localAddress is the source of the latest connection to a replica.
	localAddress atomic.Pointer[net.Addr]
}

// NewForwarder returns a forwarder that does nothing until Run is called.
func NewForwarder(options ForwarderOptions) *Forwarder {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	return &Forwarder{
		options: options, cycle: model.Cycle(options.Cycle), changed: make(chan struct{}, 1), reports: map[routerID]*forwardedReport{},
		pacer:       pace.NewPacer(expeditedBurstCount, expeditedInterval),
		viewLimiter: rate.NewLimiter(rate.Every(min(model.Cycle(options.Cycle).PollInterval()/20, maxPause/2)), viewBurstCount),
	}
}

// Submit queues the report of an authenticated router, replacing its previous one. It does not
// block. The caller must not modify the report's slices afterwards.
func (f *Forwarder) Submit(report api.RouterReport) {
	if err := checkReportSize(report); err != nil {
		f.options.Logger.Warn("report dropped", "asn", report.ASN, "error", err)
		return
	}
	id := routerID{report.ASN, report.Router}
	entry := &forwardedReport{report: report, reporterID: id.computeReporterID(), receivedAt: time.Now()}
	entry.report.Answers = sortedset.From(report.Answers, compareByKey)
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	previous := f.reports[id]
	if previous != nil {
		entry.probeCount = previous.probeCount
	}
	if previous != nil && reflect.DeepEqual(previous.report.Details, report.Details) {
		entry.report.Details = previous.report.Details
		entry.detailsDigest, entry.areDetailsSent = previous.detailsDigest, previous.areDetailsSent
	} else {
		entry.detailsDigest = computeDetailsDigest(report.Details)
	}
	f.reports[id] = entry
	if previous == nil {
		notify.Send(f.changed)
		return
	}
	isUrgent := f.emergencies.isAdvancedBy(&previous.report, &entry.report) || previous.isCompletedBy(entry.report.Answers)
	if isUrgent {
		f.pacer.Expedite()
	}
	withSameView := previous.report
	withSameView.Position = report.Position
	if isUrgent || previous.isDisconnected || !hasSameContent(withSameView, entry.report) {
		notify.Send(f.changed)
		return
	}
	entry.summary, entry.listed, entry.summarizedAt = previous.summary, previous.listed, previous.summarizedAt
	entry.assignmentDigest = previous.assignmentDigest
	if previous.report.Position != report.Position && f.viewTimer == nil {
		f.startViewTimer()
	}
}

// startViewTimer takes its token only when it fires, so a view that another batch carries first delays no later view.
func (f *Forwarder) startViewTimer() {
	delaySeconds := max(0, 1-f.viewLimiter.Tokens()) / float64(f.viewLimiter.Limit())
	f.viewTimer = time.AfterFunc(time.Duration(delaySeconds*float64(time.Second)), func() {
		f.viewLimiter.Reserve()
		notify.Send(f.changed)
	})
}

// MarkDisconnected tells the leader that report was the last one of a router whose process seems to have ended.
// It does nothing if another report has followed, and does not block.
func (f *Forwarder) MarkDisconnected(report api.RouterReport) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	if entry := f.reports[routerID{report.ASN, report.Router}]; entry != nil && isSameReport(&entry.report, &report) {
		entry.isDisconnected, entry.isSent = true, false
		notify.Send(f.changed)
	}
}

// Run forwards until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if f.options.Push {
		group.Go(func() { f.repeatExchange(ctx, f.pollProbes) })
	}
	f.repeatExchange(ctx, f.sendReports)
}

// repeatExchange calls exchange until ctx ends, with exponential backoff after failures.
func (f *Forwarder) repeatExchange(ctx context.Context, exchange func(context.Context) error) {
	backOff := retry.NewBackOff(min(f.cycle.PollInterval(), 2*time.Second))
	isFailing := false
	for ctx.Err() == nil {
		err := exchange(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			f.options.Logger.Warn("report exchange with the repository failed", "error", err)
		}
		isFailing = err != nil
		if isFailing {
			clock.Sleep(ctx, max(backOff.NextBackOff(), f.computeDebounce()))
		} else {
			backOff.Reset()
		}
	}
}

// computeDebounce returns the interval between exchanges that only an emergency or a complete report shortens. It grows with the
// cache's probes, so its traffic stays bounded however many keys roll.
func (f *Forwarder) computeDebounce() time.Duration {
	known := f.getKnownProbes()
	count := 1 + len(known.probes)
	debounce := min(time.Duration(count)*4*time.Millisecond, f.cycle.PollInterval(), maxPause)
	if known.hasIslands() { // A report then takes about a byte for each probe.
		debounce = min(debounce, 100*time.Millisecond+time.Duration(count*(300+count))*time.Microsecond)
	}
	return debounce
}

// pollProbes spends the debounce interval at the leader, which can end it for an emergency.
func (f *Forwarder) pollProbes(ctx context.Context) error {
	request := cacheRequest{Wait: min(f.options.Cycle, maxWait), Pause: f.computeDebounce()}
	return f.postRequest(ctx, pathProbes, request, f.getKnownProbes())
}

// sendReports sends one batch, even an empty one, and then waits until the next is due.
func (f *Forwarder) sendReports(ctx context.Context) error {
	request := cacheRequest{HasPush: f.options.Push, Address: f.getListenAddress()}
	batch, known := f.collectBatch()
	if known.hasIslands() {
		request.SummarizedReports = batch
	} else {
		request.Reports = batch
	}
	if f.options.ListStandardClients != nil {
		clients := f.options.ListStandardClients()
		request.StandardClients = clients[:min(len(clients), maxStandardClientCount)]
	}
	if err := f.postRequest(f.traceLocalAddress(ctx), pathSubmit, request, known); err != nil {
		f.markUnsent(batch)
		return err
	}
	waitForSignal(ctx, f.changed, f.cycle.PollInterval()-f.computeDebounce())
	f.pacer.Pause(ctx, f.computeDebounce())
	return nil
}

// collectBatch marks the unsent reports as sent and returns them, with the probes against which it has summarized them.
func (f *Forwarder) collectBatch() ([]packedReport, knownProbes) {
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	known := f.known
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	if f.viewTimer != nil {
		f.viewTimer.Stop()
		f.viewTimer = nil
	}
	select {
	case <-f.changed:
	default:
	}
	var batch []packedReport
	byteCount := 0
	for id, entry := range f.reports {
		switch age := time.Since(entry.receivedAt); {
		case age > maxReportAge:
			delete(f.reports, id)
		case entry.isSent:
		case byteCount > maxMessageBytes/2:
			notify.Send(f.changed)
		default:
			entry.updateSummary(known)
			entry.isSent = true
			report := entry.report
			report.Answers = entry.listed
			if entry.areDetailsSent && known.hasIslands() {
				report.Details = nil
			}
			entry.areDetailsSent = true
			packed := packReport(report)
			packed.Through, packed.Age, packed.DetailsDigest = entry.summary.through, age, entry.detailsDigest
			packed.PackedZeros, packed.IsDisconnected = packZeroAnswers(entry.summary.zeros), entry.isDisconnected
			batch = append(batch, packed)
			byteCount += packed.computeSizeBound()
		}
	}
	return batch, known
}

func (f *Forwarder) markAllUnsent() {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	for _, entry := range f.reports {
		entry.isSent, entry.areDetailsSent = false, false
	}
	notify.Send(f.changed)
}

// markUnsent queues the routers of a batch again. If it lacked their details, the leader asks for those that it lacks too.
func (f *Forwarder) markUnsent(batch []packedReport) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	for _, report := range batch {
		if entry := f.reports[routerID{report.ASN, report.Router}]; entry != nil {
			entry.isSent, entry.areDetailsSent = false, entry.areDetailsSent && report.Details == nil
		}
	}
	notify.Send(f.changed)
}

// markIncomplete queues the routers of the given elements of batch again, with their details.
func (f *Forwarder) markIncomplete(batch []packedReport, indexes []int) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	for _, index := range indexes {
		if index < 0 || index >= len(batch) {
			continue
		}
		if entry := f.reports[routerID{batch[index].ASN, batch[index].Router}]; entry != nil {
			entry.isSent, entry.areDetailsSent = false, false
			notify.Send(f.changed)
		}
	}
}

func (f *Forwarder) getKnownProbes() knownProbes {
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	return f.known
}

// postRequest sends a request and applies the probes of its response.
func (f *Forwarder) postRequest(ctx context.Context, path string, request cacheRequest, known knownProbes) error {
	request.Known, request.AcceptsIslands = known.version, true
	if !f.hasDecodingFailed.Load() {
		request.AssignmentDigest = known.assignmentDigest
	}
	response, err := postWithFailover[probeResponse](ctx, f.options.Client, path, request, request.Wait)
	f.markIncomplete(request.SummarizedReports, response.IncompleteIndexes)
	if err != nil || response.Version == request.Known && response.Islands == nil {
		return err
	}
	next, err := known.applyResponse(response)
	f.hasDecodingFailed.Store(err != nil)
	if err == nil {
		f.setProbes(next, response.AwaitedPositions)
	}
	return err
}

func (f *Forwarder) setProbes(next knownProbes, awaitedPositions []model.Position) {
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	previous := f.known
	if next.version.Generation != previous.version.Generation {
		f.markAllUnsent() // A new leader has no reports.
	} else if next.version.Number < previous.version.Number {
		return // A concurrent exchange has delivered a later list.
	}
	f.known = next
	f.setEmergencies(emergencyState{api.NewEmergencyProbeRounds(listPlainProbes(next.probes)), awaitedPositions})
	if len(awaitedPositions) > 0 && f.options.OnAwaitedPosition != nil {
		f.options.OnAwaitedPosition(awaitedPositions[len(awaitedPositions)-1])
	}
	if next.assignmentDigest != previous.assignmentDigest || !slices.Equal(next.probes, previous.probes) {
		f.options.OnProbes(next.listProbeLists())
		f.markOutdatedSummaries(next)
	}
}

// markOutdatedSummaries queues each report that answers a probe of known which its summary does not cover,
// because the probe has new flags or has reached the router through another cache.
func (f *Forwarder) markOutdatedSummaries(known knownProbes) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	for _, entry := range f.reports {
		if entry.updateSummary(known) {
			entry.isSent = false
			notify.Send(f.changed)
		}
	}
}

// setEmergencies expedites the queued reports too: a router may have learnt of an emergency from another cache.
func (f *Forwarder) setEmergencies(next emergencyState) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	if next.hasAdditionsTo(f.emergencies) {
		f.pacer.Expedite()
		if f.viewTimer != nil {
			f.viewTimer.Reset(0)
		}
	}
	f.emergencies = next
}
