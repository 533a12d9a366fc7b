package router

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyResignsOvertakeScheduledOnes(t *testing.T) {
	// Only the route in the middle of the table crosses the network with the emergency.
	const routeCount, emergencyNumber = 12_000, 6_000
	for name, isProbeFirst := range map[string]bool{"probe first": true, "re-signs first": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Minute)
			upstream, signed, _ := h.startFabric()
			announceTable := func() {
				upstream.announce(0, emergencyNumber, h.upstreamKey)
				upstream.announce(emergencyNumber, emergencyNumber+1, h.originKey, h.upstreamKey)
				upstream.announce(emergencyNumber+1, routeCount, h.upstreamKey)
			}
			sendProbe := func() {
				h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), Wave: 1, Emergency: true}})
				waitForValue(t, "answered wave", 1, func() uint64 { return h.getAnswer().Wave })
			}
			announceTable()
			signed.waitForRoutes(routeCount, h.key)
			resume := signed.pauseReading()
			if isProbeFirst {
				sendProbe()
			}
			announceTable()
			waitForValue(t, "re-signs", routeCount, func() uint64 { return h.getStatus().Counters.ResignsReceived })
			sendProbe()
			resume()
			waitForValue(t, "UPDATEs", 2*routeCount, func() int { return readField(signed, &signed.updateCount) })
			actual := readField(signed, &signed.updateNumbers)[makePrefix(emergencyNumber)] - routeCount
			if limit := emergencyNumber / 2; actual > limit {
				t.Errorf("the emergency's route was re-sign %d, expected at most %d", actual, limit)
			}
		})
	}
}
