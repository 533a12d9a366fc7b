package checker

import (
	"testing"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// retireUsedKey revokes r2's old key at second 310, and r3 keeps its route under the key as an unsigned one.
func (l *testLab) retireUsedKey(previousState model.RouteState) *api.KeyEvent {
	l.stageNewKey()
	event := l.revokeKey(310, l.oldKey)
	l.addView(311, nil, l.oldKey)
	route := l.signRoute(l.oldKey, l.originKey)
	route.PreviousState, route.State = previousState, model.RouteUnsigned
	route.Cause, route.SignaturesOnly = transition.CauseKeyRemoved, false
	l.addChange("r3", 311, route)
	return event
}

func TestRouteUnderRetiredKey(t *testing.T) {
	skipRouter := func(l *testLab) { l.addPartition(100, 400, scopeCacheRouter, "router:r2") }
	runLogCases(t, []logCase{
		{"drain skipped a router", "router_cut_off", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
		}},
		{"drain skipped no router", "P2: while it was in use", func(l *testLab) { l.retireUsedKey(model.RouteValid) }},
		{"stolen key", "P4: no scheduled rollover revoked", func(l *testLab) { l.retireUsedKey(model.RouteValid).Emergency = true }},
		{"new route", "P1: not valid before", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteAbsent)
		}},
		{"lost afterwards", "P2: while it was in use", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			l.dropRoute(320, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
		}},
	})
}
