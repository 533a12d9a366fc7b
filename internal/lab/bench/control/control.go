// Package control owns "pathseal bench control": it measures the repository, the federation's caches and a sample
// of the members' daemons under the load of a whole federation of lightweight nodes.
package control

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

// The phases that Options.Skipped can name.
const (
	phaseAllKeys  = "all-keys"
	phaseOrder    = "order"
	phaseRestarts = "restarts"
)

// Options selects the workload.
type Options struct {
	Seed uint64
	// Scale is that of the continental preset.
	Scale        float64
	HistoryYears int
	IdleDuration time.Duration
	// RolloverCount rollovers of each kind run in turn. It must be positive.
	RolloverCount int
	// Skipped may list "all-keys", "order" and "restarts".
	Skipped []string
	// ProfileDirectory, if set, gets CPU and heap profiles.
	ProfileDirectory string
	// HostedCAs makes every network a member with one router, which signs and dials its hosted CA.
	HostedCAs bool
	// Force skips the memory check.
	Force bool
}

// Result holds the measurements.
type Result struct {
	// Passed means that every router confirmed every rollover.
	Passed           bool    `json:"passed"`
	Seed             uint64  `json:"seed"`
	Scale            float64 `json:"scale"`
	MemberCount      int     `json:"member_count"`
	RouterCount      int     `json:"router_count"`
	LedgerEntryCount int     `json:"ledger_entry_count"`

	// Idle is the cost of one second without a request.
	Idle      Costs     `json:"idle"`
	Scheduled Rollovers `json:"scheduled"`
	Emergency Rollovers `json:"emergency"`
	// AllKeys is a scheduled rollover of every key at once.
	AllKeys Rollovers `json:"all_keys,omitzero"`
	// Order is a federation-wide emergency. Its IncompleteCount counts the keys that were revoked only at the deadline.
	Order Rollovers `json:"order,omitzero"`
	// Footprints is taken after Emergency.
	Footprints map[Group]Footprint `json:"footprints"`
	Restarts   Restarts            `json:"restarts,omitzero"`
	Hosting    *Hosting            `json:"hosting,omitempty"`
}

// Rollovers describes the rollovers of one kind.
type Rollovers struct {
	// MedianSeconds and MaxSeconds last from the request until every router has purged the key.
	MedianSeconds float64 `json:"median_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	// Costs is the mean for one rollover, less the idle load.
	Costs Costs `json:"costs"`
	// IncompleteCount counts those whose drain or purge ended without every router's confirmation.
	IncompleteCount int `json:"incomplete_count"`
	// TermCount counts the Raft terms that began meanwhile.
	TermCount uint64 `json:"term_count"`
}

// Restarts describes the restart of one replica, of all caches, and of every node.
type Restarts struct {
	// ReplicaSeconds lasts until a killed follower serves again. ReplicaRSSBytes is read then.
	ReplicaSeconds  float64 `json:"replica_seconds"`
	ReplicaRSSBytes int64   `json:"replica_rss_bytes"`
	// FullDownloadBytes is what the replicas send for a cache with an empty data directory, and
	// CacheBytes what they send for each cache when all restart on their own.
	FullDownloadBytes float64 `json:"full_download_bytes"`
	CacheBytes        float64 `json:"cache_bytes"`
	CachesSeconds     float64 `json:"caches_seconds"`
	// The remaining fields describe a simultaneous start of all nodes, until convergence.
	AllSeconds     float64 `json:"all_seconds"`
	TermCount      uint64  `json:"term_count"`
	MaxSocketCount int     `json:"max_socket_count"`
}

type benchmark struct {
	inventory *inventory.Inventory
	client    *supervisor.Client
	options   Options
	reporter  *progress.Reporter
	result    *Result
	// pids holds the process ID of each ordinary node.
	pids map[*inventory.Node]int
}

// Run measures a temporary lab with the default timers. Its processes have exited when it returns.
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (*Result, error) {
	for _, name := range options.Skipped {
		if name != phaseAllKeys && name != phaseOrder && name != phaseRestarts {
			return nil, config.InputErrorf("--skip %q is invalid: expected %s, %s or %s", name, phaseAllKeys, phaseOrder, phaseRestarts)
		}
	}
	b := &benchmark{options: options, reporter: reporter, result: &Result{Seed: options.Seed, Scale: options.Scale}}
	initOptions := lab.InitOptions{
		// Each network needs a prefix for its certificate, and 10,000 gives one to each of the largest preset.
		TopologyOptions: lab.TopologyOptions{Preset: "continental", Scale: &options.Scale, Seed: options.Seed, PrefixCount: 10_000},
		Cycle:           daemon.DefaultCycle, Push: true, ROAs: new(false), Lightweight: true,
		HostedCAs: options.HostedCAs, StandbyCAs: options.HostedCAs, DialCAs: options.HostedCAs, AllSigning: options.HostedCAs,
	}
	upOptions := lab.UpOptions{Force: options.Force, Prepare: func(m *inventory.Inventory) (err error) {
		if options.HistoryYears > 0 {
			reporter.Printf("Generating %d years of history", options.HistoryYears)
			b.result.LedgerEntryCount, err = installHistory(m, options.HistoryYears)
		}
		return err
	}}
	err := lab.RunTemporary(ctx, initOptions, upOptions, reporter, func(m *inventory.Inventory) error {
		b.inventory, b.client = m, supervisor.NewClient(m)
		return b.runPhases(ctx)
	})
	return b.result, err
}

func (b *benchmark) runPhases(ctx context.Context) (err error) {
	m, result := b.inventory, b.result
	result.MemberCount, result.RouterCount = len(m.Networks), len(m.ListNodes(identity.RoleRouter))
	if err := b.waitForConvergence(ctx); err != nil {
		return err
	}
	if b.options.HostedCAs {
		clock.Sleep(ctx, connectionIdleDuration)
	}
	if result.Idle, err = b.measureIdleCosts(ctx); err != nil {
		return err
	}
	if result.Scheduled, err = b.measureRollovers(ctx, "scheduled", b.drawRouters(0), false); err != nil {
		return err
	}
	if result.Emergency, err = b.measureRollovers(ctx, "emergency", b.drawRouters(1), true); err != nil {
		return err
	}
	if result.Footprints, err = b.readFootprints(ctx); err != nil {
		return err
	}
	if b.options.HostedCAs {
		if err := b.measureHosting(ctx); err != nil {
			return err
		}
	} else if !slices.Contains(b.options.Skipped, phaseRestarts) {
		if err := b.measureRestarts(ctx); err != nil {
			return err
		}
	}
	if !slices.Contains(b.options.Skipped, phaseAllKeys) {
		result.AllKeys, err = b.measureRollovers(ctx, "all_keys", [][]*inventory.Node{m.ListNodes(identity.RoleRouter)}, false)
	}
	if err == nil && !slices.Contains(b.options.Skipped, phaseOrder) {
		result.Order, err = b.measureOrder(ctx)
	}
	result.Passed = result.Scheduled.IncompleteCount+result.Emergency.IncompleteCount+result.AllKeys.IncompleteCount+
		result.Order.IncompleteCount == 0
	return err
}

// waitForConvergence also updates b.pids.
func (b *benchmark) waitForConvergence(ctx context.Context) error {
	status, err := b.client.WaitUntil(ctx, supervisor.WaitOptions{
		ListUnmetConditions: supervisor.Status.ListUnmetConditions, StallTimeout: lab.DefaultStallTimeout,
	})
	b.pids = map[*inventory.Node]int{}
	for index, node := range b.inventory.Nodes {
		if status[index].PID != 0 {
			b.pids[node] = status[index].PID
		}
	}
	return err
}

func (b *benchmark) getProfileOptions(duration time.Duration) storm.ProfileOptions {
	return storm.ProfileOptions{Directory: b.options.ProfileDirectory, Seconds: max(int(duration.Seconds()), 1)}
}
