package checker

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
)

var (
	testPrefix  = netip.MustParsePrefix("192.0.2.0/24")
	otherPrefix = netip.MustParsePrefix("198.51.100.0/24")
)

func makeTime(second int) time.Time { return time.Date(2027, 1, 1, 0, 0, second, 0, time.UTC) }

// newTestInventory returns the chain r1 - r2 - r3 - r4, in which router N is in AS N
// and each network is a customer of the next. Only r4 is legacy. A cycle is 100 s.
func newTestInventory() *inventory.Inventory {
	m := &inventory.Inventory{
		Cycle: config.Duration(100 * time.Second), HoldTime: config.Duration(30 * time.Second), SampleOneIn: 1, PrefixCount: 1,
	}
	for asn := uint32(1); asn <= 4; asn++ {
		name := fmt.Sprint("r", asn)
		m.Nodes = append(m.Nodes, &inventory.Node{
			ID: "router:" + name, Role: identity.RoleRouter, Name: name, ASN: asn, Signing: asn < 4,
			Caches: []string{fmt.Sprint("cache:", asn), "cache:backup-0"},
		})
		m.Nodes = append(m.Nodes, &inventory.Node{ID: fmt.Sprint("cache:", asn), Role: identity.RoleCache, ASN: asn})
		if asn > 1 {
			m.Relationships = append(m.Relationships, inventory.Relationship{A: asn, B: asn - 1})
			m.Links = append(m.Links, inventory.Link{RouterA: name, RouterB: fmt.Sprint("r", asn-1)})
			m.Nodes = append(m.Nodes, &inventory.Node{ID: fmt.Sprint("replica:", asn-2), Role: identity.RoleRepo})
		}
	}
	m.Nodes = append(m.Nodes, &inventory.Node{ID: "ca:2", Role: identity.RoleCA, ASN: 2},
		&inventory.Node{ID: "cache:backup-0", Role: identity.RoleCache})
	return m
}

type testKey struct {
	transition.ViewKey
	privateKey *ecdsa.PrivateKey
}

// testLab builds a history. Times are in seconds, and records go to r3 unless a router is named.
type testLab struct {
	lastChanges Bursts
	inventory   *inventory.Inventory
	evidence    Evidence
	logs        map[string][]transition.Record
	position    model.Position
	// originKey belongs to r1; r2 rolls from oldKey to newKey.
	originKey, oldKey, newKey, ownKey *testKey
	// cutOffAt is when a router's views stop being renewed, and endAt when the logs end.
	cutOffAt     map[string]int
	endAt        int
	otherOrigins []uint32
	// routerWithoutPacked names the router whose dump does not offer the packed format.
	routerWithoutPacked string
	// routesPerHost extends the time allowances to those of a larger lab.
	routesPerHost int
}

// newTestLab returns a converged lab in which a scheduled rollover of r2 starts at second 100.
func newTestLab() *testLab {
	l := &testLab{
		inventory: newTestInventory(), logs: map[string][]transition.Record{},
		position: model.Position{Epoch: 1}, cutOffAt: map[string]int{}, endAt: 1000,
	}
	l.originKey, l.oldKey, l.ownKey = l.publishKey(0, 1), l.publishKey(0, 2), l.publishKey(0, 3)
	l.addEvent(0, transition.KindStart, transition.Event{})
	l.addView(1, []*testKey{l.originKey, l.oldKey, l.ownKey})
	for _, name := range []string{"r1", "r2"} {
		l.logs[name] = append(slices.Clone(l.logs["r3"]), transition.Record{Kind: transition.KindRecordAll, Time: makeTime(2)})
	}
	l.addEvent(1, transition.KindSigningKey, transition.Event{Key: l.ownKey.KeyID})
	l.addEvent(1, transition.KindSession, transition.Event{Peer: "r2", Established: true, BGPsec: true})
	l.addEvent(1, transition.KindSession, transition.Event{Peer: "r4", Established: true})
	l.addRoute(1, l.signRoute(l.oldKey, l.originKey))
	l.addEvent(2, transition.KindRecordAll, transition.Event{})
	l.addKeyEvent(100, api.EventRolloverStarted, l.oldKey).Rollover = &api.Rollover{
		ID: "a", Router: "r2", OldSKI: l.oldKey.SKI, StartedAt: makeTime(100),
	}
	l.newKey = l.publishKey(100, 2)
	return l
}

func (l *testLab) addKeyEvent(second int, eventType string, key *testKey) *api.KeyEvent {
	l.evidence.KeyEvents = append(l.evidence.KeyEvents, api.KeyEvent{
		Time: makeTime(second), Type: eventType, Router: fmt.Sprint("r", key.ASN),
		KeyID: key.KeyID, PublicKey: key.PublicKey, CertificateSerial: fmt.Sprintf("%x", key.SKI[0]), Position: l.position,
	})
	return &l.evidence.KeyEvents[len(l.evidence.KeyEvents)-1]
}

func newTestKey(asn uint32, number byte) *testKey {
	privateKey := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return &testKey{
		transition.ViewKey{KeyID: model.KeyID{ASN: asn, SKI: model.SKI{number, 19: 1}}, PublicKey: testutil.Must(privateKey.PublicKey.Bytes())},
		privateKey,
	}
}

func (l *testLab) publishKey(second int, asn uint32) *testKey {
	l.position.Serial++
	key := newTestKey(asn, byte(l.position.Serial))
	l.addKeyEvent(second, api.EventPublicationAcknowledged, key)
	return key
}

func (l *testLab) revokeKey(second int, key *testKey) *api.KeyEvent {
	l.position.Serial++
	return l.addKeyEvent(second, api.EventRevocationAcknowledged, key)
}

func (l *testLab) addEvent(second int, kind transition.Kind, event transition.Event) *transition.Event {
	l.logs["r3"] = append(l.logs["r3"], transition.Record{Kind: kind, Time: makeTime(second), Event: event})
	return &l.logs["r3"][len(l.logs["r3"])-1].Event
}

func (l *testLab) addView(second int, added []*testKey, removed ...*testKey) *transition.Event {
	view := transition.Event{Position: l.position, Attested: true, Fresh: true, ReadAt: makeTime(second)}
	for _, key := range added {
		view.AddedKeys = append(view.AddedKeys, key.ViewKey)
	}
	for _, key := range removed {
		view.RemovedKeys = append(view.RemovedKeys, key.KeyID)
	}
	return l.addEvent(second, transition.KindView, view)
}

func (l *testLab) stageNewKey() { l.addView(101, []*testKey{l.newKey}) }

func (l *testLab) addRoute(second int, route transition.Route) {
	l.logs["r3"] = append(l.logs["r3"], transition.Record{Kind: transition.KindRoute, Time: makeTime(second), Route: route})
}

func (l *testLab) addBest(second int, state model.RouteState) {
	l.logs["r3"] = append(l.logs["r3"], transition.Record{
		Kind: transition.KindBest, Time: makeTime(second), Route: transition.Route{Prefix: testPrefix, State: state},
	})
}

// dropRoute records that r3's only route, signed by r2 with key, became unusable.
func (l *testLab) dropRoute(second int, key *testKey, state model.RouteState, cause transition.Cause) {
	route := l.signRoute(key, l.originKey)
	route.State = state
	route.Cause = cause
	route.Usable = false
	route.SignaturesOnly = false
	l.addRoute(second, route)
	l.addBest(second, model.RouteAbsent)
}

// addChange records route at router, and that it changed the best route.
func (l *testLab) addChange(router string, second int, route transition.Route) {
	for _, kind := range []transition.Kind{transition.KindRoute, transition.KindBest} {
		l.logs[router] = append(l.logs[router], transition.Record{Kind: kind, Time: makeTime(second), Route: route})
	}
}

func newWithdrawal(prefix netip.Prefix, peer string, cause transition.Cause) transition.Route {
	return transition.Route{Prefix: prefix, Peer: peer, Cause: cause, PreviousState: model.RouteValid, WasUsable: true}
}

func (l *testLab) addRequest(second int, node, path string) *inventory.RequestRecord {
	l.evidence.Requests = append(l.evidence.Requests, inventory.RequestRecord{Time: makeTime(second), Node: node, Path: path})
	return &l.evidence.Requests[len(l.evidence.Requests)-1]
}

func (l *testLab) requestWithdrawal(second int, prefix netip.Prefix) {
	l.addRequest(second, "router:r1", api.PathOriginate).Originations = []api.Origination{{Prefix: prefix, Withdraw: true}}
}

// withdrawAtOrigin records a request to r1, and its effect at r1 and r2.
func (l *testLab) withdrawAtOrigin(second int, prefix netip.Prefix) {
	l.requestWithdrawal(second, prefix)
	l.addChange("r1", second, newWithdrawal(prefix, "", transition.CauseLocal))
	l.addChange("r2", second, newWithdrawal(prefix, "r1", transition.CauseUpdate))
}

// signRoute returns a valid re-sign from r2 to r3. The last of keys is the origin's.
func (l *testLab) signRoute(keys ...*testKey) transition.Route {
	route := transition.Route{
		Prefix: testPrefix, Peer: "r2", PreviousState: model.RouteValid, State: model.RouteValid,
		SignaturesOnly: true, WasUsable: true, Usable: true, Signatures: make([][64]byte, len(keys)),
	}
	targets := []uint32{3}
	for _, key := range keys {
		route.Hops = append(route.Hops, transition.Hop{ASN: key.ASN, PCount: 1, SKI: key.SKI})
		targets = append(targets, key.ASN)
	}
	for index, key := range slices.Backward(keys) {
		digest := computeDigest(targets[index], route.Hops[index:], route.Signatures[index:], route.Prefix)
		r, s, err := ecdsa.Sign(rand.Reader, key.privateKey, digest[:])
		testutil.Must(r, err).FillBytes(route.Signatures[index][:32])
		s.FillBytes(route.Signatures[index][32:])
	}
	return route
}

func (l *testLab) addFault(start, end int, record inventory.FaultRecord) {
	record.ID = fmt.Sprint(len(l.evidence.Faults))
	record.Time = makeTime(start)
	record.Phase = inventory.FaultStart
	l.evidence.Faults = append(l.evidence.Faults, record)
	if end <= l.endAt {
		record.Time = makeTime(end)
		record.Phase = inventory.FaultEnd
		l.evidence.Faults = append(l.evidence.Faults, record)
	}
}

func (l *testLab) addPartition(start, end int, scope string, nodes ...string) {
	l.addFault(start, end, inventory.FaultRecord{Type: faultPartition, Scope: scope, Nodes: nodes})
}

// renewViews returns the router's log in order, with its view renewed every 50 s until it is cut off.
func (l *testLab) renewViews(router string) []transition.Record {
	records := slices.Clone(l.logs[router])
	for second := 50; second < l.endAt && (l.cutOffAt[router] == 0 || second <= l.cutOffAt[router]); second += 50 {
		records = append(records, transition.Record{
			Kind: transition.KindView, Time: makeTime(second), Event: transition.Event{Fresh: true, ReadAt: makeTime(second)},
		})
	}
	slices.SortStableFunc(records, func(a, b transition.Record) int { return a.Time.Compare(b.Time) })
	var position model.Position
	for index := range records {
		if event := &records[index].Event; event.Attested {
			position = event.Position
		} else {
			event.Position = position
		}
	}
	return records
}

// cutOffRouter stops r3's views at second, a multiple of 50, and flags the view stale on time.
func (l *testLab) cutOffRouter(second int) {
	l.cutOffAt["r3"] = second
	l.addEvent(second+200, transition.KindView, transition.Event{ReadAt: makeTime(second)})
}

// buildHistory configures testPrefix at r1, and otherPrefix at the networks in otherOrigins.
func (l *testLab) buildHistory() *History {
	fabric := NewFabric(l.inventory)
	fabric.settleTime += time.Duration(l.routesPerHost) * settleTimePerRoute
	fabric.processingTime += time.Duration(l.routesPerHost) * processingPerRoute
	prefixes := map[uint32][]netip.Prefix{1: {testPrefix}}
	for _, asn := range l.otherOrigins {
		prefixes[asn] = append(prefixes[asn], otherPrefix)
	}
	return NewHistory(fabric, NewOrigins(fabric, prefixes), []*Evidence{&l.evidence})
}

// traceCauses encodes the activities and traces each partition by itself, as an audit does. It sets l.lastChanges.
func (l *testLab) traceCauses(history *History) Activities {
	scanned, decoded := Activities{}, Activities{}
	partitions := make([]map[string]Bursts, history.CountPartitions())
	for index := range partitions {
		partitions[index] = map[string]Bursts{}
	}
	for name, router := range history.routers {
		scanner := NewScanner(history, router)
		for _, record := range l.renewViews(name) {
			scanner.AddRecord(&record)
		}
		scanned[name] = scanner.FinishScan(makeTime(l.endAt))
		for index, bursts := range scanned[name].Changes.IteratePartitions {
			partitions[index][name] = testutil.Must(Bursts(nil).AppendDecoded(bursts.Encode()))
		}
	}
	tracer := NewTracer(history, testutil.Must(decoded, json.Unmarshal(testutil.Must(json.Marshal(scanned)), &decoded)))
	for index, changes := range partitions {
		for name, bursts := range tracer.TracePartition(index, changes) {
			activity := decoded[name]
			activity.Changes = append(activity.Changes, bursts...)
			decoded[name] = activity
		}
	}
	l.lastChanges = tracer.LastChanges
	return decoded
}

func (l *testLab) evaluateLog() *Findings {
	history := l.buildHistory()
	activities := l.traceCauses(history)
	routerChecker := NewRouterChecker(history, activities, history.routers["r3"], NewVerifier(1))
	for _, record := range l.renewViews("r3") {
		routerChecker.AddRecord(&record)
	}
	findings := routerChecker.FinishLog(makeTime(l.endAt))
	findings.Merge(EvaluateCAs(history, activities, makeTime(l.endAt)))
	return findings
}

// expectVerdict checks findings against expected: "" for nothing at all, a Reason
// for an exemption without a violation, or "PN: text" for a violation whose cause contains text.
func expectVerdict(t *testing.T, findings *Findings, expected string) {
	t.Helper()
	promise, text, isViolation := strings.Cut(expected, ": ")
	var reasons []string
	for reason := range ReasonCount {
		if findings.Exemptions[reason].Count > 0 {
			reasons = append(reasons, reason.String())
		}
	}
	matches := len(findings.Violations) == 0 && (slices.Contains(reasons, expected) || expected == "" && len(reasons) == 0)
	if isViolation {
		matches = slices.ContainsFunc(findings.Violations, func(v Violation) bool {
			return v.Promise.String() == promise && strings.Contains(v.Cause, text) && v.Router != "" && !v.Time.IsZero()
		})
	}
	if !matches {
		t.Errorf("expected %q; violations %v, exemptions %v", expected, findings.Violations, reasons)
	}
}

type logCase struct {
	name, expected string
	buildHistory   func(*testLab)
}

func runLogCases(t *testing.T, cases []logCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			lab := newTestLab()
			c.buildHistory(lab)
			expectVerdict(t, lab.evaluateLog(), c.expected)
		})
	}
}
