package report

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// islandFixture has the routers a to e, whose views lack testPosition. a is the signer.
type islandFixture struct {
	*Aggregator
	now      time.Time
	sequence uint64
}

func newIslandFixture(foreignPeerRouters ...uint64) *islandFixture {
	f := &islandFixture{Aggregator: NewAggregator(testCycle), now: testStart.Add(maxWarmUpTime)}
	f.SetRouterList(append(enrolRouters("a", "b", "c", "d", "e"), api.EnrolledRouter{ASN: 64501, Name: "standard"}), testStart)
	f.InheritForeignPeers(foreignPeerRouters)
	return f
}

// buildSessionReport takes the name of each peer, with an optional suffix for its session. The peer "foreign" has no reporter ID.
func buildSessionReport(name string, sequence uint64, peers ...string) api.RouterReport {
	details := &api.RouterDetails{}
	for _, peer := range peers {
		peer, state, _ := strings.Cut(peer, ":")
		id := api.ComputeReporterID(64501, peer)
		if peer == "foreign" {
			id = 0
		}
		switch state {
		case "retained":
			details.RetainedPeerIDs = append(details.RetainedPeerIDs, id)
		case "timed-out":
			details.FormerPeerIDs, details.TimedOutPeerIDs = append(details.FormerPeerIDs, id), append(details.TimedOutPeerIDs, id)
		case "no-relay":
			details.PeerIDs, details.RelayFlags = append(details.PeerIDs, id), append(details.RelayFlags, 0)
		default:
			details.PeerIDs, details.RelayFlags = append(details.PeerIDs, id), append(details.RelayFlags, 1)
		}
	}
	return api.RouterReport{ASN: 64501, Router: name, Sequence: sequence, Position: model.Position{Epoch: 1}, Fresh: true, Details: details}
}

func (f *islandFixture) sendReport(name string, peers ...string) {
	f.sequence++
	f.AddReport(buildSessionReport(name, f.sequence, peers...), f.now)
}

// setCacheSession is a cache's forwarding of the router's latest report.
func (f *islandFixture) setCacheSession(name, cacheName string, isDisconnected bool) {
	record := f.routers[routerID{64501, name}]
	cache := f.recordHeartbeat(identity.Identity{ASN: 64501, Name: cacheName}, &cacheRequest{}, f.now)
	f.setConnection(record, cache, &record.report, isDisconnected)
}

func (f *islandFixture) killRouter(name string) { f.setCacheSession(name, "cache", true) }

func (f *islandFixture) getStageEvidence() api.GateEvidence {
	return f.EvaluateGate(64501, api.GateQuery{Router: "a", Position: testPosition, Silent: api.SilentAwaited}, f.now)
}

// listAwaited returns the routers that hold the stage gate, joined by spaces.
func (f *islandFixture) listAwaited() string {
	return strings.Join(slices.Sorted(slices.Values(listNames(f.getStageEvidence().BlockingRouters))), " ")
}

func TestSilentRouterIsAwaitedUntilItsSessionsHaveEnded(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("b", "a", "c")
	f.sendReport("c", "b")
	f.now = f.now.Add(1000 * testCycle)
	f.sendReport("a", "b")
	assert.Equal(t, "a b c", f.listAwaited(), "c is behind another cut-off router")
	assert.Equal(t, 2, f.getStageEvidence().NonReportingCount)

	f.sendReport("a")
	assert.Equal(t, "a b c", f.listAwaited(), "b was cut off, so the session may return")
	f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	f.sendReport("a")
	assert.Equal(t, "a", f.listAwaited())
	assert.Zero(t, f.getStageEvidence().NonReportingCount)
	query := api.GateQuery{Router: "c", Position: testPosition, Silent: api.SilentAwaited}
	assert.ElementsMatch(t, []string{"b", "c"}, listNames(f.EvaluateGate(64501, query, f.now).BlockingRouters),
		"a signer runs when it switches")
}

func TestKilledRouterLeavesTheIslandWithItsLastSessionAndStillLinksItsPeers(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.sendReport("b", "a", "c")
	f.sendReport("c", "b")
	f.killRouter("b")
	f.sendReport("a")
	assert.Equal(t, "a b c", f.listAwaited())
	f.sendReport("c", "b:retained")
	assert.Equal(t, "a b c", f.listAwaited(), "b may yet report a reset of all its connections")
	f.now = f.now.Add(maxReportSkew)
	assert.Equal(t, "a c", f.listAwaited())

	f.now = f.now.Add(testCycle)
	f.sendReport("a")
	f.sendReport("c", "b:retained")
	assert.Equal(t, "a c", f.listAwaited(), "c retains the routes for longer than a lists the session")
	f.sendReport("c", "d")
	f.sendReport("d", "c")
	assert.Equal(t, "a", f.listAwaited())
}

func TestRouterWithAClosedSessionIsAwaitedUntilItsCachesHaveLostIt(t *testing.T) {
	for _, reportedPeers := range [][]string{{"a"}, nil} { // The report of the session's start can be late too.
		f := newIslandFixture()
		f.sendReport("b")
		f.setCacheSession("b", "failed", false)
		f.sendReport("b")
		f.sendReport("b", reportedPeers...)
		f.setCacheSession("b", "first", false)
		f.setCacheSession("b", "second", false)
		f.sendReport("a", "b")
		f.sendReport("a")
		f.now = f.now.Add(f.cycle.SessionLinger())
		f.sendReport("a")
		assert.Equal(t, "a b", f.listAwaited(), "b has missed its heartbeats, but may retain routes")
		f.setCacheSession("b", "first", true)
		assert.Equal(t, "a b", f.listAwaited())
		f.setCacheSession("b", "second", true)
		assert.Equal(t, "a", f.listAwaited())
		f.setCacheSession("b", "first", false)
		assert.Equal(t, "a b", f.listAwaited(), "b has reconnected")
		f.now = f.now.Add(time.Second)
		f.sendReport("a")
		assert.Equal(t, "a", f.listAwaited(), "the session has lingered out")
	}
}

func TestCacheThatHasNotForwardedTheLatestHeartbeatKeepsItsRouterAwaited(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		f := newIslandFixture()
		f.sendReport("a", "b")
		f.sendReport("b", "a")
		record := f.routers[routerID{64501, "b"}]
		idleCache, earlier := f.recordHeartbeat(identity.Identity{ASN: 64501, Name: "idle"}, &cacheRequest{}, f.now), record.report
		if !isOvertaken {
			f.setConnection(record, idleCache, &earlier, false)
		}
		f.sendReport("b", "a")
		f.setCacheSession("b", "busy", true)
		if isOvertaken {
			f.setConnection(record, idleCache, &earlier, false)
		}
		f.sendReport("a")
		f.now = f.now.Add(2 * maxReportSkew)
		assert.Equal(t, "a b", f.listAwaited(), "only one cache has lost b")

		outdated := earlier
		outdated.Sequence--
		f.setConnection(record, idleCache, &outdated, true)
		assert.Equal(t, "a b", f.listAwaited(), "the end of an earlier session is reordered")
		f.setConnection(record, idleCache, &earlier, true)
		assert.Equal(t, "a", f.listAwaited(), "b was killed before it sent the heartbeat to the idle cache")
	}
}

func TestRouterOfRelease03StaysInTheIslandWhileItMayRetainRoutes(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b:no-relay")
	f.sendReport("b", "a:no-relay")
	f.sendReport("a", "b:retained")
	f.sendReport("b", "c:no-relay") // That release lists only established sessions.
	f.sendReport("b")
	assert.Equal(t, "a b c", f.listAwaited())
	f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	f.sendReport("a", "b:retained")
	f.sendReport("b")
	assert.Equal(t, "a", f.listAwaited(), "the session has lingered out")
}

func TestRestartOfAPeerDoesNotReviveARouterThatHasTimedOut(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("b", "a")
	f.sendReport("a", "b")
	f.now = f.now.Add(maxReportSkew)
	f.sendReport("a", "b:timed-out")
	restarted := buildSessionReport("a", 1)
	restarted.Incarnation++
	f.AddReport(restarted, f.now)
	assert.Equal(t, "a", f.listAwaited())
}

func TestRoutersThatFailTogetherLeaveTheIslandWithTheirLastOuterSession(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.sendReport("b", "a", "c")
	f.sendReport("c", "b", "d")
	f.sendReport("d", "c")
	f.now = f.now.Add(time.Second)
	f.sendReport("a", "b:timed-out")
	assert.Equal(t, "a", f.listAwaited())
	f.sendReport("d", "c")
	assert.Equal(t, "a b c d", f.listAwaited(), "they run, and b has not noticed the failure")
}

func TestRoutersBehindAClosedSessionStayInTheDrain(t *testing.T) {
	for _, peers := range [][]string{nil, {"b:retained"}} {
		f := newIslandFixture()
		f.sendReport("a", "b")
		f.sendReport("b", "a", "c")
		f.sendReport("c", "b")
		f.now = f.now.Add(time.Second)
		f.sendReport("a", peers...)
		for range 3 {
			evidence := f.EvaluateGate(64501, api.GateQuery{Router: "a", Probe: testProbe}, f.now)
			assert.ElementsMatch(t, []string{"a", "b", "c"}, listNames(evidence.BlockingRouters))
			f.now = f.now.Add(maxReportSkew)
		}
	}
}

func TestEndedSessionLinksItsRoutersUntilItHasLingered(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.sendReport("b", "a", "c")
	for _, expected := range []string{"a b c", "a"} {
		f.sendReport("a")
		f.sendReport("b", "c")
		f.sendReport("c", "b")
		assert.Equal(t, expected, f.listAwaited())
		f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	}
}

func TestRoutersThatHaveBothJustLostAPeerStayInTheSignersIsland(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b", "c")
	f.sendReport("b", "a", "c")
	f.sendReport("c")
	assert.Equal(t, "a b c", f.listAwaited())
}

func TestStoppedRouterWithoutTheRelayHoldsOnlyTheStageGate(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("b", "a:no-relay")
	f.now = f.now.Add(10 * testCycle)
	f.sendReport("a")
	assert.Equal(t, "a b", f.listAwaited())
	drain := f.EvaluateGate(64501, api.GateQuery{Router: "a", Probe: testProbe}, f.now)
	assert.Equal(t, [3]int{1, 0, 0}, [3]int{drain.EnrolledCount, drain.SkippedCount, drain.NonReportingCount})
}

func TestIslandsOfUnknownExtentAreMerged(t *testing.T) {
	for _, peer := range []string{"foreign", "standard", "not enrolled", "e"} {
		f := newIslandFixture()
		for range 2 { // A heartbeat of e, which is another router than the peer that has claimed its name.
			f.sendReport("a", peer)
			f.sendReport("b", "foreign", "c")
			f.sendReport("c", "b")
			f.sendReport("d")
			f.sendReport("e")
			f.now = f.now.Add(testCycle / 5)
		}
		assert.Contains(t, f.listAwaited(), "a b c", peer)
		assert.NotContains(t, f.listAwaited(), "d", peer)
		assert.Equal(t, []string{"a", "b"}, listNames(f.getStageEvidence().NonReporting), peer)
	}
}

func TestSilentRouterThatHadAForeignPeerIsAMemberAfterAnElection(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("b", "foreign")
	f.sendReport("c", "d")
	f.sendReport("d", "c")
	f = newIslandFixture(f.ListForeignPeerRouters(f.now)...)
	f.now = f.now.Add(1000 * testCycle)
	f.sendReport("a")
	assert.Equal(t, "a", f.listAwaited(), "no foreign session leads from a to b")
	f.sendReport("a", "foreign")
	assert.Equal(t, "a b", f.listAwaited())
	query := api.GateQuery{Router: "a", Position: testPosition, Silent: api.SilentSkipped}
	assert.Equal(t, []string{"b"}, listNames(f.EvaluateGate(64501, query, f.now).Skipped))

	f.sendReport("b")
	assert.Equal(t, []uint64{api.ComputeReporterID(64501, "a")}, f.ListForeignPeerRouters(f.now))
}

func TestRouterThatRestartsKeepsItsForeignPeerWhileThatMayRetainItsRoutes(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "foreign")
	restarted := buildSessionReport("a", 1)
	restarted.Incarnation++
	f.AddReport(restarted, f.now)
	assert.Equal(t, 1, f.getStageEvidence().NonReportingCount)
	f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	restarted.Sequence++
	f.AddReport(restarted, f.now)
	assert.Zero(t, f.getStageEvidence().NonReportingCount)
}

func TestNewLeaderWaitsForTheReportsOfTheWholeFederation(t *testing.T) {
	f := newIslandFixture()
	f.now = testStart
	f.sendReport("a")
	assert.Equal(t, "a b c d e", f.listAwaited())
	f.now = f.now.Add(maxWarmUpTime)
	assert.Equal(t, "a", f.listAwaited())
}

func TestRouterStaysInTheDrainAfterItsIslandHasSplit(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.sendReport("b", "a", "c")
	f.sendReport("c", "b")
	gate := api.GateQuery{Router: "a", Probe: api.Probe{Key: testProbe.Key, ProbeRound: 1}}
	for range 5 {
		f.SetProbes(64501, []api.GateQuery{gate}, f.now, f.now.Add(testCycle))
		require.Equal(t, 3, f.EvaluateGate(64501, gate, f.now).BlockingRouterCount)
		require.Len(t, f.ListProbes(64501, "c", f.now), 1)
		require.Empty(t, f.ListProbes(64501, "d", f.now))
		f.now = f.now.Add(testCycle / 5)
		f.sendReport("a")
		f.sendReport("b", "c")
		f.sendReport("c", "b")
		gate.Probe.PreviousProbeRound, gate.Probe.ProbeRound = gate.Probe.ProbeRound, gate.Probe.ProbeRound+1
	}
	assert.Equal(t, "a", f.listAwaited(), "a later gate")
}

func TestWatermarkOfAJoinerDoesNotCoverAnEarlierProbe(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a")
	f.sendReport("b")
	gates := []api.GateQuery{{Router: "a", Probe: api.Probe{Key: testProbe.Key, ProbeRound: 1}}, {Router: "b", Probe: testProbe}}
	f.SetProbes(64501, gates, f.now, f.now.Add(testCycle))
	f.addSummarizedReport(buildSessionReport("b", 100, "a"), answerSummary{through: f.probeVersion}, f.now)
	assert.Contains(t, listNames(f.EvaluateGate(64501, gates[0], f.now).BlockingRouters), "b")
}

func TestExemptRouterIsSkippedUntilTheExemptionExpires(t *testing.T) {
	f := newIslandFixture()
	f.SetExemptions([]Exemption{{64501, "b", f.now.Add(time.Minute)}, {64501, "standard", f.now.Add(time.Minute)}})
	f.sendReport("a", "b", "standard")
	f.sendReport("b", "a", "c", "foreign")
	f.sendReport("c", "b")
	evidence := f.getStageEvidence()
	assert.Equal(t, "a c", f.listAwaited())
	assert.Equal(t, api.CauseExempt, evidence.Skipped[0].Cause)
	assert.Zero(t, evidence.NonReportingCount)
	f.now = f.now.Add(time.Minute)
	assert.Equal(t, "a b c", f.listAwaited())
}

func TestOnlyTheCachesOfTheIslandReceiveAProbeRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(append(enrolRouters("a"), api.EnrolledRouter{ASN: 64502, Name: "other", Reporting: true}))
		outside := startForwarder(t, connectClient(server, 64502, identity.RoleCache), func(_ *Forwarder, lists []api.ProbeList) {
			assert.Empty(t, lists)
		})
		outside.Submit(api.RouterReport{ASN: 64502, Router: "other"})
		probe := api.Probe{Key: model.KeyID{ASN: 64501}, ProbeRound: 1}
		inside := startForwarder(t, connectClient(server, 64501, identity.RoleCache), func(forwarder *Forwarder, lists []api.ProbeList) {
			if len(lists) > 0 {
				assert.Equal(t, []uint64{api.ComputeReporterID(64501, "a")}, lists[0].ReporterIDs)
				forwarder.Submit(api.RouterReport{ASN: 64501, Router: "a", Sequence: 1, Answers: []api.ProbeAnswer{{Key: probe.Key, ProbeRound: 1}}})
			}
		})
		inside.Submit(api.RouterReport{ASN: 64501, Router: "a"})
		time.Sleep(time.Second)
		_, err := server.ListForeignPeerRouters()
		require.NoError(t, err)
		startTime := time.Now()
		request := GateRequest{Epoch: testPosition.Epoch, Gates: []api.GateQuery{{Router: "a", Probe: probe}}, Wait: maxWait}
		response, err := connectClient(server, 64501, identity.RoleCA).QueryGates(t.Context(), request)
		require.NoError(t, err)
		assert.Equal(t, [2]int{1, 0}, [2]int{response.Evidence[0].AnsweredCount, response.Evidence[0].BlockingRouterCount})
		assert.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}

func TestEarlierCAWaitsForTheBlockingRoutersOfItsIslandOnly(t *testing.T) {
	server := startServer(enrolRouters("a", "b", "stopped"))
	reports := []packedReport{
		packReport(buildSessionReport("a", 1, "b")), packReport(buildSessionReport("b", 1, "a")), packReport(buildSessionReport("stopped", 1)),
	}
	_, addErr := server.addReports(identity.Identity{ASN: 64501}, &cacheRequest{Reports: reports})
	require.NoError(t, addErr)
	server.SetIslandsEnabled(false)
	gates := []api.GateQuery{{Signer: "a", Position: testPosition}, {Position: testPosition}, {Router: "a", Position: testPosition}}
	response, err := server.queryGates(t.Context(), 64501, &GateRequest{Gates: gates})
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b"}, listNames(response.Evidence[0].Awaited))
	assert.Equal(t, 2, response.Evidence[0].ProtectedCount)
	assert.Equal(t, 3, response.Evidence[1].ProtectedCount)
	assert.Equal(t, 3, response.Evidence[2].BlockingRouterCount, "not every replica has islands")
}

// cutOffRouterD leaves the chain a, b, c, d, of which d has run without reports for two cycles.
func (f *islandFixture) cutOffRouterD() {
	f.sendReport("d", "c")
	f.now = f.now.Add(2 * testCycle)
	f.sendReport("a", "b")
	f.sendReport("b", "a", "c")
	f.sendReport("c", "b", "d")
	f.now = f.now.Add(time.Second)
}

func TestFirstReportOfASessionResetDoesNotRemoveACutOffRouter(t *testing.T) {
	for name, peers := range map[string][]string{"a": nil, "b": {"a"}, "c": {"b"}} {
		f := newIslandFixture()
		f.cutOffRouterD()
		f.sendReport(name, peers...)
		assert.Equal(t, "a b c d", f.listAwaited(), name)
		assert.Equal(t, 1, f.getStageEvidence().NonReportingCount, name)
	}
}

func TestSessionResetAtAStubKeepsTheFixedWaitForACutOffRouter(t *testing.T) {
	f := newIslandFixture()
	f.cutOffRouterD()
	f.sendReport("b", "a", "c", "e")
	f.sendReport("e", "b")
	f.now = f.now.Add(time.Second)
	f.sendReport("e")
	assert.Equal(t, 1, f.EvaluateGate(64501, api.GateQuery{Router: "a", Probe: testProbe}, f.now).NonReportingCount)
}

func TestCutOffRouterLeavesTheIslandOnceItsLastSessionHasLingered(t *testing.T) {
	f := newIslandFixture()
	f.cutOffRouterD()
	for _, expected := range []string{"a b c d", "a b c"} {
		f.sendReport("a", "b")
		f.sendReport("b", "a", "c")
		f.sendReport("c", "b")
		assert.Equal(t, expected, f.listAwaited())
		f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	}
}

func TestSessionResetDoesNotRemoveARouterThatReportsAStaleView(t *testing.T) {
	f := newIslandFixture()
	sendStaleReport := func(peers ...string) {
		f.sequence++
		report := buildSessionReport("b", f.sequence, peers...)
		report.Fresh = false
		f.AddReport(report, f.now)
	}
	f.sendReport("a", "b")
	sendStaleReport("a")
	f.now = f.now.Add(time.Second)
	f.sendReport("a")
	assert.Equal(t, "a b", f.listAwaited())
	sendStaleReport()
	assert.Equal(t, "a b", f.listAwaited())
	f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	f.sendReport("a")
	sendStaleReport()
	assert.Equal(t, "a", f.listAwaited())
}

func TestSessionResetDoesNotRemoveADegradedRouterFromTheStageGate(t *testing.T) {
	for degradedASN, expected := range map[uint32]string{64501: "a b", 64999: "a"} {
		f := newIslandFixture()
		sendDegradedReport := func(peers ...string) {
			f.sequence++
			report := buildSessionReport("b", f.sequence, peers...)
			report.DegradedASNs = []uint32{degradedASN}
			f.AddReport(report, f.now)
		}
		f.sendReport("a", "b")
		sendDegradedReport("a")
		f.now = f.now.Add(time.Second)
		f.sendReport("a")
		f.now = f.now.Add(maxReportSkew)
		assert.Equal(t, "a b", f.listAwaited(), "after the peer's report")
		f.killRouter("b")
		assert.Equal(t, expected, f.listAwaited(), "after the end of its session with its cache")
		sendDegradedReport()
		assert.Equal(t, expected, f.listAwaited(), "after its own report")
		assert.Equal(t, 1, f.EvaluateGate(64501, api.GateQuery{Router: "a", Probe: testProbe}, f.now).BlockingRouterCount, "the drain")
		f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
		f.sendReport("a")
		sendDegradedReport()
		assert.Equal(t, "a", f.listAwaited(), "after the session has lingered out")
	}
}

func TestSessionResetDoesNotRemoveARouterThatIsUnknownToANewLeader(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.now = f.now.Add(time.Second)
	f.sendReport("a")
	assert.Equal(t, "a b", f.listAwaited(), "b may have been cut off under the previous leader")
	f.now = f.now.Add(f.cycle.SessionLinger() + time.Second)
	f.sendReport("a")
	assert.Equal(t, "a", f.listAwaited())
}

func TestNewLeaderAwaitsACutOffRouterWhoseSessionHasJustEnded(t *testing.T) {
	for silence, expected := range map[time.Duration]string{0: "a", 3 * testCycle: "a b"} {
		for _, details := range []api.RouterDetails{
			{FormerPeerIDs: []uint64{api.ComputeReporterID(64501, "b")}}, {RetainedPeerIDs: []uint64{api.ComputeReporterID(64501, "b")}},
		} {
			f := newIslandFixture()
			f.sendReport("b", "a")
			f.killRouter("b")
			f.now = f.now.Add(silence + time.Second)
			report := buildSessionReport("a", 1)
			report.Details = &details
			f.AddReport(report, f.now)
			assert.Equal(t, expected, f.listAwaited(), "after %s with %+v", silence, details)
		}
	}
}

func TestEvidenceCountsTheExemptRoutersThatItCannotName(t *testing.T) {
	const exemptCount = maxNamedBlockingRouters + 1
	aggregator, routerList := NewAggregator(testCycle), enrolRouters("silent")
	var exemptions []Exemption
	for index := range exemptCount {
		name := string(rune('a' + index))
		routerList, exemptions = append(routerList, enrolRouters(name)...), append(exemptions, Exemption{64501, name, testStart.Add(time.Hour)})
	}
	aggregator.SetRouterList(routerList, testStart)
	aggregator.SetExemptions(exemptions)
	evidence := aggregator.EvaluateGate(testASN, api.GateQuery{Probe: testProbe}, testStart.Add(3*testCycle))
	assert.Equal(t, exemptCount+1, evidence.SkippedCount)
	assert.Equal(t, exemptCount, evidence.SkippedExemptCount)
	assert.Equal(t, "silent", evidence.Skipped[0].Router)
}
