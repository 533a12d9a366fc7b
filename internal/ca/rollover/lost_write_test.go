package rollover

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestRecordFromBeforeALiftingRepeatsNoQuarantine(t *testing.T) {
	for recordedCount, isQuarantined := range []bool{true, true, false} {
		h := newHarness(t)
		h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
		h.restartFrom(emptyDisk)
		quarantine := DescribeQuarantine(h.Rollovers[len(h.Rollovers)-1].Rollover)
		quarantine.Member = testASN
		entries := []ledger.Entry{quarantine, {Kind: ledger.KindQuarantineLifted, Member: testASN, Router: quarantine.Router}}
		l := NewLedger(new(ledger.State).ApplyEntries(entries[:recordedCount]...), testASN)
		h.ApplyLedger(l, h.now)
		require.Equal(t, isQuarantined, h.Quarantined, "with %d entries", recordedCount)
		require.Equal(t, recordedCount == 0, len(h.listQuarantineEntries(l)) > 0, "with %d entries", recordedCount)
	}
}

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
