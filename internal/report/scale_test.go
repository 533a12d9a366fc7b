package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// startForwarder runs a cache with push. onProbes may be nil.
func startForwarder(t *testing.T, client *Client, onProbes func(*Forwarder, []api.ProbeList)) (forwarder *Forwarder) {
	forwarder = NewForwarder(ForwarderOptions{Client: client, Cycle: testCycle, Push: true, OnProbes: func(lists []api.ProbeList) {
		if onProbes != nil {
			onProbes(forwarder, lists)
		}
	}})
	var group sync.WaitGroup
	group.Go(func() { forwarder.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return forwarder
}

func TestSummaryIsBoundedAndNeverChangesAnAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var probes []addressedProbe
		var answers []api.ProbeAnswer
		exceptionShare, exceptionCount := random.Float64()*random.Float64(), 0
		for index := range random.Uint64N(10 * maxExceptionCount) {
			probe := api.Probe{Key: testProbe.Key, ProbeRound: random.Uint64(), PreviousProbeRound: 1, Emergency: random.IntN(50) == 0}
			probes = append(probes, addressedProbe{Probe: probe, number: 1 + 2*index})
			answer := api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, Quiescent: true}
			if random.Float64() < exceptionShare {
				exceptionCount++
				answer.RouteCount, answer.Quiescent = random.IntN(3)-1, false
			}
			if answer.RouteCount != unansweredRouteCount {
				answers = append(answers, answer)
			}
		}
		answers = normalizeAnswers(answers)
		summary, listed := newIslandList(probes).summarizeAnswers(answers)
		require.LessOrEqual(t, len(listed), 2*maxExceptionCount)
		summary.zeros = testutil.Must(unpackZeroAnswers(packZeroAnswers(summary.zeros)))
		report, err := unpackReport(packReport(api.RouterReport{Answers: listed}))
		require.NoError(t, err)
		state := routerState{report: api.RouterReport{Answers: normalizeAnswers(report.Answers)}, summary: summary}
		for _, probe := range probes {
			expected, _ := findAnswer(answers, probe.Probe)
			actual := state.getAnswer(probe.Probe, probe.number)
			if actual.RouteCount != unansweredRouteCount || expected.RouteCount == 0 || exceptionCount <= maxExceptionCount || probe.Emergency {
				actual.Key = expected.Key
				require.Equal(t, expected, actual)
			}
		}
	}
}

func TestEveryVersionOfTheProbesDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	assigned := &assignment{digest: 1, islandIDs: map[uint64]bool{2: true}}
	var history probeHistory
	lists := []knownProbes{{assignmentDigest: 1}}
	differenceCounts := map[bool]int{}
	for number := uint64(1); number <= 4000; number++ {
		var probes, expected []addressedProbe
		for index := range uint64(12) {
			if random.IntN(2) == 0 {
				probes = append(probes, addressedProbe{api.Probe{ProbeRound: index}, index, 2 + random.Uint64N(2)})
			}
		}
		history.addVersion(number, probes)
		expected = slices.DeleteFunc(slices.Clone(probes), func(probe addressedProbe) bool { return probe.islandID != 2 })
		known := lists[number-1-min(number-1, random.Uint64N(4))]
		if number%100 == 0 {
			known = lists[max(history.oldestNumber+random.Uint64N(2), 1)-1]
		}
		response, _ := history.buildResponse(&cacheRequest{Known: known.version, AssignmentDigest: 1}, assigned)
		differenceCounts[response.Islands.IsDifference]++
		next, err := known.applyResponse(response)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, next.probes))
		lists = append(lists, next)
	}
	assert.Len(t, differenceCounts, 2)
}

// releaseTransport makes a leader look like one of release 0.3 while isOld returns true.
type releaseTransport struct {
	serverTransport
	isOld func() bool
}

func deleteFields(body io.Reader, names ...string) (io.ReadCloser, error) {
	var fields map[string]json.RawMessage
	if err := json.NewDecoder(body).Decode(&fields); err != nil {
		return nil, err
	}
	for _, name := range names {
		delete(fields, name)
	}
	encoded, err := json.Marshal(fields)
	return io.NopCloser(bytes.NewReader(encoded)), err
}

func (s releaseTransport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	if s.isOld() {
		request.Body, err = deleteFields(request.Body, "summarized_reports", "accepts_islands", "assignment_digest")
	}
	if err != nil {
		return nil, err
	}
	return s.serverTransport.RoundTrip(request)
}

func TestSummarizedReportsAreRepeatedInFullToALeaderThatIgnoresThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		var isOld atomic.Bool
		transport := releaseTransport{serverTransport{server, identity.Identity{ASN: 64501, Role: identity.RoleCache}}, isOld.Load}
		forwarder := startForwarder(t, NewClient(&http.Client{Transport: transport}, []string{"replica"}, testCycle), nil)
		time.AfterFunc(time.Second, func() {
			answers := []api.ProbeAnswer{{Key: testProbe.Key, ProbeRound: testProbe.ProbeRound, Quiescent: true}}
			forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1", Answers: answers})
		})
		for _, isLeaderOld := range []bool{false, true, false} {
			server.Suspend()
			synctest.Wait()
			isOld.Store(isLeaderOld)
			server.Reset(testPosition.Epoch, nil)
			assert.Less(t, waitForOpenGate(t, server, api.GateQuery{Probe: testProbe}), 3*time.Second)
			require.Equal(t, !isLeaderOld, forwarder.getKnownProbes().hasIslands())
			server.requests = map[uint32]*sequenceFilter{}
		}
	})
}

func TestOneReportEndsTheLongPollsOfManyNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		startTime := time.Now()
		var group sync.WaitGroup
		for index := range uint32(2 * maxEagerWaiterCount) {
			group.Go(func() {
				gates := []api.GateQuery{{Position: testPosition, Emergency: index == 0}}
				request := GateRequest{Epoch: testPosition.Epoch, Gates: gates, Wait: maxWait}
				_, err := connectClient(server, testASN+index, identity.RoleCA).QueryGates(t.Context(), request)
				assert.NoError(t, err)
				assert.Equal(t, time.Duration(min(index, 1))*waiterCheckDelay, time.Since(startTime))
			})
		}
		synctest.Wait()
		report := packReport(api.RouterReport{ASN: 64501, Router: "r1", Position: testPosition})
		_, addErr := server.addReports(identity.Identity{ASN: 64501}, &cacheRequest{Reports: []packedReport{report}})
		assert.NoError(t, addErr)
		group.Wait()
	})
}

// BenchmarkProbeRound measures the leader's work for one of two probe rounds a second of every key:
// a report from each router, and the evidence of each gate.
func BenchmarkProbeRound(b *testing.B) {
	for _, size := range []struct{ routerCount, keyCount int }{{600, 1}, {600, 360}, {6000, 1}, {6000, 3600}} {
		b.Run(fmt.Sprintf("routers=%d/keys=%d", size.routerCount, size.keyCount), func(b *testing.B) {
			var routerList []api.EnrolledRouter
			details := make([]api.RouterDetails, size.routerCount)
			for index := range size.routerCount {
				routerList = append(routerList, api.EnrolledRouter{ASN: uint32(1 + index), Name: "r", Reporting: true})
				for _, distance := range []int{1, 7, 49, 343} {
					for _, peer := range []int{index + distance, index + size.routerCount - distance} {
						details[index].PeerIDs = append(details[index].PeerIDs, api.ComputeReporterID(uint32(1+peer%size.routerCount), "r"))
					}
				}
			}
			aggregator, now := NewAggregator(testCycle), testStart
			aggregator.SetRouterList(routerList, now)
			var round uint64
			sendReports := func() {
				for index, router := range routerList {
					report := api.RouterReport{ASN: router.ASN, Router: "r", Sequence: round, Fresh: true, Details: &details[index]}
					aggregator.addSummarizedReport(report, answerSummary{through: aggregator.probeVersion}, now)
				}
				now = now.Add(time.Second / 2)
			}
			sendReports()
			for b.Loop() {
				round++
				gates := make([]api.GateQuery, size.keyCount)
				for index := range gates {
					gates[index] = api.GateQuery{Router: "r", Probe: api.Probe{Key: model.KeyID{ASN: uint32(1 + index)}, ProbeRound: round}}
					aggregator.SetProbes(uint32(1+index), gates[index:index+1], now, now)
				}
				sendReports()
				for _, gate := range gates {
					evidence := aggregator.EvaluateGate(gate.Probe.Key.ASN, gate, now)
					require.Equal(b, size.routerCount, evidence.AnsweredCount)
				}
			}
		})
	}
}
