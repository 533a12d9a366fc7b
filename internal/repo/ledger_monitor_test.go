package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestEmergencyCounterIncludesRevocationsOutsideAnEmergency(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	keys := []routerKey{member.certifyRouter("r1"), member.certifyRouter("r1")}
	require.NoError(t, member.publishKeys(t, keys))
	emergency := ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: "e1"}
	finish := emergency
	finish.Kind = ledger.KindEmergencyFinished
	createRevocation := func(key routerKey) ledger.Entry {
		return ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, Router: "r1", SKI: key.SKI, Cause: ledger.CauseEmergency}
	}
	requireAppended(t, member.client, emergency, createRevocation(keys[0]), finish, createRevocation(keys[1]))
	requireAppended(t, member.client, ledger.Entry{Kind: ledger.KindFrozen, Member: firstASN})
	c.waitForAlarm(0, alarmScheduleFrozen, "AS64500")
	require.Contains(t, string(testutil.Must(c.fetchFile(0, daemon.MetricsPath))), "pathseal_ledger_emergencies_total 2\n")
}

func TestEmergencyCounterIncludesAWitnessedRevocationOfARestoredKey(t *testing.T) {
	restored := ledger.Entry{Kind: ledger.KindKeyActivated, Member: firstASN, Router: "r1", SKI: model.SKI{1}, Imported: true}
	revoked := ledger.Entry{Time: time.Now(), Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: restored.SKI, Cause: ledger.CauseEmergency}
	for expectedCount, isImported := range []bool{true, false} {
		revoked.Imported = isImported
		state := new(ledger.State).ApplyEntries(restored, revoked)
		require.Equal(t, expectedCount, countEmergencies(state))
		require.Len(t, state.BuildSummary(ledger.SummaryQuery{}, time.Now()).WitnessedRevocations, expectedCount)
	}
}
