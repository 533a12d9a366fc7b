package upgrade

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRollingUpgradeOfTheCAsBeforeTheReplicasLosesNoDecision(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t)
	replacedSKI := f.waitUntilIdle()["r1"].ActiveSKI
	f.createHistory()
	for _, node := range f.ListNodes(identity.RoleCA) {
		f.runStep(func() { f.stopNode(node)() })
	}
	leakedSKI := f.waitUntilIdle()["r4"].ActiveSKI
	f.runStep(func() { f.startRollover(api.RolloverRequest{Router: "r4", Emergency: true}) })
	revocation := api.KeyRevocation{}
	revocation.SKI, revocation.SuspectedAt = leakedSKI, time.Now().Add(-3*time.Hour)
	require.NoError(t, f.Post(t.Context(), f.getCA("r4"), api.PathKeyRevoke, revocation, &api.Key{}))
	f.runStep(func() { f.stopNode(f.getCA("r4"))() })
	for _, node := range f.ListNodes(identity.RoleRepo) {
		f.runStep(func() { f.stopNode(node)() })
	}

	credentials := testutil.Must(identity.Load(identity.NewFiles(f.GetOperatorDirectory(identity.FederationASN))))
	client := publication.NewClient(credentials, []string{f.FindNode("replica:0").APIAddress}, cycle)
	defer client.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		read, err := client.UpdateLedgerCopy(f.t.Context(), publication.LedgerCopy{}, 0)
		require.NoError(t, err)
		state := read.State
		replaced, _ := state.FindKey(replacedSKI)
		assert.Equal(t, []any{"r1", ledger.CauseScheduled, true}, []any{replaced.Router, replaced.Cause, replaced.Imported})
		assert.NotZero(t, replaced.ReplacedAt)
		leaked, _ := state.FindKey(leakedSKI)
		assert.Equal(t, ledger.CauseEmergency, leaked.Cause)
		assert.WithinDuration(t, revocation.SuspectedAt, leaked.Revocation.SuspectedAt, time.Second)
		finished := state.ListEmergencies(func(emergency ledger.Emergency) bool { return emergency.Finish.IsSet() })
		assert.Len(t, finished, 2)
		assert.True(t, state.GetRouter(64500, quarantinedRouter).Quarantine.IsSet())
		assert.True(t, state.GetMember(revokedMemberASN).IsRevoked())
		for _, member := range slices.DeleteFunc(state.ListMembers(), ledger.Member.IsRevoked) {
			if _, err := f.GetCA(member.ASN); err == nil {
				assert.True(t, member.Freeze.IsSet() && member.HistoryImport.IsSet(), "AS%d", member.ASN)
				assert.Empty(t, member.Gaps)
			}
		}
	}, cycle, cycle/100)
	f.checkDurableState()
}
