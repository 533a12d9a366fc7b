package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// testTables holds each router's only route.
type testTables map[string]*transition.Route

func (l *testLab) newTables() testTables {
	signed := l.signRoute(l.oldKey, l.originKey)
	return testTables{
		"r1": {Prefix: testPrefix, State: model.RouteLocal},
		"r2": {Prefix: testPrefix, State: model.RouteValid, Peer: "r1", Hops: signed.Hops[1:]},
		"r3": &signed,
		"r4": {Prefix: testPrefix, State: model.RouteUnsigned, Peer: "r3", Hops: []transition.Hop{{ASN: 3}, {ASN: 2}, {ASN: 2}, {ASN: 1}}},
	}
}

func (l *testLab) announceAtOrigin(second int) {
	route := transition.Route{Prefix: testPrefix, State: model.RouteLocal, Cause: transition.CauseLocal, Usable: true}
	l.logs["r1"] = append(l.logs["r1"], transition.Record{Kind: transition.KindRoute, Time: makeTime(second), Route: route})
}

// evaluateTables evaluates dumps taken at second 500.
func (l *testLab) evaluateTables(routes testTables) *Findings {
	history := l.buildHistory()
	now := makeTime(500)
	activities := l.traceCauses(history)
	findings := &Findings{}
	var tables []*Table
	for name, router := range history.routers {
		if history.IsImpaired(router, now) {
			continue
		}
		records := []transition.Record{
			{Kind: transition.KindView, Event: *l.addView(500, []*testKey{l.originKey, l.oldKey})},
			{Kind: transition.KindSigningKey, Event: transition.Event{Key: l.ownKey.KeyID}},
			{Kind: transition.KindStart, Event: transition.Event{Packed: name != l.routerWithoutPacked}},
		}
		if l.cutOffAt[name] != 0 {
			records[0].Event.Position.Serial--
		}
		for _, peer := range history.peers[name] {
			records = append(records, transition.Record{
				Kind: transition.KindSession, Event: transition.Event{Peer: peer.Name, Established: true, BGPsec: peer.Signing && router.Signing},
			})
		}
		if route := routes[name]; route != nil {
			records = append(records, transition.Record{Kind: transition.KindRoute, Route: *route},
				transition.Record{Kind: transition.KindBest, Route: *route})
		}
		if route, isListed := routes[name]; route != nil || !isListed { // A nil entry stands for a truncated dump.
			records = append(records, transition.Record{Kind: transition.KindEnd})
		}
		tableChecker := NewTableChecker(history, NewExpectation(history, activities, now), router, NewVerifier(1))
		for _, record := range records {
			record.Time = now
			tableChecker.AddRecord(&record)
		}
		part, table := tableChecker.FinishDump(nil)
		findings.Merge(part)
		tables = append(tables, table)
	}
	findings.Merge(EvaluateTables(history, activities, l.lastChanges, tables, Interval{now, now}))
	return findings
}

func TestTables(t *testing.T) {
	for _, c := range []struct {
		name, expected string
		changeTables   func(*testLab, testTables)
	}{
		{"converged", "", func(*testLab, testTables) {}},
		{"legacy router lacks the prefix", "P5: valley-free path", func(_ *testLab, routes testTables) { delete(routes, "r4") }},
		{"one peering on the path", "P5: valley-free path", func(l *testLab, routes testTables) {
			l.inventory.Relationships[2].Peering = true
			delete(routes, "r4")
		}},
		{"two peerings on the path", "", func(l *testLab, routes testTables) {
			l.inventory.Relationships[1].Peering, l.inventory.Relationships[2].Peering = true, true
			delete(routes, "r4")
		}},
		{"transit router is down", "", func(l *testLab, routes testTables) {
			l.addFault(100, 2000, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"router:r3"}})
			delete(routes, "r4")
		}},
		{"transit router has just returned", "still_converging", func(l *testLab, routes testTables) {
			l.addPartition(100, 499, scopeAll, "router:r3")
			delete(routes, "r4")
		}},
		{"transit router returned long ago", "P5: valley-free path", func(l *testLab, routes testTables) {
			l.addPartition(100, 400, scopeAll, "router:r3")
			delete(routes, "r4")
		}},
		{"a cut-off router has the route unsigned", "router_cut_off", func(l *testLab, routes testTables) {
			l.cutOffAt["r3"] = 50
			l.addPartition(50, 2000, scopeView, "router:r3")
			routes["r3"].State = model.RouteUnsigned
		}},
		{"a cut-off router lacks the route", "P5: valley-free path", func(l *testLab, routes testTables) {
			l.cutOffAt["r3"] = 50
			l.addPartition(50, 2000, scopeView, "router:r3")
			delete(routes, "r3")
			delete(routes, "r4")
		}},
		{"a view is behind without a fault", "P5: valley-free path", func(l *testLab, routes testTables) {
			l.cutOffAt["r3"] = 50
			delete(routes, "r3")
			delete(routes, "r4")
		}},
		{"withdrawn everywhere", "", func(l *testLab, routes testTables) { l.withdrawAtOrigin(200, testPrefix); clear(routes) }},
		{"withdrawal during the dumps", "route_churn", func(l *testLab, routes testTables) {
			l.withdrawAtOrigin(500, testPrefix)
			delete(routes, "r1")
		}},
		{"withdrawal in transit", "still_converging", func(l *testLab, routes testTables) {
			l.withdrawAtOrigin(499, testPrefix)
			delete(routes, "r1")
		}},
		{"announced at run time against a ROA", "", func(l *testLab, routes testTables) {
			l.announceAtOrigin(200)
			l.dropRoute(200, l.oldKey, model.RouteOriginInvalid, transition.CauseUpdate)
			clear(routes)
		}},
		{"neighbour holds the route as origin-invalid", "", func(_ *testLab, routes testTables) {
			routes["r4"].State = model.RouteOriginInvalid
		}},
		{"configured origin is rejected", "P5: valley-free path", func(l *testLab, routes testTables) {
			l.dropRoute(200, l.oldKey, model.RouteOriginInvalid, transition.CauseUpdate)
			clear(routes)
		}},
		{"withdrawal lost", "P5: no router originates", func(l *testLab, routes testTables) {
			l.withdrawAtOrigin(200, testPrefix)
			delete(routes, "r1")
		}},
		{"legacy router keeps a dropped route", "P4: no longer selects", func(_ *testLab, routes testTables) { delete(routes, "r3") }},
		{"revoked key in use", "P4: still uses key", func(l *testLab, _ testTables) { l.revokeKey(110, l.oldKey) }},
		{"unsigned route signed onward", "P5: holds it unsigned", func(_ *testLab, routes testTables) {
			routes["r2"].State = model.RouteUnsigned
		}},
		{"lasting downgrade", "P2: holds it signed", func(_ *testLab, routes testTables) { routes["r3"].State = model.RouteUnsigned }},
		{"stored signature corrupted", "P1: does not verify", func(_ *testLab, routes testTables) { routes["r3"].Signatures[0][5] ^= 1 }},
		{"truncated dump", "P5: incomplete", func(_ *testLab, routes testTables) { routes["r4"] = nil }},
	} {
		t.Run(c.name, func(t *testing.T) {
			lab := newTestLab()
			routes := lab.newTables()
			c.changeTables(lab, routes)
			expectVerdict(t, lab.evaluateTables(routes), c.expected)
		})
	}
}

func TestDumpHasNoRetiredRouteAfterTwoCycles(t *testing.T) {
	for second, isPermitted := range map[int]bool{200: true, 500: false} {
		l := newTestLab()
		l.revokeKey(110, l.oldKey)
		history, now := l.buildHistory(), makeTime(second)
		route := l.signRoute(l.oldKey, l.originKey)
		route.State = model.RouteRetired
		c := NewTableChecker(history, NewExpectation(history, l.traceCauses(history), now), history.routers["r3"], NewVerifier(1))
		c.AddRecord(&transition.Record{Kind: transition.KindView, Time: now, Event: *l.addView(second, []*testKey{l.originKey})})
		c.AddRecord(&transition.Record{Kind: transition.KindRoute, Time: now, Route: route})
		assert.Equal(t, isPermitted, len(c.findings.Violations) == 0, "violations: %v", c.findings.Violations)
	}
}
