package rollover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func (h *harness) checkDrainAllowsFallback(ski model.SKI, expected bool) {
	h.t.Helper()
	gates := h.ListGates(h.now)
	index := slices.IndexFunc(gates, func(query api.GateQuery) bool { return query.Probe.Key.SKI == ski })
	require.NotEqual(h.t, -1, index, "the key is not probed")
	require.Equal(h.t, expected, gates[index].AllowsFallback)
}

func TestHeldDrainNamesItsHoldoutAndAllowsTheFallbackOnlyOnRequest(t *testing.T) {
	for _, cycleCount := range []int{4, 150} { // After 144 cycles, a request is no longer queued.
		h := newHarness(t)
		ski := h.router.SigningSKI
		h.holdInPhase(api.PhaseDrain)
		for range cycleCount {
			h.runFor(testCycle, testCycle)
		}
		h.checkDrainAllowsFallback(ski, false)
		require.Contains(t, h.FindHeldRollover(h.now).WaitReason, "r9")
		h.startRequest(api.RolloverRequest{AllowFallback: true})
		h.checkDrainAllowsFallback(ski, true)
	}
}

func TestDrainOfAKeyThatMayBeStolenAllowsTheFallback(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.holdInPhase(api.PhaseDrain)
	h.FindKey(ski).tightenRetirement(Retirement{Cause: RetirementSuspected})
	h.checkDrainAllowsFallback(ski, true)
}

func TestDrainOfADecommissionedRouterAllowsTheFallbackUnlessItWasRenamed(t *testing.T) {
	former := newHarness(t)
	h := newRenamedHarness(t, former)
	former.Policy.Decommissioned = true
	former.runSteps()
	former.checkDrainAllowsFallback(former.router.SigningSKI, true)
	ReconcileFormerKeys([]*Machine{h.Machine, former.Machine}, h.now)
	former.checkDrainAllowsFallback(former.router.SigningSKI, false)
}

func TestWaveAllowsTheFallbackOnlyWhileTheKeyNeedsAnEarlyRevocation(t *testing.T) {
	h := newHarness(t)
	key := h.FindKey(h.router.SigningSKI)
	h.holdInPhase(api.PhaseDrain)
	causes := map[bool]RetirementCause{false: RetirementScheduled, true: RetirementSuspected}
	for _, setCondition := range []func(bool){
		func(isSet bool) { key.Retirement.Cause = causes[isSet] }, func(isSet bool) { h.Policy.Decommissioned = isSet },
	} {
		for _, expected := range []bool{false, true, false} {
			setCondition(expected)
			h.ListGates(h.now)
			require.Equal(t, expected, key.drain.probe.HasFallbackWave())
		}
	}
}

// previousReleaseRouter models the stall timer of a router of release 0.2 whose peer does not re-sign.
type previousReleaseRouter struct {
	firstProbedAt, lastProbedAt time.Time
	hasRequested                bool
}

func (p *previousReleaseRouter) isRequesting() bool {
	return p.lastProbedAt.Sub(p.firstProbedAt) >= testCycle
}

// runDrain answers the probes of h for duration. While h.isCutOff, the caches keep the last probes.
func (p *previousReleaseRouter) runDrain(h *harness, duration time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end); h.runFor(testCycle/6, testCycle/6) {
		if h.now.Sub(p.lastProbedAt) > 2*testCycle {
			p.firstProbedAt = h.now
		}
		if slices.ContainsFunc(h.ListGates(h.now), func(query api.GateQuery) bool { return query.Probe.Wave != 0 }) {
			p.lastProbedAt = h.now
		}
		evidence := createOpenEvidence()
		evidence.DetailedCount, evidence.UndetailedCount = 8, 1
		if p.isRequesting() {
			p.hasRequested = true
		} else {
			evidence.HoldoutCount, evidence.DependentCount, evidence.UndetailedDependentCount = 1, 1, 1
		}
		h.blockedEvidence = &evidence
	}
}

func TestPreviousReleaseRouterIsNotProbedUntilItsStallTimeout(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	var router previousReleaseRouter
	router.runDrain(h, 3*testCycle)
	for range 40 {
		router.runDrain(h, testCycle/6)
		h.checkPhase(id, api.PhaseDrain)
		require.Equal(t, api.WaitHoldouts, h.FindHeldRollover(h.now).WaitCause)
	}
	require.False(t, router.hasRequested)
	h.unblockAll()
	h.runFor(5*testCycle/2, testCycle)
	h.checkPhase(id, api.PhaseDone)
}

func TestPreviousReleaseRouterOpensNoDrainWhileTheCAHasNoEvidence(t *testing.T) {
	for stepCount := range 24 {
		for _, isRestarted := range []bool{false, true} {
			h := newHarness(t)
			id := h.holdInPhase(api.PhaseDrain)
			var router previousReleaseRouter
			router.runDrain(h, time.Duration(stepCount)*testCycle/6)
			h.isCutOff = true
			router.runDrain(h, 3*testCycle/2)
			h.isCutOff = false
			if isRestarted {
				h.restartFrom(h.copyDisk())
			}
			router.runDrain(h, 5*testCycle)
			h.checkPhase(id, api.PhaseDrain)
		}
	}
}

func TestDrainThatAPreviousReleaseRouterHoldsIsOverriddenBeforeTheExpiry(t *testing.T) {
	h := newHarness(t)
	h.Policy.Frozen = true
	key := h.FindKey(h.router.SigningSKI)
	id := h.holdInPhase(api.PhaseDrain)
	var router previousReleaseRouter
	h.now = key.ExpiresAt.Add(-150 * testCycle)
	router.runDrain(h, 5*testCycle)
	h.checkPublished(key.SKI, true)
	router.runDrain(h, 5*testCycle)
	h.checkPublished(key.SKI, false)
	require.True(t, h.GetRollover(id, h.now).Overridden)
}
