package report

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// Above maxEagerWaiterCount networks with long-polls, the scheduled gates are checked once per waiterCheckDelay.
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
	inProgress     requestTracker

	mutex      sync.Mutex
	aggregator *Aggregator // nil while suspended
	clock      serviceClock
	epoch      uint64
	routerList []api.EnrolledRouter
	// areIslandsDisabled makes every gate cover the federation.
	areIslandsDisabled bool
	// exemptions have times on the wall clock.
	exemptions []Exemption
	requests   map[uint32]*sequenceFilter
	// waiters holds those of each network that has any, oldest first.
	waiters map[uint32][]*gateWaiter
	// emergencyNetworks holds those of them whose waiters may have an emergency.
	emergencyNetworks map[uint32]struct{}
	// isCheckScheduled means that the timer of notifyGateWaiters is running.
	isCheckScheduled bool
	// checkedCounts holds the Aggregator.refreshCount of the last check of the emergencies' waiters, and of all.
	checkedCounts struct{ emergency, all uint64 }
	history       probeHistory
	pollers       map[*probePoller]struct{}
	emergencies   emergencySignal
}

// gateWaiter is a CA's long-poll. done closes when one of its gates is open, or a later request supersedes it.
type gateWaiter struct {
	requester requester
	request   *GateRequest
	// checkedCount is the Aggregator.refreshCount at which no gate was open.
	checkedCount uint64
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

// getTime is advanceTime for work that no request has caused.
func (c serviceClock) getTime(maxStep time.Duration) time.Time { return c.advanceTime(maxStep) }

// NewServer returns a suspended server.
func NewServer(cycle time.Duration) *Server {
	return &Server{
		cycle:             cycle,
		clock:             serviceClock{lastCall: time.Now(), now: time.Now().Round(0)},
		requests:          map[uint32]*sequenceFilter{},
		waiters:           map[uint32][]*gateWaiter{},
		emergencyNetworks: map[uint32]struct{}{},
		pollers:           map[*probePoller]struct{}{},
		emergencies:       newEmergencySignal(),
	}
}

// Reset discards all reports and probes, keeps the router list and the exemptions, and starts serving the given epoch.
// foreignPeerRouters is the last stored result of ListForeignPeerRouters.
func (s *Server) Reset(epoch uint64, foreignPeerRouters []uint64) {
	s.submitChange(func() {
		s.releaseWaiters()
		s.aggregator = NewAggregator(s.cycle)
		s.epoch, s.checkedCounts.emergency, s.checkedCounts.all = epoch, 0, 0
		s.aggregator.SetRouterList(s.routerList, s.clock.advanceTime(s.cycle))
		s.aggregator.InheritForeignPeers(foreignPeerRouters)
		s.applyExemptions()
		s.history = probeHistory{version: probeVersion{Generation: rand.Uint64()}}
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
	for asn := range s.waiters {
		s.removeWaiters(asn, func(*gateWaiter) bool { return true })
	}
	s.emergencies.endPauses()
	s.releasePollers(func(*probePoller) bool { return true })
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

// SetIslandsEnabled says whether gates may cover islands, which needs every replica to store the result of ListForeignPeerRouters.
func (s *Server) SetIslandsEnabled(isEnabled bool) {
	s.submitChange(func() { s.areIslandsDisabled = !isEnabled })
}

// SetExemptions replaces the exemptions from the gates.
func (s *Server) SetExemptions(exemptions []Exemption) {
	s.submitChange(func() {
		s.exemptions = exemptions
		if s.aggregator != nil {
			s.applyExemptions()
			s.notifyGateWaiters(s.clock.now)
		}
	})
}

// applyExemptions converts their times to the service clock.
func (s *Server) applyExemptions() {
	now, converted := s.clock.advanceTime(s.cycle), slices.Clone(s.exemptions)
	for index := range converted {
		converted[index].Until = now.Add(time.Until(converted[index].Until))
	}
	s.aggregator.SetExemptions(converted)
}

// ListForeignPeerRouters returns what the next leader needs for Reset. It fails while the server is suspended.
func (s *Server) ListForeignPeerRouters() (reporterIDs []uint64, err error) {
	err = s.runWithoutRequest(func(now time.Time) { reporterIDs = s.aggregator.ListForeignPeerRouters(now) })
	return reporterIDs, err
}

// KeyUse says that a router process of StartedAt, on the router's clock, signs with a key.
type KeyUse struct {
	ASN       uint32
	Router    string
	SKI       model.SKI
	StartedAt time.Time
}

// ListKeyUses returns the signing key of each router's latest report, and nothing while the server is suspended.
func (s *Server) ListKeyUses() (uses []KeyUse) {
	_ = s.runWithoutRequest(func(time.Time) {
		for id, record := range s.aggregator.routers {
			if details := record.getDetails(); !details.SigningSKI.IsZero() {
				uses = append(uses, KeyUse{id.asn, id.name, details.SigningSKI, details.StartedAt})
			}
		}
	})
	return uses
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
	source := requestSource{caller, request.URL.Path}
	if s.inProgress.hasOverdueRequest(source) {
		return nil, errOverdue
	}
	switch path := source.path; {
	case path == pathGates && caller.Role == identity.RoleCA:
		var input GateRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		defer s.inProgress.addRequest(source, input.Wait)()
		return s.queryGates(request.Context(), caller.ASN, &input)
	case path == pathSurvey && caller.Role == identity.RoleCA:
		var input SurveyRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		return s.surveyRouters(request.Context(), caller.ASN, &input)
	case path == pathCaches && caller.Role == identity.RoleCA:
		return s.listFederationCaches(caller.ASN)
	case (path == pathSubmit || path == pathProbes) && caller.Role == identity.RoleCache:
		var input cacheRequest
		if err := httpapi.ReadBoundedJSON(request, caller.ASN, maxMessageBytes, &input); err != nil {
			return nil, err
		}
		defer s.inProgress.addRequest(source, input.Wait)()
		var incompleteIndexes []int
		var err error
		if path == pathSubmit {
			if incompleteIndexes, err = s.addReports(caller, &input); err != nil {
				return nil, err
			}
		}
		response, err := s.pollProbesAfterPause(request.Context(), caller, &input)
		response.IncompleteIndexes = incompleteIndexes
		return response, err
	default:
		return nil, httpapi.Errorf(http.StatusForbidden, "role %q may not call %s", caller.Role, path)
	}
}

// addReports stores the reports of request and the cache's heartbeat.
func (s *Server) addReports(caller identity.Identity, request *cacheRequest) (incompleteIndexes []int, err error) {
	if count := len(request.StandardClients); count > maxStandardClientCount {
		return nil, httpapi.Errorf(http.StatusBadRequest, "request lists %d standard clients; the limit is %d",
			count, maxStandardClientCount)
	}
	if length := len(request.Address); length > maxAddressLength {
		return nil, httpapi.Errorf(http.StatusBadRequest, "address has %d bytes; the limit is %d", length, maxAddressLength)
	}
	batch := slices.Concat(request.Reports, request.SummarizedReports)
	reports, zeros := make([]api.RouterReport, len(batch)), make([][]zeroAnswer, len(batch))
	for index, packed := range batch {
		if packed.ASN != caller.ASN && !caller.IsFederation() {
			return nil, httpapi.Errorf(http.StatusForbidden, "%s may not report for AS%d", caller, packed.ASN)
		}
		if reports[index], err = unpackReport(packed); err == nil {
			zeros[index], err = unpackZeroAnswers(packed.PackedZeros)
		}
		if err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	err = s.useAggregatorAs(caller.ASN, func(now time.Time) {
		cache := s.aggregator.recordHeartbeat(caller, request, now)
		for index, report := range reports {
			id, digest := routerID{report.ASN, report.Router}, batch[index].DetailsDigest
			if digest != 0 && report.Details == nil {
				record := s.aggregator.routers[id]
				if record == nil || record.detailsDigest != digest {
					incompleteIndexes = append(incompleteIndexes, index-len(request.Reports))
					continue
				}
				report.Details = record.digestedDetails
			}
			var summary answerSummary
			if index >= len(request.Reports) && request.Known.Generation == s.history.version.Generation {
				summary = answerSummary{through: batch[index].Through, zeros: zeros[index], listVersion: request.Known.Number}
			}
			s.aggregator.addSummarizedReport(report, summary, now.Add(-min(max(batch[index].Age, 0), maxReportAge)))
			if record := s.aggregator.routers[id]; record != nil {
				record.digestedDetails, record.detailsDigest = report.Details, digest
				record.addCache(cache)
				s.aggregator.setConnection(record, cache, &report, batch[index].IsDisconnected)
			}
		}
		s.notifyGateWaiters(now)
	})
	return incompleteIndexes, err
}

// notifyGateWaiters follows each change of the reports. It leaves to a timer the changes
// that the snapshot lacks yet and, with many waiters, those without an emergency.
func (s *Server) notifyGateWaiters(now time.Time) {
	includesScheduled := len(s.waiters) <= maxEagerWaiterCount
	s.releaseOpenWaiters(now, includesScheduled)
	s.scheduleCheck(!includesScheduled)
}

func (s *Server) scheduleCheck(hasUncheckedWaiters bool) {
	needsSnapshot := s.aggregator.isSnapshotOutdated() && (len(s.waiters) > 0 || s.aggregator.hasProbes())
	if s.isCheckScheduled || !hasUncheckedWaiters && !needsSnapshot {
		return
	}
	s.isCheckScheduled = true
	time.AfterFunc(waiterCheckDelay, func() {
		s.runLocked(func() { s.isCheckScheduled = false })
		_ = s.runWithoutRequest(func(now time.Time) { // A suspended server has no waiters.
			s.releaseOpenWaiters(now, true)
			s.scheduleCheck(false)
		})
	})
}

func (s *Server) releaseOpenWaiters(now time.Time, includesScheduled bool) {
	checkedCount, networks := &s.checkedCounts.emergency, maps.Keys(s.emergencyNetworks)
	if includesScheduled {
		checkedCount, networks = &s.checkedCounts.all, maps.Keys(s.waiters)
	}
	if len(s.waiters) > 0 && *checkedCount != s.aggregator.refreshSnapshot(now).refreshCount {
		*checkedCount = s.aggregator.refreshCount
		isOpen := func(waiter *gateWaiter) bool {
			return (includesScheduled || waiter.hasEmergency) && s.hasOpenGate(waiter, now)
		}
		for asn := range networks {
			s.removeWaiters(asn, isOpen)
		}
	}
	s.refreshProbes(now)
}

func (s *Server) hasOpenGate(waiter *gateWaiter, now time.Time) bool {
	if len(waiter.request.Gates) == 0 || waiter.checkedCount == s.aggregator.refreshSnapshot(now).refreshCount {
		return false
	}
	waiter.checkedCount = s.aggregator.refreshCount
	return slices.ContainsFunc(waiter.request.Gates, func(gate api.GateQuery) bool {
		return s.aggregator.collectEvidence(waiter.requester, gate, 0, now).IsOpen(gate)
	})
}

func (s *Server) queryGates(ctx context.Context, asn uint32, request *GateRequest) (GateResponse, error) {
	caller := s.newRequester(asn)
	if err := request.validateGates(caller); err != nil {
		return GateResponse{}, httpapi.Errorf(http.StatusForbidden, "%v", err)
	}
	wait := min(request.Wait, maxWait)
	waiter := &gateWaiter{requester: caller, request: request, done: make(chan struct{})}
	waiter.hasEmergency = slices.ContainsFunc(request.Gates, api.GateQuery.IsEmergency)
	err := s.useAggregatorAs(asn, func(now time.Time) {
		convertPreviousReleaseGates(request.Gates, s.areIslandsDisabled)
		s.registerRequest(asn, request, now, now.Add(wait+s.cycle))
		s.releaseSupersededWaiters(asn, request)
		s.refreshProbes(now)
		if request.Epoch != s.epoch || s.hasOpenGate(waiter, now) {
			close(waiter.done)
		} else {
			s.addWaiter(waiter)
			s.scheduleCheck(false)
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
	var disconnected []api.BlockingRouter
	var remaining []api.GateQuery
	addEvidence := func(now time.Time) {
		count := min(len(remaining), maxLockedGateCount)
		for _, gate := range remaining[:count] {
			evidence := s.aggregator.collectEvidence(caller, gate, maxNamedBlockingRouters, now)
			addDisconnected(&evidence, disconnected)
			completeForPreviousRelease(&evidence, gate)
			response.Evidence = append(response.Evidence, evidence)
		}
		remaining = remaining[count:]
		s.refreshProbes(now)
	}
	err = s.useAggregatorAs(caller.asn, func(now time.Time) {
		s.removeWaiters(caller.asn, func(other *gateWaiter) bool { return other == waiter })
		response.Epoch = s.epoch
		response.ProbeCount = s.aggregator.probeCount
		response.Disconnected = s.aggregator.listDisconnected(caller.asn, now)
		response.Clock.MeasuredAt = now
		if len(request.Gates) > 0 && !waiter.isSuperseded {
			remaining, disconnected = request.Gates, s.aggregator.listAllDisconnected(now)
			addEvidence(now)
		}
	})
	for err == nil && len(remaining) > 0 {
		err = cmp.Or(ctx.Err(), s.useAggregatorAs(caller.asn, addEvidence))
	}
	return response, err
}

// addWaiter answers the oldest long-poll of the same network if that has too many.
func (s *Server) addWaiter(added *gateWaiter) {
	asn := added.requester.asn
	if waiters := s.waiters[asn]; len(waiters) == maxWaitersPerNetwork {
		oldest := waiters[0]
		s.removeWaiters(asn, func(waiter *gateWaiter) bool { return waiter == oldest })
	}
	s.waiters[asn] = append(s.waiters[asn], added)
	if added.hasEmergency {
		s.emergencyNetworks[asn] = struct{}{}
	}
}

// removeWaiters ends the long-polls of network asn that isEnded accepts.
func (s *Server) removeWaiters(asn uint32, isEnded func(*gateWaiter) bool) {
	s.waiters[asn] = slices.DeleteFunc(s.waiters[asn], func(waiter *gateWaiter) bool {
		isRemoved := isEnded(waiter)
		if isRemoved {
			close(waiter.done)
		}
		return isRemoved
	})
	if len(s.waiters[asn]) == 0 {
		delete(s.waiters, asn)
		delete(s.emergencyNetworks, asn)
	}
}

func (s *Server) newRequester(asn uint32) requester {
	caller := requester{asn: asn}
	if s.ListASNs != nil {
		caller.furtherASNs = s.ListASNs(asn)
	}
	return caller
}

// releaseSupersededWaiters answers, without evidence, the earlier long-polls of the process that has sent request.
func (s *Server) releaseSupersededWaiters(asn uint32, request *GateRequest) {
	s.removeWaiters(asn, func(waiter *gateWaiter) bool {
		waiter.isSuperseded = waiter.request.Incarnation == request.Incarnation && waiter.request.Sequence < request.Sequence
		return waiter.isSuperseded
	})
}

func (s *Server) registerRequest(asn uint32, request *GateRequest, now, expiresAt time.Time) {
	if s.requests[asn] == nil {
		s.requests[asn] = &sequenceFilter{}
	}
	if !s.requests[asn].acceptMessage(request.Incarnation, request.Sequence) {
		return // A cancelled request arrived after its successor.
	}
	if request.ExternalRouters != nil {
		s.aggregator.setExternalRouters(asn, request.ExternalRouters)
	}
	s.aggregator.SetProbes(asn, request.Gates, now, expiresAt)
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
