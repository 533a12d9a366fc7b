//go:build blackbox

package blackbox

import (
	"slices"
	"time"
)

// expectKeyUnused checks that no router has sent a signature of the key ski since start.
func (l *caseLab) expectKeyUnused(ski string, start time.Time) {
	isUsed := slices.ContainsFunc(l.copyRecord().Updates, func(u update) bool {
		return u.Time.After(start) && slices.ContainsFunc(u.Hops, func(h hop) bool { return h.SKI == ski })
	})
	l.recordOutcome("P4 a router that has seen a revocation never uses the key again", !isUsed,
		"a router sent key %s after %s", ski, formatTime(start))
}

// revocationCases check the revocation records, which need neither a leader nor a CA.
var revocationCases = []faultCase{
	{name: "key_is_revoked_during_cold_start", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.crashNodes("ca:64500", "ca:ta", "replica:4")
		l.crashNodes("replica:0", "replica:1")()
		l.waitForListeners("replica:0", "replica:1")
		l.revokeActiveKey("a", ski, 1)
		start := time.Now()
		l.expectState(checkRevokedSignerStops, "d", uncoveredPrefix, stateUnsigned, l.Cycle)
		l.probeReachability("a")
		l.expectKeyUnused(ski, start)
	}},
	{name: "revocation_remains_only_at_restarted_routers", run: func(l *caseLab) {
		ski := l.listKeys("a", "active")[0]
		l.crashNodes("ca:64500", "ca:ta")
		l.loseWrites(func() {
			defer l.startClaim(claimLossPermitted, "a")()
			l.requireCommand("key revoke %s --as-federation --reason leaked", ski) // No claim, because the ledger loses it for a while.
			time.Sleep(l.Cycle + deliveryAllowance)
		}, l.restartCaches)
		start := time.Now()
		l.waitForRepublication()
		for _, id := range []string{"router:a", "router:b"} {
			l.crashNodes(id)()
			l.sleepCycles(1)
		}
		l.probeReachability("a")
		l.expectAlarm("not_signing")
		l.checkLedgerKey(l.nodes[l.findNodeIndex("replica:0")], ski) // The routers have returned it, and no CA runs.
		l.undoFaults()
		l.waitForListeners("ca:64500")
		l.expectSigningOfA()
		l.requireRollover("a", "")
		l.expectState("a rollover replaces a key that only routers know as revoked", "d", uncoveredPrefix, stateSigned, 2*l.Cycle)
		l.claimRevocations(ski)
		l.expectKeyUnused(ski, start)
	}},
}
