package report

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// maxDecodedReportCount bounds the indexed reports that one request expands at a time, and stores under one lock.
const maxDecodedReportCount = 64

// Above maxEagerWaiterCount long-polls, the scheduled gates are checked once per waiterCheckDelay.
const (
	maxEagerWaiterCount = 16
	waiterCheckDelay    = 20 * time.Millisecond
)

// Bounds on the work that one network causes under the mutex.
const (
	maxLockedGateCount   = 64
	maxWaitersPerNetwork = 4
)

var errSuspended = httpapi.Errorf(http.StatusServiceUnavailable, "this replica is not the leader")

// Server serves an Aggregator on the repository leader. It is safe for concurrent use.
type Server struct {
	// ListASNs, if set before the first request, returns the ASNs whose keys a member may probe.
	ListASNs func(member uint32) []uint32

	cycle   time.Duration
	pending changeQueue
	// networkMutexes maps an ASN to the *sync.Mutex of useAggregatorAs.
	networkMutexes sync.Map

	mutex      sync.Mutex
	aggregator *Aggregator // nil while suspended
	clock      serviceClock
	epoch      uint64
	routerList []api.EnrolledRouter
	requests   map[uint32]*sequenceFilter
	waiters    map[*gateWaiter]struct{}
	// isCheckScheduled means that the timer of notifyGateWaiters is running.
	isCheckScheduled bool
	// probes is the current response without the drain probes, which history has. probesChanged closes when it is replaced.
	history       probeHistory
	probes        probeResponse
	probesChanged chan struct{}
	emergencies   emergencySignal
}

// gateWaiter is a CA's long-poll. done closes when one of its gates is open, or a later request supersedes it.
type gateWaiter struct {
	requester    requester
	request      *GateRequest
	cursors      []int
	done         chan struct{}
	isSuperseded bool
	hasEmergency bool
}

// serviceClock measures the time during which reports could reach the server. An interval without
// any request counts as at most one cycle: a leader that was paused or cut off has no reports,
// and must not conclude that every router is silent.
type serviceClock struct {
	lastCall time.Time
	now      time.Time
}

func (c *serviceClock) advanceTime(maxStep time.Duration) time.Time {
	now := time.Now()
	c.now = c.now.Add(min(now.Sub(c.lastCall), maxStep))
	c.lastCall = now
	return c.now
}

// NewServer returns a suspended server.
func NewServer(cycle time.Duration) *Server {
	return &Server{
		cycle:         cycle,
		clock:         serviceClock{lastCall: time.Now(), now: time.Now().Round(0)},
		requests:      map[uint32]*sequenceFilter{},
		waiters:       map[*gateWaiter]struct{}{},
		probesChanged: make(chan struct{}),
		emergencies:   newEmergencySignal(),
	}
}

// Reset discards all reports and probes, keeps the router list, and starts serving the given epoch.
func (s *Server) Reset(epoch uint64) {
	s.submitChange(func() {
		s.releaseWaiters()
		s.aggregator = NewAggregator(s.cycle)
		s.epoch = epoch
		s.aggregator.SetRouterList(s.routerList, s.clock.advanceTime(s.cycle))
		s.probes = probeResponse{Version: probeVersion{Generation: rand.Uint64()}, AcceptsIndexedReports: true}
		s.history = probeHistory{version: s.probes.Version}
	})
}

// Suspend makes every request fail with status 503 until the next Reset.
func (s *Server) Suspend() {
	s.submitChange(func() {
		s.releaseWaiters()
		s.aggregator = nil
	})
}

func (s *Server) releaseWaiters() {
	for waiter := range s.waiters {
		close(waiter.done)
	}
	clear(s.waiters)
	s.emergencies.endPauses()
	s.notifyProbeWaiters()
}

func (s *Server) notifyProbeWaiters() {
	close(s.probesChanged)
	s.probesChanged = make(chan struct{})
}

// SetRouterList replaces the enrolled routers of all members. Call it before Reset on a new leader:
// a gate that is evaluated against an empty router list is open.
func (s *Server) SetRouterList(routerList []api.EnrolledRouter) {
	s.submitChange(func() {
		s.routerList = routerList
		if s.aggregator != nil {
			now := s.clock.advanceTime(s.cycle)
			s.aggregator.SetRouterList(routerList, now)
			s.notifyGateWaiters(now)
		}
	})
}

// Serve answers a request for one of Paths from an authenticated caller.
func (s *Server) Serve(writer http.ResponseWriter, request *http.Request, caller identity.Identity) {
	response, err := s.dispatchRequest(request, caller)
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	httpapi.WriteJSON(writer, http.StatusOK, response)
}

func (s *Server) dispatchRequest(request *http.Request, caller identity.Identity) (any, error) {
	switch path := request.URL.Path; {
	case path == pathGates && caller.Role == identity.RoleCA:
		var input GateRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		return s.queryGates(request.Context(), caller.ASN, &input)
	case path == pathSurvey && caller.Role == identity.RoleCA:
		var input SurveyRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		return s.surveyRouters(request.Context(), caller.ASN, &input)
	case (path == pathSubmit || path == pathProbes) && caller.Role == identity.RoleCache:
		var input cacheRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		hasIndexedReports := false
		if path == pathSubmit {
			var err error
			hasIndexedReports, err = s.addIndexedReports(caller, &input)
			if err == nil {
				err = s.addReports(caller, &input)
			}
			if err != nil {
				return nil, err
			}
		}
		response, err := s.pollProbesAfterPause(request.Context(), &input)
		response.HasIndexedReports = hasIndexedReports
		return response, err
	default:
		return nil, httpapi.Errorf(http.StatusForbidden, "role %q may not call %s", caller.Role, path)
	}
}

// addReports stores request.Reports and the cache's heartbeat.
func (s *Server) addReports(caller identity.Identity, request *cacheRequest) error {
	return s.addBatch(caller, request, request.Reports, nil)
}

// addIndexedReports returns false if there are none, or if the list of probes to which they refer is not retained.
func (s *Server) addIndexedReports(caller identity.Identity, request *cacheRequest) (isDecoded bool, err error) {
	if len(request.IndexedReports) == 0 {
		return false, nil
	}
	var history probeHistory
	s.runLocked(func() { history = s.history })
	probes, isRetained := history.listProbesAt(request.Known)
	if !isRetained {
		return false, nil
	}
	for batch := range slices.Chunk(request.IndexedReports, maxDecodedReportCount) {
		if err := s.addBatch(caller, request, batch, probes); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *Server) addBatch(caller identity.Identity, request *cacheRequest, batch []packedReport, probes []api.Probe) error {
	if count := len(request.StandardClients); count > maxStandardClientCount {
		return httpapi.Errorf(http.StatusBadRequest, "request lists %d standard clients; the limit is %d", count, maxStandardClientCount)
	}
	reports := make([]api.RouterReport, len(batch))
	for index, packed := range batch {
		if packed.ASN != caller.ASN && !caller.IsFederation() {
			return httpapi.Errorf(http.StatusForbidden, "%s may not report for AS%d", caller, packed.ASN)
		}
		var err error
		reports[index], err = unpackIndexedReport(packed, probes)
		if err != nil {
			return httpapi.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	return s.useAggregatorAs(caller.ASN, func(now time.Time) {
		cache := s.aggregator.recordHeartbeat(caller, request, now)
		for index, report := range reports {
			age := min(max(batch[index].Age, 0), model.Cycle(s.cycle).FreshnessLimit())
			s.aggregator.AddReport(report, now.Add(-age))
			if record := s.aggregator.routers[routerID{report.ASN, report.Router}]; record != nil {
				record.addCache(cache)
			}
		}
		s.notifyGateWaiters(now)
	})
}

// notifyGateWaiters follows each batch of reports. With many waiters, it leaves those without an emergency to a timer.
func (s *Server) notifyGateWaiters(now time.Time) {
	includesScheduled := len(s.waiters) <= maxEagerWaiterCount
	s.releaseOpenWaiters(now, includesScheduled)
	if includesScheduled || s.isCheckScheduled {
		return
	}
	s.isCheckScheduled = true
	time.AfterFunc(waiterCheckDelay, func() {
		s.runLocked(func() {
			s.isCheckScheduled = false
			s.releaseOpenWaiters(s.clock.now, true)
		})
	})
}

func isEmergencyGate(gate api.GateQuery) bool { return gate.Emergency || gate.Probe.Emergency }

func (s *Server) releaseOpenWaiters(now time.Time, includesScheduled bool) {
	for waiter := range s.waiters {
		if (includesScheduled || waiter.hasEmergency) && s.hasOpenGate(waiter, now) {
			close(waiter.done)
			delete(s.waiters, waiter)
		}
	}
}

func (s *Server) hasOpenGate(waiter *gateWaiter, now time.Time) bool {
	for index, gate := range waiter.request.Gates {
		if s.aggregator.isGateOpen(waiter.requester, gate, now, &waiter.cursors[index]) {
			return true
		}
	}
	return false
}

// refreshProbes expires probes and encodes the list if it has changed.
func (s *Server) refreshProbes(now time.Time) {
	s.aggregator.ExpireProbes(now)
	if keys := s.aggregator.listFallbackKeys(); !slices.Equal(keys, s.probes.FallbackKeys) {
		s.probes.FallbackKeys = keys
		s.aggregator.probeVersion++
	}
	if number := s.aggregator.probeVersion; number != s.probes.Version.Number {
		s.probes.Version.Number = number
		probes := sortedset.New(s.aggregator.ListProbes(), compareProbes)
		s.history.addVersion(number, probes)
		s.probes.AwaitedPositions = s.aggregator.listAwaitedPositions()
		s.emergencies.updateState(emergencyState{api.NewEmergencyWaves(probes), s.probes.AwaitedPositions}, s.probes.Version)
		s.probes.PackedCountProbes = packProbes(s.aggregator.listCountProbes())
		s.notifyProbeWaiters()
	}
}

// pollProbesAfterPause holds a request for its Pause, unless the cache has yet to learn of an emergency or of this leader.
func (s *Server) pollProbesAfterPause(ctx context.Context, request *cacheRequest) (probeResponse, error) {
	if request.Pause <= 0 {
		return s.pollProbes(ctx, request, request.Wait)
	}
	var pause time.Duration
	var signalled chan struct{}
	err := s.useAggregator(func(time.Time) {
		if request.Known.Generation == s.probes.Version.Generation && s.emergencies.isKnownAt(request.Known) {
			pause = min(request.Pause, maxPause)
		}
		signalled = s.emergencies.signalled
	})
	if err != nil {
		return probeResponse{}, err
	}
	waitForSignal(ctx, signalled, pause)
	response, err := s.pollProbes(ctx, request, request.Wait-pause)
	response.HasPaused = true
	return response, err
}

func (s *Server) pollProbes(ctx context.Context, request *cacheRequest, wait time.Duration) (probeResponse, error) {
	var response probeResponse
	var history probeHistory
	var changed chan struct{}
	err := s.useAggregator(func(now time.Time) {
		s.refreshProbes(now)
		response = s.probes
		history = s.history
		changed = s.probesChanged
	})
	switch {
	case err != nil:
		return response, err
	case response.Version != request.Known:
		history.encodeProbes(request, &response)
		return response, nil
	case wait <= 0:
		return probeResponse{Version: request.Known}, nil
	}
	waitForSignal(ctx, changed, min(wait, maxWait))
	return s.pollProbes(ctx, request, 0)
}

func (s *Server) queryGates(ctx context.Context, asn uint32, request *GateRequest) (GateResponse, error) {
	caller := s.newRequester(asn, request.SilenceTimeout)
	if err := request.validateGates(caller); err != nil {
		return GateResponse{}, httpapi.Errorf(http.StatusForbidden, "%v", err)
	}
	wait := min(request.Wait, maxWait)
	waiter := &gateWaiter{requester: caller, request: request, cursors: make([]int, len(request.Gates)), done: make(chan struct{})}
	waiter.hasEmergency = slices.ContainsFunc(request.Gates, isEmergencyGate)
	err := s.useAggregatorAs(asn, func(now time.Time) {
		waiter.requester.silentSince = s.aggregator.resolveSilence(request.Silence, s.probes.Version.Generation)
		s.registerRequest(asn, request, now.Add(wait+s.cycle))
		s.releaseSupersededWaiters(asn, request)
		s.refreshProbes(now)
		if request.Epoch != s.epoch || s.hasOpenGate(waiter, now) {
			close(waiter.done)
		} else {
			s.addWaiter(waiter)
		}
	})
	if err != nil {
		return GateResponse{}, err
	}
	waitForSignal(ctx, waiter.done, wait)
	return s.buildGateResponse(ctx, waiter)
}

// buildGateResponse removes waiter. It releases the mutex after every maxLockedGateCount gates.
func (s *Server) buildGateResponse(ctx context.Context, waiter *gateWaiter) (response GateResponse, err error) {
	caller, request := waiter.requester, waiter.request
	var aggregator *Aggregator
	var disconnected []api.Holdout
	var remaining []api.GateQuery
	addEvidence := func(now time.Time) {
		count := min(len(remaining), maxLockedGateCount)
		for _, gate := range remaining[:count] {
			response.Evidence = append(response.Evidence, aggregator.collectEvidence(caller, gate, disconnected, now))
		}
		remaining = remaining[count:]
	}
	var evaluatedAt time.Time
	err = s.useAggregatorAs(caller.asn, func(now time.Time) {
		delete(s.waiters, waiter)
		response.Epoch = s.epoch
		response.ProbeCount = s.aggregator.probeCount
		response.Disconnected = s.aggregator.listDisconnected(caller.asn, now)
		if len(request.Gates) == 0 || waiter.isSuperseded {
			return
		}
		// The aggregator may have been replaced during the wait.
		generation := s.probes.Version.Generation
		aggregator, remaining, evaluatedAt = s.aggregator, request.Gates, now
		caller.silentSince = aggregator.resolveSilence(request.Silence, generation)
		disconnected = aggregator.listAllDisconnected(now)
		addEvidence(now)
		response.Silence = aggregator.summarizeSilence(caller, generation, now)
	})
	for err == nil && len(remaining) > 0 {
		err = cmp.Or(ctx.Err(), s.useAggregatorAs(caller.asn, func(time.Time) { addEvidence(evaluatedAt) }))
	}
	return response, err
}

// addWaiter answers an earlier long-poll of the same network if that has too many.
func (s *Server) addWaiter(added *gateWaiter) {
	count := 1
	for waiter := range s.waiters {
		if waiter.requester.asn != added.requester.asn {
			continue
		}
		count++
		if count > maxWaitersPerNetwork {
			close(waiter.done)
			delete(s.waiters, waiter)
		}
	}
	s.waiters[added] = struct{}{}
}

func (s *Server) newRequester(asn uint32, silenceTimeout time.Duration) requester {
	caller := requester{asn: asn, silenceTimeout: silenceTimeout}
	if s.ListASNs != nil {
		caller.furtherASNs = s.ListASNs(asn)
	}
	return caller
}

// releaseSupersededWaiters answers, without evidence, the earlier long-polls of the process that has sent request.
func (s *Server) releaseSupersededWaiters(asn uint32, request *GateRequest) {
	for waiter := range s.waiters {
		if waiter.requester.asn == asn && waiter.request.Incarnation == request.Incarnation && waiter.request.Sequence < request.Sequence {
			waiter.isSuperseded = true
			close(waiter.done)
			delete(s.waiters, waiter)
		}
	}
}

func (s *Server) registerRequest(asn uint32, request *GateRequest, expiresAt time.Time) {
	if s.requests[asn] == nil {
		s.requests[asn] = &sequenceFilter{}
	}
	if !s.requests[asn].acceptMessage(request.Incarnation, request.Sequence) {
		return // A cancelled request arrived after its successor.
	}
	if request.ExternalRouters != nil {
		s.aggregator.setExternalRouters(asn, request.ExternalRouters)
	}
	var probes []api.Probe
	for _, gate := range request.Gates {
		if gate.Probe.Wave != 0 {
			probes = append(probes, gate.Probe)
		}
	}
	s.aggregator.SetProbes(asn, probes, expiresAt)
	s.aggregator.setFallbackKeys(asn, request.Gates)
	s.aggregator.setPurgePosition(asn, request.Gates)
}

// waitForSignal returns when signal (which may be nil) is ready, timeout has passed or ctx ends.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
	}
}
