package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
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
				upstream.announceRoutes(0, emergencyNumber, h.upstreamKey)
				upstream.announceRoutes(emergencyNumber, emergencyNumber+1, h.originKey, h.upstreamKey)
				upstream.announceRoutes(emergencyNumber+1, routeCount, h.upstreamKey)
			}
			sendProbe := func() {
				h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), ProbeRound: 1, Emergency: true}})
				waitForValue(t, "answered wave", 1, func() uint64 { return h.getAnswer().ProbeRound })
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

func (h *harness) probeKey(key *testKey, isEmergency bool) {
	h.cache.SetProbes([]api.Probe{{Key: key.getID(), ProbeRound: 1, Emergency: isEmergency}})
	waitForValue(h.t, "answered wave", 1, func() uint64 { return h.getAnswer().ProbeRound })
}

// Each case has one route that is re-signed at once, and one that is held back for a limited time.
func TestHeldBackResignIsSentWithoutFurtherInput(t *testing.T) {
	for name, isEmergency := range map[string]bool{"paused for an emergency": true, "postponed for a rollover on its path": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Minute)
			newKey := newTestKey(t, routerASN)
			upstream, signed, _ := h.startFabric()
			h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
			probedNumber, heldNumber := 0, 0
			if isEmergency {
				probedNumber = 1
			}
			upstream.announceRoutes(0, 2, h.upstreamKey)
			upstream.announceRoutes(probedNumber, probedNumber+1, h.originKey, h.upstreamKey)
			waitForValue(t, "path length", 3, func() int { return len(signed.getRoute(probedNumber).asPath) })
			signed.waitForRoutes(2, h.key)

			startTime := time.Now()
			h.probeKey(h.originKey, isEmergency)
			h.deliverKey(newKey)
			waitForValue(t, "key of the held route", newKey.ski, func() model.SKI { return signed.getRoute(heldNumber).ski })
			assert.GreaterOrEqual(t, time.Since(startTime), time.Second)
			signed.waitForRoutes(2, newKey)
		})
	}
}

func TestRevocationOfASentKeyEndsTheDelayOfResigns(t *testing.T) {
	for name, test := range map[string]struct{ isEmergency, isProbeFirst bool }{
		"paused": {true, true}, "later pause": {true, false}, "postponed": {false, true}, "later postponement": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Hour)
			newKey, ownKey := newTestKey(t, originASN), newTestKey(t, routerASN)
			upstream, signed, _ := h.startFabric()
			upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
			signed.waitForRoutes(1, h.key)
			h.publishKeys(h.originKey, newKey, h.upstreamKey, h.key)
			upstream.announceRoutes(0, 1, newKey, h.upstreamKey)
			waitForValue(t, "UPDATEs", 2, func() int { return readField(signed, &signed.updateCount) })
			probes := []api.Probe{{Key: model.KeyID{ASN: 64496}, ProbeRound: 1, Emergency: test.isEmergency}}
			if !test.isEmergency {
				// This many keys make a postponement last 41 s.
				for index := range 4000 {
					probes = append(probes, api.Probe{Key: model.KeyID{ASN: 64496, SKI: model.SKI{1, byte(index >> 8), byte(index)}}, ProbeRound: 1})
				}
				probes = append(probes, api.Probe{Key: h.upstreamKey.getID(), ProbeRound: 1})
			}
			for _, sendsProbes := range []bool{test.isProbeFirst, !test.isProbeFirst} {
				if sendsProbes {
					h.cache.SetProbes(probes)
					waitForValue(t, "presence of answers", true, func() bool { return len(h.getReport().Answers) > 0 })
				} else {
					h.publishKeys(newKey, h.upstreamKey, h.key, ownKey)
				}
			}
			startTime := time.Now()
			h.deliverKey(ownKey)
			signed.waitForRoutes(1, ownKey)
			assert.Less(t, time.Since(startTime), 20*time.Second)
		})
	}
}

func TestEmergencyPausesNoReceivedResign(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	h.probeKey(h.originKey, true)
	startTime := time.Now()
	upstream.announceRoutes(0, 1, h.upstreamKey)
	waitForValue(t, "UPDATEs", 2, func() int { return readField(signed, &signed.updateCount) })
	assert.Less(t, time.Since(startTime), 20*time.Second, "the pause lasts 30 s")
}

func TestResignStaysPostponedLongerWhileManyKeysRetire(t *testing.T) {
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	probes := []api.Probe{{Key: h.originKey.getID(), ProbeRound: 1}}
	for index := range byte(100) {
		probes = append(probes, api.Probe{Key: model.KeyID{ASN: 64496, SKI: model.SKI{index}}, ProbeRound: 1})
	}

	startTime := time.Now()
	h.cache.SetProbes(probes)
	waitForValue(t, "answered wave", 1, func() uint64 { return h.getAnswer().ProbeRound })
	h.deliverKey(newKey)
	signed.waitForRoutes(1, newKey)
	assert.GreaterOrEqual(t, time.Since(startTime), 2*time.Second)
}

// makeEmergencyProbes returns probes for the ASNs from 1 to asnCount, which are on no path.
func makeEmergencyProbes(asnCount uint32) (probes []api.Probe) {
	for index := range asnCount {
		probes = append(probes, api.Probe{Key: model.KeyID{ASN: index + 1}, ProbeRound: 1, Emergency: true})
	}
	return probes
}

func TestNinthEmergencyEndsThePause(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	for _, asnCount := range []uint32{8, 9} {
		h.cache.SetProbes(makeEmergencyProbes(asnCount))
		waitForValue(t, "answers", int(asnCount), func() int { return len(h.getReport().Answers) })
	}
	startTime := time.Now()
	h.deliverKey(newKey)
	signed.waitForRoutes(1, newKey)
	assert.Less(t, time.Since(startTime), 20*time.Second, "the pause lasts 30 s")
}

func TestEmergencyDoesNotExtendAPostponement(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	h.cache.SetProbes(append(makeEmergencyProbes(1), api.Probe{Key: h.originKey.getID(), ProbeRound: 1}))
	waitForValue(t, "answers", 2, func() int { return len(h.getReport().Answers) })
	startTime := time.Now()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	waitForValue(t, "UPDATEs", 2, func() int { return readField(signed, &signed.updateCount) })
	assert.Less(t, time.Since(startTime), 20*time.Second, "the pause lasts 30 s")
}

func TestEmergencyDoesNotPauseTheSigningOfUnsignedRoutes(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, newKey)
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, nil)
	h.probeKey(h.originKey, true)
	startTime := time.Now()
	h.deliverKey(newKey)
	signed.waitForRoutes(1, newKey)
	assert.Less(t, time.Since(startTime), 20*time.Second, "the pause lasts 30 s")
}

func TestEmergencyThatWaitsAfterItsFirstProbeRoundEndsThePause(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	h.probeKey(h.originKey, true)
	h.deliverKey(newKey)
	startTime := time.Now()
	h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), ProbeRound: 2, PreviousProbeRound: 1, Emergency: true}})
	signed.waitForRoutes(1, newKey)
	assert.Less(t, time.Since(startTime), 20*time.Second, "the pause lasts 30 s")
}

func TestKeyWithoutProgressPostponesNoResignWhileOthersArrive(t *testing.T) {
	h := newHarness(t, 10*time.Minute)
	newKey := newTestKey(t, routerASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	signed.waitForRoutes(2, h.key)
	h.probeKey(h.originKey, false)
	h.deliverKey(newKey)
	startTime := time.Now()
	waitForValue(t, "key of the held route", newKey.ski, func() model.SKI {
		upstream.announceRoutes(1, 2, h.upstreamKey)
		return signed.getRoute(0).ski
	})
	assert.Less(t, time.Since(startTime), 20*time.Second, "a postponement lasts 30 s")
}
