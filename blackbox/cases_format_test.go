//go:build blackbox

package blackbox

import (
	"fmt"
	"time"
)

// regroupSets makes router a form new sets of at most setSize prefixes, if it signs in the packed format.
func (l *caseLab) regroupSets(setSize int) {
	if recorded := l.copyRecord(); !recorded.isPacked("a", time.Now()) {
		return
	}
	l.setOption("router:a", fmt.Sprint("max_set_size = ", setSize))
	l.requireCommand("config reload router a")
}

// formatCases change the signature format or the sets, and crash routers, while re-signs are in transit.
var formatCases = []faultCase{
	{name: "format_and_sets_change_during_drains", run: func(l *caseLab) {
		defer l.startClaim(claimSigned, "")()
		for _, setSize := range []int{7, 256, 1, 64} {
			ski := l.listKeys("a", "active")[0]
			l.requireCommand("rollover start a")
			l.requireCommand("rollover start b")
			l.waitForResign("a", ski)
			l.toggleFormat("a")
			l.regroupSets(setSize)
			l.toggleFormat("d")
			l.requireRollover("a", "")
		}
	}},
	{name: "format_and_sets_change_during_fallback", run: func(l *caseLab) {
		for _, setSize := range []int{7, 256} {
			heal := l.cutOffRouters("b")
			l.requireRollover("a", "")
			l.requireCommand("rollover start a --allow-fallback")
			l.toggleFormat("a")
			l.expectAlarm("unsigned_fallback")
			l.regroupSets(setSize)
			l.probeReachability("a")
			heal()
			l.toggleFormat("a")
			l.regroupSets(setSize - 1)
			l.expectSigningOfA()
			l.toggleFormat("a")
		}
	}},
	{name: "format_and_sets_change_during_restarts", run: func(l *caseLab) {
		for index, id := range []string{"router:b", "router:c", "router:b", "router:c"} {
			restart := l.crashNodes(id)
			l.toggleFormat("a")
			l.requireCommand("rollover start a")
			restart()
			l.regroupSets(3 + 80*index)
			l.requireRollover("a", "")
		}
		l.toggleFormat("a")
		l.crashNodes("router:a")()
		l.requireRollover("a", "")
	}},
	{name: "routers_crash_at_the_peak_of_a_storm", prefixCount: 4000, run: func(l *caseLab) {
		l.regroupSets(4)
		for _, name := range []string{"a", "b", "c"} {
			ski := l.listKeys("a", "active")[0]
			l.requireCommand("rollover start a")
			l.waitForResign("a", ski)
			l.crashNodes("router:" + name)()
			l.requireRollover("a", "")
		}
	}},
	{name: "reflector_crashes_during_format_change", initFlags: "--route-reflectors", run: func(l *caseLab) {
		for _, id := range []string{"router:b", "router:b2", "router:b4"} {
			l.requireCommand("rollover start b3")
			l.toggleFormat("a")
			l.crashNodes(id)()
			l.regroupSets(len(id))
			l.requireRollover("a", "")
		}
	}},
	{name: "sets_change_behind_stalled_link", initFlags: longHoldTime, run: func(l *caseLab) {
		defer l.startClaim(claimSigned, "")()
		for _, link := range [][2]string{{"a", "b"}, {"b", "c"}} {
			resume := l.stallLink(link[0], link[1])
			l.requireCommand("rollover start b")
			for _, setSize := range []int{5, 256, 5, 256} { // Each set is dropped and then defined again.
				l.regroupSets(setSize)
				l.requireCommand("route announce a 10.0.1.240/28")
				l.sleepCycles(0.1)
				l.requireCommand("route withdraw a 10.0.1.240/28")
			}
			resume()
			l.requireRollover("a", "")
		}
	}},
}
