package checker

import (
	"testing"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestFallbackForAKeyThatWasPublishedBeforeTheCutOff(t *testing.T) {
	const unexplainedReset = "P2: ended without a fault"
	// The key is published at second 100. The route under it stays pending until the fallback at second 140.
	useFallback := func(l *testLab, cutOffAt int) {
		l.addPartition(cutOffAt, 150, scopeView, "router:r3")
		l.addKeyEvent(120, api.EventSigningSwitched, l.newKey)
		route := l.signRoute(l.newKey, l.originKey)
		route.PreviousState, route.State, route.WasUsable = model.RouteValid, model.RoutePending, true
		l.addRoute(130, route)
		l.resetSession(140)
		l.addView(160, []*testKey{l.newKey})
	}
	runLogCases(t, []logCase{
		{"without push", "router_cut_off", func(l *testLab) { useFallback(l, 110) }},
		{"with push", unexplainedReset, func(l *testLab) { l.inventory.Push = true; useFallback(l, 110) }},
		{"a view had the key", unexplainedReset, func(l *testLab) { l.stageNewKey(); useFallback(l, 110) }},
		{"the key signed before the cut-off", unexplainedReset, func(l *testLab) { useFallback(l, 125) }},
		{"the peer is cut off too", unexplainedReset, func(l *testLab) {
			l.addPartition(110, 150, scopeView, "router:r2")
			l.stageNewKey()
			useFallback(l, 110)
		}},
		{"the route is lost", "P2: exempts no loss", func(l *testLab) {
			useFallback(l, 110)
			l.dropRoute(140, l.oldKey, model.RouteAbsent, transition.CauseSession)
		}},
	})
}

// addFallbackOfPeer records at r2 a pending route from r3, and the end of that session a second later.
func (l *testLab) addFallbackOfPeer(second int) {
	pending := transition.Route{Prefix: testPrefix, Peer: "r3", State: model.RoutePending, WasUsable: true, Usable: true}
	l.logs["r2"] = append(l.logs["r2"],
		transition.Record{Kind: transition.KindSession, Time: makeTime(1), Event: transition.Event{Peer: "r3", Established: true, BGPsec: true}},
		transition.Record{Kind: transition.KindRoute, Time: makeTime(second), Route: pending},
		transition.Record{Kind: transition.KindSession, Time: makeTime(second + 1), Event: transition.Event{Peer: "r3"}})
}
