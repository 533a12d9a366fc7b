package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/health"
)

func TestSnapshotOmitsTheOutdatedKeysOfACutOffCA(t *testing.T) {
	createCA := func(leaseCounter uint64, leaseError string) Node {
		return Node{
			Report: health.Report{Identity: identity.Identity{ASN: 64500, Role: identity.RoleCA}},
			Lease:  api.LeaseStatus{State: api.LeaseActive, LeaseID: api.LeaseID{Counter: leaseCounter}, Error: leaseError},
			Keys:   []api.RolloverStatus{{Router: "a"}, {Router: "b"}},
		}
	}
	nodes := buildSnapshot([]Node{createCA(2, ""), createCA(1, "timeout")}, health.LedgerReport{}).Nodes
	require.Len(t, nodes[0].Keys, 2)
	require.Empty(t, nodes[1].Keys)

	report := health.LedgerReport{Keys: []health.KeyStatus{
		{Member: 64500, RolloverStatus: api.RolloverStatus{Router: "a", Quarantined: true}},
		{Member: 64500, RolloverStatus: api.RolloverStatus{Router: "b"}},
	}}
	require.Equal(t, []api.RolloverStatus{{Router: "b"}}, buildSnapshot([]Node{createCA(1, "timeout")}, report).Nodes[0].Keys)
}

func TestStaleViewOlderThanACompromiseHasMissedARevocation(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		cause    ledger.Cause
		view     api.ViewStatus
		expected bool
	}{
		{ledger.CauseFederation, api.ViewStatus{State: "stale", AgeSeconds: 70}, true},
		{ledger.CauseEmergency, api.ViewStatus{State: "stale", AgeSeconds: 70}, true},
		{ledger.CauseScheduled, api.ViewStatus{State: "stale", AgeSeconds: 70}, false},
		{ledger.CauseFederation, api.ViewStatus{State: "stale", AgeSeconds: 50}, false},
		{ledger.CauseFederation, api.ViewStatus{State: "fresh", AgeSeconds: 70}, false},
	} {
		key := ledger.Key{Cause: test.cause, Revocation: ledger.Decision{Position: 1, At: now.Add(-time.Minute)}}
		node := Node{QueriedAt: now, Router: &api.RouterStatus{BGPsec: true, View: test.view}}
		result := buildSnapshot([]Node{node}, health.NewLedgerReport(ledger.Summary{Keys: []ledger.Key{key}}))
		require.Equal(t, test.expected, result.Nodes[0].HasMissedRevocation, "%+v", test)
	}
}
