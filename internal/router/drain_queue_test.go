package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// A peer that sends no reports cannot hold the gate itself.
func TestScheduledDrainWaitsForQueuedResigns(t *testing.T) { checkDrainWaitsForQueuedResigns(t, nil) }

func TestNinthEmergencyWaitsForQueuedResigns(t *testing.T) {
	checkDrainWaitsForQueuedResigns(t, makeEmergencyProbes(8))
}

// checkDrainWaitsForQueuedResigns drains a key, as an emergency if otherProbes is not nil.
func checkDrainWaitsForQueuedResigns(t *testing.T, otherProbes []api.Probe) {
	const routeCount = 10
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, upstreamASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
	signed.waitForRoutes(routeCount, h.key)

	// The origin's rollover postpones the re-signs.
	id := h.upstreamKey.getID()
	getAnswer := func() api.ProbeAnswer {
		for _, answer := range h.getReport().Answers {
			if answer.Key == id {
				return answer
			}
		}
		return api.ProbeAnswer{}
	}
	h.cache.SetProbes(append([]api.Probe{{Key: id, ProbeRound: 1, Emergency: otherProbes != nil}, {Key: h.originKey.getID(), ProbeRound: 2}},
		otherProbes...))
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: routeCount}, getAnswer)
	upstream.announceRoutes(0, routeCount, h.originKey, newKey)
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1}, getAnswer)
	assert.Equal(t, 2*routeCount, readField(signed, &signed.updateCount))
}

func TestDrainOfOwnKeyCountsQueuedResigns(t *testing.T) {
	const routeCount = 10
	h := newHarness(t, time.Hour)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, routeCount, h.upstreamKey)
	signed.waitForRoutes(routeCount, h.key)

	// The emergency of an unrelated network keeps the re-signs in the queue.
	id := h.key.getID()
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1}, {Key: model.KeyID{ASN: legacyASN}, ProbeRound: 2, Emergency: true}})
	signingAnswer := api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: 1}
	waitForValue(t, "answer", signingAnswer, h.getAnswer)
	h.deliverKey(newKey)
	waitForValue(t, "answer has changed", true, func() bool { return h.getAnswer() != signingAnswer })
	assert.Equal(t, api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: routeCount}, h.getAnswer())

	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1}})
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1}, h.getAnswer)
	assert.Equal(t, newKey.ski, signed.getRoute(routeCount-1).ski)
}

func TestScheduledDrainWaitsForQueuedReplacements(t *testing.T) {
	const routeCount = 60_000
	h := newHarness(t, time.Hour)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
	signed.waitForRoutes(routeCount, h.key)

	resume := signed.pauseReading()
	upstream.announceRoutes(0, routeCount, h.upstreamKey)
	waitForValue(t, "best changes", 2*routeCount, func() uint64 { return h.getStatus().Counters.BestChanges })
	require.Positive(t, h.getStatus().QueuedCount)
	signed.mutex.Lock()
	signed.handleMessage = func(message bgp.Message, encoding bgp.Encoding) error {
		if signed.updateCount%100 == 0 {
			time.Sleep(2 * time.Millisecond)
		}
		return signed.applyStandardMessage(message, encoding)
	}
	signed.mutex.Unlock()
	id := h.originKey.getID()
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1}})
	resume()
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1}, h.getAnswer)
	assert.Equal(t, 2*routeCount, readField(signed, &signed.updateCount))
}
