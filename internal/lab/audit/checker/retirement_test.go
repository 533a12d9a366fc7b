package checker

import (
	"slices"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// retireUsedKey revokes r2's old key at second 310, and r3 keeps its route under the key as a retired one.
func (l *testLab) retireUsedKey(previousState model.RouteState) *api.KeyEvent {
	l.stageNewKey()
	event := l.revokeKey(310, l.oldKey)
	l.addView(311, nil, l.oldKey)
	route := l.signRoute(l.oldKey, l.originKey)
	route.PreviousState, route.State = previousState, model.RouteRetired
	route.Cause, route.SignaturesOnly = transition.CauseKeyRemoved, false
	l.addRoute(311, route)
	return event
}

func TestRouteUnderRetiredKey(t *testing.T) {
	skipRouter := func(l *testLab) { l.addPartition(100, 400, scopeView, "router:r2") }
	runLogCases(t, []logCase{
		{"drain skipped a router", "router_cut_off", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
		}},
		{"drain skipped no router", "P2: while it was in use", func(l *testLab) { l.retireUsedKey(model.RouteValid) }},
		{"re-sign under the key follows its revocation", "P2: while it was in use", func(l *testLab) {
			l.stageNewKey()
			l.addRoute(102, l.signRoute(l.newKey, l.originKey))
			l.revokeKey(110, l.oldKey)
			l.addView(111, nil, l.oldKey)
			route := l.signRoute(l.oldKey, l.originKey)
			route.State = model.RouteRetired
			l.addRoute(112, route)
		}},
		{"stolen key", "P4: no scheduled rollover revoked", func(l *testLab) { l.retireUsedKey(model.RouteValid).Emergency = true }},
		{"forged route", "P1: does not verify", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			route := l.signRoute(l.oldKey, l.originKey)
			route.PreviousState, route.State = model.RouteRetired, model.RouteRetired
			route.Signatures[0][0]++
			l.addRoute(320, route)
		}},
		{"key that was never revoked", "P1: not in the", func(l *testLab) {
			route := l.signRoute(l.newKey, l.originKey)
			route.State = model.RouteRetired
			l.addRoute(101, route)
		}},
		{"new signed route that counts as unsigned", "P1: not valid before", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			route := l.signRoute(l.oldKey, l.originKey)
			route.PreviousState, route.State = model.RouteAbsent, model.RouteUnsigned
			l.addRoute(320, route)
		}},
		{"best route changes", "P2: best route changed", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			route := l.signRoute(l.newKey, l.originKey)
			route.PreviousState = model.RouteRetired
			l.addChange("r3", 320, route)
		}},
		{"used for more than two cycles", "P4: flagged fresh", func(l *testLab) {
			skipRouter(l)
			l.addEvent(1, transition.KindKeyUsage, transition.Event{Key: l.oldKey.KeyID, InUse: true})
			l.retireUsedKey(model.RouteValid)
			l.addEvent(515, transition.KindKeyUsage, transition.Event{Key: l.oldKey.KeyID})
		}},
		{"accepted as valid afterwards", "P1: not in the", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			route := l.signRoute(l.oldKey, l.originKey)
			route.PreviousState, route.SignaturesOnly = model.RouteRetired, false
			l.addRoute(320, route)
		}},
		{"invalid successor of a valid route", "P2: before it reached this router's view", func(l *testLab) {
			route := l.signRoute(l.newKey, l.originKey)
			route.State = model.RouteInvalid
			l.addRoute(101, route)
		}},
		{"lost afterwards", "P2: while it was in use", func(l *testLab) {
			skipRouter(l)
			l.retireUsedKey(model.RouteValid)
			l.dropRoute(320, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
		}},
	})
}

// expireRetiredRoute records that r3 dropped the route of retireUsedKey.
func (l *testLab) expireRetiredRoute(second int) {
	l.dropRoute(second, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
	l.logs["r3"][len(l.logs["r3"])-2].Route.PreviousState = model.RouteRetired
}

func TestLossUnderRetiredKeyIsExemptOnlyIfUnavoidable(t *testing.T) {
	for reason, endDrain := range map[Reason]func(*testLab){
		ReasonOverride: func(l *testLab) { l.addKeyEvent(309, api.EventGateOverridden, l.oldKey) },
		ReasonFault:    func(l *testLab) { l.addPartition(100, 500, scopeAll, "router:r2") },
	} {
		// loseRouteAt keeps the route from second 311 until second, with the records of addRecords.
		loseRouteAt := func(second int, addRecords func(*testLab)) func(*testLab) {
			return func(l *testLab) {
				endDrain(l)
				l.retireUsedKey(model.RouteValid)
				addRecords(l)
				l.expireRetiredRoute(second)
			}
		}
		runLogCases(t, []logCase{
			{"kept for 1.5 cycles", reason.String(), loseRouteAt(460, func(*testLab) {})},
			{"emergency followed", reason.String(), loseRouteAt(420, func(l *testLab) {
				l.addRequest(419, "ca:2", api.PathRollovers).Rollover = &api.RolloverRequest{Router: "r2", Emergency: true}
			})},
			{"dropped early", "P2: before P4 required", loseRouteAt(420, func(*testLab) {})},
			{"changed route rejected early", "P2: before P4 required", func(l *testLab) {
				endDrain(l)
				l.retireUsedKey(model.RouteValid)
				l.dropRoute(420, l.oldKey, model.RouteInvalid, transition.CauseUpdate)
			}},
			{"not kept as retired", "P2: did not keep", func(l *testLab) {
				endDrain(l)
				l.stageNewKey()
				l.revokeKey(310, l.oldKey)
				l.addView(311, nil, l.oldKey)
				l.dropRoute(460, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
			}},
			{"revocation arrived at the limit", reason.String(), func(l *testLab) {
				endDrain(l)
				l.addPartition(300, 460, scopeView, "router:r3")
				l.revokeUsedKeyAndDropAfter(310, 150)
			}},
		})
	}
}

func TestOnlyAStaleViewAsOldAsAManifestMayLackAKey(t *testing.T) {
	removeKey := func(lifetime time.Duration) func(*testLab) {
		return func(l *testLab) {
			l.evidence.ManifestLifetimes = map[uint32]time.Duration{l.newKey.ASN: lifetime}
			l.addPartition(102, 2000, scopeView, "router:r3")
			l.stageNewKey()
			l.cutOffRouter(101)
			view := l.addView(701, nil, l.newKey)
			view.ReadAt = makeTime(101)
			view.Fresh = false
		}
	}
	runLogCases(t, []logCase{
		{"expired", "", removeKey(700 * time.Second)},
		{"not expired", "P3: lacks key", removeKey(770 * time.Second)},
	})
}

func TestShortPauseOrPartitionExemptsNoRetiredRoute(t *testing.T) {
	isStart := func(event api.KeyEvent) bool { return event.Type == api.EventRolloverStarted }
	// stopRouter applies a fault of faultType to node from start until end, and retires r3's route at second 311.
	stopRouter := func(faultType, node string, start, end int) func(*testLab) {
		return func(l *testLab) {
			l.evidence.KeyEvents[slices.IndexFunc(l.evidence.KeyEvents, isStart)].Rollover.StartedAt = makeTime(260) // The drain is short.
			l.addFault(start, end, inventory.FaultRecord{Type: faultType, Scope: scopeAll, Nodes: []string{node}})
			l.retireUsedKey(model.RouteValid)
		}
	}
	pauseRouter := stopRouter(faultPause, "router:r3", 290, 311)
	runLogCases(t, []logCase{
		{"paused", "P2: while it was in use", pauseRouter},
		{"partitioned", "P2: while it was in use", stopRouter(faultPartition, "router:r3", 290, 311)},
		{"within the hold time", "P2: while it was in use", stopRouter(faultPause, "router:r3", 307, 311)},
		{"back before the revocation", "P2: while it was in use", stopRouter(faultPause, "router:r3", 250, 280)},
		{"its peer was paused", "P2: while it was in use", stopRouter(faultPause, "router:r2", 290, 311)},
	})
}
