package report

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestZeroAfterASuspensionHoldsTheDrainIfAPreviousReleaseRouterKeptItsProbes(t *testing.T) {
	// A history has one character per 0.2 cycle: the route count for wave 1, '-' for a report without the probe, or ' ' for no report.
	const cutOffCache = "3333300000------"
	forwardedKey := model.KeyID{ASN: testProbe.Key.ASN}
	resumed := api.GateQuery{Probe: api.Probe{Key: testProbe.Key, Wave: 2}}
	for name, test := range map[string]struct {
		history            string
		query              api.GateQuery
		details            *api.RouterDetails
		expectedRouteCount int
	}{
		"cut-off cache":               {cutOffCache, resumed, nil, 3},
		"cache that is still cut off": {"3333300000000000", resumed, nil, 3},
		"cut-off router":              {"33      --------", resumed, nil, 3},
		"re-sign during suspension":   {"3333------------", resumed, nil, 0},
		"re-sign before the timeout":  {"3300000000------", resumed, nil, 0},
		"ended request":               {cutOffCache + "------", resumed, nil, 0},
		"current release":             {cutOffCache, resumed, &api.RouterDetails{}, 0},
		"allowed fallback":            {cutOffCache, api.GateQuery{Probe: resumed.Probe, AllowsFallback: true}, nil, 0},
		"emergency":                   {cutOffCache, api.GateQuery{Probe: api.Probe{Key: testProbe.Key, Wave: 2, Emergency: true}}, nil, 0},
		"uninterrupted first wave":    {"33333333", api.GateQuery{Probe: api.Probe{Key: testProbe.Key, Wave: 1}}, nil, 0},
		"uninterrupted second wave":   {"33333330", api.GateQuery{Probe: api.Probe{Key: testProbe.Key, Wave: 2, PreviousWave: 1}}, nil, 0},
	} {
		aggregator := NewAggregator(testCycle)
		aggregator.SetRouterList([]api.EnrolledRouter{{ASN: 64501, Name: "r1", Reporting: true}}, testStart)
		report, now := api.RouterReport{ASN: 64501, Router: "r1", Details: test.details}, testStart
		addReport := func(answers ...api.ProbeAnswer) {
			report.Sequence++
			report.Answers = answers
			aggregator.AddReport(report, now)
		}
		aggregator.SetProbes(testASN, []api.Probe{{Key: testProbe.Key, Wave: 1}}, now.Add(2*testCycle/3))
		for _, state := range test.history {
			if state == '-' {
				addReport()
			} else if state != ' ' {
				addReport(api.ProbeAnswer{Key: forwardedKey, Wave: 1, RouteCount: int(state - '0')})
			}
			now = now.Add(testCycle / 5)
			aggregator.ExpireProbes(now)
		}
		aggregator.SetProbes(testASN, []api.Probe{test.query.Probe}, now.Add(testCycle))
		for range 4 { // The CA suspends the probes again after two thirds of a cycle.
			addReport(api.ProbeAnswer{Key: forwardedKey, Wave: test.query.Probe.Wave})
			now = now.Add(testCycle / 5)
		}
		evidence := aggregator.EvaluateGate(testASN, test.query, 0, now)
		assert.Equal(t, test.expectedRouteCount, evidence.RouteCount, name)
		assert.Equal(t, min(test.expectedRouteCount, 1), evidence.UndetailedDependentCount, name)
		assert.Equal(t, test.expectedRouteCount == 0, aggregator.isGateOpen(requester{asn: testASN}, test.query, now, new(0)), name)
	}
}
