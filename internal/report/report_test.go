package report

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	testASN   = 64500
	testCycle = 10 * time.Minute
)

var (
	testStart      = time.Unix(1_800_000_000, 0)
	testPosition   = model.Position{Epoch: 2, Serial: 10}
	testProbe      = api.Probe{Key: model.KeyID{ASN: testASN, SKI: model.SKI{1}}, ProbeRound: 8, PreviousProbeRound: 7, Emergency: true}
	testRouterList = []api.EnrolledRouter{{ASN: 64501, Name: "r1", Reporting: true}, {ASN: 64501, Name: "standard"}}
)

func TestGateVerdicts(t *testing.T) {
	stage := api.GateQuery{Position: testPosition}
	purge := api.GateQuery{Position: testPosition, FreshOnly: true}
	drain := api.GateQuery{Probe: testProbe}
	buildAnswer := func(asn uint32, round uint64, routeCount int, quiescent bool) api.RouterReport {
		return api.RouterReport{Answers: []api.ProbeAnswer{{ProbeRound: 9},
			{Key: model.KeyID{ASN: asn}, ProbeRound: round, RouteCount: routeCount, Quiescent: quiescent}}}
	}
	for name, test := range map[string]struct {
		query           api.GateQuery
		report          api.RouterReport
		open, quiescent bool
	}{
		"view at the position":        {stage, api.RouterReport{Position: testPosition, DegradedASNs: []uint32{64502}}, true, false},
		"older view":                  {stage, api.RouterReport{Position: model.Position{Epoch: 2, Serial: 9}}, false, false},
		"later epoch":                 {stage, api.RouterReport{Position: model.Position{Epoch: 3, Serial: 11}}, false, false},
		"degraded publication point":  {stage, api.RouterReport{Position: testPosition, DegradedASNs: []uint32{testASN}}, false, false},
		"purge with a fresh old view": {purge, api.RouterReport{Fresh: true}, false, false},
		"purge with a stale view":     {purge, api.RouterReport{}, true, false},
		"answer to the previous wave": {drain, buildAnswer(testASN, 7, 0, true), false, false},
		"answer to another network":   {drain, buildAnswer(64502, 8, 0, true), false, false},
		"dependent routes":            {drain, buildAnswer(testASN, 8, 1, true), false, false},
		"zero but not quiescent":      {drain, buildAnswer(testASN, 8, 0, false), true, false},
		"quiescent":                   {drain, buildAnswer(testASN, 8, 0, true), true, true},
	} {
		aggregator := NewAggregator(testCycle)
		aggregator.SetRouterList(testRouterList, testStart)
		test.report.ASN, test.report.Router = 64501, "r1"
		aggregator.AddReport(test.report, testStart)
		actual := aggregator.EvaluateGate(testASN, test.query, testStart)
		if (actual.BlockingRouterCount == 0) != test.open || len(actual.BlockingRouters) != actual.BlockingRouterCount ||
			actual.Quiescent != test.quiescent ||
			actual.NonReportingCount != 1 {
			t.Errorf("%s: evidence is %+v, expected open=%t and quiescent=%t", name, actual, test.open, test.quiescent)
		}
	}
}

func TestSilentRouterIsSkippedAfterTwoCycles(t *testing.T) {
	aggregator := NewAggregator(testCycle)
	aggregator.SetRouterList(testRouterList, testStart)
	for _, elapsed := range []time.Duration{0, 2 * testCycle, 2*testCycle + time.Second} {
		now := testStart.Add(elapsed)
		aggregator.AddReport(api.RouterReport{ASN: 64501, Router: "r1", Sequence: 1}, now) // A repeated report does not end a silence.
		actual := aggregator.EvaluateGate(testASN, api.GateQuery{Probe: testProbe}, now)
		if (actual.SkippedCount == 1) != (elapsed > 2*testCycle) {
			t.Errorf("after %s the evidence is %+v", elapsed, actual)
		}
	}
}

func joinProbeLists(lists []api.ProbeList) (probes []api.Probe) {
	for _, list := range lists {
		probes = append(probes, list.Probes...)
	}
	return probes
}

func buildDrainGates(count int) (gates []api.GateQuery) {
	for index := range uint64(count) {
		gates = append(gates, api.GateQuery{Probe: api.Probe{Key: testProbe.Key, ProbeRound: 1 + index}})
	}
	return gates
}

func TestDelayedReportDoesNotLockOutTheLiveIncarnation(t *testing.T) {
	var filter sequenceFilter
	actual := []bool{filter.acceptMessage(2, 5), filter.acceptMessage(1, 900), filter.acceptMessage(2, 4), filter.acceptMessage(2, 6),
		filter.acceptMessage(1, 900)}
	if expected := []bool{true, true, false, true, false}; !slices.Equal(actual, expected) {
		t.Errorf("accepted %v, expected %v", actual, expected)
	}
}

func TestProbesAreBoundedAndExpire(t *testing.T) {
	aggregator := NewAggregator(testCycle)
	aggregator.SetProbes(testASN, buildDrainGates(MaxProbeCount), testStart, testStart)
	aggregator.SetProbes(64501, buildDrainGates(1), testStart, testStart.Add(time.Hour))
	before := len(aggregator.listAddressedProbes())
	aggregator.ExpireProbes(testStart.Add(time.Second))
	if before != maxProbesPerNetwork+1 || len(aggregator.listAddressedProbes()) != 1 {
		t.Errorf("%d probes were active, then %d, expected %d and 1", before, len(aggregator.listAddressedProbes()), maxProbesPerNetwork+1)
	}
}

// serverTransport calls a Server without a socket, so that tests can use synthetic time.
type serverTransport struct {
	server *Server
	caller identity.Identity
}

func (s serverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.server.Serve(recorder, request, s.caller)
	return recorder.Result(), nil
}

func connectClient(server *Server, asn uint32, role identity.Role) *Client {
	return NewClient(&http.Client{Transport: serverTransport{server, identity.Identity{ASN: asn, Role: role}}}, []string{"replica"},
		testCycle)
}

func startServer(routerList []api.EnrolledRouter) *Server {
	server := NewServer(testCycle)
	server.SetRouterList(routerList)
	server.Reset(testPosition.Epoch, nil)
	return server
}

// waitForOpenGate long-polls as a CA does and returns the elapsed time.
func waitForOpenGate(t *testing.T, server *Server, gate api.GateQuery) time.Duration {
	start := time.Now()
	request := GateRequest{Incarnation: gate.Probe.ProbeRound, Epoch: testPosition.Epoch, Gates: []api.GateQuery{gate}, Wait: maxWait}
	for {
		request.Sequence++
		response, err := connectClient(server, testASN, identity.RoleCA).QueryGates(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Evidence[0].BlockingRouterCount == 0 {
			return time.Since(start)
		}
	}
}

func TestProbeRoundAndLeaderChangeLatency(t *testing.T) {
	for push, limit := range map[bool]time.Duration{true: 100 * time.Millisecond, false: testCycle/10 + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			server := startServer(testRouterList)
			var forwarder *Forwarder
			var sequence uint64
			forwarder = NewForwarder(ForwarderOptions{
				Client: connectClient(server, 64501, identity.RoleCache), Cycle: testCycle, Push: push,
				OnProbes: func(lists []api.ProbeList) {
					probes := joinProbeLists(lists)
					for _, probe := range probes {
						sequence++
						answers := []api.ProbeAnswer{{Key: probe.Key, ProbeRound: probe.ProbeRound}}
						forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1", Sequence: sequence, Position: testPosition,
							Answers: answers})
					}
				},
			})
			var group sync.WaitGroup
			group.Go(func() { forwarder.Run(t.Context()) })
			t.Cleanup(group.Wait)
			synctest.Wait()
			if elapsed := waitForOpenGate(t, server, api.GateQuery{Probe: testProbe}); elapsed > limit {
				t.Errorf("with push=%t a wave took %s, expected at most %s", push, elapsed, limit)
			}
			server.Suspend()
			server.Reset(testPosition.Epoch, nil)
			if elapsed := waitForOpenGate(t, server, api.GateQuery{Position: testPosition}); elapsed > limit {
				t.Errorf("with push=%t a new leader had the reports after %s, expected at most %s", push, elapsed, limit)
			}
		})
	}
}

func TestPausedLeaderDoesNotSkipEveryRouter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		time.Sleep(10 * testCycle)
		if elapsed := waitForOpenGate(t, server, api.GateQuery{Probe: testProbe}); elapsed < testCycle {
			t.Errorf("the gate opened %s after the pause, expected at least a cycle", elapsed)
		}
	})
}

func TestMemberCannotActForAnother(t *testing.T) {
	server := startServer(testRouterList)
	reports := cacheRequest{Reports: []packedReport{packReport(api.RouterReport{ASN: 64501, Router: "r1"})}}
	gates := GateRequest{Gates: []api.GateQuery{{Probe: testProbe}}}
	for _, test := range []struct {
		asn            uint32
		role           identity.Role
		path           string
		request        any
		expectedStatus int
	}{
		{64502, identity.RoleCache, pathSubmit, reports, http.StatusForbidden},
		{64501, identity.RoleRouter, pathSubmit, reports, http.StatusForbidden},
		{0, "", pathSubmit, reports, http.StatusForbidden},
		{0, identity.RoleCache, pathSubmit, reports, 0},
		{64501, identity.RoleCA, pathGates, gates, http.StatusForbidden},
		{testASN, identity.RoleCache, pathGates, gates, http.StatusForbidden},
		{0, identity.RoleCache, pathSubmit, cacheRequest{Reports: []packedReport{{PackedAnswers: []byte{1}}}}, http.StatusBadRequest},
	} {
		_, err := postWithFailover[any](t.Context(), connectClient(server, test.asn, test.role), test.path, test.request, 0)
		if httpapi.GetStatus(err) != test.expectedStatus {
			t.Errorf("%s of AS%d on %s: error is %v, expected status %d", test.role, test.asn, test.path, err, test.expectedStatus)
		}
	}
}

func FuzzPackedRecords(f *testing.F) {
	f.Add(appendAddressedProbe(nil, addressedProbe{testProbe, 1, 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if probes, err := unpackRecords("probes", data, addressedProbeSize, unpackAddressedProbe); err == nil {
			var packed []byte
			for _, probe := range probes {
				packed = appendAddressedProbe(packed, probe)
			}
			if !bytes.Equal(packed, data) {
				t.Error("probes changed in a round trip")
			}
		}
		if report, err := unpackReport(packedReport{PackedAnswers: data}); err == nil &&
			!bytes.Equal(packReport(report).PackedAnswers, data) {
			t.Error("answers changed in a round trip")
		}
		for _, response := range []probeResponse{
			{Islands: &islandProbes{PackedAssignment: data}}, {Islands: &islandProbes{PackedProbes: data, IsDifference: len(data)%2 == 0}},
			{federationProbes: federationProbes{PackedProbes: data}},
		} {
			if known, err := (knownProbes{}).applyResponse(response); err == nil {
				known.listProbeLists()
			}
		}
	})
}
