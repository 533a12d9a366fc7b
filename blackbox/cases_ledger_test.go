//go:build blackbox

package blackbox

import (
	"slices"
	"strings"
)

var authorityFilesOfAnchor = []string{
	"federation/rpki-key.pem", "federation/rpki-cert.pem", "federation/tls-authority.json", "federation/ca.pem", "federation/members",
	"nodes/ca-ta/data",
}

func (l *caseLab) replaceAnchorKey() {
	l.waitForListeners("ca:ta")
	l.requireCommand("ca rollover ta --wait")
	l.requireCommand("ca rollover ta --finish --wait")
}

func (l *caseLab) expectSigningOfA() {
	l.expectState("a router signs again without a command", "d", uncoveredPrefix, stateSigned, 6*l.Cycle)
}

// ledgerCases combine each kind of ledger entry with rollovers, takeovers, backups and "repo recover".
var ledgerCases = []faultCase{
	{name: "federation_revokes_each_key_of_a_rollover", run: func(l *caseLab) {
		l.sleepCycles(2) // The stage gate waits that long for a new standby, and the stall must end within the hold time.
		for _, state := range []string{"active", "standby"} {
			oldSKI, revokedSKI := l.listKeys("a", "active")[0], l.listKeys("a", state)[0]
			resume := l.stallLink("c", "d")
			l.requireCommand("rollover start a")
			l.waitForResign("b", oldSKI)
			endLoss := l.startClaim(claimLossPermitted, "a")
			l.revokeAsFederation(revokedSKI)
			resume()
			l.sleepCycles(1.5)
			endLoss()
			l.requireRollover("a", "")
		}
	}},
	{name: "federation_revokes_standby_that_a_cut_off_ca_delivers", initFlags: "--standby-cas", run: func(l *caseLab) {
		ski := l.listKeys("a", "standby")[0]
		restartStandby := l.crashNodes("ca:64500-standby")
		l.cutOffRouters("a") // Its view keeps the revoked key.
		heal := l.startFaults("partition --scope repository --isolated %s", "ca:64500")
		l.revokeAsFederation(ski)
		endLoss := l.startClaim(claimLossPermitted, "a")
		l.expectNotDurable("rollover start a --emergency")
		endLoss()
		l.probeReachability("a")
		restartStandby()
		l.sleepCycles(2)
		heal()
		l.sleepCycles(2)
		l.probeReachability("a")
	}},
	{name: "federation_revokes_during_takeover", initFlags: "--standby-cas --push=false", run: func(l *caseLab) {
		skis := l.listKeys("a", "active", "standby")
		l.requireCommand("rollover start a")
		l.crashNodes("ca:64500")
		l.removeFiles("nodes/ca-64500/data")
		endLoss := l.startClaim(claimLossPermitted, "a")
		l.revokeAsFederation(skis[0])
		l.revokeActiveKey("a", skis[1], 2)
		endLoss()
		l.expectSigningOfA()
	}},
	{name: "ledger_answers_with_every_ca_down", run: func(l *caseLab) {
		l.requireRollover("a", "")
		ski := l.listKeys("a", "active")[0]
		l.crashNodes("ca:64500", "ca:64501", "ca:64502", "ca:64503")
		l.revokeActiveKey("a", ski, 0.5)
		l.crashNodes("ca:ta")
		l.expectAlarm("ledger_revocation_unpublished")
		l.restartCaches()
		l.crashNodes("router:a")()
		l.probeReachability("a")
		l.checkLedger()
	}},
	{name: "federation_revocation_outlives_two_anchor_keys", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.crashNodes("ca:64500")
		l.revokeActiveKey("a", ski, 0.5)
		l.replaceAnchorKey()
		l.replaceAnchorKey()
		l.restartCaches()
		l.sleepCycles(2)
	}},
	{name: "federation_revokes_between_two_anchor_keys", initFlags: "--push=false", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.requireCommand("ca rollover ta --wait")
		l.crashNodes("ca:64500")
		l.revokeActiveKey("a", ski, 1.5)
		l.restartCaches()
		l.sleepCycles(2)
	}},
	{name: "recover_loses_federation_revocation_and_ca_is_down", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.crashNodes("ca:64500")
		l.loseWrites(func() { l.revokeActiveKey("a", ski, 0.5) }, l.restartCachesOfB)
		l.waitForRepublication()
		l.probeReachability("a")
	}},
	{name: "recover_loses_key_and_its_federation_revocation", run: func(l *caseLab) {
		var restart func()
		l.loseWrites(func() {
			l.rollPastView("a")
			ski := l.listKeys("a", "active")[0]
			restart = l.crashNodes("ca:64500")
			l.revokeActiveKey("a", ski, 0.5)
		}, l.restartCachesOfB)
		l.waitForNewEpoch()
		l.sleepCycles(2)
		restart()
		l.waitForRepublication()
	}},
	{name: "recover_loses_federation_revocation_and_anchor_disk", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.loseWrites(func() { l.revokeActiveKey("a", ski, 0.5) }, func() {
			restart := l.crashNodes("ca:ta")
			l.removeFiles("nodes/ca-ta/data")
			l.startTask(&l.clients, restart)
		})
		l.waitForRepublication()
	}},
	{name: "recover_loses_freeze_and_tls_revocation", run: func(l *caseLab) {
		var expectRefusal func()
		l.loseWrites(func() {
			l.requireCommand("schedule freeze")
			expectRefusal = l.revokeCredentials("networks/as64500")
		}, nil)
		l.waitForRepublication()
		l.restartCaches()
		expectRefusal()
		l.expectAlarm("ledger_schedule_frozen")
	}},
	{name: "backup_predates_each_entry_of_a_member", run: func(l *caseLab) {
		l.requireCommand("ca backup backup --config lab/nodes/ca-64500/config.toml")
		l.copyFiles("networks/as64500", "old-authority")
		l.copyFiles("nodes/ca-64500/data", "old-disk")
		expectRefusal := l.revokeCredentials("networks/as64500")
		l.requireCommand("schedule freeze")
		for _, decide := range []func(){
			func() { l.revokeAsFederation(l.listKeys("a", "standby")[0]) },
			func() { l.requireRollover("a", "") },
			func() { l.revokeActiveKey("a", l.listKeys("a", "active")[0], 1) },
			func() { l.requireEmergency("a", "--all-keys") },
		} {
			decide()
			restart := l.crashNodes("ca:64500")
			l.copyFiles("old-authority", "networks/as64500")
			l.copyFiles("old-disk", "nodes/ca-64500/data")
			restart()
			l.sleepCycles(2)
		}
		l.restoreBackup("ca:64500", append(slices.Clone(authorityFilesOfA), "nodes/ca-64500/events.jsonl"))
		l.restartCaches()
		expectRefusal()
		l.expectAlarm("ledger_schedule_frozen")
		l.requireRollover("a", "")
	}},
	{name: "backup_predates_decommission", run: func(l *caseLab) {
		skis := l.listKeys("a", "active", "standby")
		original := string(l.readFile("nodes/ca-64500/config.toml"))
		l.requireCommand("ca backup backup --config lab/nodes/ca-64500/config.toml")
		l.requireCommand("ca decommission-router a --config lab/nodes/ca-64500/config.toml")
		endLoss := l.startClaim(claimLossPermitted, "a") // The manual has the operator stop the router's signing first.
		l.requireCommand("config reload ca ca-64500")
		endClaim := l.startClaim(claimQuarantined, "a")
		l.writeFile("nodes/ca-64500/config.toml", original)
		l.restoreBackup("ca:64500", authorityFilesOfA)
		l.expectAlarm("config_differs")
		l.expectState("a decommissioned router stops signing", "d", uncoveredPrefix, stateUnsigned, 10*l.Cycle)
		l.sleepCycles(1)
		l.claimRevocations(skis...)
		l.sleepCycles(2)
		endLoss()
		endClaim()
		l.requireRollover("a", "")
	}},
	{name: "anchor_backup_predates_each_entry_of_the_federation", isCovered: true, run: func(l *caseLab) {
		l.requireCommand("ca backup backup --config lab/nodes/ca-ta/config.toml")
		expectRefusal := l.revokeCredentials("federation")
		ski := l.listKeys("c", "active")[0]
		l.crashNodes("ca:64502")
		l.revokeActiveKey("c", ski, 0.5)
		l.restoreBackup("ca:ta", authorityFilesOfAnchor)
		l.restartCaches()
		expectRefusal()
		l.revokeMemberA()
		l.restoreBackup("ca:ta", authorityFilesOfAnchor)
		l.expectRetainedOrigins("[{member_revoked}]")
		endLoss := l.endOriginsOfA()
		l.restoreBackup("ca:ta", authorityFilesOfAnchor)
		l.expectLastingAbsence(checkOriginsStayEnded, "d", coveredPrefix, 2)
		l.enrolMemberAAgain()
		l.expectState(checkOriginsReturn, "b", coveredPrefix, stateSigned, 6*l.Cycle)
		l.expectState(checkOriginsReturn, "d", coveredPrefix, stateUnsigned, 2*l.Cycle) // Router c has no key.
		l.sleepCycles(0.5)
		endLoss()
	}},
	{name: "earlier_request_follows_quarantine", initFlags: "--standby-cas", run: func(l *caseLab) {
		resume := l.startFaults("pause --node %s", "ca:64500")
		results := make(chan error, 1)
		l.startTask(&l.clients, func() { results <- l.runCommand(nil, "rollover start a --wait") })
		l.sleepCycles(1)
		release := l.quarantineRouter("a")
		resume()
		err := <-results
		l.recordOutcome("a request from before a quarantine ends", err == nil || !strings.Contains(err.Error(), "killed"), "error %v", err)
		l.sleepCycles(2)
		release()
	}},
}
