package report

import (
	"context"
	"log/slog"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pace"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ForwarderOptions configures a Forwarder.
type ForwarderOptions struct {
	Client *Client
	Cycle  time.Duration
	// Push enables the long-poll for probes. Without it, probes arrive every 0.1 cycle.
	Push bool
	// OnProbes receives the complete list after each change. Calls do not overlap.
	OnProbes func([]api.Probe)
	// OnAwaitedPosition, which may be nil, receives the latest position that an emergency waits for in every view.
	OnAwaitedPosition func(model.Position)
	// ListStandardClients, which may be nil, returns the source addresses of the cache's standard RTR sessions.
	ListStandardClients func() []netip.Addr
	Logger              *slog.Logger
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

	probesMutex sync.Mutex // held during OnProbes
	known       knownProbes
	probes      []api.Probe

	// isIndexingRefused means that the leader could not decode the last batch. It belongs to sendReports.
	isIndexingRefused bool
	// hasDecodingFailed makes the next request ask for the whole list of probes.
	hasDecodingFailed atomic.Bool
}

// knownProbes is one version of the leader's list. It is immutable.
type knownProbes struct {
	version               probeVersion
	drainProbes           []api.Probe
	acceptsIndexedReports bool
}

type forwardedReport struct {
	report     api.RouterReport
	receivedAt time.Time
	sent       bool
}

// NewForwarder returns a forwarder that does nothing until Run is called.
func NewForwarder(options ForwarderOptions) *Forwarder {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	return &Forwarder{
		options: options, cycle: model.Cycle(options.Cycle), changed: make(chan struct{}, 1), reports: map[routerID]*forwardedReport{},
		pacer: pace.NewPacer(expeditedBurstCount, expeditedInterval),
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
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	previous := f.reports[id]
	if previous == nil || !hasSameContent(previous.report, report) {
		notify.Send(f.changed)
	}
	if previous != nil && f.emergencies.isAdvancedBy(&previous.report, &report) {
		f.pacer.Expedite()
	}
	f.reports[id] = &forwardedReport{report: report, receivedAt: time.Now()}
}

func hasSameContent(x, y api.RouterReport) bool {
	return x.Incarnation == y.Incarnation && x.Position == y.Position && x.Fresh == y.Fresh &&
		slices.Equal(x.DegradedASNs, y.DegradedASNs) && slices.Equal(x.Answers, y.Answers) && reflect.DeepEqual(x.Details, y.Details)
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

// computeDebounce returns the interval between exchanges that only an emergency shortens. It grows with the probe count,
// as the messages do, so the traffic of each cache stays bounded however many keys roll.
func (f *Forwarder) computeDebounce() time.Duration {
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	count := 1 + len(f.probes)
	debounce := min(time.Duration(count)*4*time.Millisecond, f.cycle.PollInterval(), maxPause)
	if f.known.acceptsIndexedReports { // A probe then adds about a byte to a report, and not 16.
		debounce = min(debounce, 100*time.Millisecond+time.Duration(count)*400*time.Microsecond)
	}
	return debounce
}

// pollProbes spends the debounce interval at the leader, which can end it for an emergency.
func (f *Forwarder) pollProbes(ctx context.Context) error {
	request := cacheRequest{Wait: min(f.options.Cycle, maxWait), Pause: f.computeDebounce()}
	response, err := f.postRequest(ctx, pathProbes, request, f.getKnownProbes())
	if err == nil && !response.HasPaused {
		clock.Sleep(ctx, f.computeDebounce())
	}
	return err
}

// sendReports sends one batch, even an empty one, and then waits until the next is due.
func (f *Forwarder) sendReports(ctx context.Context) error {
	request := cacheRequest{HasPush: f.options.Push}
	known := f.getKnownProbes()
	if known.acceptsIndexedReports && len(known.drainProbes) > 0 && !f.isIndexingRefused {
		request.IndexedReports = f.collectBatch(newAnswerIndexer(known.drainProbes).packReport)
	} else {
		request.Reports = f.collectBatch(packReport)
	}
	if f.options.ListStandardClients != nil {
		clients := f.options.ListStandardClients()
		request.StandardClients = clients[:min(len(clients), maxStandardClientCount)]
	}
	response, err := f.postRequest(ctx, pathSubmit, request, known)
	f.isIndexingRefused = err == nil && len(request.IndexedReports) > 0 && !response.HasIndexedReports
	if err != nil || f.isIndexingRefused {
		f.markAllUnsent()
		return err
	}
	waitForSignal(ctx, f.changed, f.cycle.PollInterval()-f.computeDebounce())
	f.pacer.Pause(ctx, f.computeDebounce())
	return nil
}

// collectBatch marks unsent reports as sent and returns them. It removes routers that are silent.
func (f *Forwarder) collectBatch(pack func(api.RouterReport) packedReport) []packedReport {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	select {
	case <-f.changed:
	default:
	}
	var batch []packedReport
	byteCount := 0
	for id, entry := range f.reports {
		switch {
		case time.Since(entry.receivedAt) > f.cycle.FreshnessLimit():
			delete(f.reports, id)
		case entry.sent:
		case byteCount > maxMessageBytes/2:
			notify.Send(f.changed)
		default:
			entry.sent = true
			packed := pack(entry.report)
			packed.Age = time.Since(entry.receivedAt)
			batch = append(batch, packed)
			byteCount += packed.computeSizeBound()
		}
	}
	return batch
}

func (f *Forwarder) markAllUnsent() {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	for _, entry := range f.reports {
		entry.sent = false
	}
	notify.Send(f.changed)
}

func (f *Forwarder) getKnownProbes() knownProbes {
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	return f.known
}

// postRequest sends a request and applies the probes of its response.
func (f *Forwarder) postRequest(ctx context.Context, path string, request cacheRequest, known knownProbes) (probeResponse, error) {
	request.Known = known.version
	request.AcceptsDifference = !f.hasDecodingFailed.Load()
	response, err := postWithFailover[probeResponse](ctx, f.options.Client, path, request, request.Wait)
	if err != nil || response.Version == request.Known {
		return response, err
	}
	err = f.applyProbes(response, known)
	f.hasDecodingFailed.Store(err != nil)
	return response, err
}

func (f *Forwarder) applyProbes(response probeResponse, base knownProbes) error {
	drainProbes, err := response.decodeProbes(base.drainProbes)
	if err != nil {
		return err
	}
	probes, err := response.listAllProbes(drainProbes)
	if err != nil {
		return err
	}
	f.probesMutex.Lock()
	defer f.probesMutex.Unlock()
	if response.Version.Generation != f.known.version.Generation {
		f.markAllUnsent() // A new leader has no reports.
	} else if response.Version.Number <= f.known.version.Number {
		return nil // A concurrent exchange has delivered a later list.
	}
	f.known = knownProbes{response.Version, drainProbes, response.AcceptsIndexedReports}
	f.setEmergencies(emergencyState{api.NewEmergencyWaves(probes), response.AwaitedPositions})
	if positions := response.AwaitedPositions; len(positions) > 0 && f.options.OnAwaitedPosition != nil {
		f.options.OnAwaitedPosition(positions[len(positions)-1])
	}
	if !slices.Equal(probes, f.probes) {
		f.probes = probes
		f.options.OnProbes(slices.Clone(probes))
	}
	return nil
}

// setEmergencies expedites the queued reports too: a router may have learnt of an emergency from another cache.
func (f *Forwarder) setEmergencies(next emergencyState) {
	f.reportsMutex.Lock()
	defer f.reportsMutex.Unlock()
	if next.hasAdditionsTo(f.emergencies) {
		f.pacer.Expedite()
	}
	f.emergencies = next
}
