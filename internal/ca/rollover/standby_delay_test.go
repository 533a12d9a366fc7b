package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyDefersTheNextStandbyUntilItsRevocationATimeoutOrAnotherRequest(t *testing.T) {
	for name, endDelay := range map[string]func(h *harness){
		"revocation": (*harness).unblockAll,
		"timeout":    func(h *harness) { h.runFor(maxStandbyDelay, day) },
		"scheduled":  func(h *harness) { h.startRequest(api.RolloverRequest{}) },
		"emergency": func(h *harness) {
			h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDrain)
			h.runFor(maxStandbyDelay, day)
		},
	} {
		h := newHarness(t)
		h.blockedPhase = api.PhaseDrain
		h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDrain)
		require.Nil(t, h.findKeyInState(api.KeyStandby), name)
		endDelay(h)
		require.NotNil(t, h.findKeyInState(api.KeyStandby), name)
	}
}

func TestScheduledRolloverPublishesTheNextStandbyAtItsSwitch(t *testing.T) {
	h := newHarness(t)
	h.holdInPhase(api.PhaseDrain)
	require.NotNil(t, h.findKeyInState(api.KeyStandby))
}

func TestOrderDefersTheNextStandbyUntilItsRevocationATimeoutOrAnEmergency(t *testing.T) {
	for name, endDelay := range map[string]func(h *harness){
		"revocation": (*harness).unblockAll,
		"timeout":    func(h *harness) { h.runFor(maxOrderedStandbyDelay-maxStandbyDelay, day) },
		"emergency": func(h *harness) {
			h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDrain)
			h.runFor(maxStandbyDelay, day)
		},
	} {
		h := newOrderHarness(t)
		h.blockedPhase = api.PhaseDrain
		h.followLedger()
		h.runFor(maxStandbyDelay, day)
		h.checkPhase(orderedID, api.PhaseDrain)
		require.Nil(t, h.findKeyInState(api.KeyStandby), name)
		endDelay(h.harness)
		require.NotNil(t, h.findKeyInState(api.KeyStandby), name)
	}
}
