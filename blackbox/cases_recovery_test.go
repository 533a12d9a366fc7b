//go:build blackbox

package blackbox

// waitForNewEpoch returns once a recovered repository has granted the CA of router c its lease.
func (l *caseLab) waitForNewEpoch() {
	var lease struct{ Epoch uint64 }
	if !waitUntil(commandTimeout, func() bool {
		return l.fetchJSON(l.nodes[l.findNodeIndex("ca:64502")], "/v1/lease", &lease) && lease.Epoch > 1
	}) {
		l.test.Fatalf("the lease of ca:64502 has epoch %d, expected a later one", lease.Epoch)
	}
}

// restartCachesOfB makes them forget the manifest numbers by which a running cache detects lost writes.
func (l *caseLab) restartCachesOfB() {
	l.startTask(&l.clients, l.crashNodes("cache:64501", "cache:backup-0", "cache:backup-1"))
}

// recoveryCases combine "repo recover" with each kind of write that it can lose.
var recoveryCases = []faultCase{
	{name: "recover_loses_rollovers_and_ca_is_late", run: func(l *caseLab) {
		var resume func()
		l.loseWrites(func() { l.rollPastView("a") }, func() {
			resume = l.startFaults("pause --node %s", "ca:64500")
			l.restartCachesOfB()
		})
		l.waitForNewEpoch()
		l.sleepCycles(0.4)
		resume()
		l.waitForRepublication()
		l.requireRollover("a", "")
	}},
	{name: "recover_loses_rollovers_of_cut_off_router", initFlags: "--push=false", run: func(l *caseLab) {
		l.loseWrites(func() { l.rollPastView("a") }, func() { l.cutOffRouters("a") })
		l.waitForRepublication()
		l.probeReachability("a")
	}},
	{name: "recover_loses_takeover_and_quarantine", initFlags: "--standby-cas", run: func(l *caseLab) {
		var release, heal func()
		l.loseWrites(func() {
			l.requireCommand("ca takeover ca-64500-standby")
			l.sleepCycles(0.5)
			// An intruder on the router does not answer its CA, so the router holds no trace of the quarantine.
			heal = l.isolateFromCAs("a")
			release = l.quarantineRouter("a")
		}, nil)
		l.sleepCycles(2)
		heal()
		l.waitForRepublication()
		release()
	}},
	{name: "recover_loses_quarantine_and_standby_is_first", initFlags: "--standby-cas", run: func(l *caseLab) {
		var release, heal, restartHolder func()
		l.loseWrites(func() {
			heal = l.isolateFromCAs("a")
			release = l.quarantineRouter("a")
		}, func() { restartHolder = l.crashNodes("ca:64500") })
		l.sleepCycles(2)
		endLoss := l.startClaim(claimLossPermitted, "a") // The quarantine is repeated.
		restartHolder()
		heal()
		l.sleepCycles(2)
		endLoss()
		l.waitForRepublication()
		release()
	}},
	{name: "recover_loses_rollovers_and_ca_is_down", initFlags: "--push=false", run: func(l *caseLab) {
		var endLoss func()
		l.loseWrites(func() { l.rollPastView("a") }, func() {
			l.crashNodes("ca:64500")
			l.restartCachesOfB()
			endLoss = l.startClaim(claimLossPermitted, "a") // Until its own view lacks its key too.
		})
		l.waitForNewEpoch()
		l.sleepCycles(3)
		endLoss()
		l.probeReachability("a")
	}},
	{name: "recover_loses_ca_key_rollover", run: func(l *caseLab) {
		l.loseWrites(func() {
			l.requireCommand("ca rollover 64500 --wait")
			l.requireEmergency("a", "")
		}, l.restartCachesOfB)
		l.waitForRepublication()
		l.requireRollover("a", "")
		l.requireCommand("ca rollover 64500 --wait")
	}},
	{name: "recover_loses_end_of_ca_key_rollover", run: func(l *caseLab) {
		l.requireCommand("ca rollover 64500 --staging 1h")
		l.sleepCycles(1.5)
		l.loseWrites(func() {
			l.requireCommand("ca rollover 64500 --staging 1s --wait")
			l.requireEmergency("a", "")
		}, nil)
		l.waitForRepublication()
		l.requireRollover("a", "")
		l.requireCommand("ca rollover 64500 --staging 1s --wait")
	}},
	{name: "recover_loses_anchor_key_rollover", run: func(l *caseLab) {
		l.loseWrites(func() {
			l.requireCommand("ca rollover ta --wait")
			l.requireCommand("ca rollover ta --finish --wait")
			l.requireEmergency("a", "")
		}, l.restartCachesOfB)
		l.waitForRepublication()
		l.requireRollover("a", "")
		l.requireCommand("ca rollover 64500 --wait")
	}},
	{name: "recover_loses_key_replacements_and_anchor_is_down", run: func(l *caseLab) {
		var restart func()
		l.loseWrites(func() {
			l.requireCommand("ca rollover 64500 --wait")
			l.rollPastView("a")
		}, func() {
			restart = l.crashNodes("ca:ta")
			l.restartCachesOfB()
		})
		endLoss := l.startClaim(claimLossPermitted, "a")
		l.waitForNewEpoch()
		l.sleepCycles(3)
		endLoss()
		l.probeReachability("a")
		restart()
		l.requireRollover("a", "")
	}},
	{name: "recover_loses_second_enrolment", run: func(l *caseLab) {
		l.loseWrites(func() {
			l.revokeMemberA()
			l.enrolMemberAAgain()
			l.sleepCycles(3)
		}, nil)
		l.waitForRepublication()
		l.requireRollover("a", "")
	}},
	{name: "recover_loses_member_revocation", run: func(l *caseLab) {
		l.loseWrites(l.revokeMemberA, nil)
		l.waitForRepublication()
		l.probeReachability("d")
		l.enrolMemberAAgain()
	}},
}
