package dashboard

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// maxHistoryCount is the number of finished rollovers in a snapshot.
const maxHistoryCount = 100

// Node is what one daemon reported.
type Node struct {
	// Identity has only a Name, the address, for a daemon that has never answered.
	identity.Identity
	// Error is why the report is missing or incomplete.
	Error        string         `json:"error,omitempty"`
	Ready        bool           `json:"ready"`
	CycleSeconds float64        `json:"cycle_seconds,omitempty"`
	Alarms       []daemon.Alarm `json:"alarms,omitempty"`
	// Router, Peers and EstablishedCount come from a router, and Keys and History from a member's active CA.
	Router           *api.RouterStatus    `json:"router,omitempty"`
	Peers            []api.Peer           `json:"-"`
	EstablishedCount int                  `json:"established_count,omitempty"`
	Keys             []api.RolloverStatus `json:"keys,omitzero"`
	History          []api.Rollover       `json:"-"`
}

type snapshot struct {
	Time     time.Time `json:"time"`
	Nodes    []Node    `json:"nodes"`
	Topology topology  `json:"topology"`
	// History holds the latest finished rollovers of all networks, the latest first.
	History []api.Rollover `json:"history"`
	Ledger  LedgerReport   `json:"ledger"`
}

func buildSnapshot(nodes []Node, ledgerReport LedgerReport) *snapshot {
	var rollovers []api.Rollover
	for _, node := range nodes {
		rollovers = append(rollovers, node.History...)
	}
	rollovers = sortFinishedRollovers(rollovers)
	return &snapshot{time.Now(), nodes, buildTopology(nodes), rollovers[:min(len(rollovers), maxHistoryCount)], ledgerReport}
}

// sortFinishedRollovers returns the finished ones among rollovers, the latest first.
func sortFinishedRollovers(rollovers []api.Rollover) []api.Rollover {
	finished := slices.DeleteFunc(append([]api.Rollover{}, rollovers...), func(r api.Rollover) bool { return !r.IsFinished() })
	slices.SortStableFunc(finished, func(first, second api.Rollover) int { return second.StartedAt.Compare(first.StartedAt) })
	return finished
}

// Source supplies the dashboard's data.
type Source interface {
	// CollectNodes returns one Node per daemon, reachable or not, within about a second.
	CollectNodes(ctx context.Context) []Node
	// CollectLedger returns the ledger's report within about a second.
	CollectLedger(ctx context.Context) LedgerReport
	// FetchRoutes returns the routes of one router to a prefix or an address.
	FetchRoutes(ctx context.Context, router, prefixOrAddress string) (api.RouteDetail, error)
	// FetchRollovers returns every rollover of one router.
	FetchRollovers(ctx context.Context, router string) ([]api.Rollover, error)
	// DescribeKey finds a key by the first digits of its SKI.
	DescribeKey(ctx context.Context, text string) (*fleet.KeyDetail, error)
}
