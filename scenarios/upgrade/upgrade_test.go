// Package upgrade tests the rolling upgrade in docs/upgrade.md on a lab that the previous release created.
package upgrade

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	quarantinedRouter = "r2"
	revokedMemberASN  = 64510
)

// islands lists the routers that have keys. No signed path crosses from one island to the other.
var islands = [][]string{{"r1", "r3", "r4", "r5"}, {"r7", "r8"}}

func TestMain(m *testing.M) {
	// The path starts at each supervisor's lab directory.
	if err := os.Setenv(supervisor.NodeExecutableVariable, executableLink); err != nil {
		panic(err)
	}
	labtest.Main(m)
}

func TestRollingUpgradeKeepsRoutesAndKeys(t *testing.T) {
	getRoleRank := func(node *inventory.Node) int {
		return slices.Index([]identity.Role{identity.RoleRepo, identity.RoleCache, identity.RoleRouter, identity.RoleCA}, node.Role)
	}
	compareRoles := func(a, b *inventory.Node) int { return cmp.Compare(getRoleRank(a), getRoleRank(b)) }
	compareNetworks := func(a, b *inventory.Node) int { return cmp.Or(cmp.Compare(a.ASN, b.ASN), compareRoles(a, b)) }
	t.Run("by role", func(t *testing.T) { checkUpgrade(t, testutil.GetPreviousBinary(t), compareRoles) })
	t.Run("by network", func(t *testing.T) { checkUpgrade(t, testutil.GetPreviousBinary(t), compareNetworks) })
	t.Run("v0.4.0 by role", func(t *testing.T) { checkUpgrade(t, testutil.GetV040Binary(t), compareRoles) })
	t.Run("v0.4.0 by network", func(t *testing.T) { checkUpgrade(t, testutil.GetV040Binary(t), compareNetworks) })
}

// checkUpgrade upgrades the nodes in the order of compareNodes, and the trust anchor last.
func checkUpgrade(t *testing.T, binary string, compareNodes func(a, b *inventory.Node) int) {
	t.Parallel()
	f := startRelease(t, binary)
	f.createHistory()
	backups := f.backUpCAs()
	startedAt := time.Now()
	stopChurn := f.startChurn()

	nodes := f.FilterNodes(func(node *inventory.Node) bool { return node.ID != inventory.TrustAnchorID })
	slices.SortStableFunc(nodes, compareNodes)
	upgradeCounts := map[identity.Role]int{}
	for _, node := range append(nodes, f.FindNode(inventory.TrustAnchorID)) {
		f.upgradeDuringRollovers(node, upgradeCounts[node.Role])
		upgradeCounts[node.Role]++
	}
	assert.Len(t, f.interruptedCounts, 8, "each of four roles must stop during both kinds of rollover")
	f.checkHistory()
	f.checkLedger()
	f.checkDurableState()

	for node, backup := range backups {
		f.restoreCA(node, backup)
	}
	f.runStep(func() {
		for _, name := range slices.Concat(islands...) {
			f.startRollover(api.RolloverRequest{Router: name})
		}
	})
	f.checkDurableState()
	labtest.RunJSON(f.t, nil, "rollover", "start", quarantinedRouter, "--wait", "--lab", f.Directory)
	testutil.WaitUntil(t, cycle, "the router has a standby key again", func() bool {
		return f.waitUntilIdle()[quarantinedRouter].StandbyStaged
	})
	f.rollBackCacheAndRouter()
	stopChurn()
	testutil.Must(f.supervisor.WaitForConvergence(t.Context()))

	var report audit.Report
	labtest.RunJSON(f.t, &report, "lab", "audit", f.Directory)
	assert.Empty(t, report.Warnings)
	f.checkTransitions(startedAt)
}

// createHistory gives the previous release revoked keys, a quarantine, a freeze and a revoked member.
func (f *fabric) createHistory() {
	f.runPrevious("rollover", "start", "r1", "--wait")
	f.runPrevious("rollover", "start", quarantinedRouter, "--emergency", "--quarantine", "--wait")
	f.runPrevious("schedule", "freeze")
	asn := strconv.Itoa(revokedMemberASN)
	federation := f.ResolvePath(inventory.GetNetworkDirectory(identity.FederationASN))
	f.runPrevious("member", "request", "member", "--asn", asn, "--output", "request.json")
	f.runPrevious("federation", "certify", federation, "request.json", "--asn", asn, "--prefix", "192.0.2.0/24", "--output",
		"response.json")
	f.runPrevious("federation", "revoke", federation, "--asn", asn)
	f.waitUntilIdle()
}

// upgradeDuringRollovers upgrades node, the one at index among those of its role.
func (f *fabric) upgradeDuringRollovers(node *inventory.Node, index int) {
	routers := slices.Concat(islands...)
	if ownIndex := slices.IndexFunc(routers, func(name string) bool { return f.getCA(name) == node }); ownIndex >= 0 {
		f.runStep(func() { f.upgradeCADuringRollover(routers[ownIndex], index) })
		return
	}
	near, far := islands[index%2], islands[1-index%2]
	// An emergency does not wait for a router that is down, so it runs in the other island.
	if slices.ContainsFunc(far, func(name string) bool { return node.Role == identity.RoleRouter && f.getCA(name).ASN == node.ASN }) {
		near, far = far, near
	}
	f.runStep(func() {
		f.startRollover(api.RolloverRequest{Router: near[index%len(near)]})
		f.startRollover(api.RolloverRequest{Router: far[index%len(far)], Emergency: true})
		start := f.stopNode(node)
		time.Sleep(downtime)
		start()
	})
	if node.Signing {
		f.runStep(func() { f.startRollover(api.RolloverRequest{Router: near[0], Emergency: true, AllKeys: index%2 == 0}) })
	}
}

// upgradeCADuringRollover holds a rollover at a gate while its CA stops. The index selects its kind and the gate.
func (f *fabric) upgradeCADuringRollover(router string, index int) {
	blockingRouter := f.FindNode("router:" + quarantinedRouter)
	connections := scenario.ListCutConnections(f.Inventory, scenario.ScopeView, blockingRouter)
	require.NoError(f.t, f.supervisor.BlockConnections(f.t.Context(), "holdout", connections))
	f.startRollover(api.RolloverRequest{Router: router, Emergency: index%3 > 0, AllKeys: index%3 == 2})
	authority := f.getCA(router)
	time.Sleep(time.Duration(index/3) * 200 * time.Millisecond)
	start := f.stopNode(authority)
	require.NoError(f.t, f.supervisor.UnblockConnections(f.t.Context(), "holdout", connections))
	start()
}

func (f *fabric) backUpCAs() map[*inventory.Node]string {
	backups := map[*inventory.Node]string{f.getCA(quarantinedRouter): f.t.TempDir(), f.FindNode(inventory.TrustAnchorID): f.t.TempDir()}
	for node, backup := range backups {
		f.runPrevious("ca", "backup", backup, "--config", f.ResolvePath(node.ConfigFile))
	}
	return backups
}

// restoreCA replaces a CA's files with a backup. The event log stays, as evidence for the audit.
func (f *fabric) restoreCA(node *inventory.Node, backup string) {
	before := f.waitUntilIdle()
	start := f.stopNode(node)
	paths := []string{node.DataDirectory, node.ConfigFile}
	for _, name := range []string{ca.KeyFileName, ca.CertificateFileName, ca.MembersDirectoryName, identity.AuthorityFileName} {
		paths = append(paths, filepath.Join(inventory.GetNetworkDirectory(node.ASN), name))
	}
	for _, path := range paths {
		require.NoError(f.t, os.RemoveAll(f.ResolvePath(path)))
	}
	labtest.RunJSON(f.t, nil, "ca", "restore", backup, "--config", f.ResolvePath(node.ConfigFile))
	start()
	for name, status := range f.waitUntilIdle() {
		f.requireSameActiveKey(before[name], status)
	}
}

// checkHistory requires each CA to know every key that was replaced as revoked, with its activation time.
func (f *fabric) checkHistory() {
	for _, replaced := range f.replacedKeys {
		var history api.KeyHistory
		require.NoError(f.t, f.Get(f.t.Context(), f.getCA(replaced.Router), api.PathKeyHistory+"?router="+replaced.Router, &history))
		index := slices.IndexFunc(history.Keys, func(key api.Key) bool { return key.SKI == replaced.ActiveSKI })
		require.NotEqual(f.t, -1, index, "key %s of %s is not in the history", replaced.ActiveSKI, replaced.Router)
		assert.Equal(f.t, api.KeyRevoked, history.Keys[index].State)
		assert.WithinDuration(f.t, replaced.ActivatedAt, history.Keys[index].ActivatedAt, cycle/2)
		for _, gap := range history.Gaps {
			require.Zero(f.t, gap.From, "expected a gap only before the first key: %+v", gap)
		}
	}
	var report compliance.Report
	require.NoError(f.t, json.Unmarshal([]byte(labtest.RunCommand(f.t, "key", "report", "--json", "--lab", f.Directory).Stdout), &report))
	require.NotEmpty(f.t, report.Emergencies)
	for _, emergency := range report.Emergencies {
		assert.Equal(f.t, compliance.Compliant, emergency.Verdict, "%+v", emergency)
	}
	for _, key := range report.Keys {
		assert.Equal(f.t, compliance.Compliant, key.Verdict, "%+v", key)
	}
}

// checkLedger requires the ledger to have every replaced key and the revoked member, whichever release ended them.
func (f *fabric) checkLedger() {
	client := publication.NewClient(testutil.Must(f.LoadOperatorCredentials(0)), []string{f.FindNode("replica:0").APIAddress}, cycle)
	defer client.Close()
	state := testutil.Must(client.UpdateLedgerCopy(f.t.Context(), publication.LedgerCopy{}, 0)).State
	for _, replaced := range f.replacedKeys {
		key, _ := state.FindKey(replaced.ActiveSKI)
		assert.Equal(f.t, replaced.Router, key.Router)
		assert.Contains(f.t, []ledger.Cause{ledger.CauseScheduled, ledger.CauseEmergency}, key.Cause, "%+v", key)
		assert.NotZero(f.t, key.GetEndOfValidity(), "%+v", key)
		assert.WithinDuration(f.t, replaced.ActivatedAt, key.ActivatedAt, cycle/2)
	}
	assert.NotEmpty(f.t, state.GetMember(revokedMemberASN).RevokedEnrolments)
	assert.True(f.t, state.GetMember(revokedMemberASN).IsRevoked())
}

// rollBackCacheAndRouter returns two nodes to the previous release, with the files that the current one has written.
func (f *fabric) rollBackCacheAndRouter() {
	f.selectExecutable(f.previousBinary)
	for _, id := range []string{"cache:64502", "router:r4"} {
		f.runStep(func() { f.stopNode(f.FindNode(id))() })
	}
	f.runStep(func() { f.startRollover(api.RolloverRequest{Router: "r4"}) })
}

// checkDurableState requires the effects of createHistory, and no alarm but those of the quarantine and the freeze.
func (f *fabric) checkDurableState() {
	for name, status := range f.waitUntilIdle() {
		assert.True(f.t, status.Frozen, name)
		assert.Equal(f.t, name == quarantinedRouter, status.Quarantined, name)
	}
	var signing api.SigningKeyStatus
	require.NoError(f.t, f.Get(f.t.Context(), f.FindNode("router:"+quarantinedRouter), api.PathSigningKey, &signing))
	assert.Zero(f.t, signing.SigningSKI)
	var members []api.Member
	require.NoError(f.t, f.Get(f.t.Context(), f.FindNode(inventory.TrustAnchorID), api.PathMembers, &members))
	members = slices.DeleteFunc(members, func(member api.Member) bool { return !member.Revoked })
	require.Len(f.t, members, 1)
	assert.EqualValues(f.t, revokedMemberASN, members[0].ASN)
	expectedAlarms := []string{"ca:64500 router_quarantined", "router:r2 not_signing"}
	for _, replica := range f.ListNodes(identity.RoleRepo) {
		expectedAlarms = append(expectedAlarms, replica.ID+" ledger_schedule_frozen")
	}
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var alarms []string
		for _, node := range f.Nodes {
			var health daemon.Health
			require.NoError(t, f.Get(f.t.Context(), node, daemon.HealthPath, &health))
			for _, alarm := range health.Alarms {
				alarms = append(alarms, node.ID+" "+alarm.Code)
			}
		}
		assert.ElementsMatch(t, expectedAlarms, alarms)
	}, cycle, 100*time.Millisecond)
}
