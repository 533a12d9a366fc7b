package report

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

var (
	modelScheduleCount = flag.Uint64("model-schedules", 500, "number of schedules that each test on the fabric model runs")
	modelFirstSeed     = flag.Uint64("model-first-seed", 1, "seed of the first of those schedules")
	modelRouterCount   = flag.Int("model-routers", 7, "most routers in a schedule of TestIslandGatesOnModel")
)

// modelMessageDelay bounds each step of the reporting path.
const modelMessageDelay = 200 * time.Millisecond

// TestIslandGatesOnModel runs the real aggregator, probe feed and summaries through a rollover, while sessions and routers fail
// and return, reports are late, routers and caches are cut off, and the leader changes.
// See checkSwitch and checkRevocation for the invariants.
func TestIslandGatesOnModel(t *testing.T) {
	t.Run("without hangs", func(t *testing.T) { checkGatesOnModel(t, false) })
	t.Run("with hangs", func(t *testing.T) { checkGatesOnModel(t, true) })
}

func checkGatesOnModel(t *testing.T, hasHangs bool) {
	var completeCount, strictCount int
	forEachSeed(t, func(m *fabricModel) {
		m.hasHangs = hasHangs
		m.createFabric(3+m.random.IntN(*modelRouterCount-2), m.random.IntN(4) == 0)
		for range m.random.IntN(14) {
			delay := m.drawDuration(m.faultPeriod)
			if m.random.IntN(2) == 0 { // The gates of a healthy island take a few seconds.
				delay = m.requestDelay + m.drawDuration(4*time.Second)
			}
			m.schedule(delay, func() { m.injectFault(m.routers, m.links) })
		}
		m.runRollover(40 * time.Duration(modelCycle))
		completeCount += m.completeCount
		strictCount += m.strictCount
	})
	t.Logf("checked %d complete drains, %d of them for doomed routes too", completeCount, strictCount)
	require.Greater(t, strictCount, int(*modelScheduleCount/4))
}

func TestRoutersOutsideTheIslandDelayNoGateOnModel(t *testing.T) {
	forEachSeed(t, func(m *fabricModel) {
		m.maxUpdateDelay = modelMessageDelay
		m.createFabric(2+m.random.IntN(3), false)
		routerCount, linkCount := len(m.routers), len(m.links)
		m.createFabric(2+m.random.IntN(4), m.random.IntN(2) == 0)
		for range 20 {
			m.schedule(m.drawDuration(m.faultPeriod), func() { m.injectRouterFault(m.routers[routerCount:], m.links[linkCount:]) })
		}
		m.runRollover(10 * time.Second)
		for _, router := range m.routers[routerCount:] {
			m.check(!router.isPinned, "%s is outside the island and was probed", router.id.name)
		}
	})
}

func TestRouterThatDiesDelaysAGateOnlyUntilItsSessionsAndRoutesHaveEndedOnModel(t *testing.T) {
	forEachSeed(t, func(m *fabricModel) {
		m.maxUpdateDelay = modelMessageDelay
		m.createFabric(3+m.random.IntN(5), false)
		dying := m.routers[1+m.random.IntN(len(m.routers)-1)]
		m.schedule(m.requestDelay-time.Second+m.drawDuration(3*time.Second), func() { m.stopRouter(dying) })
		m.runRollover(modelHoldTime + modelRestartTime + 15*time.Second)
	})
}

// Routers keep failing, so that every probe round lacks some answers. Those that fail after they have drained must not hold the gate.
func TestLaterFailuresDoNotHoldADrainOnModel(t *testing.T) {
	forEachSeed(t, func(m *fabricModel) {
		if m.random.IntN(10) > 0 { // A schedule has ten times as many routers as the other tests'.
			return
		}
		m.maxUpdateDelay, m.partialProbeRoundInterval, m.failureDelay = modelMessageDelay, 2*time.Second, modelHoldTime
		m.createFabric(2, false)
		for _, link := range m.links {
			m.connectLink(link)
		}
		retaining := m.addLeaf(m.routers[1])
		m.schedule(m.requestDelay+time.Millisecond, func() { m.retainRoute(retaining) })
		for index := range 60 {
			leaf := m.addLeaf(m.routers[index%2])
			m.schedule(m.requestDelay+6*time.Second+time.Duration(index)*modelHoldTime/4, func() { m.stopRouter(leaf) })
		}
		m.runRollover(modelRestartTime + 15*time.Second)
		m.check(m.now.Sub(testStart) > m.requestDelay+modelRestartTime, "the retained route did not hold the drain")
	})
}

// addLeaf adds a router whose only session is with provider.
func (m *fabricModel) addLeaf(provider *modelRouter) *modelRouter {
	router := m.addRouter()
	link := m.addLink(router, provider)
	m.sendMessage(func() { m.connectLink(link) })
	return router
}

// retainRoute ends the only session of leaf at both ends, under graceful restart.
func (m *fabricModel) retainRoute(leaf *modelRouter) {
	link := leaf.ends[0].session.link
	link.session.hasFailed = true
	for _, end := range link.ends {
		m.endSession(end, true)
		m.sendReport(end.router, false)
	}
}

func forEachSeed(t *testing.T, run func(*fabricModel)) {
	t.Parallel()
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelScheduleCount; seed++ {
		m := &fabricModel{
			random: rand.New(rand.NewPCG(seed, 0)), now: testStart, origin: &modelRoute{isOld: true}, inTransit: map[*modelRoute]struct{}{},
		}
		m.maxUpdateDelay = m.drawDuration([]time.Duration{time.Second, 20 * time.Second, 300 * time.Second}[m.random.IntN(3)])
		m.requestDelay = 10*time.Second + m.drawDuration(60*time.Second)
		m.faultPeriod = m.requestDelay + m.drawDuration(10*time.Second+2*m.maxUpdateDelay)
		m.partialProbeRoundInterval = m.drawDuration([]time.Duration{time.Second, 10 * time.Second}[m.random.IntN(2)])
		run(m)
		require.Empty(t, m.violation, "seed %d", seed)
	}
}

type modelAction struct {
	at  time.Time
	run func()
}

// modelCache serves one router.
type modelCache struct {
	identity  identity.Identity
	known     knownProbes
	entry     *forwardedReport
	isPolling bool
	// lastArrival keeps the router's reports in order, and lastForwarding the cache's requests.
	lastArrival, lastForwarding time.Time
}

// fabricModel is one seeded schedule. Router 0 is the signer.
type fabricModel struct {
	random  *rand.Rand
	now     time.Time
	actions []modelAction // the earliest last

	maxUpdateDelay, requestDelay, faultPeriod time.Duration
	// failureDelay, unless it is 0, is when both ends notice the failure of a session.
	failureDelay time.Duration
	// hasHangs adds that fault. With hasBFD, a router stops only with its host.
	hasHangs, hasBFD bool

	routers   []*modelRouter
	links     []*modelLink
	origin    *modelRoute
	inTransit map[*modelRoute]struct{}

	leader  *Aggregator
	history probeHistory
	// foreignPeerRouters is what the leaders have stored.
	foreignPeerRouters []uint64

	publishedAt, switchedAt                                           time.Time
	probe                                                             api.Probe
	isRevoked, hasRouterStopped                                       bool
	hasLeaderChanged, hasSessionTimedOut, isPreviousProbeRoundPartial bool
	// probeRoundStartedAt and partialProbeRoundInterval decide when the CA starts a probe round despite blocking routers.
	probeRoundStartedAt        time.Time
	partialProbeRoundInterval  time.Duration
	completeCount, strictCount int
	violation                  string
}

func (m *fabricModel) check(holds bool, format string, arguments ...any) {
	if !holds && m.violation == "" {
		m.violation = fmt.Sprintf("%s: ", m.now.Sub(testStart)) + fmt.Sprintf(format, arguments...)
	}
}

func (m *fabricModel) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit) + 1))
}

func (m *fabricModel) schedule(delay time.Duration, run func()) {
	action := modelAction{m.now.Add(delay), run}
	index := sort.Search(len(m.actions), func(index int) bool { return !m.actions[index].at.After(action.at) })
	m.actions = slices.Insert(m.actions, index, action)
}

func (m *fabricModel) sendMessage(deliver func()) {
	m.schedule(m.drawDuration(modelMessageDelay), deliver)
}

func (m *fabricModel) repeat(interval time.Duration, run func()) {
	m.schedule(interval, func() {
		run()
		m.repeat(interval, run)
	})
}

// createFabric adds connected routers. Some of their links stay down until a fault, so that islands merge.
func (m *fabricModel) createFabric(routerCount int, hasForeignRouter bool) {
	first := len(m.routers)
	for index := first; index < first+routerCount; index++ {
		router := m.addRouter()
		for _, peer := range m.routers[first:index] {
			if m.random.IntN(index-first) == 0 || peer == m.routers[index-1] && len(router.ends) == 0 {
				link := m.addLink(router, peer)
				if m.random.IntN(6) > 0 {
					m.sendMessage(func() { m.connectLink(link) })
				}
			}
		}
	}
	m.routers[first+1+m.random.IntN(routerCount-1)].isForeign = hasForeignRouter
}

func (m *fabricModel) addRouter() *modelRouter {
	index := len(m.routers)
	router := &modelRouter{id: routerID{testASN + uint32(index), fmt.Sprint("r", index)}, firstCounts: map[uint64]int{}}
	router.cache = &modelCache{identity: identity.Identity{ASN: router.id.asn}}
	m.routers = append(m.routers, router)
	m.sendMessage(func() { m.sendReport(router, true) })
	m.schedule(m.drawDuration(time.Second), func() { m.repeat(modelCycle.PollInterval(), func() { m.sendReport(router, true) }) })
	return router
}

func (m *fabricModel) addLink(router, peer *modelRouter) *modelLink {
	link := &modelLink{ends: [2]*modelEnd{{router: router}, {router: peer}}}
	link.ends[0].peer, link.ends[1].peer = link.ends[1], link.ends[0]
	router.ends, peer.ends, m.links = append(router.ends, link.ends[0]), append(peer.ends, link.ends[1]), append(m.links, link)
	return link
}

func (m *fabricModel) injectFault(routers []*modelRouter, links []*modelLink) {
	switch choice := m.random.IntN(10); {
	case choice > 1:
		m.injectRouterFault(routers, links)
	case choice == 0:
		for _, router := range routers {
			if router.isDown || router.isCutOff {
				router.cache.entry = nil // Its cache has restarted.
			}
		}
		fallthrough
	default:
		m.hasLeaderChanged = true
		m.electLeader()
	}
}

func (m *fabricModel) injectRouterFault(routers []*modelRouter, links []*modelLink) {
	router, link := routers[m.random.IntN(len(routers))], links[m.random.IntN(len(links))]
	duration := m.drawDuration([]time.Duration{5 * time.Second, time.Minute, 10 * time.Minute}[m.random.IntN(3)])
	if m.hasHangs && m.random.IntN(3) == 0 {
		m.pauseRouter(router, duration)
		return
	}
	switch choice := m.random.IntN(10); {
	case choice > 7:
		m.delayReports(router, duration)
		if choice == 9 {
			m.schedule(m.drawDuration(time.Second), func() { m.resetSessions(router, m.drawDuration(2*duration)) })
		}
	case choice < 2:
		m.connectLink(link)
	case choice < 4:
		m.failLink(link, m.drawNotice)
		m.schedule(duration, func() { m.connectLink(link) })
	case choice < 7 && !router.isDown:
		m.stopRouter(router)
		m.schedule(duration, func() { m.startRouter(router) })
	case !router.isCutOff:
		router.isCutOff, router.wasCutOff = true, true
		m.schedule(duration, func() {
			router.isCutOff = false
			m.deliverProbes(router)
		})
	}
}

// delayReports holds the router's reports back for at most half the hold time. Its connection to its cache stays open.
func (m *fabricModel) delayReports(router *modelRouter, duration time.Duration) {
	router.cache.lastArrival = clock.SelectLater(router.cache.lastArrival, m.now.Add(min(duration, modelHoldTime/2)))
}

func (m *fabricModel) electLeader() {
	var routerList []api.EnrolledRouter
	for _, router := range m.routers {
		routerList = append(routerList, api.EnrolledRouter{ASN: router.id.asn, Name: router.id.name, Reporting: !router.isForeign})
	}
	m.leader = NewAggregator(time.Duration(modelCycle))
	m.leader.SetRouterList(routerList, m.now)
	m.leader.InheritForeignPeers(m.foreignPeerRouters)
	m.history = probeHistory{version: probeVersion{Generation: m.random.Uint64()}}
	for _, router := range m.routers {
		m.pollProbes(router)
	}
}

func (m *fabricModel) sendReport(router *modelRouter, isHeartbeat bool) {
	if router.isDown || router.isCutOff || router.isForeign || router.isPaused() {
		return
	}
	router.hasNewKey = router.hasNewKey || isHeartbeat && !m.publishedAt.IsZero()
	report := m.buildReport(router)
	if !isHeartbeat && hasSameContent(report, router.lastReport) {
		return
	}
	router.sequence++
	report.Sequence = router.sequence
	router.lastReport = report
	m.sendToCache(router, func() {
		report.Answers = sortedset.From(report.Answers, compareByKey)
		router.cache.entry = &forwardedReport{report: report, reporterID: router.getReporterID(), receivedAt: m.now}
		m.forwardReport(router)
	})
	for _, end := range router.ends {
		if session := end.session; session != nil && !session.isVisible {
			m.schedule(router.cache.lastArrival.Sub(m.now)+3*modelMessageDelay, func() { session.isVisible = true })
		}
	}
}

func (m *fabricModel) sendToCache(router *modelRouter, deliver func()) {
	cache := router.cache
	cache.lastArrival = m.now.Add(max(m.drawDuration(modelMessageDelay), cache.lastArrival.Sub(m.now)))
	m.schedule(cache.lastArrival.Sub(m.now), deliver)
}

// closeCacheSession follows the end of the router's process.
func (m *fabricModel) closeCacheSession(router *modelRouter) {
	m.sendToCache(router, func() {
		if entry := router.cache.entry; entry != nil {
			entry.isDisconnected = true
			m.forwardReport(router)
		}
	})
}

func (m *fabricModel) forwardReport(router *modelRouter) {
	cache := router.cache
	entry, version := cache.entry, cache.known.version
	entry.updateSummary(cache.known)
	entry.isSent = true
	report, summary, age := entry.report, entry.summary, m.now.Sub(entry.receivedAt)
	summary.listVersion = version.Number
	report.Answers = slices.Clone(entry.listed)
	isDisconnected := entry.isDisconnected
	cache.lastForwarding = m.now.Add(max(m.drawDuration(modelMessageDelay), cache.lastForwarding.Sub(m.now)))
	m.schedule(cache.lastForwarding.Sub(m.now), func() {
		if version.Generation != m.history.version.Generation {
			summary = answerSummary{}
		}
		m.leader.addSummarizedReport(report, summary, m.now.Add(-age))
		record, sender := m.leader.routers[router.id], m.leader.recordHeartbeat(cache.identity, &cacheRequest{}, m.now)
		record.addCache(sender)
		m.leader.setConnection(record, sender, &report, isDisconnected)
		if !m.publishProbes() && m.leader.getAssignment(cache.identity).digest != cache.known.assignmentDigest {
			m.pollProbes(router)
		}
	})
}

// publishProbes reports whether there is a new version.
func (m *fabricModel) publishProbes() bool {
	if m.leader.hasProbes() {
		m.leader.refreshSnapshot(m.now)
	}
	if m.leader.probeVersion == m.history.version.Number {
		return false
	}
	m.history.addVersion(m.leader.probeVersion, m.leader.listAddressedProbes())
	for _, router := range m.routers {
		m.pollProbes(router)
	}
	return true
}

func (m *fabricModel) pollProbes(router *modelRouter) {
	cache := router.cache
	base := cache.known
	request := &cacheRequest{Known: base.version, AssignmentDigest: base.assignmentDigest}
	response, hasNews := m.history.buildResponse(request, m.leader.getAssignment(cache.identity))
	if !hasNews || cache.isPolling {
		return
	}
	cache.isPolling = true
	m.sendMessage(func() {
		cache.isPolling = false
		next, err := base.applyResponse(response)
		m.check(err == nil, "decoding the probes: %v", err)
		cache.known = next
		if cache.entry != nil && (cache.entry.updateSummary(next) || next.version.Generation != base.version.Generation) {
			m.forwardReport(router)
		}
		m.sendMessage(func() { m.deliverProbes(router) })
		m.pollProbes(router)
	})
}

func (m *fabricModel) deliverProbes(router *modelRouter) {
	if !router.isDown && !router.isCutOff && !router.isPaused() {
		router.probes = listPlainProbes(router.cache.known.getIslandList(router.getReporterID()).probes)
		m.sendReport(router, false)
	}
}

// runRollover plays the CA, which must revoke the old key within timeout of its request.
func (m *fabricModel) runRollover(timeout time.Duration) {
	m.electLeader()
	m.repeat(2*time.Second, func() {
		m.foreignPeerRouters = m.leader.ListForeignPeerRouters(m.now)
		m.publishProbes()
	})
	m.schedule(m.requestDelay, func() {
		m.publishedAt = m.now
		for _, router := range m.routers {
			m.sendMessage(func() { m.sendReport(router, true) })
		}
		m.queryGate()
	})
	for m.violation == "" && !m.isRevoked {
		action := m.actions[len(m.actions)-1]
		m.actions, m.now = m.actions[:len(m.actions)-1], action.at
		action.run()
		m.check(m.now.Sub(testStart) < m.requestDelay+timeout, "the key is not revoked after %s; switched: %t", timeout, !m.switchedAt.IsZero())
	}
}

func (m *fabricModel) queryGate() {
	query := api.GateQuery{Router: "r0", Position: testPosition, Silent: api.SilentAwaited}
	phaseStart := m.publishedAt
	if !m.switchedAt.IsZero() {
		query, phaseStart = api.GateQuery{Router: "r0", Probe: m.probe, IsPreviousProbeRoundPartial: m.isPreviousProbeRoundPartial}, m.switchedAt
	}
	query.NeedsKnownExtent = (m.switchedAt.IsZero() || m.probe.PreviousProbeRound != 0) && m.now.Sub(phaseStart) < modelCycle.FreshnessLimit()
	m.leader.SetProbes(testASN, []api.GateQuery{query}, m.now, m.now.Add(time.Hour))
	evidence := m.leader.EvaluateGate(testASN, query, m.now)
	m.publishProbes()
	isPartialProbeRoundDue := evidence.AllowsPartialProbeRound &&
		m.now.Sub(m.probeRoundStartedAt) > m.partialProbeRoundInterval+m.probeRoundStartedAt.Sub(m.switchedAt)/2
	switch {
	case !evidence.IsOpen(query) && !isPartialProbeRoundDue:
	case m.switchedAt.IsZero() && m.routers[0].isPaused():
	case m.switchedAt.IsZero():
		m.checkSwitch()
		m.switchedAt, m.origin, m.probe = m.now, &modelRoute{}, api.Probe{Key: testProbe.Key, ProbeRound: 1}
		m.probeRoundStartedAt = m.now
		m.markIsland()
		m.advertiseRoute(m.routers[0])
	case evidence.Quiescent:
		m.isRevoked = true
		if evidence.NonReportingCount+evidence.SkippedCount == 0 {
			m.checkRevocation()
		} else {
			m.check(m.now.Sub(m.switchedAt) >= modelCycle.FreshnessLimit(), "an unconfirmed drain ended before the fixed wait")
		}
	default:
		m.probe.PreviousProbeRound, m.probe.ProbeRound = m.probe.ProbeRound, m.probe.ProbeRound+1
		m.probeRoundStartedAt, m.isPreviousProbeRoundPartial = m.now, evidence.IsPartial()
	}
	m.schedule(m.drawDuration(2*modelMessageDelay+m.now.Sub(phaseStart)/50), m.queryGate)
}

// checkSwitch checks that every router that reported sessions link to the signer has the new key. A foreign one needs two cycles.
func (m *fabricModel) checkSwitch() {
	isReported := func(end *modelEnd) bool { return end.session != nil && end.session.isVisible && !end.session.hasFailed }
	for _, router := range m.listReachable(isReported) {
		if router.isForeign {
			m.check(m.now.Sub(m.publishedAt) >= modelCycle.FreshnessLimit(), "switch before the foreign %s can have the key", router.id.name)
		} else {
			m.check(router.hasNewKey, "switch to a key that %s lacks", router.id.name)
		}
	}
}

// checkRevocation checks a drain of known extent that has skipped no router. No route under the old key may be left, unless a
// session on its path has failed. Such a route may be left only at or behind a router that looks dead, or if a new leader
// cannot learn of that session, because a router has restarted too or the session has lingered out.
func (m *fabricModel) checkRevocation() {
	m.completeCount++
	isStrict := !m.hasLeaderChanged || !m.hasRouterStopped && m.now.Sub(testStart) < modelCycle.SessionLinger()
	if isStrict {
		m.strictCount++
	}
	for route := range m.inTransit {
		m.check(!route.usesOldKey() || !route.isIntact(), "a route under the old key is in transit")
	}
	for _, router := range m.routers {
		for _, end := range router.ends {
			route := end.received
			if !route.usesOldKey() {
				continue
			}
			m.check(!route.isIntact(), "%s has a route under the old key", router.id.name)
			if m.hasOutlastedSessions(router) { // It drops that route when it resumes, before it sends any.
				continue
			}
			isHidden := slices.ContainsFunc(m.routers, func(other *modelRouter) bool { return m.mayLookDead(other) && route.crosses(other) })
			m.check(!isStrict || isHidden || !router.wasInIsland, "%s has a route under the old key from a failed session", router.id.name)
			isInformed := isStrict && router.wasInIsland && !m.hasSessionTimedOut && !router.wasCutOff
			m.check(!isInformed, "%s reports, however late, and has a route under the old key from behind a closed session", router.id.name)
		}
	}
}

// mayLookDead is true for a router that was cut off, or that has not reported a session's failure which its peer may have noticed.
func (m *fabricModel) mayLookDead(router *modelRouter) bool {
	return router.wasCutOff || slices.ContainsFunc(router.ends, func(end *modelEnd) bool {
		return end.session != nil && end.session.hasFailed || m.now.Sub(end.endReportedAt) < 3*modelMessageDelay
	})
}
