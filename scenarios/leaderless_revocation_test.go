package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// blockColdStart kills one replica and restarts two together, so that the repository serves again only with the returned one.
func (l *memberLab) blockColdStart() (dead *inventory.Node) {
	replicas := l.ListNodes(identity.RoleRepo)
	require.NoError(l.t, l.supervisor.KillNodes(l.t.Context(), replicas[0], replicas[1], replicas[4]))
	l.startNode(replicas[0])
	l.startNode(replicas[1])
	for _, replica := range replicas[:4] {
		l.waitForAlarm(replica, "repo_no_quorum")
	}
	return replicas[4]
}

// countViewKeys returns the number of keys at each router that validates.
func (l *memberLab) countViewKeys() (counts []int) {
	for _, router := range l.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleRouter && node.Signing }) {
		var status api.ViewStatus
		require.NoError(l.t, l.Get(l.t.Context(), router, api.PathView, &status))
		counts = append(counts, status.KeyCount)
	}
	return counts
}

func (l *memberLab) waitForViewKeyCount(expected int) {
	l.t.Helper()
	testutil.WaitUntil(l.t, labTimeout, "every router has dropped the key", func() bool {
		return !slices.ContainsFunc(l.countViewKeys(), func(count int) bool { return count != expected })
	})
}

func (l *memberLab) waitForStandby() api.RolloverStatus {
	return l.waitForStatus("r4 has a staged standby", func(status api.RolloverStatus) bool {
		return status.Current == nil && status.StandbyStaged
	})
}

func (l *memberLab) showKey(ski model.SKI) (detail fleet.KeyDetail) {
	l.runJSON(&detail, "key", "show", ski.String())
	return detail
}

func TestKeyIsRevokedWithoutItsCAWhileTheReplicasWaitForAColdStart(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	before := lab.waitForStandby()
	keyCount := slices.Max(lab.countViewKeys())
	access := []string{"--server", lab.ca.APIAddress, "--credentials", lab.GetOperatorDirectory(lab.ca.ASN)}
	labtest.RunJSON(t, nil, append([]string{"key", "list", "r4"}, access...)...) // The command remembers the replicas.
	lab.killNode(lab.ca)
	dead := lab.blockColdStart()

	var result fleet.KeyRevocation
	labtest.RunJSON(t, &result, append([]string{"key", "revoke", before.ActiveSKI.String(), "--reason", "leaked"}, access...)...)
	require.True(t, result.IsUnconfirmedByCA)
	lab.waitForViewKeyCount(keyCount - 1)

	lab.startNode(dead)
	lab.waitForViewKeyCount(keyCount - 1)
	testutil.WaitUntil(t, labTimeout, "the repository serves", func() bool { return lab.runCommand("key", "report").ExitCode == 0 })
	var detail fleet.KeyDetail
	labtest.RunJSON(t, &detail, append([]string{"key", "show", before.ActiveSKI.String()}, access...)...)
	require.Equal(t, []any{api.KeyRevoked, ledger.CauseEmergency, "leaked"}, []any{detail.State, detail.Cause, detail.Reason})
	lab.startNode(lab.ca)
	lab.waitForRevocation(before.ActiveSKI)
	lab.waitForStatus("r4 has another key", func(status api.RolloverStatus) bool {
		return !status.ActiveSKI.IsZero() && status.ActiveSKI != before.ActiveSKI
	})
}

func TestEmergencyOnAStagedStandbyRevokesWhileTheReplicasWaitForAColdStart(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	before := lab.waitForStandby()
	keyCount := slices.Max(lab.countViewKeys())
	routes := getRouteSummary(t, lab.Inventory, "r5").Best
	dead := lab.blockColdStart()

	command := labtest.StartCommand(t, "rollover", "start", "r4", "--emergency", "--wait", "--lab", lab.Directory)
	revocationLine := "revoked key " + before.ActiveSKI.String()
	require.Contains(t, command.WaitForStderr(revocationLine), revocationLine)
	lab.waitForViewKeyCount(keyCount - 1)
	require.Equal(t, before.StandbySKI, lab.fetchSigningStatus().SigningSKI)
	best := getRouteSummary(t, lab.Inventory, "r5").Best
	require.Equal(t, routes.Valid, best.Valid+best.Stale, "r5 has all its signed routes")

	lab.startNode(dead)
	result := command.Wait()
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, ledger.CauseEmergency, lab.showKey(before.ActiveSKI).Cause)
}

func TestEmergencyWithoutAPublishedKeyKeepsItsRoutesAndItsDeadlineWithoutALeader(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const cycle = time.Minute
	lab := startMemberLab(t, cycle)
	before := lab.waitForStandby()
	keyCount := slices.Max(lab.countViewKeys())
	routes := getRouteSummary(t, lab.Inventory, "r5").Best
	dead := lab.blockColdStart()

	startedAt := time.Now()
	command := labtest.StartCommand(t, "rollover", "start", "r4", "--emergency", "--all-keys", "--lab", lab.Directory)
	testutil.WaitUntil(t, labTimeout, "every router has dropped both keys", func() bool {
		require.Equal(t, routes.Sum(), getRouteSummary(t, lab.Inventory, "r5").Best.Sum(), "r5 has all its routes")
		return slices.Max(lab.countViewKeys()) == keyCount-2
	})
	require.Less(t, time.Since(startedAt), cycle*7/10)
	require.Zero(t, lab.fetchSigningStatus().SigningSKI)
	require.Greater(t, getRouteSummary(t, lab.Inventory, "r5").Best.Unsigned, routes.Unsigned)
	require.NotZero(t, command.Wait().ExitCode, "the new key is not published")

	lab.startNode(dead)
	lab.waitForRevocation(before.ActiveSKI)
	testutil.WaitUntil(t, labTimeout, "r5 has its signed routes again", func() bool {
		best := getRouteSummary(t, lab.Inventory, "r5").Best
		require.Equal(t, routes.Sum(), best.Sum(), "r5 has all its routes")
		return best.Valid == routes.Valid
	})
	require.Equal(t, ledger.CauseEmergency, lab.showKey(before.ActiveSKI).Cause)
}
