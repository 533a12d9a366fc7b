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

// reannounceAtOrigin is the counterpart of withdrawAtOrigin. r2 selects the route unsigned.
func (l *testLab) reannounceAtOrigin(second int, prefix netip.Prefix) {
	l.addRequest(second, "router:r1", api.PathOriginate).Originations = []api.Origination{{Prefix: prefix}}
	l.addChange("r1", second, transition.Route{Prefix: prefix, State: model.RouteLocal, Usable: true, Cause: transition.CauseLocal})
	l.addChange("r2", second, transition.Route{
		Prefix: prefix, Peer: "r1", State: model.RouteUnsigned, Usable: true, Hops: []transition.Hop{{ASN: 1}},
	})
}

// receiveUpdate records at r3 an announcement of the path asns, or a withdrawal of the path through r2 and r1.
func (l *testLab) receiveUpdate(second int, prefix netip.Prefix, asns ...uint32) {
	route := newAnnouncement("r2", model.RouteAbsent, model.RouteUnsigned)
	if len(asns) == 0 {
		route.PreviousState, route.State, route.WasUsable, route.Usable = model.RouteValid, model.RouteAbsent, true, false
	} else {
		route.Hops = nil
	}
	for _, asn := range asns {
		route.Hops = append(route.Hops, transition.Hop{ASN: asn})
	}
	route.Prefix = prefix
	l.addChange("r3", second, route)
}

// The settle time is 10 s, and the hold time 30 s.
func TestLateUpdateIsMatchedWithItsCauseByPathAndOrder(t *testing.T) {
	const unexplainedAnnouncement = "P2: absent to unsigned"
	flapAtOrigin := func(l *testLab) { l.withdrawAtOrigin(119, testPrefix); l.reannounceAtOrigin(120, testPrefix) }
	cases := []logCase{
		{"the peer's current route", "route_churn", func(l *testLab) { l.withdrawAtOrigin(119, testPrefix); l.receiveUpdate(250, testPrefix) }},
		{"a late cause of the peer's change", "route_churn", func(l *testLab) {
			l.requestWithdrawal(119, testPrefix)
			l.addChange("r1", 119, newWithdrawal(testPrefix, "", transition.CauseLocal))
			withdrawal := newWithdrawal(testPrefix, "r1", transition.CauseUpdate)
			withdrawal.Hops = []transition.Hop{{ASN: 1}}
			l.addChange("r2", 150, withdrawal)
			l.receiveUpdate(151, testPrefix)
		}},
		{"two changes in transit", "route_churn", func(l *testLab) {
			flapAtOrigin(l)
			l.receiveUpdate(150, testPrefix)
			l.receiveUpdate(151, testPrefix, 2, 1)
		}},
		{"another path", unexplainedAnnouncement, func(l *testLab) {
			flapAtOrigin(l)
			l.receiveUpdate(150, testPrefix)
			l.receiveUpdate(151, testPrefix, 2, 4, 1)
		}},
		{"another prefix of the origin", unexplainedWithdrawal, func(l *testLab) {
			l.otherOrigins = []uint32{1}
			l.crashRouter("r1", false)
			l.loseOriginSession(126)
			l.receiveUpdate(150, otherPrefix)
		}},
		{"a change that has been delivered", unexplainedWithdrawal, func(l *testLab) {
			flapAtOrigin(l)
			l.receiveUpdate(121, testPrefix)
			l.receiveUpdate(122, testPrefix, 2, 1)
			l.receiveUpdate(150, testPrefix)
		}},
		{"a change whose successor has been delivered", unexplainedWithdrawal, func(l *testLab) {
			flapAtOrigin(l)
			l.receiveUpdate(122, testPrefix, 2, 1)
			l.receiveUpdate(150, testPrefix)
		}},
		{"a superseded change that another prefix has overtaken", unexplainedWithdrawal, func(l *testLab) {
			l.otherOrigins = []uint32{1}
			flapAtOrigin(l)
			l.withdrawAtOrigin(140, otherPrefix)
			l.receiveUpdate(141, otherPrefix)
			l.receiveUpdate(150, testPrefix)
		}},
		{"a change that was superseded over a hold time ago", unexplainedWithdrawal, func(l *testLab) {
			flapAtOrigin(l)
			l.receiveUpdate(161, testPrefix)
		}},
		{"a change without an input", unexplainedWithdrawal, func(l *testLab) {
			l.withdrawAtOrigin(119, testPrefix)
			l.evidence.Requests = nil
			l.receiveUpdate(150, testPrefix)
		}},
		{"a downgrade at a cut-off peer", "P2: exempts no loss", func(l *testLab) {
			l.addPartition(50, 2000, scopeView, "router:r2")
			l.addChange("r2", 300, newAnnouncement("r1", model.RouteValid, model.RouteUnsigned))
			l.receiveUpdate(301, testPrefix)
		}},
	}
	for index, c := range cases {
		cases[index].buildHistory = func(l *testLab) { l.matchesPaths = true; c.buildHistory(l) }
	}
	runLogCases(t, cases)
}

func TestLateBestExternalRouteIsMatchedWithTheSelectionOfAnInternalRoute(t *testing.T) {
	// r2 selects a route of r1 at second 119. r3 then receives a route in each of states, from second 150.
	receiveStates := func(originASN uint32, states ...model.RouteState) func(*testLab) {
		return func(l *testLab) {
			l.matchesPaths = true
			l.inventory.FindNode("router:r1").ASN, l.inventory.FindNode("router:r2").ASN = originASN, 3
			l.reannounceAtOrigin(119, testPrefix)
			l.logs["r2"][len(l.logs["r2"])-1].Route.State = model.RouteValid
			l.logs["r3"] = slices.DeleteFunc(l.logs["r3"], func(r transition.Record) bool { return r.Route.State == model.RouteValid })
			for index, previous := 0, model.RouteValid; index < len(states); index, previous = index+1, states[index] {
				route := newAnnouncement("r2", previous, states[index])
				route.Usable = route.State.IsUsable()
				l.addChange("r3", 150+index, route)
			}
		}
	}
	runLogCases(t, []logCase{
		{"until its withdrawal", "route_churn", receiveStates(3, model.RouteUnsigned, model.RouteUnsigned, model.RouteAbsent)},
		{"after its withdrawal", "P2: absent to unsigned", receiveStates(3, model.RouteUnsigned, model.RouteAbsent, model.RouteUnsigned)},
		{"the selected route is external", "P2: valid to unsigned", receiveStates(1, model.RouteUnsigned)},
	})
}

func TestCrashExplainsOneStartHoweverLate(t *testing.T) {
	startAt := func(seconds ...int) func(*testLab) {
		return func(l *testLab) {
			l.cutOffAt["r3"] = 100
			l.addFault(110, 120, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:r3"}})
			for _, second := range seconds {
				l.addEvent(second, transition.KindStart, transition.Event{})
			}
		}
	}
	runLogCases(t, []logCase{
		{"a late start", "router_fault", startAt(160)},
		{"a second start", "P2: restarted without", startAt(119, 160)},
	})
}
