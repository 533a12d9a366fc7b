package report

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func getForwardedSequence(server *Server) (sequence uint64) {
	server.runLocked(func() { sequence = server.aggregator.routers[routerID{64501, "r1"}].report.Sequence })
	return sequence
}

func TestOnlyACompleteReportEndsThePauseOfManyProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		request, report := GateRequest{Epoch: testPosition.Epoch}, api.RouterReport{ASN: 64501, Router: "r1"}
		for round := uint64(1); round <= maxProbesPerNetwork; round++ {
			request.Gates = append(request.Gates, api.GateQuery{Probe: api.Probe{Key: testProbe.Key, ProbeRound: round}})
			report.Answers = append(report.Answers, api.ProbeAnswer{Key: testProbe.Key, ProbeRound: round})
		}
		_, err := connectClient(server, testASN, identity.RoleCA).QueryGates(t.Context(), request)
		require.NoError(t, err)
		forwarder, answers := startForwarder(t, connectClient(server, 64501, identity.RoleCache), nil), report.Answers
		isForwardedSoon := func(answerCount int) bool {
			report.Sequence, report.Answers = report.Sequence+1, answers[:answerCount]
			forwarder.Submit(report)
			time.Sleep(20 * time.Millisecond)
			return getForwardedSequence(server) == report.Sequence
		}
		isForwardedSoon(0)
		time.Sleep(2 * time.Second)
		require.False(t, isForwardedSoon(1))
		require.True(t, isForwardedSoon(len(answers)))
	})
}

func TestChangingViewsCauseTwoBatchesASecondAndDelayNoOtherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		forwarder := startForwarder(t, connectClient(server, 64501, identity.RoleCache), nil)
		sequences := map[uint64]bool{}
		for serial := uint64(1); serial <= 500; serial++ {
			forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1", Sequence: serial, Position: model.Position{Epoch: 1, Serial: serial}})
			time.Sleep(20 * time.Millisecond)
			sequences[getForwardedSequence(server)] = true
		}
		require.InDelta(t, viewBurstCount+20, len(sequences), 2)
		for sequence := uint64(501); sequence < 600; sequence++ {
			report := api.RouterReport{ASN: 64501, Router: "r1", Sequence: sequence, Position: model.Position{Epoch: 1, Serial: sequence}}
			forwarder.Submit(report)
			forwarder.MarkDisconnected(report)
			time.Sleep(20 * time.Millisecond)
			require.Equal(t, sequence, getForwardedSequence(server))
		}
	})
}

func TestViewsThatOtherBatchesCarriedDelayNoLaterView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		forwarder := startForwarder(t, connectClient(server, 64501, identity.RoleCache), nil)
		sequence := uint64(0)
		submitView := func() api.RouterReport {
			sequence++
			report := api.RouterReport{ASN: 64501, Router: "r1", Sequence: sequence, Position: model.Position{Epoch: 1, Serial: sequence}}
			forwarder.Submit(report)
			return report
		}
		for range 200 { // For 40 s, five views a second, and five changes of another kind.
			report := submitView()
			time.Sleep(100 * time.Millisecond)
			report.Fresh, report.Sequence = true, sequence
			forwarder.Submit(report)
			report.Fresh = false
			forwarder.Submit(report)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		startedAt := time.Now()
		for submitView(); getForwardedSequence(server) != sequence; {
			time.Sleep(10 * time.Millisecond)
		}
		if delay := time.Since(startedAt); delay > time.Second {
			t.Errorf("the view reached the leader after %v; expected at most 1s", delay)
		}
	})
}
