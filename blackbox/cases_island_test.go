//go:build blackbox

package blackbox

import "time"

// requireRolloverWithinCycle runs a scheduled rollover, whose gates must wait for no timer.
func (l *caseLab) requireRolloverWithinCycle(routerName string) {
	result := l.requireRollover(routerName, "")
	l.recordOutcome("the gates of an island without a foreign peer open within a cycle", result.TotalSeconds < l.Cycle.Seconds(),
		"%v took %.1f s, expected less than %s", result, result.TotalSeconds, l.Cycle)
}

// expectSignedSamples checks the sampled routes of network a since start. A revocation before the end of the drain would retire them.
func (l *caseLab) expectSignedSamples(start time.Time) {
	routeCount := 0
	for _, s := range l.copyRecord().Samples {
		if s.Start.Before(start) || l.Topology.Origins[s.Prefix] != asnA || s.Router == "a" || !l.Topology.findRouter(s.Router).Signing {
			continue
		}
		for _, route := range s.Routes {
			routeCount++
			l.recordOutcome("P2 no route is retired, invalid or unsigned in an island", route.State == "valid",
				"%s shows %s as %s at %s", s.Router, s.Prefix, route.State, formatTime(s.Start))
		}
	}
	l.recordOutcome("the samples include routes of network a", routeCount > 0, "no sample since %s", formatTime(start))
}

// islandCases check the gates where they rely on the routers' reports alone.
var islandCases = []faultCase{
	{name: "killed_router_delays_no_rollover", hasOnlyLegacyObservers: true, cycleFactor: 3, run: func(l *caseLab) {
		start := time.Now()
		defer l.startClaim(claimLossPermitted, "d")()
		restart := l.crashNodes("router:d")
		for range 3 {
			l.requireRolloverWithinCycle("a")
		}
		l.expectSignedSamples(start)
		restart()
		l.probeReachability("d")
	}},
	{name: "stalled_link_holds_the_drain_of_an_island", hasOnlyLegacyObservers: true, initFlags: longHoldTime, cycleFactor: 2,
		run: func(l *caseLab) {
			start := time.Now()
			resume := l.stallLink("c", "d")
			l.requireCommand("rollover start a")
			l.sleepCycles(2.5)
			skis := l.listKeys("a", "revoked", "revoking")
			l.recordOutcome("a route under the old key holds the drain", len(skis) == 0, "a has the revoked keys %v", skis)
			resume()
			for _, name := range []string{"a", "b", "c", "a"} {
				l.requireRolloverWithinCycle(name)
			}
			l.expectSignedSamples(start)
		}},
}
