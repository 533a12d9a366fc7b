package checker

import (
	"net/netip"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// addBacklog records at sender that receiver has, or if isPending has not, acknowledged the changes since queuedAt.
func (l *testLab) addBacklog(sender, receiver string, queuedAt, second int, isPending bool) {
	l.logs[sender] = append(l.logs[sender], transition.Record{
		Kind: transition.KindBacklog, Time: makeTime(second),
		Event: transition.Event{Peer: receiver, QueuedAt: makeTime(queuedAt), Pending: isPending},
	})
}

func TestUpdateThatIsLaterThanTheSettleTime(t *testing.T) {
	const unexplained = "P2: no input of the lab changed this prefix"
	withdrawLate := func(l *testLab) {
		l.withdrawAtOrigin(110, testPrefix)
		l.addChange("r3", 150, newWithdrawal(testPrefix, "r2", transition.CauseUpdate))
	}
	runLogCases(t, []logCase{
		{"without a backlog", unexplained, withdrawLate},
		{"within a backlog", "route_churn", func(l *testLab) { withdrawLate(l); l.addBacklog("r2", "r3", 110, 151, false) }},
		{"after the acknowledgement", unexplained, func(l *testLab) {
			withdrawLate(l)
			l.addBacklog("r2", "r3", 110, 147, true)
			l.addBacklog("r2", "r3", 110, 149, false)
		}},
		{"the log ends in the backlog", "route_churn", func(l *testLab) { withdrawLate(l); l.addBacklog("r2", "r3", 110, 149, true) }},
		{"the change precedes the backlog", unexplained, func(l *testLab) { withdrawLate(l); l.addBacklog("r2", "r3", 115, 151, false) }},
		{"the backlog is another session's", unexplained, func(l *testLab) { withdrawLate(l); l.addBacklog("r2", "r1", 110, 151, false) }},
		{"an earlier backlog had ended", unexplained, func(l *testLab) {
			withdrawLate(l)
			l.addBacklog("r2", "r3", 110, 140, false)
			l.addBacklog("r2", "r3", 120, 151, false)
		}},
		{"two UPDATEs for one change", unexplained, func(l *testLab) {
			withdrawLate(l)
			l.addChange("r3", 150, newWithdrawal(testPrefix, "r2", transition.CauseUpdate))
			l.addBacklog("r2", "r3", 110, 151, false)
		}},
		{"the change has no cause", unexplained, func(l *testLab) {
			l.addChange("r2", 110, newWithdrawal(testPrefix, "r1", transition.CauseUpdate))
			l.addChange("r3", 150, newWithdrawal(testPrefix, "r2", transition.CauseUpdate))
			l.addBacklog("r2", "r3", 110, 151, false)
		}},
		{"the previous hop was late", "route_churn", func(l *testLab) {
			l.requestWithdrawal(110, testPrefix)
			l.addChange("r1", 110, newWithdrawal(testPrefix, "", transition.CauseLocal))
			l.addBacklog("r1", "r2", 110, 151, false)
			l.addChange("r2", 150, newWithdrawal(testPrefix, "r1", transition.CauseUpdate))
			l.addChange("r3", 150, newWithdrawal(testPrefix, "r2", transition.CauseUpdate))
		}},
	})
}

func TestLateUpdateNeedsAChangeOfItsOwnPrefix(t *testing.T) {
	loseRoute := func(l *testLab) {
		l.otherOrigins = []uint32{1}
		l.addFault(109, 112, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:r1"}})
		for _, isEstablished := range []bool{true, false} {
			l.logs["r2"] = append(l.logs["r2"], transition.Record{
				Kind: transition.KindSession, Time: makeTime(110), Event: transition.Event{Peer: "r1", Established: isEstablished},
			})
		}
		l.addChange("r2", 110, newWithdrawal(otherPrefix, "r1", transition.CauseSession))
		l.addBacklog("r2", "r3", 110, 151, false)
	}
	runLogCases(t, []logCase{
		{"the same prefix", "router_fault", func(l *testLab) {
			loseRoute(l)
			l.addChange("r3", 150, newWithdrawal(otherPrefix, "r2", transition.CauseUpdate))
		}},
		{"another prefix of its origin", "P2: no input of the lab changed this prefix", func(l *testLab) {
			loseRoute(l)
			l.dropRoute(150, l.oldKey, model.RouteAbsent, transition.CauseUpdate)
		}},
	})
}

// withdrawExternalRoute makes r2 and r3 one network. r2 changes its routes at second 110, and records a further UPDATE of prefix
// for peer at queuedAt. r3 loses an unsigned route to testPrefix from r2 at second 150, which is its last one if isLoss.
func (l *testLab) withdrawExternalRoute(queuedAt int, peer string, prefix netip.Prefix, isLoss bool) {
	l.inventory.FindNode("router:r2").ASN = 3
	l.logs["r3"] = slices.DeleteFunc(l.logs["r3"], func(record transition.Record) bool { return record.Kind == transition.KindRoute })
	l.withdrawAtOrigin(110, testPrefix)
	l.withdrawAtOrigin(110, otherPrefix)
	l.logs["r2"] = append(l.logs["r2"], transition.Record{
		Kind: transition.KindExternalUpdate, Time: makeTime(queuedAt),
		Event: transition.Event{Peer: peer, QueuedAt: makeTime(queuedAt), Prefixes: []netip.Prefix{prefix}},
	})
	route := newWithdrawal(testPrefix, "r2", transition.CauseUpdate)
	route.PreviousState = model.RouteUnsigned
	l.addChange("r3", 150, route)
	if !isLoss {
		l.logs["r3"][len(l.logs["r3"])-1].Route.State = model.RouteUnsigned
	}
}

func TestLateWithdrawalOfABestExternalRouteNeedsItsOwnRecord(t *testing.T) {
	const unexplained = "P2: no input of the lab changed this prefix"
	runLogCases(t, []logCase{
		{"confirmed", "best_external_route", func(l *testLab) { l.withdrawExternalRoute(149, "r3", testPrefix, false) }},
		{"confirmed long before", unexplained, func(l *testLab) { l.withdrawExternalRoute(130, "r3", testPrefix, false) }},
		{"confirmed later", unexplained, func(l *testLab) { l.withdrawExternalRoute(151, "r3", testPrefix, false) }},
		{"confirmed by another peer", unexplained, func(l *testLab) { l.withdrawExternalRoute(149, "r1", testPrefix, false) }},
		{"confirmed for another prefix", unexplained, func(l *testLab) { l.withdrawExternalRoute(149, "r3", otherPrefix, false) }},
	})
}

func TestLossOfABestExternalRouteNeedsAnInputThatChangedIt(t *testing.T) {
	const unexemptedLoss = "P2: exempts no loss"
	// loseRoute inserts the withdrawal of an unselected route of r2 before its last record.
	loseRoute := func(l *testLab, second int, prefix netip.Prefix, isRequested bool) {
		l.withdrawExternalRoute(149, "r3", testPrefix, true)
		if isRequested {
			l.requestWithdrawal(second, prefix)
			l.addChange("r1", second, newWithdrawal(prefix, "", transition.CauseLocal))
		}
		l.logs["r2"] = slices.Insert(l.logs["r2"], len(l.logs["r2"])-1, transition.Record{
			Kind: transition.KindRoute, Time: makeTime(second), Route: newWithdrawal(prefix, "r1", transition.CauseUpdate),
		})
	}
	runLogCases(t, []logCase{
		{"wrong confirmation", unexemptedLoss, func(l *testLab) { l.withdrawExternalRoute(149, "r3", testPrefix, true) }},
		{"its origin has withdrawn it", "route_churn", func(l *testLab) { loseRoute(l, 149, testPrefix, true) }},
		{"that has no cause", "P2: no input of the lab changed this prefix", func(l *testLab) { loseRoute(l, 149, testPrefix, false) }},
		{"that withdrawal is of another prefix", unexemptedLoss, func(l *testLab) { loseRoute(l, 149, otherPrefix, true) }},
		{"that withdrawal was earlier", unexemptedLoss, func(l *testLab) { loseRoute(l, 125, testPrefix, true) }},
	})
}

// A command leaves no record of the prefixes that it changes, so it could exempt any loss in a backlog.
func TestBacklogDoesNotExtendACommand(t *testing.T) {
	reloadPeer := func(l *testLab, second int) {
		l.addRequest(second, "router:r2", api.PathReload)
		l.addBacklog("r2", "r3", 110, 151, false)
	}
	loseRoute := func(l *testLab) { l.addChange("r3", 150, newWithdrawal(testPrefix, "r2", transition.CauseUpdate)) }
	runLogCases(t, []logCase{
		{"timely withdrawal", "policy_change", func(l *testLab) { reloadPeer(l, 149); loseRoute(l) }},
		{"late withdrawal", "P2: no input of the lab changed this prefix", func(l *testLab) { reloadPeer(l, 110); loseRoute(l) }},
		{"late session reset", "P2: session with r2", func(l *testLab) { reloadPeer(l, 110); l.resetSession(150) }},
	})
}

func TestSlowRequestExplainsAnOriginationUntilItsAnswer(t *testing.T) {
	withdrawAt := func(l *testLab, answeredAt int) {
		request := l.addRequest(110, "router:r3", api.PathOriginate)
		request.Originations, request.EndedAt = []api.Origination{{Prefix: testPrefix, Withdraw: true}}, makeTime(answeredAt)
		l.addChange("r3", 150, newWithdrawal(testPrefix, "", transition.CauseLocal))
	}
	runLogCases(t, []logCase{
		{"before the answer", "route_churn", func(l *testLab) { withdrawAt(l, 150) }},
		{"after the answer", "P2: without a request", func(l *testLab) { withdrawAt(l, 148) }},
	})
}

func TestCrashExplainsOneStartHoweverLate(t *testing.T) {
	startLate := func(l *testLab) {
		l.addFault(110, 112, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:r3"}})
		l.addEvent(130, transition.KindStart, transition.Event{})
		l.addView(130, []*testKey{l.originKey, l.oldKey, l.ownKey, l.newKey})
	}
	runLogCases(t, []logCase{
		{"the next start", "router_fault", startLate},
		{"a further start", "P2: restarted without an injected crash", func(l *testLab) {
			startLate(l)
			l.addEvent(140, transition.KindStart, transition.Event{})
		}},
	})
}

func TestExternalUpdateWithoutAChangeIsNotKept(t *testing.T) {
	history := newTestLab().buildHistory()
	scanner := NewScanner(history, history.routers["r2"])
	scanner.AddRecord(&transition.Record{
		Kind: transition.KindExternalUpdate, Time: makeTime(10),
		Event: transition.Event{Peer: "r3", QueuedAt: makeTime(10), Prefixes: []netip.Prefix{testPrefix}},
	})
	if updates := scanner.FinishScan(makeTime(20)).ExternalUpdates["r3"]; len(updates) > 0 {
		t.Errorf("expected no external update, got %v", updates)
	}
}

// These are the times of a full-size lab, whose settle time is 271 s. r2 changes its route at second 110.
func TestPromptConfirmationExplainsAWithdrawalInABacklog(t *testing.T) {
	const unexplained = "P2: no input of the lab changed this prefix"
	const queuedAt, receivedAt = 192, 390
	withdrawLate := func(l *testLab, prefix netip.Prefix, isLoss bool) {
		l.routesPerHost, l.otherOrigins = 130_400_000, []uint32{1}
		l.withdrawExternalRoute(queuedAt, "r3", prefix, isLoss)
		for index := len(l.logs["r3"]) - 2; index < len(l.logs["r3"]); index++ {
			l.logs["r3"][index].Time = makeTime(receivedAt)
		}
	}
	runLogCases(t, []logCase{
		{"within the backlog", "best_external_route", func(l *testLab) {
			withdrawLate(l, testPrefix, false)
			l.addBacklog("r2", "r3", 154, 423, false)
		}},
		{"the backlog is shorter than the settle time", "best_external_route", func(l *testLab) {
			withdrawLate(l, testPrefix, false)
			l.addBacklog("r2", "r3", queuedAt, receivedAt+1, false)
		}},
		{"the last route", "P2: exempts no loss", func(l *testLab) {
			withdrawLate(l, testPrefix, true)
			l.addBacklog("r2", "r3", 154, 423, false)
		}},
		{"confirmed for another prefix", unexplained, func(l *testLab) {
			withdrawLate(l, otherPrefix, false)
			l.addBacklog("r2", "r3", 154, 423, false)
		}},
		{"without a backlog", unexplained, func(l *testLab) { withdrawLate(l, testPrefix, false) }},
		{"the backlog had ended", unexplained, func(l *testLab) {
			withdrawLate(l, testPrefix, false)
			l.addBacklog("r2", "r3", 154, 370, false)
		}},
		{"the backlog is another session's", unexplained, func(l *testLab) {
			withdrawLate(l, testPrefix, false)
			l.addBacklog("r2", "r1", 154, 423, false)
		}},
	})
}
