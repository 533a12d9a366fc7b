package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestRecordFromABackupWaitsForTheReturnOfTheRoutersKey(t *testing.T) {
	for _, isKeyReturned := range []bool{true, false} {
		h := newHarness(t)
		backup, firstSKI := h.repository, h.router.SigningSKI
		backup.RevokedSerials, backup.Epoch = map[string]bool{}, 1
		for range 2 {
			h.startRequest(api.RolloverRequest{Emergency: true})
		}
		current, activeSKI := h.repository, h.router.SigningSKI
		h.router.SuspectedSKIs = []model.SKI{firstSKI}
		h.repository = backup
		h.restartFrom(emptyDisk)
		h.runFor(time.Second, time.Second)
		if isKeyReturned {
			h.Recover(current, h.now)
		}
		h.runFor(testCycle, testCycle/10)
		require.Equal(t, isKeyReturned, h.router.SigningSKI == activeSKI)
		h.checkIdle()
	}
}

func TestLiftedQuarantineStaysLiftedInARecordWithoutItsRollover(t *testing.T) {
	h := newHarness(t)
	entry := ledger.Entry{Kind: ledger.KindQuarantined, Member: testASN, Router: "r1", ID: "quarantine", Time: h.now}
	quarantined := new(ledger.State).ApplyEntries(entry)
	h.ApplyLedger(NewLedger(quarantined, testASN), h.now)
	h.runSteps()
	disk := h.copyDisk()

	h.restartFrom(disk)
	h.ApplyLedger(NewLedger(&ledger.State{}, testASN), h.now)
	require.True(t, h.Quarantined, "a ledger that has lost the quarantine does not lift it")

	h.restartFrom(disk)
	entry.Kind, entry.ID = ledger.KindQuarantineLifted, ""
	h.ApplyLedger(NewLedger(quarantined.ApplyEntries(entry), testASN), h.now)
	require.False(t, h.Quarantined)
}
