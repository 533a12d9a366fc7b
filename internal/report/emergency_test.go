package report

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// busyCache is the cache of one router that answers at once, while another network drains maxProbesPerNetwork keys.
type busyCache struct {
	server    *Server
	listCount atomic.Int64
}

func startBusyCache(t *testing.T) *busyCache {
	cache := &busyCache{server: startServer(testRouterList)}
	request := GateRequest{Sequence: 1, Epoch: testPosition.Epoch}
	for index := range uint64(maxProbesPerNetwork) {
		request.Gates = append(request.Gates, api.GateQuery{Probe: api.Probe{Key: model.KeyID{ASN: 64502}, ProbeRound: 1_000_000 + index}})
	}
	_, err := connectClient(cache.server, 64502, identity.RoleCA).QueryGates(t.Context(), request)
	require.NoError(t, err)

	var forwarder *Forwarder
	report := api.RouterReport{ASN: 64501, Router: "r1", Fresh: true}
	submitLater := func() {
		report.Sequence++
		submitted := report
		time.AfterFunc(20*time.Millisecond, func() { forwarder.Submit(submitted) })
	}
	forwarder = NewForwarder(ForwarderOptions{
		Client: connectClient(cache.server, 64501, identity.RoleCache), Cycle: testCycle, Push: true,
		OnProbes: func(lists []api.ProbeList) {
			probes := joinProbeLists(lists)
			cache.listCount.Add(1)
			report.Answers = nil
			for _, probe := range probes {
				report.Answers = append(report.Answers, api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound})
			}
			submitLater()
		},
		OnAwaitedPosition: func(position model.Position) {
			report.Position = position
			submitLater()
		},
	})
	var group sync.WaitGroup
	group.Go(func() { forwarder.Run(t.Context()) })
	t.Cleanup(group.Wait)
	time.Sleep(100 * time.Millisecond)
	return cache
}

func TestEmergencyDoesNotWaitForThePausesOfScheduledRollovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startBusyCache(t).server
		for name, gate := range map[string]api.GateQuery{
			"first wave":  {Probe: api.Probe{Key: testProbe.Key, ProbeRound: 7, Emergency: true}},
			"second wave": {Probe: testProbe},
			"purge":       {Position: testPosition, FreshOnly: true, Emergency: true},
		} {
			assert.Less(t, waitForOpenGate(t, server, gate), 50*time.Millisecond, name)
		}
		assert.Greater(t, waitForOpenGate(t, server, api.GateQuery{Probe: api.Probe{Key: testProbe.Key, ProbeRound: 9}}), 100*time.Millisecond)
	})
}

func TestEndlessEmergenciesAddBoundedExchanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Second
		cache := startBusyCache(t)
		client := connectClient(cache.server, testASN, identity.RoleCA)
		for round := uint64(1); round <= uint64(duration/(10*time.Millisecond)); round++ {
			gates := []api.GateQuery{{Probe: api.Probe{Key: testProbe.Key, ProbeRound: round, Emergency: true}}}
			_, err := client.QueryGates(t.Context(), GateRequest{Sequence: round, Epoch: testPosition.Epoch, Gates: gates})
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		// The long-poll and the reports can each deliver a list.
		assert.LessOrEqual(t, cache.listCount.Load(),
			2*int64(expeditedBurstCount+duration/expeditedInterval+duration/(200*time.Millisecond)))
	})
}
