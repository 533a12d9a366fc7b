package report

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func drawProbes(random *rand.Rand) (probes []api.Probe) {
	for range random.IntN(12) {
		probes = append(probes, api.Probe{
			Key: model.KeyID{ASN: testASN + random.Uint32N(2)}, Wave: 1 + random.Uint64N(8), Emergency: random.IntN(4) == 0,
		})
	}
	return probes
}

func drawAnswers(random *rand.Rand) (answers []api.ProbeAnswer) {
	for _, probe := range drawProbes(random) {
		answers = append(answers, api.ProbeAnswer{
			Key: probe.Key, Wave: probe.Wave, RouteCount: random.IntN(2) << random.IntN(31), Quiescent: random.IntN(2) == 0,
		})
	}
	return answers
}

func TestAnswerIndexAgreesWithTheReports(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{"r1", "r2", "r3", "r4"}
	aggregator := NewAggregator(testCycle)
	for sequence := range uint64(5000) {
		switch random.IntN(10) {
		case 0:
			aggregator.SetRouterList(enrolRouters(names[random.IntN(len(names)+1):]...), testStart)
		case 1, 2, 3:
			aggregator.SetProbes(testASN+random.Uint32N(2), drawProbes(random), testStart)
		default:
			name := names[random.IntN(len(names))]
			aggregator.AddReport(api.RouterReport{ASN: 64501, Router: name, Sequence: sequence, Answers: drawAnswers(random)}, testStart)
		}
		for _, probe := range slices.Concat(aggregator.ListProbes(), drawProbes(random)) {
			for _, record := range aggregator.required {
				require.Equal(t, record.findAnswer(probe), aggregator.answers.getColumn(probe).getAnswer(record, probe))
			}
		}
	}
	aggregator.ExpireProbes(testStart.Add(time.Second))
	for _, name := range names {
		aggregator.AddReport(api.RouterReport{ASN: 64501, Router: name, Sequence: 5000}, testStart)
	}
	assert.Empty(t, aggregator.answers)
}

func TestEveryRetainedVersionDecodesProbesAndAnswers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var history probeHistory
	lists := [][]api.Probe{nil}
	retainedCounts := map[bool]int{}
	for number := uint64(1); number <= 4000; number++ {
		probes := slices.Compact(slices.SortedFunc(slices.Values(drawProbes(random)), compareProbes))
		history.addVersion(number, probes)
		lists = append(lists, probes)
		known := probeVersion{Number: number - min(number, random.Uint64N(4))}
		if number%100 == 0 {
			known.Number = max(history.oldestNumber+random.Uint64N(2), 1) - 1
		}
		var response probeResponse
		history.encodeProbes(&cacheRequest{Known: known, AcceptsDifference: true}, &response)
		decoded, err := response.decodeProbes(lists[known.Number])
		require.NoError(t, err)
		require.True(t, slices.Equal(probes, decoded))

		leaderProbes, isRetained := history.listProbesAt(known)
		retainedCounts[isRetained]++
		if isRetained {
			answers := normalizeAnswers(drawAnswers(random))
			packed := newAnswerIndexer(lists[known.Number]).packReport(api.RouterReport{Answers: answers})
			report, err := unpackIndexedReport(packed, leaderProbes)
			require.NoError(t, err)
			require.True(t, slices.Equal(answers, report.Answers))
		}
	}
	assert.Len(t, retainedCounts, 2)
	_, isRetained := history.listProbesAt(probeVersion{Generation: 1, Number: history.version.Number})
	assert.False(t, isRetained, "another leader's version")
}

func TestIndexedAnswersMustMatchTheListOfProbes(t *testing.T) {
	for _, data := range [][]byte{nil, {0x80}, {1, 1}, {0xff, 0xff, 0xff, 0xff, 0x7f}} {
		_, err := unpackIndexedReport(packedReport{IndexedAnswers: data}, []api.Probe{testProbe})
		assert.ErrorContains(t, err, "indexed_answers", "%x", data)
	}
}

// releaseTransport makes a leader look like one of release 0.2 while isOld returns true.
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
		request.Body, err = deleteFields(request.Body, "indexed_reports", "accepts_difference")
	}
	if err != nil {
		return nil, err
	}
	response, err := s.serverTransport.RoundTrip(request)
	if err == nil && s.isOld() { // A long-poll can span the election.
		response.Body, err = deleteFields(response.Body, "accepts_indexed_reports")
	}
	return response, err
}

func TestIndexedReportsAreRepeatedInFullToALeaderThatIgnoresThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		electionTime := time.Now().Add(time.Minute)
		transport := releaseTransport{
			serverTransport{server, identity.Identity{ASN: 64501, Role: identity.RoleCache}},
			func() bool { return !time.Now().Before(electionTime) },
		}
		forwarder := NewForwarder(ForwarderOptions{
			Client: NewClient(&http.Client{Transport: transport}, []string{"replica"}, testCycle),
			Cycle:  testCycle, Push: true, OnProbes: func([]api.Probe) {},
		})
		var group sync.WaitGroup
		group.Go(func() { forwarder.Run(t.Context()) })
		t.Cleanup(group.Wait)
		time.AfterFunc(time.Second, func() {
			answers := []api.ProbeAnswer{{Key: testProbe.Key, Wave: testProbe.Wave}}
			forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1", Answers: answers})
		})
		assert.Less(t, waitForOpenGate(t, server, api.GateQuery{Probe: testProbe}), 2*time.Second)
		require.True(t, forwarder.getKnownProbes().acceptsIndexedReports)
		time.Sleep(time.Until(electionTime))
		server.Reset(testPosition.Epoch)
		forwarder.markAllUnsent()
		assert.Less(t, waitForOpenGate(t, server, api.GateQuery{Probe: testProbe}), time.Second)
		assert.False(t, forwarder.getKnownProbes().acceptsIndexedReports)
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
		assert.NoError(t, server.addReports(identity.Identity{ASN: 64501}, &cacheRequest{Reports: []packedReport{report}}))
		group.Wait()
	})
}
