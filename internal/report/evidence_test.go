package report

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestBlockingRouterNamesCauseAndNextStep(t *testing.T) {
	stage, drain := api.GateQuery{Position: testPosition}, api.GateQuery{Probe: testProbe}
	older := model.Position{Epoch: 2, Serial: 9}
	answers := []api.ProbeAnswer{{Key: testProbe.Key, ProbeRound: testProbe.ProbeRound, RouteCount: 3}}
	for cause, test := range map[string]struct {
		query   api.GateQuery
		report  api.RouterReport
		silence time.Duration
	}{
		api.CauseNoView:     {stage, api.RouterReport{}, 0},
		api.CauseOlderView:  {stage, api.RouterReport{Position: older, Fresh: true}, 0},
		api.CauseStaleView:  {stage, api.RouterReport{Position: older}, 0},
		api.CauseNewerEpoch: {stage, api.RouterReport{Position: model.Position{Epoch: 3}, Fresh: true}, 0},
		api.CauseDegraded:   {stage, api.RouterReport{Position: testPosition, Fresh: true, DegradedASNs: []uint32{testASN}}, 0},
		api.CauseNoAnswer:   {drain, api.RouterReport{Position: testPosition, Fresh: true}, 0},
		api.CauseDependent:  {drain, api.RouterReport{Position: testPosition, Answers: answers}, 0},
		api.CauseSilent:     {drain, api.RouterReport{Position: testPosition, Fresh: true}, testCycle / 2},
	} {
		aggregator := NewAggregator(testCycle)
		aggregator.SetRouterList(testRouterList, testStart)
		test.report.ASN, test.report.Router = 64501, "r1"
		aggregator.AddReport(test.report, testStart)
		blockingRouters := aggregator.EvaluateGate(testASN, test.query, testStart.Add(test.silence)).BlockingRouters
		require.Len(t, blockingRouters, 1, cause)
		assert.Equal(t, cause, blockingRouters[0].Cause)
		assert.NotEmpty(t, blockingRouters[0].NextStep, cause)
		assert.Equal(t, cause == api.CauseSilent, blockingRouters[0].WaitEndsAt.Equal(testStart.Add(2*testCycle)), cause)
	}
}

func TestReasonCountsOneRouteInTheSingular(t *testing.T) {
	state := routerState{report: api.RouterReport{Details: &api.RouterDetails{QueuedCount: 1, SlowestPeer: "r2"}}}
	_, reason := state.describeReport(api.GateQuery{Probe: testProbe}, api.ProbeAnswer{RouteCount: 1})
	assert.Equal(t, "1 route depends on the old key, and 1 route is queued for peer r2", reason)
}

func TestEvidenceTotalsRoutesAndNamesSkippedRouters(t *testing.T) {
	aggregator := NewAggregator(testCycle)
	now := testStart.Add(3 * testCycle)
	var routerList []api.EnrolledRouter
	for _, name := range []string{"a", "b", "c", "dead"} {
		routerList = append(routerList, api.EnrolledRouter{ASN: 64501, Name: name, Reporting: true})
	}
	aggregator.SetRouterList(routerList, testStart)
	query := api.GateQuery{Probe: api.Probe{Key: testProbe.Key, ProbeRound: 1}}
	evidence := aggregator.EvaluateGate(testASN, query, now)
	assert.True(t, evidence.IsMajoritySilent())
	assert.Equal(t, 4, evidence.SkippedCount)
	assert.False(t, evidence.IsOpen(query))

	for name, routeCount := range map[string]int{"a": 5, "b": 7, "c": 0} {
		answers := []api.ProbeAnswer{{Key: testProbe.Key, ProbeRound: 1, RouteCount: routeCount}}
		aggregator.AddReport(api.RouterReport{ASN: 64501, Router: name, Answers: answers}, now)
	}
	evidence = aggregator.EvaluateGate(testASN, query, now)
	require.Len(t, evidence.Skipped, 1)
	assert.Equal(t, "dead", evidence.Skipped[0].Router)
	evidence.BlockingRouters, evidence.Skipped = nil, nil
	assert.Equal(t, api.GateEvidence{
		BlockingRouterCount: 2, DependentCount: 2, RouteCount: 12, AnsweredCount: 3, SkippedCount: 1, EnrolledCount: 4, ReportedCount: 3,
		NetworkCount: 1, ReportedNetworkCount: 1, HasIslands: true,
	}, evidence)
}

func TestSilenceCountsFromTheCachesLastReportAcrossElections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		forwarder := startForwarder(t, connectClient(server, 64501, identity.RoleCache), nil)
		forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1"})
		start := time.Now()
		client := connectClient(server, testASN, identity.RoleCA)
		request := GateRequest{Epoch: testPosition.Epoch, Gates: []api.GateQuery{{Probe: testProbe}}, Wait: maxWait}
		for isOpen := false; !isOpen; {
			require.Less(t, time.Since(start), 2*testCycle+2*maxWait)
			request.Sequence++
			if request.Sequence%4 == 0 {
				server.Reset(testPosition.Epoch, nil)
			}
			response, err := client.QueryGates(t.Context(), request)
			require.NoError(t, err)
			isOpen = response.Evidence[0].BlockingRouterCount == 0
			for _, blockingRouter := range response.Evidence[0].BlockingRouters {
				if time.Since(start) > testCycle {
					assert.WithinDuration(t, start.Add(2*testCycle), blockingRouter.WaitEndsAt, time.Second)
				}
			}
		}
		assert.GreaterOrEqual(t, time.Since(start), 2*testCycle)
	})
}

func TestRoutersOfOneNetworkAreNoMajority(t *testing.T) {
	routerList := append(enrolRouters("p1", "p2", "p3", "p4"),
		api.EnrolledRouter{ASN: 64502, Name: "a", Reporting: true}, api.EnrolledRouter{ASN: 64503, Name: "b", Reporting: true})
	aggregator := NewAggregator(testCycle)
	aggregator.SetRouterList(routerList, testStart)
	now := testStart.Add(3 * testCycle)
	query := api.GateQuery{Probe: testProbe}
	aggregator.SetProbes(testASN, []api.GateQuery{query}, now, now)
	passed := answerSummary{through: aggregator.probeVersion}
	aggregator.addSummarizedReport(api.RouterReport{ASN: 64502, Router: "a"}, passed, now)
	assert.True(t, aggregator.EvaluateGate(testASN, query, now).IsMajoritySilent(), "two of three networks are silent")
	aggregator.addSummarizedReport(api.RouterReport{ASN: 64503, Router: "b"}, passed, now)
	assert.False(t, aggregator.EvaluateGate(testASN, query, now).IsMajoritySilent())

	for _, router := range routerList[:4] {
		aggregator.AddReport(api.RouterReport{ASN: router.ASN, Router: router.Name}, now)
	}
	assert.True(t, aggregator.EvaluateGate(testASN, query, now).HasMajorityAnswered())
	query.Probe.ProbeRound++
	aggregator.AddReport(api.RouterReport{
		ASN: 64502, Router: "a", Sequence: 1, Answers: []api.ProbeAnswer{{Key: testProbe.Key, ProbeRound: query.Probe.ProbeRound}},
	}, now)
	assert.False(t, aggregator.EvaluateGate(testASN, query, now).HasMajorityAnswered(), "one of three networks has answered")
}
