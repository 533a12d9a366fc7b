package rollover

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestReturningHolderRepeatsAQuarantineThatARecoveryLost(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		h := newHarness(t)
		recovered := h.repository
		recovered.RevokedSerials = maps.Clone(recovered.RevokedSerials)
		h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
		holderDisk := h.copyDisk()

		h.repository = recovered
		h.restartFrom(emptyDisk)
		if isReleased {
			h.startRequest(api.RolloverRequest{})
		}
		h.repository.Record = h.repository.Record.cloneState()
		h.repository.Record.Revision.Lease.Epoch++
		h.restartFrom(holderDisk)
		require.Equal(t, !isReleased, h.GetStatus(h.now).Quarantined)
		require.Equal(t, isReleased, len(h.repository.Published) > 0)
	}
}
