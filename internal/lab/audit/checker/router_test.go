package checker

import (
	"math"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

func acceptAlteredRoute(alterRoute func(*transition.Route)) func(*testLab) {
	return func(l *testLab) {
		route := l.signRoute(l.oldKey, l.originKey)
		alterRoute(&route)
		l.addRoute(60, route)
	}
}

func (l *testLab) addForgery(expected string) {
	l.addFault(110, 130, inventory.FaultRecord{Type: faultForgery, Sender: "r2", Receiver: "r3", Prefix: testPrefix, Expected: expected})
}

func TestP1(t *testing.T) {
	runLogCases(t, []logCase{
		{"unaltered", "", acceptAlteredRoute(func(*transition.Route) {})},
		{"origin signature", "P1: does not verify", acceptAlteredRoute(func(r *transition.Route) { r.Signatures[1][40] ^= 1 })},
		{"last signature", "P1: does not verify", acceptAlteredRoute(func(r *transition.Route) { r.Signatures[0][40] ^= 1 })},
		{"prefix", "P1: does not verify", acceptAlteredRoute(func(r *transition.Route) { r.Prefix = otherPrefix })},
		{"prepend count", "P1: does not verify", acceptAlteredRoute(func(r *transition.Route) { r.Hops[1].PCount = 2 })},
		{"origin removed", "P1: does not verify",
			acceptAlteredRoute(func(r *transition.Route) { r.Hops, r.Signatures = r.Hops[:1], r.Signatures[:1] })},
		{"zero prepend count", "P1: prepend count of 0", acceptAlteredRoute(func(r *transition.Route) { r.Hops[0].PCount = 0 })},
		{"peer's hop missing", "P1: no signature of the peer", acceptAlteredRoute(func(r *transition.Route) { r.Hops, r.Signatures = nil, nil })},
		{"key of another AS", "P1: not in the router's view", func(l *testLab) {
			borrowed := *l.originKey
			borrowed.ASN = 2
			l.addRoute(60, l.signRoute(&borrowed, l.originKey))
		}},
		{"revoked key", "P1: not in the router's view", func(l *testLab) {
			l.revokeKey(110, l.oldKey)
			l.addView(111, []*testKey{l.newKey}, l.oldKey)
			l.addRoute(112, l.signRoute(l.oldKey, l.originKey))
		}},
		{"unpublished key in view", "P1: had not published", func(l *testLab) { l.addView(101, []*testKey{l.newKey, newTestKey(2, 99)}) }},
		{"substituted public key", "P1: had not published", func(l *testLab) { l.addView(101, []*testKey{newTestKey(2, l.newKey.SKI[0])}) }},
		{"forgery rejected", "injected_update", func(l *testLab) {
			l.addForgery(OutcomeRejected)
			l.dropRoute(111, l.oldKey, model.RouteInvalid, transition.CauseUpdate)
		}},
		{"forgery of an unsampled prefix counted as a re-sign", "P1: outcome accepted", func(l *testLab) {
			l.inventory.SampleOneIn = math.MaxInt32
			l.addForgery(OutcomeRejected)
			l.addEvent(111, transition.KindResigns, transition.Event{Peer: "r2", Count: 1})
			l.withdrawRoute(130)
		}},
	})
}

// revokeUsedKey revokes r2's old key while r3 still depends on it.
func (l *testLab) revokeUsedKey(second int) *api.KeyEvent {
	return l.revokeUsedKeyAndDropAfter(second, 1)
}

// revokeUsedKeyAndDropAfter lets r3 learn of the revocation after delay, and drop its route at once.
func (l *testLab) revokeUsedKeyAndDropAfter(second, delay int) *api.KeyEvent {
	l.stageNewKey()
	event := l.revokeKey(second, l.oldKey)
	l.addView(second+delay, nil, l.oldKey)
	l.dropRoute(second+delay, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
	return event
}

func (l *testLab) withdrawRoute(second int) {
	l.dropRoute(second, l.oldKey, model.RouteAbsent, transition.CauseUpdate)
}

func (l *testLab) resetSession(second int) {
	l.addEvent(second, transition.KindSession, transition.Event{Peer: "r2"})
}

func TestFailedTransitionLogFailsTheAudit(t *testing.T) {
	history := newTestLab().buildHistory()
	tableChecker := NewTableChecker(history, NewExpectation(history, nil, makeTime(200)), history.routers["r3"], NewVerifier(1))
	tableChecker.AddRecord(&transition.Record{
		Kind: transition.KindStart, Time: makeTime(200), Event: transition.Event{Reason: "no space left"},
	})
	expectVerdict(t, tableChecker.findings, "P2: log is incomplete: no space left")
}

func TestP2(t *testing.T) {
	runLogCases(t, []logCase{
		{"clean rollover", "", func(l *testLab) {
			l.stageNewKey()
			l.addRoute(102, l.signRoute(l.newKey, l.originKey))
			l.revokeKey(110, l.oldKey)
			l.addView(111, nil, l.oldKey)
		}},
		{"no staging gate", "P2: before it reached", func(l *testLab) { l.dropRoute(102, l.newKey, model.RoutePending, transition.CauseUpdate) }},
		{"staging skipped this router", "P2: before it reached", func(l *testLab) {
			l.addPartition(50, 2000, scopeView, "router:r3")
			l.cutOffRouter(50)
			l.dropRoute(300, l.newKey, model.RoutePending, transition.CauseUpdate)
		}},
		{"staging skipped another router", "P2: before it reached", func(l *testLab) {
			l.cutOffAt["r1"] = 50
			l.dropRoute(300, l.newKey, model.RoutePending, transition.CauseUpdate)
		}},
		{"no drain gate", "P2: while it was in use", func(l *testLab) { l.revokeUsedKey(110) }},
		{"emergency", "emergency", func(l *testLab) { l.revokeUsedKey(110).Emergency = true }},
		{"emergency of another key", "P2: while it was in use", func(l *testLab) {
			l.revokeKey(100, l.publishKey(100, 1)).Emergency = true
			l.revokeUsedKey(102)
		}},
		{"drain overridden", "P2: while it was in use", func(l *testLab) {
			l.addKeyEvent(109, api.EventGateOverridden, l.oldKey)
			l.revokeUsedKey(110)
		}},
		{"drain skipped a router without caches", "P2: while it was in use", func(l *testLab) {
			l.addPartition(100, 400, scopeView, "router:r2")
			l.revokeUsedKey(310)
		}},
		{"drain skipped an isolated router", "P2: while it was in use", func(l *testLab) {
			l.addPartition(100, 400, scopeAll, "router:r2")
			l.revokeUsedKey(310)
		}},
		{"drain skipped a router too early", "P2: while it was in use", func(l *testLab) {
			l.addPartition(100, 500, scopeAll, "router:r2")
			l.revokeUsedKeyAndDropAfter(260, 150)
		}},
		{"drain skipped a router before its BGP timers", "P2: while it was in use", func(l *testLab) {
			l.inventory.RestartTime = 4 * l.inventory.Cycle
			l.addPartition(100, 500, scopeAll, "router:r2")
			l.revokeUsedKeyAndDropAfter(310, 150)
		}},
		{"correct route invalid", "P2: was not forged", func(l *testLab) {
			l.dropRoute(60, l.oldKey, model.RouteInvalid, transition.CauseUpdate)
		}},
		{"malformed", "P2: malformed", func(l *testLab) { l.dropRoute(60, l.oldKey, model.RouteAbsent, transition.CauseMalformed) }},
		{"downgrade", "P2: valid to unsigned", func(l *testLab) {
			l.addRoute(102, transition.Route{
				Prefix: testPrefix, Peer: "r2", PreviousState: model.RouteValid, State: model.RouteUnsigned, WasUsable: true, Usable: true,
			})
		}},
		{"best path change", "P2: was re-signed", func(l *testLab) {
			l.stageNewKey()
			l.addRoute(102, l.signRoute(l.newKey, l.originKey))
			l.addBest(102, model.RouteValid)
		}},
		{"signing stops", "P2: stopped signing", func(l *testLab) { l.addEvent(102, transition.KindSigningKey, transition.Event{}) }},
		{"withdrawal", "P2: valid to absent", func(l *testLab) { l.withdrawRoute(120) }},
		{"churn", "route_churn", func(l *testLab) { l.withdrawAtOrigin(119, testPrefix); l.withdrawRoute(120) }},
		{"churn of another prefix", "P2: valid to absent", func(l *testLab) { l.withdrawAtOrigin(119, otherPrefix); l.withdrawRoute(120) }},
		{"earlier churn", "P2: valid to absent", func(l *testLab) { l.withdrawAtOrigin(105, testPrefix); l.withdrawRoute(120) }},
		{"later churn", "P2: valid to absent", func(l *testLab) { l.withdrawAtOrigin(121, testPrefix); l.withdrawRoute(120) }},
		{"churn does not exempt invalidity", "P2: while it was in use", func(l *testLab) {
			l.withdrawAtOrigin(109, testPrefix)
			l.revokeUsedKey(110)
		}},
		{"restart", "P2: restarted", func(l *testLab) { l.addEvent(120, transition.KindStart, transition.Event{}) }},
		{"session reset", "P2: session with r2", func(l *testLab) { l.resetSession(120) }},
		{"peer partitioned", "router_fault", func(l *testLab) { l.addPartition(110, 130, scopeAll, "router:r2"); l.resetSession(120) }},
		{"cut off from a key that signs", "router_cut_off", func(l *testLab) {
			l.addPartition(90, 130, scopeView, "router:r2")
			l.addKeyEvent(110, api.EventSigningSwitched, l.newKey)
			l.addFallbackOfPeer(119)
			l.resetSession(120)
		}},
		{"peer cut off without a pending route", "P2: session with r2", func(l *testLab) {
			l.addPartition(90, 130, scopeView, "router:r2")
			l.addKeyEvent(110, api.EventSigningSwitched, l.newKey)
			l.resetSession(120)
		}},
		{"cut off with a pending route", "router_cut_off", func(l *testLab) {
			l.addPartition(90, 130, scopeView, "router:r3")
			l.addKeyEvent(110, api.EventSigningSwitched, l.newKey)
			route := l.signRoute(l.newKey, l.originKey)
			route.State = model.RoutePending
			l.addRoute(111, route)
			l.resetSession(120)
		}},
		{"cut off without a pending route", "P2: session with r2", func(l *testLab) {
			l.addPartition(90, 130, scopeView, "router:r3")
			l.addKeyEvent(110, api.EventSigningSwitched, l.newKey)
			l.resetSession(120)
		}},
		{"cut off from a key that does not sign", "P2: session with r2", func(l *testLab) {
			l.addPartition(90, 130, scopeView, "router:r2")
			l.resetSession(120)
		}},
		{"unrelated faults", "P2: session with r2", func(l *testLab) {
			l.addPartition(110, 130, scopeAll, "router:r2", "router:r3")
			l.addPartition(110, 130, scopeView, "router:r2")
			l.addFault(110, 130, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:r1", "replica:0"}})
			l.resetSession(120)
		}},
	})
}

func TestChangeOfPathKeysExemptsNoLossDowngradeOrSelection(t *testing.T) {
	newChange := func(previous, next model.RouteState) transition.Route {
		return transition.Route{
			Prefix: testPrefix, Peer: "r2", Hops: []transition.Hop{{ASN: 2}, {ASN: 1}},
			PreviousState: previous, State: next, SignaturesOnly: true, WasUsable: true, Usable: next.IsUsable(),
		}
	}
	runLogCases(t, []logCase{
		{"route stays unsigned", "", func(l *testLab) { l.addRoute(110, newChange(model.RouteUnsigned, model.RouteUnsigned)) }},
		{"downgrade", "P2: valid to unsigned", func(l *testLab) { l.addRoute(110, newChange(model.RouteValid, model.RouteUnsigned)) }},
		{"loss", "P2: is invalid", func(l *testLab) { l.addRoute(110, newChange(model.RouteUnsigned, model.RouteInvalid)) }},
		{"selection", "P2: was re-signed", func(l *testLab) { l.addChange("r3", 110, newChange(model.RouteUnsigned, model.RouteUnsigned)) }},
	})
}

func TestUnexplainedChangeOutsideRolloverIsWarning(t *testing.T) {
	lab := newTestLab()
	lab.withdrawRoute(60)
	findings := lab.evaluateLog()
	expectVerdict(t, findings, "")
	if findings.WarningCount != 1 || findings.Warnings[0].Prefix != testPrefix {
		t.Errorf("warnings are %v; expected one for %s", findings.Warnings, testPrefix)
	}
}

// revokeAtReplicas requests the revocation of a key that leaves the view at second 110.
func revokeAtReplicas(second int) func(*testLab) {
	return func(l *testLab) {
		l.stageNewKey()
		l.addView(110, nil, l.newKey)
		l.evidence.Requests = append(l.evidence.Requests, inventory.RequestRecord{Time: makeTime(second), RevokedSKI: l.newKey.SKI})
	}
}

func TestP3InViews(t *testing.T) {
	runLogCases(t, []logCase{
		{"publication missing", "P3: lacks key", func(l *testLab) { l.addView(101, nil) }},
		{"publication lost", "P3: lacks key", func(l *testLab) { l.stageNewKey(); l.addView(110, nil, l.newKey) }},
		{"revoked at the replicas", "", revokeAtReplicas(109)},
		{"lost before that revocation", "P3: lacks key", revokeAtReplicas(111)},
		{"read misses an acknowledged write", "P3: acknowledged before it was read", func(l *testLab) { l.addView(101, nil).Position.Serial-- }},
	})
}

// useRevokedKey makes r3 use r2's old key, revoked at second 110, until the end of its log.
func (l *testLab) useRevokedKey() {
	l.addEvent(1, transition.KindKeyUsage, transition.Event{Key: l.oldKey.KeyID, InUse: true})
	l.revokeKey(110, l.oldKey).Emergency = true
}

func isolateStaleRouter(scope string, end int, nodes ...string) func(*testLab) {
	return func(l *testLab) {
		l.useRevokedKey()
		l.cutOffRouter(100)
		l.addPartition(100, end, scope, nodes...)
	}
}

func TestP4(t *testing.T) {
	purgeAt := func(second int) func(*testLab) {
		return func(l *testLab) {
			l.useRevokedKey()
			l.addEvent(second, transition.KindKeyUsage, transition.Event{Key: l.oldKey.KeyID})
		}
	}
	runLogCases(t, []logCase{
		{"on time", "", purgeAt(309)},
		{"late", "P4: flagged fresh", purgeAt(312)},
		{"never", "P4: flagged fresh", (*testLab).useRevokedKey},
		{"router cut off", "router_cut_off", isolateStaleRouter(scopeView, 2000, "router:r3")},
		{"router that has only the relay", "P4: could reach", isolateStaleRouter(scopeCacheRouter, 2000, "router:r3")},
		{"chain of relays", "P4: could reach", isolateStaleRouter(scopeCacheRouter, 2000, "router:r3", "router:r2")},
		{"no relay with a cache", "router_cut_off", isolateStaleRouter(scopeCacheRouter, 2000, "router:r3", "router:r2", "router:r1")},
		{"relays with only their own caches", "router_cut_off", isolateStaleRouter(scopeCacheRouter, 2000, "cache:3", "cache:backup-0")},
		{"both caches cut off", "router_cut_off", isolateStaleRouter(scopeRepository, 2000, "cache:3", "cache:backup-0", "replica:0")},
		{"one cache cut off", "P4: could reach", isolateStaleRouter(scopeRepository, 2000, "cache:3")},
		{"minority of replicas cut off", "P4: could reach", isolateStaleRouter(scopeRepository, 2000, "replica:0")},
		{"stale long after healing", "P4: could reach", isolateStaleRouter(scopeView, 500, "router:r3")},
		{"stale flag missing", "P4: not flagged stale", func(l *testLab) {
			l.addFault(0, 101, inventory.FaultRecord{Type: inventory.FaultTypeDown})
			l.cutOffAt["r3"] = 100
			l.addPartition(100, 2000, scopeView, "router:r3")
		}},
		{"paused router cannot flag", "", func(l *testLab) {
			l.cutOffAt["r3"] = 100
			l.addFault(110, 600, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r3"}})
			l.addEvent(600, transition.KindView, transition.Event{ReadAt: makeTime(100)})
		}},
		{"view keeps revoked key", "P4: revoked at position", func(l *testLab) {
			l.revokeKey(110, l.oldKey)
			l.addView(111, []*testKey{l.newKey})
		}},
		{"revoked key returns", "P4: revoked at position", func(l *testLab) { l.revokeUsedKey(110); l.addView(120, []*testKey{l.oldKey}) }},
		{"view moves back", "P4: moved back", func(l *testLab) { l.stageNewKey(); l.addView(102, nil).Position.Serial-- }},
	})
}

func TestCutOffRoutesAreCountedSeparately(t *testing.T) {
	lab := newTestLab()
	lab.endAt = 520
	isolateStaleRouter(scopeView, 500, "router:r3")(lab)
	lab.addView(510, []*testKey{lab.newKey}, lab.oldKey)
	lab.addEvent(510, transition.KindKeyUsage, transition.Event{Key: lab.oldKey.KeyID})
	lab.dropRoute(510, lab.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
	findings := lab.evaluateLog()
	expectVerdict(t, findings, "router_cut_off")
	if findings.CutOffRouteCount != 1 || findings.LegacyExposedRouteCount != 1 || findings.Exemptions[ReasonEmergency].LostPrefixCount != 1 {
		t.Errorf("expected one cut-off, one legacy and one lost route: %+v", findings)
	}
}

func TestP5InTransitions(t *testing.T) {
	// r2, r3 and the legacy r4 are one network, and r2 reflects a prefix that only the router origin announces.
	reflectOwnPrefix := func(origin string) func(*testLab) {
		return func(l *testLab) {
			l.inventory.FindNode("router:r2").ASN, l.inventory.FindNode("router:r4").ASN = 3, 3
			l.logs["r3"] = slices.DeleteFunc(l.logs["r3"], func(r transition.Record) bool { return r.Kind == transition.KindRoute })
			l.addRequest(59, origin, api.PathOriginate).Originations = []api.Origination{{Prefix: otherPrefix}}
			l.addRoute(60, transition.Route{Prefix: otherPrefix, Peer: "r2", State: model.RouteValid, Usable: true})
		}
	}
	runLogCases(t, []logCase{
		{"own prefix of a signing router", "", reflectOwnPrefix("router:r2")},
		{"reflected own prefix of a legacy router", "P5: no signing router originates", reflectOwnPrefix("router:r4")},
		{"valid from a legacy peer", "P5: does not sign", acceptAlteredRoute(func(r *transition.Route) { r.Peer = "r4" })},
		{"valid across a legacy hop", "P5: no signing routers connect", func(l *testLab) { l.inventory.Nodes[0].Signing = false }},
		{"stripped route dropped", "P5: expected unsigned", func(l *testLab) {
			l.addForgery(OutcomeUnsigned)
			l.dropRoute(111, l.oldKey, model.RouteInvalid, transition.CauseUpdate)
		}},
		{"stripped route carried", "injected_update", func(l *testLab) {
			l.addForgery(OutcomeUnsigned)
			l.addRoute(111, transition.Route{Prefix: testPrefix, Peer: "r2", State: model.RouteUnsigned, Usable: true})
		}},
	})
}

func TestSinceLimitsTheVerdictAndKeepsEarlierState(t *testing.T) {
	for since, expectedCount := range map[int]int{115: 1, 120: 1, 121: 0} {
		l := newTestLab()
		l.evidence.Since = makeTime(since)
		l.revokeKey(110, l.oldKey)
		l.addView(111, []*testKey{l.newKey}, l.oldKey)
		l.addRoute(120, l.signRoute(l.oldKey, l.originKey))
		l.addRoute(130, l.signRoute(l.newKey, l.originKey))
		if counts := l.evaluateLog().Counts[P1]; counts.Violations != expectedCount || counts.Checked != expectedCount+1 {
			t.Errorf("since %d: expected %d violations and one valid route, got %+v", since, expectedCount, counts)
		}
	}
}
