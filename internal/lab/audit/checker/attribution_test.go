package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

const unexplainedWithdrawal = "P2: valid to absent"

func (l *testLab) crashRouter(name string, isExternal bool) {
	l.addFault(125, 145, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:" + name}, External: isExternal})
	l.logs[name] = append(l.logs[name], transition.Record{Kind: transition.KindStart, Time: makeTime(145)})
}

// loseOriginSession makes r2 lose its session with r1, and testPrefix with it.
func (l *testLab) loseOriginSession(second int) {
	for _, isEstablished := range []bool{true, false} {
		event := transition.Event{Peer: "r1", Established: isEstablished, BGPsec: true}
		l.logs["r2"] = append(l.logs["r2"], transition.Record{Kind: transition.KindSession, Time: makeTime(second), Event: event})
	}
	l.addChange("r2", second, newWithdrawal(testPrefix, "r1", transition.CauseSession))
}

func newAnnouncement(peer string, previous, state model.RouteState) transition.Route {
	return transition.Route{
		Prefix: testPrefix, Peer: peer, PreviousState: previous, State: state, WasUsable: previous.IsUsable(), Usable: true,
		Hops: []transition.Hop{{ASN: 2}, {ASN: 1}},
	}
}

func TestCauseExemptsOnlyWhatItChanged(t *testing.T) {
	runLogCases(t, []logCase{
		{"crash of the origin", "router_fault", func(l *testLab) { l.crashRouter("r1", false); l.loseOriginSession(126); l.withdrawRoute(127) }},
		{"another origin's prefix from the same peer", unexplainedWithdrawal, func(l *testLab) {
			l.otherOrigins = []uint32{2}
			l.crashRouter("r1", false)
			l.loseOriginSession(126)
			l.addChange("r3", 127, newWithdrawal(otherPrefix, "r2", transition.CauseUpdate))
		}},
		{"a stub learns the prefix again", unexplainedWithdrawal, func(l *testLab) {
			l.crashRouter("r4", false)
			l.logs["r4"] = append(l.logs["r4"], transition.Record{Kind: transition.KindRecordAll, Time: makeTime(145)},
				transition.Record{Kind: transition.KindSession, Time: makeTime(145), Event: transition.Event{Peer: "r3", Established: true}})
			l.addChange("r4", 146, newAnnouncement("r3", model.RouteAbsent, model.RouteUnsigned))
			l.withdrawRoute(147)
		}},
		{"a session that ends without a fault", unexplainedWithdrawal, func(l *testLab) { l.loseOriginSession(126); l.withdrawRoute(127) }},
		{"more changes than the peer made", unexplainedWithdrawal, func(l *testLab) {
			l.withdrawAtOrigin(119, testPrefix)
			l.withdrawRoute(120)
			l.withdrawRoute(121)
		}},
		{"routers that name each other", unexplainedWithdrawal, func(l *testLab) {
			l.addChange("r2", 120, newWithdrawal(testPrefix, "r3", transition.CauseUpdate))
			l.withdrawRoute(120)
		}},
		{"a withdrawal that nobody requested", unexplainedWithdrawal, func(l *testLab) {
			l.withdrawAtOrigin(119, testPrefix)
			l.evidence.Requests = nil
			l.withdrawRoute(120)
		}},
		{"an UPDATE that a pause delayed", "route_churn", func(l *testLab) {
			l.addFault(110, 160, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r3"}})
			l.withdrawAtOrigin(119, testPrefix)
			l.withdrawRoute(161)
		}},
		{"reload of the peer", "policy_change", func(l *testLab) { l.addRequest(119, "router:r2", api.PathReload); l.withdrawRoute(120) }},
		{"a route goes and returns after that reload", "P2: absent to unsigned", func(l *testLab) {
			l.addRequest(119, "router:r2", api.PathReload)
			l.withdrawRoute(120)
			l.addChange("r3", 121, newAnnouncement("r2", model.RouteAbsent, model.RouteUnsigned))
		}},
		{"reload of the receiver", unexplainedWithdrawal, func(l *testLab) {
			l.addRequest(119, "router:r3", api.PathReload)
			l.withdrawRoute(120)
		}},
		{"reload of another router", unexplainedWithdrawal, func(l *testLab) {
			l.addRequest(119, "router:r1", api.PathReload)
			l.withdrawRoute(120)
		}},
		{"reload for prepending", unexplainedWithdrawal, func(l *testLab) {
			l.addFault(117, 119, inventory.FaultRecord{Type: inventory.FaultTypeSetup})
			l.addRequest(118, "router:r2", api.PathReload)
			l.withdrawRoute(120)
		}},
	})
}

func TestBestExternalRouteFollowsAChangeAtTheInternalPeer(t *testing.T) {
	withdrawAt := func(second int, previous model.RouteState) func(*testLab) {
		return func(l *testLab) {
			l.inventory.FindNode("router:r2").ASN = 3
			l.withdrawAtOrigin(119, testPrefix)
			l.withdrawRoute(119)
			withdrawal := newWithdrawal(testPrefix, "r2", transition.CauseUpdate)
			withdrawal.PreviousState = previous
			l.logs["r3"] = slices.DeleteFunc(l.logs["r3"], func(r transition.Record) bool { return r.Route.State == model.RouteValid })
			l.addChange("r3", second, withdrawal)
		}
	}
	runLogCases(t, []logCase{
		{"unsigned route", "route_churn", withdrawAt(122, model.RouteUnsigned)},
		{"long afterwards", "P2: unsigned to absent", withdrawAt(140, model.RouteUnsigned)},
		{"signed route", unexplainedWithdrawal, withdrawAt(122, model.RouteValid)},
	})
}

func TestSettleTimeOfBestExternalRouteStartsAtItsExpiry(t *testing.T) {
	// r2's best route changes at second 119. Its external route expires by 127, and the settle time is 10 s.
	withdrawAt := func(second int, peerASN uint32, previous model.RouteState, bestStates ...model.RouteState) func(*testLab) {
		return func(l *testLab) {
			l.inventory.FindNode("router:r2").ASN = peerASN
			l.withdrawAtOrigin(119, testPrefix)
			withdrawal := newWithdrawal(testPrefix, "r2", transition.CauseUpdate)
			withdrawal.PreviousState = previous
			l.logs["r3"] = slices.DeleteFunc(l.logs["r3"], func(r transition.Record) bool { return r.Route.State == model.RouteValid })
			l.addRoute(second, withdrawal)
			for _, state := range bestStates {
				l.addBest(second, state)
			}
		}
	}
	runLogCases(t, []logCase{
		{"within the settle time", "route_churn", withdrawAt(136, 3, model.RouteUnsigned)},
		{"after the settle time", "P2: unsigned to absent", withdrawAt(138, 3, model.RouteUnsigned)},
		{"eBGP peer", "P2: unsigned to absent", withdrawAt(130, 2, model.RouteUnsigned)},
		{"signed route", unexplainedWithdrawal, withdrawAt(130, 3, model.RouteValid)},
		{"best-route change", "P2: best route changed", withdrawAt(130, 3, model.RouteUnsigned, model.RouteUnsigned)},
		{"loss of the last route", "P2: best route changed", withdrawAt(130, 3, model.RouteUnsigned, model.RouteAbsent)},
	})
}

func TestPowerLossCannotEraseACause(t *testing.T) {
	// r1's record of the withdrawal is missing.
	withdrawThenCrash := func(isExternal, isRequested bool) func(*testLab) {
		return func(l *testLab) {
			if isRequested {
				l.requestWithdrawal(119, testPrefix)
			}
			l.addChange("r2", 119, newWithdrawal(testPrefix, "r1", transition.CauseUpdate))
			l.withdrawRoute(120)
			l.crashRouter("r1", isExternal)
		}
	}
	runLogCases(t, []logCase{
		{"at the origin", "route_churn", withdrawThenCrash(true, true)},
		{"at the origin and the transit router", "route_churn", func(l *testLab) {
			l.requestWithdrawal(119, testPrefix)
			l.withdrawRoute(120)
			l.crashRouter("r1", true)
			l.crashRouter("r2", true)
		}},
		{"the whole log of the origin", "route_churn", func(l *testLab) {
			l.addFault(0, 2, inventory.FaultRecord{Type: inventory.FaultTypeDown})
			l.logs["r1"] = nil
			withdrawThenCrash(true, true)(l)
		}},
		{"without a request", unexplainedWithdrawal, withdrawThenCrash(true, false)},
		{"at the peer, without a request", unexplainedWithdrawal, func(l *testLab) { l.crashRouter("r2", true); l.withdrawRoute(120) }},
		{"a process crash erases no record", unexplainedWithdrawal, withdrawThenCrash(false, true)},
	})
}

func TestCutOffRouterExemptsOnlyADowngrade(t *testing.T) {
	downgrade := newAnnouncement("r2", model.RouteValid, model.RouteUnsigned)
	cutOffReceiver := func(l *testLab) { l.addPartition(50, 2000, scopeView, "router:r3"); l.cutOffRouter(50) }
	downgradeUpstream := func(l *testLab) {
		l.addPartition(50, 2000, scopeView, "router:r2")
		l.addChange("r2", 300, newAnnouncement("r1", model.RouteValid, model.RouteUnsigned))
	}
	addPendingRoute := func(l *testLab, hasPredecessor bool) {
		route := l.signRoute(l.newKey, l.originKey)
		route.State = model.RoutePending
		route.WasUsable = hasPredecessor
		route.Usable = hasPredecessor
		l.addRoute(300, route)
	}
	runLogCases(t, []logCase{
		{"downgrade at it", "router_cut_off", func(l *testLab) { cutOffReceiver(l); l.addChange("r3", 300, downgrade) }},
		{"downgrade although it has every key", "P2: valid to unsigned", func(l *testLab) {
			l.stageNewKey()
			l.addPartition(110, 190, scopeView, "router:r3")
			l.addChange("r3", 150, downgrade)
		}},
		{"session restart at it", "router_cut_off", func(l *testLab) { cutOffReceiver(l); l.resetSession(300) }},
		{"loss by that restart", "P2: exempts no loss", func(l *testLab) {
			cutOffReceiver(l)
			l.resetSession(300)
			l.dropRoute(300, l.oldKey, model.RouteAbsent, transition.CauseSession)
		}},
		{"downgrade behind it", "router_cut_off", func(l *testLab) { downgradeUpstream(l); l.addChange("r3", 301, downgrade) }},
		{"loss behind it", "P2: exempts no loss", func(l *testLab) { downgradeUpstream(l); l.withdrawRoute(301) }},
		{"new prefix arrives unsigned in time", "route_restored", func(l *testLab) {
			cutOffReceiver(l)
			addPendingRoute(l, false)
			l.addChange("r3", 305, newAnnouncement("r2", model.RoutePending, model.RouteUnsigned))
		}},
		{"new prefix stays pending", "P2: withheld", func(l *testLab) { cutOffReceiver(l); addPendingRoute(l, false) }},
		{"predecessor stays in use", "predecessor_in_use", func(l *testLab) { cutOffReceiver(l); addPendingRoute(l, true) }},
		{"predecessor outlives its key", "P2: withheld", func(l *testLab) {
			cutOffReceiver(l)
			addPendingRoute(l, true)
			l.revokeKey(310, l.oldKey).Emergency = true
		}},
	})
}

func TestRouteLossIsMeasuredByCause(t *testing.T) {
	lab := newTestLab()
	lab.withdrawAtOrigin(119, testPrefix)
	lab.withdrawRoute(120)
	lab.addChange("r3", 127, newAnnouncement("r2", model.RouteAbsent, model.RouteUnsigned))
	lab.withdrawRoute(900)
	require.Equal(t, [ReasonCount]float64{ReasonChurn: 7, ReasonNone: 100}, lab.evaluateLog().LossSeconds)
}
