//go:build blackbox

package blackbox

import "regexp"

var cacheTablePattern = regexp.MustCompile(`\[\[cache]]\naddress = '[^']+'\n`)

// rollPastView gives each router a key that is in no view from before the call, without waiting for cut-off routers.
func (l *caseLab) rollPastView(routerNames ...string) {
	for _, name := range routerNames {
		l.requireCommand("rollover start %s", name)
	}
	for _, name := range routerNames {
		l.requireRollover(name, "--allow-fallback")
	}
}

// fallbackCases check P2 at and behind routers that cannot get a key.
var fallbackCases = []faultCase{
	{name: "cut_off_chain_heals_from_the_far_end", initFlags: "--push=false", run: func(l *caseLab) {
		healB, healC := l.cutOffRouters("b"), l.cutOffRouters("c")
		l.rollPastView("a", "d")
		l.expectAlarm("unsigned_fallback")
		l.probeReachability("a")
		healC()
		l.sleepCycles(1)
		l.probeReachability("d")
		l.cutOffRouters("c")
		healB()
		l.probeReachability("a")
	}},
	{name: "both_ends_restart_during_fallback", run: func(l *caseLab) {
		l.cutOffRouters("b")
		l.rollPastView("a")
		for _, id := range []string{"router:a", "router:b", "router:c"} {
			l.crashNodes(id)()
			l.sleepCycles(2)
			l.probeReachability("a")
		}
	}},
	{name: "neighbours_restart_without_a_view", run: func(l *caseLab) {
		l.cutOffRouters("a", "b", "c")
		for _, id := range []string{"router:a", "router:b", "router:c"} {
			l.crashNodes(id)()
			l.sleepCycles(1.5)
		}
		l.probeReachability("d")
	}},
	{name: "standard_rtr_cache_is_cut_off", run: func(l *caseLab) {
		index := l.findNodeIndex("cache:64501")
		original := string(l.readFile("nodes/router-b/config.toml"))
		l.writeFile("nodes/router-b/config.toml", cacheTablePattern.ReplaceAllString(original, "")+
			"\n[[cache]]\ntransport = 'tcp'\naddress = '"+l.getStandardRTRAddress(index)+"'\n")
		l.writeFile("nodes/ca-64501/config.toml", string(l.readFile("nodes/ca-64501/config.toml"))+"standard_rtr = true\n")
		l.requireCommand("config reload ca ca-64501")
		l.crashNodes("router:b")()
		l.sleepCycles(1)
		heal := l.startFaults("partition --scope repository --isolated %s", "cache:64501")
		l.rollPastView("a", "b")
		l.probeReachability("a")
		heal()
		l.sleepCycles(3)
		l.writeFile("nodes/router-b/config.toml", original) // "lab status" needs every view's position.
		l.requireCommand("config reload router b")
	}},
	{name: "cut_off_routers_roll_their_own_keys", initFlags: "--standby-cas", run: func(l *caseLab) {
		healA := l.cutOffRouters("a")
		l.cutOffRouters("b")
		l.rollPastView("a", "b")
		l.crashNodes("ca:64501")
		l.probeReachability("a")
		healA()
		l.requireRollover("b", "--allow-fallback")
		l.probeReachability("a")
	}},
	{name: "emergencies_around_cut_off_router", run: func(l *caseLab) {
		l.cutOffRouters("b")
		l.requireEmergency("a", "--all-keys")
		l.probeReachability("a")
		release := l.quarantineRouter("b")
		l.probeReachability("d")
		release()
		l.probeReachability("d")
	}},
	{name: "cut_off_reflector_outlives_the_other", initFlags: "--route-reflectors", run: func(l *caseLab) {
		l.cutOffRouters("b2")
		l.rollPastView("a")
		l.requireCommand("rollover start a --allow-fallback")
		restart := l.crashNodes("router:b")
		restart()
		l.requireRollover("b3", "")
		l.probeReachability("a")
		l.requireCommand("rollover start a")
		l.crashNodes("router:b2")
		l.requireCommand("rollover start a")
		l.expectHeldStage("a") // A silent router that had a foreign peer, such as an observer, stays in the island.
		l.requireCommand("rollover exempt AS64501/b2 --for 1h --reason stopped")
		l.requireRollover("a", "")
	}},
	{name: "paused_router_wakes_stale_during_drain", initFlags: "--hold-time 60s", run: func(l *caseLab) {
		resume := l.startFaults("pause --node %s", "router:c")
		l.requireCommand("rollover start a")
		l.requireCommand("rollover start b")
		l.requireCommand("rollover start a --allow-fallback")
		l.sleepCycles(4)
		l.cutOffRouters("c")
		resume()
		l.probeReachability("a")
	}},
	{name: "forgeries_and_revoked_replay_meet_fallback", hasCheckerNetworks: true, run: func(l *caseLab) {
		a, b := []*router{l.Topology.findRouter("a")}, []*router{l.Topology.findRouter("b")}
		l.cutOffRouters("b")
		l.rollPastView(originRouter)
		l.injectValidRoutes(a, l.readSigningKey(originRouter))
		prefix := l.copyRecord().Injections[0].Prefix
		l.expectRouteEverywhere("P2 a route change reaches every router during a fault", prefix, true)
		l.injectForgeries(append(a, b...), false)
		l.requireRollover(originRouter, "--emergency")
		l.expectRouteEverywhere("P4 a revoked route does not outlive its key through the fallback", prefix, false)
	}},
	{name: "attributes_change_during_resigns", run: func(l *caseLab) {
		for index := range 8 {
			for _, r := range l.Topology.listSigners() {
				l.requireCommand("rollover start %s", r.Name)
			}
			l.requireCommand("peer %s b a", []string{"drain", "enable"}[index%2])
			l.requireRollover("a", "")
		}
	}},
	{name: "old_router_disk_while_ca_is_down", run: func(l *caseLab) {
		l.copyFiles("nodes/router-a/data", "old-disk")
		l.rollPastView("a")
		restartCA := l.crashNodes("ca:64500")
		l.cutOffRouters("b")
		restart := l.crashNodes("router:a")
		l.copyFiles("old-disk", "nodes/router-a/data")
		restart()
		l.sleepCycles(2)
		l.probeReachability("a")
		l.removeFiles("nodes/ca-64500/data")
		restartCA()
		l.sleepCycles(4)
		l.probeReachability("a")
	}},
	{name: "sessions_restart_during_concurrent_resigns", run: func(l *caseLab) {
		for _, id := range []string{"router:b", "router:c", "router:a"} {
			for _, r := range l.Topology.listSigners() {
				l.requireCommand("rollover start %s", r.Name)
			}
			l.crashNodes(id)()
			l.requireRollover("a", "")
			l.probeReachability("a")
		}
	}},
}
