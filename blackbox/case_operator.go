//go:build blackbox

package blackbox

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"time"
)

// republicationTimeout is the documented time in which a running CA repeats the writes that "repo recover" lost.
const republicationTimeout = 30 * time.Second

// Kinds of claim.
const (
	// claimRevoked means that a command reported the revocation of the key Subject at Start.
	claimRevoked = "revoked"
	// claimQuarantined means that the router Subject must get no key.
	claimQuarantined = "quarantined"
	// claimLossPermitted means that the manual permits the loss of routes through the router Subject.
	claimLossPermitted = "loss_permitted"
	// claimOriginsEnded means that the federation has ended the retained origins of network a.
	claimOriginsEnded = "origins_ended"
	// claimSigned means that no route between signing routers may become unsigned.
	claimSigned = "signed"
	// claimWritesLost means that "repo recover" may have undone revocations.
	claimWritesLost = "writes_lost"
)

// claim is what a command's result, or the manual, states about a period.
type claim struct {
	span
	Kind, Subject string
}

// outcome is the result of a check that a fault case's script made while it ran.
type outcome struct {
	Time         time.Time
	Name, Detail string
	Holds        bool
}

// reportRow is a row of "key report".
type reportRow struct {
	SKI, Verdict string
	Seconds      float64
	LimitSeconds float64 `json:"limit_seconds"`
}

func (l *caseLab) recordOutcome(name string, holds bool, format string, values ...any) {
	appendEntry(&l.recorder, &l.Outcomes, outcome{time.Now(), name, fmt.Sprintf(format, values...), holds})
}

// startClaim records a claim that lasts until end is called.
func (l *caseLab) startClaim(kind, subject string) (end func()) {
	start := time.Now()
	return func() { appendEntry(&l.recorder, &l.Claims, claim{span{start, time.Now()}, kind, subject}) }
}

func (l *caseLab) claimRevocations(skis ...string) {
	for _, ski := range skis {
		l.startClaim(claimRevoked, ski)()
	}
}

// requireRollover runs a rollover to its end, and records the revocations that it reports.
func (l *caseLab) requireRollover(routerName, flags string) (result rollover) {
	l.logStep("rollover start %s %s", routerName, flags)
	result.Start = time.Now()
	l.requireSuccess(l.runCommand(&result, "rollover start %s --wait %s", routerName, flags))
	l.recordOutcome("rollovers end without an override", result.Phase == "done" && !result.GateOverridden, "%v", result)
	l.claimRevocations(result.RevokedSKIs...)
	return result
}

// requireEmergency runs an emergency, which may cost routes, on a running CA with a repository quorum.
func (l *caseLab) requireEmergency(routerName, flags string) {
	defer l.startClaim(claimLossPermitted, routerName)()
	result := l.requireRollover(routerName, "--emergency "+flags)
	l.recordOutcome("an emergency revokes within 0.6 cycle",
		!result.RevokedAt.IsZero() && result.RevokedAt.Sub(result.RequestedAt) <= l.convertCycles(0.6)+deliveryAllowance,
		"%v revoked at %s", result, formatTime(result.RevokedAt))
	var report struct{ Emergencies []reportRow }
	_ = l.runCommand(&report, "key report --request-timeout 2s") // It exits with 1 while a CA is down.
	l.recordOutcome("the key report has each emergency with its duration",
		slices.ContainsFunc(report.Emergencies, func(row reportRow) bool {
			return row.SKI == result.OldSKI && row.Seconds >= result.RevokedAt.Sub(result.RequestedAt).Seconds()
		}), "%v, the report has %+v", result, report)
	time.Sleep(2 * deliveryAllowance)
}

// quarantineRouter returns a function that checks that the quarantine has lasted, and ends it.
func (l *caseLab) quarantineRouter(routerName string) (release func()) {
	l.requireEmergency(routerName, "--quarantine")
	endClaim := l.startClaim(claimQuarantined, routerName)
	return func() {
		var statuses []struct{ Quarantined bool }
		holds := waitUntil(republicationTimeout, func() bool {
			return l.runCommand(&statuses, "rollover status %s", routerName) == nil && statuses[0].Quarantined
		})
		l.recordOutcome("a quarantine is shown until the operator ends it", holds, "%s has status %+v", routerName, statuses)
		endClaim()
		l.requireRollover(routerName, "")
	}
}

// listKeys returns the SKIs of a router's keys that are in one of states.
func (l *caseLab) listKeys(routerName string, states ...string) (skis []string) {
	var keys []struct{ SKI, State string }
	l.requireSuccess(l.runCommand(&keys, "key list %s", routerName))
	for _, key := range keys {
		if slices.Contains(states, key.State) {
			skis = append(skis, key.SKI)
		}
	}
	return skis
}

// probeReachability announces a new prefix at a router and withdraws it. Every router must pass on both changes.
func (l *caseLab) probeReachability(routerName string) {
	l.waitForListeners("router:" + routerName)
	l.probeCount++
	prefix := netip.MustParsePrefix(fmt.Sprintf("10.%d.1.%d/28", (l.Topology.findRouter(routerName).ASN-firstASN)<<4, l.probeCount<<4))
	for _, action := range []string{"announce", "withdraw"} {
		l.requireCommand("route %s %s %s", action, routerName, prefix)
		l.expectRouteEverywhere("P2 a route change reaches every router during a fault", prefix, action == "announce")
	}
}

var apiListenPattern = regexp.MustCompile(`(?m)^api_listen = '(.*)'$`)

// waitForListeners waits for the nodes' APIs. A crash ends when the new process starts, which is before it listens.
func (l *caseLab) waitForListeners(nodeIDs ...string) {
	for _, id := range nodeIDs {
		address := string(apiListenPattern.FindSubmatch(l.readFile(getNodeDirectory(id) + "/config.toml"))[1])
		if !waitUntil(l.Cycle+deliveryAllowance, func() bool {
			connection, err := (&net.Dialer{}).DialContext(l.ctx, "tcp", address)
			return err == nil && connection.Close() == nil
		}) {
			l.test.Fatalf("%s does not listen at %s", id, address)
		}
	}
}

// expectRouteEverywhere checks that within a cycle all routers advertise prefix or, unless isExpected, none does.
func (l *caseLab) expectRouteEverywhere(checkName string, prefix netip.Prefix, isExpected bool) {
	hasRoute := map[string]bool{}
	holds := waitUntil(l.Cycle+deliveryAllowance, func() bool {
		for _, u := range l.copyRecord().Updates {
			if u.Observer.ASN == signedObserverASN && (u.Prefix == prefix || !u.Prefix.IsValid()) {
				hasRoute[u.Observer.Router] = u.ASPath != nil
			}
		}
		return !slices.ContainsFunc(l.Topology.Routers, func(r *router) bool { return hasRoute[r.Name] != isExpected })
	})
	l.recordOutcome(checkName, holds, "routers have %s: %v, expected %t", prefix, hasRoute, isExpected)
}

// expectAlarm checks that some node raises the alarm code within three cycles. A relayed router has another alarm than a cut-off one.
func (l *caseLab) expectAlarm(code string) {
	if l.keepsRelay && (code == "unsigned_fallback" || code == "bgpsec_disabled") {
		code = "caches_unreachable"
	}
	var nodes []struct{ Alarms []struct{ Code string } }
	holds := waitUntil(3*l.Cycle, func() bool {
		_ = l.runCommand(&nodes, "health --request-timeout 2s") // It exits with 1 if there is an alarm.
		for _, n := range nodes {
			if slices.Contains(n.Alarms, struct{ Code string }{code}) {
				return true
			}
		}
		return false
	})
	l.recordOutcome("a documented alarm is raised", holds, "expected %s, got %v", code, nodes)
}

// waitForRepublication returns when a revocation that "repo recover" lost must be in every view again.
func (l *caseLab) waitForRepublication() { time.Sleep(republicationTimeout + l.convertCycles(2.5)) }
