//go:build blackbox

package blackbox

import "time"

const (
	checkOriginsStayEnded = "ended origins stay ended"
	checkOriginsReturn    = "a member's own ROAs are published after its return"
)

// endOriginsOfA makes the covered prefixes of network a origin-invalid. They may be missing until endLoss is called.
func (l *caseLab) endOriginsOfA() (endLoss func()) {
	endPermission, endClaim := l.startClaim(claimLossPermitted, "a"), l.startClaim(claimOriginsEnded, "")
	l.requireCommand("federation end-origins --asn 64500 --reason left")
	l.expectState("ended origins are withdrawn", "d", coveredPrefix, stateAbsent, 2*l.Cycle)
	l.expectState("ended origins cost only covered prefixes", "d", uncoveredPrefix, stateUnsigned, l.Cycle)
	time.Sleep(deliveryAllowance)
	return func() {
		endPermission()
		endClaim()
	}
}

// originCases check that a member's prefixes stay reachable inside its provider's ROA.
var originCases = []faultCase{
	{name: "retained_origins_outlive_anchor_disk_and_key", isCovered: true, run: func(l *caseLab) {
		l.revokeMemberA()
		l.expectAlarm("origins_retained")
		restart := l.crashNodes("ca:ta")
		l.removeFiles("nodes/ca-ta/data")
		restart()
		l.replaceAnchorKey()
		l.restartCaches()
		l.expectRetainedOrigins("[{member_revoked}]")
		l.enrolMemberAAgain()
		l.expectRetainedOrigins("[]")
	}},
	{name: "member_is_revoked_while_anchor_is_down", isCovered: true, initFlags: "--push=false", run: func(l *caseLab) {
		l.requireCommand("ca rollover 64500 --staging 1h")
		restart := l.crashNodes("ca:ta")
		l.removeFiles("nodes/ca-ta/data")
		endLoss := l.startClaim(claimLossPermitted, "a") // The command's commit revokes the keys without the trust anchor.
		err := l.runCommand(nil, "federation revoke lab/federation --asn 64500 --wait 1s")
		l.recordOutcome("a request that is not durable fails", err != nil, "no error")
		restart()
		l.sleepCycles(2.5)
		endLoss()
		l.expectRetainedOrigins("[{member_revoked}]")
		l.enrolMemberAAgain()
	}},
	{name: "returning_member_is_revoked_again", isCovered: true, run: func(l *caseLab) {
		l.revokeMemberA()
		l.enrolMemberAAgain()
		endLoss := l.startClaim(claimLossPermitted, "a")
		l.requireCommand("federation revoke lab/federation --asn 64500")
		l.sleepCycles(1.5)
		endLoss()
		l.expectRetainedOrigins("[{member_revoked}]")
		l.enrolMemberAAgain()
	}},
	{name: "covered_member_expires_and_returns", isCovered: true, initFlags: "--push=false", caSettings: manifestLifetimeSetting,
		run: func(l *caseLab) {
			restart := l.crashNodes("ca:64500")
			time.Sleep(manifestLifetime - 3*l.Cycle)
			l.crashNodes("ca:ta")()
			l.sleepCycles(4)
			l.expectRetainedOrigins("[{member_expiring}]")
			l.restartCaches()
			l.removeFiles("nodes/ca-64500/data")
			restart()
			l.expectRetainedOrigins("[]")
		}},
	{name: "expired_member_is_revoked", isCovered: true, caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		restart := l.crashNodes("ca:64500")
		time.Sleep(manifestLifetime + l.Cycle)
		l.requireCommand("federation revoke lab/federation --asn 64500")
		l.expectRetainedOrigins("[{member_revoked}]")
		l.sleepCycles(2)
		l.startTask(&l.clients, restart)
		l.sleepCycles(1)
		l.enrolMemberAAgain()
	}},
	{name: "caches_of_covered_member_are_cut_off", isCovered: true, caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		l.crashNodes("ca:64500")
		l.sleepCycles(2)
		heal := l.startFaults("partition --scope repository --isolated %s", "cache:64501,cache:backup-0,cache:backup-1")
		time.Sleep(manifestLifetime + l.Cycle)
		heal()
		l.sleepCycles(2)
	}},
	{name: "recover_loses_retained_origins", isCovered: true, run: func(l *caseLab) {
		l.loseWrites(func() {
			l.requireCommand("ca rollover 64500 --wait")
			l.revokeMemberA()
		}, l.restartCachesOfB)
		l.waitForRepublication()
		l.expectRetainedOrigins("[{member_revoked}]")
		l.enrolMemberAAgain()
	}},
	{name: "recover_loses_member_revocation_and_anchor_restarts", isCovered: true, cycleFactor: 2, run: func(l *caseLab) {
		l.loseWrites(l.revokeMemberA, func() { l.startTask(&l.clients, l.crashNodes("ca:ta")) })
		l.waitForNewEpoch()
		l.sleepCycles(2)
		l.expectRetainedOrigins("[{member_revoked}]")
		l.enrolMemberAAgain()
	}},
	{name: "recover_loses_end_of_origins", isCovered: true, run: func(l *caseLab) {
		var endLoss func()
		l.loseWrites(func() {
			l.requireRollover("a", "")
			l.unrecordedSKIs = l.listKeys("a", "active", "standby")
			l.revokeMemberA()
			endLoss = l.endOriginsOfA()
		}, nil)
		l.waitForRepublication()
		l.expectLastingAbsence(checkOriginsStayEnded, "d", coveredPrefix, 1)
		l.enrolMemberAAgain()
		l.expectState(checkOriginsReturn, "d", coveredPrefix, stateSigned, 6*l.Cycle)
		l.sleepCycles(0.5)
		endLoss()
	}},
}
