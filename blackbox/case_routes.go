//go:build blackbox

package blackbox

import (
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"
)

// coveringPrefix is in a ROA of network b, and covers about a third of the prefixes of network a.
var coveringPrefix = netip.MustParsePrefix("10.0.0.0/16")

// Prefixes of network a outside and inside coveringPrefix.
var uncoveredPrefix, coveredPrefix = netip.MustParsePrefix("10.1.0.0/24"), netip.MustParsePrefix("10.0.2.0/24")

// States of a route at a router's packed observer.
const stateAbsent, stateUnsigned, stateSigned = "absent", "unsigned", "signed"

// findLatestUpdate returns the latest UPDATE of prefix at the packed observer of a signing router.
func (l *caseLab) findLatestUpdate(routerName string, prefix netip.Prefix) update {
	for _, u := range slices.Backward(l.copyRecord().Updates) {
		if u.Observer == (observer{routerName, packedObserverASN}) && (u.Prefix == prefix || !u.Prefix.IsValid()) {
			return u
		}
	}
	return update{}
}

func (u update) getState() string {
	switch {
	case u.ASPath == nil:
		return stateAbsent
	case len(u.Hops) == 0:
		return stateUnsigned
	}
	return stateSigned
}

// expectState checks that a signing router advertises prefix in the expected state within timeout.
func (l *caseLab) expectState(checkName, routerName string, prefix netip.Prefix, expected string, timeout time.Duration) {
	var state string
	holds := waitUntil(timeout, func() bool {
		state = l.findLatestUpdate(routerName, prefix).getState()
		return state == expected
	})
	l.recordOutcome(checkName, holds, "%s has %s as %s after %s, expected %s", routerName, prefix, state, timeout, expected)
}

// expectLastingAbsence checks that a router advertises prefix at no time in the given number of cycles.
func (l *caseLab) expectLastingAbsence(checkName, routerName string, prefix netip.Prefix, cycleCount float64) {
	start := time.Now()
	l.sleepCycles(cycleCount)
	latest := l.findLatestUpdate(routerName, prefix)
	hasReturned := slices.ContainsFunc(l.copyRecord().Updates, func(u update) bool {
		return u.Observer.Router == routerName && u.Prefix == prefix && u.ASPath != nil && u.Time.After(start)
	})
	l.recordOutcome(checkName, latest.ASPath == nil && !hasReturned, "%s advertised %s after %s", routerName, prefix, formatTime(start))
}

// waitForResign returns once a router has begun to advertise a prefix of network a under another key of a than ski.
func (l *caseLab) waitForResign(routerName, ski string) {
	isResigned := waitUntil(commandTimeout, func() bool {
		hops := l.findLatestUpdate(routerName, coveredPrefix).Hops
		return len(hops) > 0 && hops[len(hops)-1].SKI != ski
	})
	if !isResigned {
		l.test.Fatalf("%s has not advertised %s under a successor of key %s", routerName, coveredPrefix, ski)
	}
}

// setOption replaces a top-level setting of a node, which takes effect at its next start or reload.
func (l *caseLab) setOption(nodeID, setting string) {
	file := getNodeDirectory(nodeID) + "/config.toml"
	name := strings.Fields(setting)[0]
	pattern := regexp.MustCompile(`(?m)^` + name + ` = .*\n`)
	l.writeFile(file, setting+"\n"+pattern.ReplaceAllString(string(l.readFile(file)), ""))
}

// setPeerOption adds a setting to a [[peer]] table of a router.
func (l *caseLab) setPeerOption(routerName, peerName, setting string) {
	file, header := getNodeDirectory("router:"+routerName)+"/config.toml", "[[peer]]\nname = '"+peerName+"'\n"
	l.writeFile(file, strings.Replace(string(l.readFile(file)), header, header+setting+"\n", 1))
}

// stallLink holds back the data of a BGP link in both directions, without closing it.
func (l *caseLab) stallLink(nameA, nameB string) (resume func()) {
	l.logStep("stall the link between %s and %s", nameA, nameB)
	l.stalledLinks.Store(formatLink(nameA, nameB), true)
	resume = func() { l.stalledLinks.Delete(formatLink(nameA, nameB)) }
	l.undoFunctions = append(l.undoFunctions, resume)
	return resume
}

// resetLink closes the connection of a BGP link without a NOTIFICATION, so both routers retain its routes.
func (l *caseLab) resetLink(nameA, nameB string) {
	l.logStep("reset the link between %s and %s", nameA, nameB)
	for connection, link := range l.relayedConnections.Range {
		if link == formatLink(nameA, nameB) {
			_ = connection.(net.Conn).Close() // The opposite relay may have closed it.
		}
	}
}

// dryRun is the result of "rollover start --dry-run".
type dryRun struct {
	Risks               []struct{ Code string }
	DependentRouteCount int `json:"dependent_route_count"`
}

// predictRollover runs a dry run, and checks that its exit code follows its risks and that it changes no key.
func (l *caseLab) predictRollover(routerName, flags string) (result dryRun) {
	before := l.listKeys(routerName, "active", "standby")
	err := l.runCommand(&result, "rollover start %s --dry-run %s", routerName, flags)
	l.logStep("dry run of %s %s: %+v", routerName, flags, result)
	after := l.listKeys(routerName, "active", "standby")
	l.recordOutcome("a dry run changes nothing, and fails exactly if it lists a risk",
		(err != nil) == (len(result.Risks) > 0) && slices.Equal(before, after), "%+v, error %v, keys %v and then %v", result, err, before,
		after)
	return result
}

func (l *caseLab) expectRisk(routerName, flags, code string) {
	result := l.predictRollover(routerName, flags)
	l.recordOutcome("a dry run lists the documented risk", slices.Contains(result.Risks, struct{ Code string }{code}),
		"got %v, expected %s", result.Risks, code)
}

// rollAfterDryRun runs a rollover, which may cost routes only if it is an emergency whose dry run has listed a risk.
func (l *caseLab) rollAfterDryRun(routerName, flags string) {
	if result := l.predictRollover(routerName, flags); len(result.Risks) > 0 && strings.Contains(flags, "--emergency") {
		defer l.startClaim(claimLossPermitted, routerName)()
	}
	l.requireRollover(routerName, flags)
	time.Sleep(2 * deliveryAllowance)
}

// expectHeldStage checks that within four cycles a silent router holds the stage gate of a rollover of the router.
func (l *caseLab) expectHeldStage(routerName string) {
	type blockingRouter struct{ Cause string }
	type progress struct {
		Phase           string
		BlockingRouters []blockingRouter `json:"holdouts"`
	}
	var current progress
	holds := waitUntil(4*l.Cycle, func() bool {
		var statuses []struct{ Current progress }
		if l.runCommand(&statuses, "rollover status %s", routerName) != nil || len(statuses) == 0 {
			return false
		}
		current = statuses[0].Current
		return current.Phase == "stage" && slices.Contains(current.BlockingRouters, blockingRouter{"silent"})
	})
	l.recordOutcome("the stage gate waits for a cut-off router", holds, "got %+v, expected a silent holdout", current)
}
