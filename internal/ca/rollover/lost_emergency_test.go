package rollover

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestSuccessorRetiresAKeyOnlyWithoutALostEmergency(t *testing.T) {
	for _, phase := range []string{api.PhasePublish, api.PhaseStage, api.PhaseSwitch, api.PhaseDrain} {
		for _, hasEmergency := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, emergency %t", phase, hasEmergency), func(t *testing.T) {
				h := newHarness(t)
				oldSKI := h.router.SigningSKI
				h.holdInPhase(phase)
				h.isCutOff = true
				if hasEmergency {
					h.startRequest(api.RolloverRequest{Emergency: true})
				}
				h.router.SuspectedSKIs = h.ListSuspectedKeys()

				// The successor receives the gates' evidence before the router's first answer.
				h.isCutOff = false
				h.blockedPhase = ""
				h.Machine = NewMachine("r1", State{}, h.Policy, h.generateID)
				h.Recover(h.repository, h.now)
				for range 3 {
					h.answerGates()
				}
				isRetired := h.hasScheduledRevocationEntry(h.FindKey(oldSKI))
				h.runSteps()
				h.checkPublished(oldSKI, false)
				require.Equal(t, !hasEmergency, isRetired || h.hasScheduledRevocationEntry(h.FindKey(oldSKI)))
			})
		}
	}
}

func (h *harness) hasScheduledRevocationEntry(key *Key) bool {
	return slices.ContainsFunc(h.ListEntries(NewLedger(&ledger.State{}, testASN)), func(entry ledger.Entry) bool {
		return entry.SKI == key.SKI && entry.Cause == ledger.CauseScheduled
	})
}
