package report

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ringFederation is one island of networks with a router each, and a drain of keyCount keys.
type ringFederation struct {
	*Aggregator
	now      time.Time
	details  []api.RouterDetails
	gates    []api.GateQuery
	sequence uint64
}

func newRingFederation(routerCount, keyCount int) *ringFederation {
	f := &ringFederation{Aggregator: NewAggregator(testCycle), now: testStart, details: make([]api.RouterDetails, routerCount)}
	var routerList []api.EnrolledRouter
	for index := range routerCount {
		routerList = append(routerList, api.EnrolledRouter{ASN: uint32(1 + index), Name: "r", Reporting: true})
		for _, peer := range []int{index + 1, index + routerCount - 1} {
			f.details[index].PeerIDs = append(f.details[index].PeerIDs, api.ComputeReporterID(uint32(1+peer%routerCount), "r"))
		}
	}
	f.SetRouterList(routerList, f.now)
	f.sendAnswers(nil, true)
	for index := range keyCount {
		key := model.KeyID{ASN: uint32(1 + index%routerCount), SKI: model.SKI{byte(index), byte(index >> 8)}}
		f.gates = append(f.gates, api.GateQuery{Router: "r", Probe: api.Probe{Key: key, ProbeRound: uint64(1 + index)}})
	}
	f.registerGates()
	return f
}

func (f *ringFederation) registerGates() {
	byASN := make([][]api.GateQuery, 1+len(f.details))
	for _, gate := range f.gates {
		byASN[gate.Probe.Key.ASN] = append(byASN[gate.Probe.Key.ASN], gate)
	}
	for asn, gates := range byASN {
		f.SetProbes(uint32(asn), gates, f.now, f.now.Add(time.Hour))
	}
}

func (f *ringFederation) startNextProbeRound() {
	for index := range f.gates {
		probe := &f.gates[index].Probe
		probe.PreviousProbeRound, probe.ProbeRound = probe.ProbeRound, probe.ProbeRound+uint64(len(f.gates))
	}
	f.registerGates()
}

// answerFunc returns the count and the quiescence of a router's answer for a gate, both by index.
type answerFunc func(router, gate int) (routeCount int, isQuiescent bool)

func (f *ringFederation) sendAnswers(getAnswer answerFunc, isSummarized bool) {
	f.sequence++
	list := newIslandList(f.listAddressedProbes())
	for router := range f.details {
		report := api.RouterReport{ASN: uint32(1 + router), Router: "r", Sequence: f.sequence, Fresh: true, Details: &f.details[router]}
		for index, gate := range f.gates {
			answer := api.ProbeAnswer{Key: gate.Probe.Key, ProbeRound: gate.Probe.ProbeRound}
			if answer.RouteCount, answer.Quiescent = getAnswer(router, index); answer.RouteCount != unansweredRouteCount {
				report.Answers = append(report.Answers, answer)
			}
		}
		var summary answerSummary
		if isSummarized {
			summary, report.Answers = list.summarizeAnswers(sortedset.From(report.Answers, compareByKey))
		}
		f.addSummarizedReport(report, summary, f.now)
	}
	f.now = f.now.Add(time.Second)
}

// Each router has far more than maxExceptionCount keys in use, as in a federation-wide emergency, or has just restarted.
func TestSummariesOpenTheSameGatesAsWholeReports(t *testing.T) {
	const routerCount, keyCount = 6, 5 * maxExceptionCount
	random := rand.New(rand.NewPCG(5, 6))
	summarized, whole := newRingFederation(routerCount, keyCount), newRingFederation(routerCount, keyCount)
	for round := range 4 {
		var routeCounts [routerCount][keyCount]int
		for gate := range keyCount {
			for router := 0; router < routerCount && round < 3 && gate%(2+round) == 0; router++ {
				routeCounts[router][gate] = random.IntN(3) - 1
			}
		}
		getAnswer := func(router, gate int) (int, bool) {
			return routeCounts[router][gate], routeCounts[router][gate] == 0 && round > 0 && (round != 1 || router != 0 || gate%7 == 0)
		}
		summarized.sendAnswers(getAnswer, true)
		whole.sendAnswers(getAnswer, false)
		finishedCount := 0
		for _, gate := range whole.gates {
			asn := gate.Probe.Key.ASN
			expected, actual := whole.EvaluateGate(asn, gate, whole.now), summarized.EvaluateGate(asn, gate, whole.now)
			require.Equal(t, expected.IsOpen(gate), actual.IsOpen(gate), "round %d, probe %+v", round, gate.Probe)
			require.Equal(t, expected.Quiescent, actual.Quiescent, "round %d, probe %+v", round, gate.Probe)
			require.Len(t, actual.BlockingRouters, actual.BlockingRouterCount)
			require.Equal(t, actual.IsOpen(gate), summarized.collectEvidence(requester{asn: asn}, gate, 0, whole.now).IsOpen(gate))
			if actual.Quiescent {
				finishedCount++
			}
		}
		require.Equal(t, round > 0, finishedCount > 0, "round %d", round)
		summarized.startNextProbeRound()
		whole.startNextProbeRound()
	}
}

func TestRouterThatAnswersTwiceHidesNoOther(t *testing.T) {
	f := newRingFederation(3, 1)
	gate := f.gates[0]
	answers := []api.ProbeAnswer{{Key: gate.Probe.Key, ProbeRound: gate.Probe.ProbeRound}}
	zeros := []zeroAnswer{newZeroAnswer(f.findProbe(1, gate).number, true)}
	for router, summary := range []answerSummary{{zeros: zeros}, {through: f.probeVersion, zeros: zeros}} {
		report := api.RouterReport{ASN: uint32(1 + router), Router: "r", Sequence: 9, Fresh: true, Details: &f.details[router], Answers: answers}
		f.addSummarizedReport(report, summary, f.now)
	}
	require.Equal(t, 1, f.EvaluateGate(1, gate, f.now).BlockingRouterCount)
}

func FuzzZeroAnswers(f *testing.F) {
	f.Add(packZeroAnswers([]zeroAnswer{2, 5, 1 << 40}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if zeros, err := unpackZeroAnswers(data); err == nil {
			require.True(t, slices.IsSorted(zeros))
			again, err := unpackZeroAnswers(packZeroAnswers(zeros))
			require.NoError(t, err)
			require.Equal(t, zeros, again)
		}
	})
}

// BenchmarkOrderEvidence measures the leader's work for three probe rounds of an order in the continental preset's largest island.
// Each takes stepCount reports of every router, and after each the leader checks every gate and collects its evidence.
func BenchmarkOrderEvidence(b *testing.B) {
	const count, stepCount = 3134, 4
	for b.Loop() {
		f := newRingFederation(count, count)
		for step := range 3 * stepCount {
			b.StopTimer()
			f.sendAnswers(func(router, gate int) (int, bool) {
				switch round := step / stepCount; {
				case round < 2 && router%2 == 0 && gate%2 == 0:
					return 1, false
				case (router*31+gate*17)%stepCount > step%stepCount:
					return unansweredRouteCount, false
				default:
					return 0, round > 0
				}
			}, true)
			b.StartTimer()
			for _, gate := range f.gates {
				f.collectEvidence(requester{asn: gate.Probe.Key.ASN}, gate, 0, f.now)
				f.EvaluateGate(gate.Probe.Key.ASN, gate, f.now)
			}
			if step%stepCount == stepCount-1 {
				f.startNextProbeRound()
			}
		}
	}
}

func TestRoutesBeyondAFullSummaryStillHoldTheirDrains(t *testing.T) {
	f := newRingFederation(3, maxExceptionCount+4)
	f.sendAnswers(func(router, _ int) (int, bool) { return router % 2, false }, true)
	for index, gate := range f.gates {
		require.Equal(t, 1, f.EvaluateGate(gate.Probe.Key.ASN, gate, f.now).DependentCount, "gate %d", index)
	}
}
