package dashboard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

const markupName = `<img src=x onerror="document.title='changed'">`

// staticSource serves fixed nodes and one route per prefix.
type staticSource struct {
	Source
	nodes           []Node
	collectionCount int
}

func (s *staticSource) CollectNodes(context.Context) []Node {
	s.collectionCount++
	return s.nodes
}

func (s *staticSource) CollectLedger(context.Context) (report health.LedgerReport) {
	for _, node := range s.nodes {
		for _, key := range node.Keys {
			key.Current = nil
			report.Keys = append(report.Keys, health.KeyStatus{RolloverStatus: key, Member: node.ASN})
		}
	}
	return report
}

func (s *staticSource) FetchRoutes(_ context.Context, _, text string) (RouteReport, error) {
	prefix, err := fleet.ParsePrefix(text)
	detail := api.RouteDetail{Prefix: prefix,
		Routes: []api.Route{{Peer: markupName, State: "invalid", OriginState: "valid", Hops: []api.RouteHop{
			{ASN: 64501, Count: 3, SKI: model.SKI{0xab}, Result: "verified"},
			{ASN: 64502, Count: 1, SKI: model.SKI{0xcd}, Result: "withdrawn-key"},
		}}}}
	return RouteReport{RouteDetail: detail}, err
}

// generateFederation returns 1,700 routers in 420 networks and a CA with 50
// rollovers in flight. Router r1 is stale and overdue, and one is unreachable.
func generateFederation() []Node {
	const networkCount, signingNetworkCount, firstASN, day = 420, 120, 64500, 24 * time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	now := time.Now()
	authority := Node{History: []api.Rollover{}, Report: health.Report{
		Ready:    true,
		Identity: identity.Identity{ASN: firstASN, Role: identity.RoleCA, Name: "ca"},
		Alarms:   []daemon.Alarm{{Code: "key_overdue", Severity: daemon.SeverityWarning, Text: markupName}},
	}}
	nodes := []Node{{Report: health.Report{
		Identity: identity.Identity{ASN: firstASN, Role: identity.RoleRouter, Name: markupName}, Error: "connection refused",
	}}}
	for index := range 1699 {
		network := index % networkCount
		name := fmt.Sprintf("r%d", index)
		status := &api.RouterStatus{ASN: uint32(firstASN + network), BGPsec: network < signingNetworkCount,
			View: api.ViewStatus{State: "fresh", AgeSeconds: 600 * random.Float64()}}
		id := identity.Identity{ASN: uint32(firstASN + network), Role: identity.RoleRouter, Name: name}
		node := Node{Report: health.Report{Identity: id, Ready: true}, CycleSeconds: 600, Router: status}
		if provider := random.IntN(network/3 + 1); index < 600 {
			node.Peers = []api.Peer{{ASN: uint32(firstASN + provider), State: "established", BGPsec: status.BGPsec && network%10 != 5}}
		}
		if index == 1 {
			status.View = api.ViewStatus{State: "stale", AgeSeconds: 1500}
		}
		nodes = append(nodes, node)
		if !status.BGPsec {
			continue
		}
		status.SigningSKI = model.SKI{1, byte(index)}
		key := api.RolloverStatus{ASN: node.ASN, Router: name, ActiveSKI: status.SigningSKI,
			ActivatedAt: now.Add(-time.Duration(index%28) * day)}
		if index == 1 {
			key.Overdue = true
			key.ActivatedAt = now.Add(-32 * day)
		}
		key.DueAt, key.OverdueAt = key.ActivatedAt.Add(25*day), key.ActivatedAt.Add(30*day)
		if index < 50 {
			key.Current = &api.Rollover{ID: name, Phase: api.PhaseDrain, Emergency: index == 49, StartedAt: now,
				Deadline: now.Add(time.Hour), Drain: &api.DrainProgress{RouteCount: 12_000, PeakRouteCount: 48_000, RoutesPerSecond: 9000},
				BlockingRouterCount: 1, BlockingRouters: []api.BlockingRouter{{ASN: firstASN, Router: markupName, Reason: "no report"}}}
		}
		authority.Keys = append(authority.Keys, key)
	}
	return append(nodes, authority)
}

func TestIslandsEndAtLegacyAndFailedSessions(t *testing.T) {
	newRouter := func(asn uint32, signing bool, peers ...api.Peer) Node {
		member := identity.Identity{ASN: min(asn, 3)} // AS3 also holds AS5.
		return Node{Report: health.Report{Identity: member}, Router: &api.RouterStatus{ASN: asn, BGPsec: signing}, Peers: peers}
	}
	actual := buildTopology([]Node{
		newRouter(1, true, api.Peer{ASN: 2, State: "established"}),
		newRouter(2, false, api.Peer{ASN: 3, State: "established"}),
		newRouter(3, true, api.Peer{ASN: 4, State: "established", BGPsec: true}),
		newRouter(3, false, api.Peer{ASN: 4, State: "established"}),
		newRouter(5, true, api.Peer{ASN: 4, State: "idle", BGPsec: true}),
	}).Islands
	if expected := [][]uint32{{3, 4}, {1}, {5}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("islands = %v, expected %v", actual, expected)
	}
}

func TestHandlerIsReadOnlyAndChecksHost(t *testing.T) {
	handler := NewHandler(&staticSource{}, true)
	for _, test := range []struct {
		method, url string
		expected    int
	}{
		{"GET", "http://localhost:8179/", http.StatusOK},
		{"GET", "http://[::1]:8179/api/snapshot", http.StatusOK},
		{"GET", "http://127.0.0.1/api/routes?prefix=x", http.StatusBadRequest},
		{"GET", "http://127.0.0.1/server.go", http.StatusNotFound},
		{"POST", "http://127.0.0.1/api/snapshot", http.StatusMethodNotAllowed},
		{"GET", "http://other.invalid:8179/api/snapshot", http.StatusForbidden},
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(test.method, test.url, nil))
		if recorder.Code != test.expected {
			t.Errorf("%s %s: status %d, expected %d", test.method, test.url, recorder.Code, test.expected)
		}
	}
}

func TestViewersShareSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &staticSource{}
		handler := NewHandler(source, false)
		for range 20 {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/api/snapshot", nil))
			time.Sleep(snapshotLifetime / 10)
		}
		if source.collectionCount != 2 {
			t.Errorf("%d collections in two snapshot lifetimes, expected 2", source.collectionCount)
		}
	})
}
