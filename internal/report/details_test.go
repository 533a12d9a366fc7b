package report

import (
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func listNames(routers []api.BlockingRouter) (names []string) {
	for _, router := range routers {
		names = append(names, router.Router)
	}
	return names
}

func enrolRouters(names ...string) (routers []api.EnrolledRouter) {
	for _, name := range names {
		routers = append(routers, api.EnrolledRouter{ASN: 64501, Name: name, Reporting: true})
	}
	return routers
}

func TestOnlyAProbeWhoseGateAllowsTheFallbackLacksKeepsSignatures(t *testing.T) {
	for _, acceptsIslands := range []bool{false, true} {
		server := startServer(enrolRouters("r1"))
		otherProbe := testProbe
		otherProbe.Key.SKI[0]++
		otherProbe.ProbeRound++
		var known knownProbes
		for sequence, allowsFallback := range []bool{false, true, false} {
			// The flags that only the leader sets must not yield further probes.
			gates := []api.GateQuery{{Probe: testProbe, AllowsFallback: allowsFallback}, {Probe: otherProbe}, {Probe: otherProbe}}
			gates[2].Probe.CountOnly = true
			_, err := connectClient(server, testASN, identity.RoleCA).QueryGates(t.Context(), GateRequest{Sequence: uint64(sequence), Gates: gates})
			require.NoError(t, err)
			request := &cacheRequest{Known: known.version, AcceptsIslands: acceptsIslands, AssignmentDigest: known.assignmentDigest}
			response, err := server.pollProbes(t.Context(), identity.Identity{ASN: 64501}, request, 0)
			require.NoError(t, err)
			known, err = known.applyResponse(response)
			require.NoError(t, err)
			expected := []api.Probe{testProbe, otherProbe}
			expected[0].KeepsSignatures, expected[1].KeepsSignatures = !allowsFallback, true
			assert.ElementsMatch(t, expected, joinProbeLists(known.listProbeLists()))
		}
	}
}

func TestExternalRoutersAreMatchedWithStandardSessions(t *testing.T) {
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for name, test := range map[string]struct {
		cacheASN uint32
		clients  []netip.Addr
		silence  time.Duration
		expected []string
	}{
		"both connected":          {64501, []netip.Addr{first, second}, 0, nil},
		"one address for both":    {64501, []netip.Addr{first, first}, 0, nil},
		"only the addressed one":  {64501, []netip.Addr{first}, 0, []string{"counted"}},
		"only another client":     {64501, []netip.Addr{second}, 0, []string{"addressed"}},
		"at a backup cache":       {identity.FederationASN, []netip.Addr{first, second}, 0, []string{"counted"}},
		"at another member":       {64502, []netip.Addr{first, second}, 0, []string{"addressed", "counted"}},
		"cache without heartbeat": {64501, []netip.Addr{first, second}, testCycle, []string{"addressed", "counted"}},
	} {
		aggregator := NewAggregator(testCycle)
		aggregator.SetRouterList([]api.EnrolledRouter{{ASN: 64501, Name: "addressed"}, {ASN: 64501, Name: "counted"}}, testStart)
		aggregator.recordHeartbeat(identity.Identity{ASN: test.cacheASN}, &cacheRequest{StandardClients: test.clients}, testStart)
		assert.Len(t, aggregator.listAllDisconnected(testStart), 2, "unknown until the CA has listed them")
		aggregator.externalRouters[64501] = []ExternalRouter{{"addressed", first}, {Name: "counted"}}
		assert.Equal(t, test.expected, listNames(aggregator.listAllDisconnected(testStart.Add(test.silence))), name)
	}
}

func TestSurveySumsAnswersAndLeavesNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(enrolRouters("fast", "paused", "unmeasured"))
		submitReport := func(name string, details *api.RouterDetails, routeCounts ...int) {
			report := api.RouterReport{ASN: 64501, Router: name, Position: testPosition, Fresh: true, Details: details}
			for _, routeCount := range routeCounts {
				report.Answers = append(report.Answers,
					api.ProbeAnswer{Key: testProbe.Key, ProbeRound: 5, RouteCount: routeCount, Quiescent: name == "fast"})
			}
			request := &cacheRequest{Reports: []packedReport{packReport(report)}, HasPush: true}
			_, addErr := server.addReports(identity.Identity{ASN: 64501}, request)
			require.NoError(t, addErr)
		}
		submitReport("fast", &api.RouterDetails{RoutesPerSecond: 100}, 300)
		submitReport("unmeasured", &api.RouterDetails{}, 500)
		submitReport("paused", &api.RouterDetails{})
		time.AfterFunc(time.Second, func() {
			response, err := server.pollProbes(t.Context(), identity.Identity{}, &cacheRequest{}, 0)
			assert.NoError(t, err)
			assert.Empty(t, response.PackedProbes, "a cache of release 0.3 takes these for drain probes")
			assert.NotEmpty(t, response.PackedCountProbes)
		})
		request := SurveyRequest{ProbeRound: 5, Keys: []model.KeyID{testProbe.Key}, Position: testPosition}
		survey, err := connectClient(server, testASN, identity.RoleCA).SurveyRouters(t.Context(), request)
		require.NoError(t, err)
		assert.Equal(t, 800, survey.RouteCount)
		assert.Equal(t, 1, survey.UncountedCount)
		assert.InDelta(t, 5, survey.ResignSeconds, 0.001)
		assert.Equal(t, []string{"paused"}, listNames(survey.CutOff))
		assert.Equal(t, []string{"unmeasured"}, listNames(survey.Stalled))
		assert.Empty(t, server.aggregator.countProbes)

		_, err = connectClient(server, 64501, identity.RoleCA).SurveyRouters(t.Context(), request)
		assert.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	})
}
