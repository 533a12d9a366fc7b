package report

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// Routers come and go, so slots are reused, and answers precede and outlast the registration of their probes.
func TestIndexAgreesWithTheReports(t *testing.T) {
	random, aggregator, now := rand.New(rand.NewPCG(7, 8)), NewAggregator(testCycle), testStart
	aggregator.SetRouterList(nil, now)
	gates := make([]api.GateQuery, 12)
	for index := range gates {
		gates[index].Probe = api.Probe{Key: model.KeyID{ASN: testASN, SKI: model.SKI{byte(index)}}, ProbeRound: uint64(1 + index)}
	}
	for step := range uint64(3000) {
		switch now = now.Add(testCycle / 50); random.IntN(10) {
		case 0:
			aggregator.SetRouterList(nil, now)
		case 1:
			gate := &gates[random.IntN(len(gates))]
			gate.AllowsFallback = !gate.AllowsFallback
			aggregator.SetProbes(testASN, gates[random.IntN(3):], now, now.Add(time.Hour))
		default:
			report := api.RouterReport{ASN: testASN, Router: fmt.Sprint("r", random.IntN(150)), Sequence: step}
			summary := answerSummary{through: random.Uint64N(1 + aggregator.probeVersion), listVersion: aggregator.probeVersion}
			for _, gate := range gates {
				if random.IntN(3) == 0 {
					answer := api.ProbeAnswer{Key: gate.Probe.Key, ProbeRound: gate.Probe.ProbeRound, RouteCount: random.IntN(4) - 1}
					answer.Quiescent = answer.RouteCount >= 0 && random.IntN(2) == 0
					report.Answers = append(report.Answers, answer)
				}
				if registered := aggregator.findProbe(testASN, gate); registered != nil && random.IntN(2) == 0 {
					summary.zeros = append(summary.zeros, newZeroAnswer(registered.number, random.IntN(2) == 0))
				}
			}
			slices.Sort(summary.zeros)
			aggregator.addSummarizedReport(report, summary, now)
		}
		current, gate := aggregator.refreshSnapshot(now), gates[random.IntN(len(gates))]
		registered, number, routeCount := aggregator.findProbe(testASN, gate), uint64(unregisteredNumber), 0
		if registered != nil {
			number = registered.number
		}
		answers := current.collectAnswers(gate.Probe, registered)
		for slot, v := range current.bySlot {
			expected := newUnanswered(gate.Probe)
			if v != nil {
				expected = v.record.getAnswer(gate.Probe, number)
			}
			routeCount += max(expected.RouteCount, 0)
			require.True(t, [...]bool{expected.RouteCount == 0, expected.RouteCount > 0, expected.Quiescent} ==
				[...]bool{answers.zero.Test(uint(slot)), answers.dependent.Test(uint(slot)), answers.quiescent.Test(uint(slot))}, "step %d", step)
		}
		require.Equal(t, routeCount, answers.listed.routeCount)
	}
	require.Less(t, len(aggregator.reports.positions), 150)
}

// joinFixture has the islands a-b and c, each with a probe, and a cache for each router.
type joinFixture struct {
	*islandFixture
	history probeHistory
	gates   []api.GateQuery
	caches  map[string]*modelCache
}

func newJoinFixture() *joinFixture {
	f := &joinFixture{islandFixture: newIslandFixture(), caches: map[string]*modelCache{}}
	for index, name := range []string{"a", "b", "c"} {
		f.caches[name] = &modelCache{identity: identity.Identity{ASN: 64501, Name: name}}
		if name != "b" {
			probe := api.Probe{Key: model.KeyID{ASN: 64501, SKI: model.SKI{byte(index)}}, ProbeRound: uint64(1 + index)}
			f.gates = append(f.gates, api.GateQuery{Router: name, Probe: probe})
		}
	}
	f.submitReport("a", nil, "b")
	f.submitReport("b", nil, "a")
	f.submitReport("c", nil)
	f.now = f.now.Add(maxWarmUpTime)
	f.SetProbes(64501, f.gates, f.now, f.now.Add(time.Hour))
	f.pollProbes()
	f.submitReport("a", f.gates[:1], "b")
	f.submitReport("b", f.gates[:1], "a")
	f.submitReport("c", f.gates[1:])
	return f
}

// submitReport answers the probes of gates with zero.
func (f *joinFixture) submitReport(name string, gates []api.GateQuery, peers ...string) {
	f.sequence++
	report := buildSessionReport(name, f.sequence, peers...)
	for _, gate := range gates {
		report.Answers = append(report.Answers, api.ProbeAnswer{Key: gate.Probe.Key, ProbeRound: gate.Probe.ProbeRound})
	}
	report.Answers = sortedset.From(report.Answers, compareByKey)
	cache := f.caches[name]
	cache.entry = &forwardedReport{report: report, reporterID: api.ComputeReporterID(report.ASN, name)}
	cache.entry.updateSummary(cache.known)
	f.forwardReport(cache)
}

func (f *joinFixture) forwardReport(cache *modelCache) {
	report, summary := cache.entry.report, cache.entry.summary
	report.Answers, summary.listVersion = slices.Clone(cache.entry.listed), cache.known.version.Number
	f.addSummarizedReport(report, summary, f.now)
	f.routers[routerID{report.ASN, report.Router}].addCache(f.recordHeartbeat(cache.identity, &cacheRequest{}, f.now))
}

// pollProbes returns the routers whose caches have had to repeat their reports.
func (f *joinFixture) pollProbes() (names []string) {
	f.refreshSnapshot(f.now)
	f.history.addVersion(f.probeVersion, f.listAddressedProbes())
	for _, name := range []string{"a", "b", "c"} {
		cache := f.caches[name]
		request := &cacheRequest{Known: cache.known.version, AssignmentDigest: cache.known.assignmentDigest}
		if response, hasNews := f.history.buildResponse(request, f.getAssignment(cache.identity)); hasNews {
			cache.known = testutil.Must(cache.known.applyResponse(response))
		}
		if cache.entry.updateSummary(cache.known) {
			f.forwardReport(cache)
			names = append(names, name)
		}
	}
	return names
}

func (f *joinFixture) listBlockingRouters() []string {
	return listNames(f.EvaluateGate(64501, f.gates[0], f.now).BlockingRouters)
}

func TestJoinerHoldsAGateDespiteTheWatermarkOfItsFormerIsland(t *testing.T) {
	f := newJoinFixture()
	require.Empty(t, f.listBlockingRouters())
	f.submitReport("b", f.gates[:1], "a", "c")
	f.submitReport("c", f.gates[1:], "b")
	require.Contains(t, f.listBlockingRouters(), "c")
	f.submitReport("c", f.gates[1:], "b") // Its cache still has the list of the former island.
	require.Contains(t, f.listBlockingRouters(), "c")
	f.pollProbes()
	require.Equal(t, []string{"c"}, f.listBlockingRouters())
	f.submitReport("c", f.gates, "b")
	require.Empty(t, f.listBlockingRouters())
}

func TestRouterThatLeavesAndReturnsBetweenTwoPollsInvalidatesOnlyItsOwnAnswers(t *testing.T) {
	f := newJoinFixture()
	f.SetProbes(64501, f.gates[:1], f.now, f.now.Add(time.Hour))
	first, last := "a", "c" // The island keeps the lowest reporter ID.
	require.Less(t, min(api.ComputeReporterID(64501, first), api.ComputeReporterID(64501, "b")), api.ComputeReporterID(64501, last))
	joinIsland := func() {
		f.submitReport("b", f.gates[:1], first, last)
		f.submitReport(last, f.gates[:1], "b")
	}
	joinIsland()
	f.pollProbes()
	require.Empty(t, f.listBlockingRouters())
	for range 5 { // The router stops, until its peer has forgotten the session.
		f.submitReport(first, f.gates[:1], "b")
		f.submitReport("b", f.gates[:1], first)
		f.refreshSnapshot(f.now)
		f.now = f.now.Add(2 * model.Cycle(testCycle).PollInterval())
	}
	require.Empty(t, f.listBlockingRouters())
	joinIsland()
	require.Equal(t, []string{last}, f.listBlockingRouters())
	require.Equal(t, []string{last}, f.pollProbes())
	require.Empty(t, f.listBlockingRouters())
}
