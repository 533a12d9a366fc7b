//go:build blackbox

package blackbox

import (
	"slices"
	"time"
)

const (
	checkRetiredRouteStays    = "P2 a route under a retired key stays in use, and goes unsigned to a standard peer"
	checkCompromisedRouteGoes = "P4 routes under a retired key go when it becomes a stolen one"
	checkRevokedSignerStops   = "P5 a signer whose peers name its key as revoked sends its routes unsigned"
	checkRevokedHopStays      = "P4 a signer that has stopped signing readmits no revoked hop"
	// longHoldTime keeps a stalled session open for a whole case.
	longHoldTime = "--hold-time 80s"
)

// shortenSilenceTimeout lets a drain skip a router whose session is stalled but open.
func shortenSilenceTimeout(l *caseLab) { l.setOption("ca:64500", "silence_timeout = '8s'") }

// retireKeyOfA leaves routers c and d with routes under a key of a that a scheduled rollover has just revoked.
// It calls beforeHeal, unless that is nil, before they learn of the revocation.
func (l *caseLab) retireKeyOfA(beforeHeal func()) (ski string, resumeLink func()) {
	ski = l.listKeys("a", "active")[0]
	heal := l.cutOffRouters("c", "d")
	resumeLink = l.stallLink("b", "c")
	l.requireCommand("rollover start a")
	if !waitUntil(commandTimeout, func() bool { return len(l.listKeys("a", "revoked")) > 0 }) {
		l.test.Fatalf("key %s is not revoked after %s", ski, commandTimeout)
	}
	l.claimRevocations(ski)
	if beforeHeal != nil {
		beforeHeal()
	}
	heal()
	l.expectState(checkRetiredRouteStays, "c", coveredPrefix, stateUnsigned, l.Cycle)
	return ski, resumeLink
}

// newCompromisedKeyCase reports the theft of a retired key while c retains the routes under it by graceful restart.
func newCompromisedKeyCase(name string, reportTheft func(l *caseLab, ski string)) faultCase {
	return faultCase{name: name, initFlags: longHoldTime, cycleFactor: 3, configure: shortenSilenceTimeout, run: func(l *caseLab) {
		var restart func()
		ski, resumeLink := l.retireKeyOfA(func() { restart = l.crashNodes("router:b") })
		resumeLink()
		for _, routerName := range []string{"a", "b"} {
			defer l.startClaim(claimLossPermitted, routerName)()
		}
		reportTheft(l, ski)
		l.expectState(checkCompromisedRouteGoes, "d", coveredPrefix, stateAbsent, l.Cycle/10+deliveryAllowance)
		restart()
		l.expectSigningOfA()
		l.sleepCycles(0.5)
	}}
}

// runEmergencyDuringRetirement returns at the revocation of the active key of a, which ends the retirement of its previous key.
func (l *caseLab) runEmergencyDuringRetirement() {
	ski := l.listKeys("a", "active")[0]
	l.requireCommand("rollover start a --emergency")
	timeout := l.convertCycles(0.6) + deliveryAllowance
	isRevoked := waitUntil(timeout, func() bool {
		state := l.findLatestUpdate("d", coveredPrefix).getState()
		if !slices.Contains(l.listKeys("a", "revoking", "revoked"), ski) {
			l.recordOutcome("an emergency keeps retired routes until its revocation", state == stateUnsigned, "d has %s as %s", coveredPrefix, state)
			return false
		}
		return slices.Contains(l.listKeys("a", "revoked"), ski)
	})
	l.recordOutcome("an emergency revokes within 0.6 cycle", isRevoked, "key %s is not revoked after %s", ski, timeout)
}

// revokeIsolatedSigner revokes the key of a router that reaches only its BGP peers.
func (l *caseLab) revokeIsolatedSigner(routerName string) {
	ski := l.listKeys(routerName, "active")[0]
	l.undoFunctions = append(l.undoFunctions, l.isolateFromCAs(routerName))
	l.cutOffRouters(routerName)
	l.revokeActiveKey(routerName, ski, 1)
}

func requireBGPsecFromA(l *caseLab) { l.setPeerOption("b", "a", "require_bgpsec = true") }

// retirementCases check retired keys, signers that cannot learn of their revocation, waiting gates and dry runs.
var retirementCases = []faultCase{
	{name: "retired_routes_are_replaced_in_time", initFlags: longHoldTime, configure: shortenSilenceTimeout, run: func(l *caseLab) {
		_, resumeLink := l.retireKeyOfA(nil)
		l.toggleFormat("a")
		resumeLink()
		l.expectSigningOfA()
	}},
	{name: "retired_routes_expire", initFlags: longHoldTime, configure: shortenSilenceTimeout, run: func(l *caseLab) {
		_, resumeLink := l.retireKeyOfA(nil)
		defer l.startClaim(claimLossPermitted, "a")()
		l.expectState("P4 routes under a retired key go within two cycles", "d", coveredPrefix, stateAbsent, 2*l.Cycle)
		resumeLink()
		l.expectSigningOfA()
		l.sleepCycles(0.5)
	}},
	newCompromisedKeyCase("emergency_follows_retirement", func(l *caseLab, _ string) { l.runEmergencyDuringRetirement() }),
	newCompromisedKeyCase("federation_revokes_retired_key", (*caseLab).revokeAsFederation),
	newCompromisedKeyCase("member_revokes_retired_key", func(l *caseLab, ski string) { l.requireCommand("key revoke %s", ski) }),
	{name: "neighbours_of_revoked_signer_restart", run: func(l *caseLab) {
		l.revokeIsolatedSigner("a")
		l.expectState(checkRevokedSignerStops, "d", coveredPrefix, stateUnsigned, l.Cycle)
		l.sleepCycles(2)
		for _, id := range []string{"router:b", "router:c", "router:b"} {
			l.crashNodes(id)()
			l.sleepCycles(2)
			l.probeReachability("a")
		}
		l.requireRollover("b", "")
	}},
	{name: "link_resets_during_each_fallback", run: func(l *caseLab) {
		resetLinkOfA := func() {
			for range 3 {
				l.resetLink("a", "b")
				l.sleepCycles(0.9)
			}
			l.probeReachability("a")
		}
		heal := l.cutOffRouters("b")
		l.rollPastView("a")
		resetLinkOfA()
		heal()
		l.expectSigningOfA()
		l.revokeIsolatedSigner("a")
		resetLinkOfA()
	}},
	{name: "revoked_signer_changes_format", run: func(l *caseLab) {
		l.revokeIsolatedSigner("a")
		for range 4 {
			l.toggleFormat("a")
			l.sleepCycles(1.1)
		}
	}},
	{name: "revoked_signer_relays_revoked_route", hasCheckerNetworks: true, run: func(l *caseLab) {
		l.injectValidRoutes([]*router{l.Topology.findRouter("b")}, l.readSigningKey(originRouter))
		prefix := l.copyRecord().Injections[0].Prefix
		l.revokeIsolatedSigner("b")
		l.expectState(checkRevokedSignerStops, "d", prefix, stateUnsigned, l.Cycle)
		l.requireRollover(originRouter, "--emergency")
		l.expectState(checkRevokedHopStays, "d", prefix, stateAbsent, l.Cycle)
		time.Sleep(deliveryAllowance)
		l.expectLastingAbsence(checkRevokedHopStays, "d", prefix, 2)
		l.crashNodes("router:c")()
		l.expectLastingAbsence(checkRevokedHopStays, "c", prefix, 3)
	}},
	{name: "revoked_signer_relays_scheduled_rollovers", run: func(l *caseLab) {
		l.revokeIsolatedSigner("b")
		l.rollPastView("a", "d")
		l.sleepCycles(4)
		l.probeReachability("a")
	}},
	{name: "strict_router_outlives_leader_and_takeover", initFlags: "--standby-cas", configure: requireBGPsecFromA, run: func(l *caseLab) {
		heal := l.cutOffRouters("b")
		l.expectRisk("a", "", "cut_off_routers")
		l.requireRollover("a", "")
		l.requireCommand("rollover start a")
		l.expectHeldStage("a")
		l.crashNodes("replica:0", "replica:1", "replica:2", "replica:3", "replica:4")()
		l.restartCaches()
		l.crashNodes("ca:64500")
		l.sleepCycles(4)
		l.expectHeldStage("a")
		l.probeReachability("a")
		heal()
		l.requireRollover("a", "")
	}},
	{name: "strict_router_follows_cut_off_signer", configure: requireBGPsecFromA, run: func(l *caseLab) {
		heal := l.cutOffRouters("a")
		l.requireRollover("a", "")
		l.requireCommand("rollover start a")
		l.expectHeldStage("a")
		restart := l.crashNodes("ca:64500")
		l.removeFiles("nodes/ca-64500/data")
		restart()
		l.sleepCycles(4)
		l.probeReachability("a")
		heal()
		l.requireRollover("a", "")
	}},
	{name: "recover_loses_protection_of_strict_router", configure: requireBGPsecFromA, run: func(l *caseLab) {
		heal := l.cutOffRouters("b")
		l.loseWrites(func() {
			l.requireRollover("a", "")
			l.requireCommand("rollover start a")
		}, nil)
		l.waitForRepublication()
		l.expectHeldStage("a")
		heal()
		l.requireRollover("a", "")
	}},
	{name: "dry_runs_precede_each_kind_of_rollover", initFlags: "--push=false", cycleFactor: 3, configure: requireBGPsecFromA,
		run: func(l *caseLab) {
			result := l.predictRollover("a", "")
			// Routers b, c and d have the 600 prefixes of a, and may have one of the churn.
			l.recordOutcome("a dry run of a healthy lab counts every route and lists no risk",
				len(result.Risks) == 0 && result.DependentRouteCount >= 1800 && result.DependentRouteCount <= 1806, "%+v", result)
			for _, flags := range []string{"", "--emergency", "--emergency --all-keys", "--emergency"} {
				l.rollAfterDryRun("a", flags)
			}
			l.expectRisk("a", "--emergency --quarantine", "no_drain")
			heal := l.isolateFromCAs("a")
			l.expectRisk("a", "--emergency", "unreachable_signer")
			heal()
			l.cutOffRouters("c")
			l.expectRisk("a", "", "cut_off_routers")
		}},
	{name: "dry_run_precedes_emergency_behind_stalled_link", initFlags: longHoldTime, run: func(l *caseLab) {
		resume := l.stallLink("b", "c")
		l.sleepCycles(1)
		if result := l.predictRollover("a", "--emergency"); len(result.Risks) > 0 {
			defer l.startClaim(claimLossPermitted, "a")()
		}
		l.requireRollover("a", "--emergency")
		resume()
		l.expectSigningOfA()
		l.sleepCycles(0.5)
	}},
}
