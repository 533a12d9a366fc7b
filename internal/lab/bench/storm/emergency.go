package storm

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	// rolloverTimeout bounds one measurement. No status is polled meanwhile, because that would load every router.
	rolloverTimeout = 30 * time.Minute
	// profiledKeyCount is the number of top-ranked routers whose networks are profiled.
	profiledKeyCount = 3
)

// EmergencyOptions selects the workload of RunEmergency.
type EmergencyOptions struct {
	// Fresh skips the ageing of the tables.
	Fresh bool
	// WorstOnly skips everything but the emergency on the worst key.
	WorstOnly bool
	Profile   ProfileOptions
}

// EmergencyResult holds the measurements of RunEmergency.
type EmergencyResult struct {
	// Passed is the verdict of the audit.
	Passed bool `json:"passed"`
	// Worst and Minor are emergencies on the keys with the most and the fewest dependent routes, each alone.
	Worst Measurement `json:"worst"`
	Minor Measurement `json:"minor,omitzero"`
	// AllKeys is a scheduled rollover of every other key at once, and Meanwhile an emergency on the minor key during it.
	AllKeys   Measurement   `json:"all_keys,omitzero"`
	Meanwhile Measurement   `json:"meanwhile,omitzero"`
	KeyCount  int           `json:"key_count"`
	Tables    Tables        `json:"tables"`
	Audit     *audit.Report `json:"audit"`
}

// Measurement covers rollovers that start together.
type Measurement struct {
	// Seconds lasts from the first request until the last CA has answered that every router has purged the key.
	Seconds float64 `json:"seconds"`
	// CPUSeconds is indexed by role.
	CPUSeconds map[identity.Role]float64 `json:"cpu_seconds,omitempty"`
	// IncompleteCount counts the rollovers whose drain or purge ended without every router's confirmation.
	IncompleteCount int `json:"incomplete_count"`
	// Slowest is the rollover that took longest, with the time of each phase.
	Slowest api.Rollover `json:"slowest"`
}

// RunEmergency times emergencies and the rollover of all keys on a started lab.
func RunEmergency(
	ctx context.Context, m *inventory.Inventory, options EmergencyOptions, reporter *progress.Reporter,
) (*EmergencyResult, error) {
	if err := supervisor.NewClient(m).CheckRunning(ctx); err != nil {
		return nil, err
	}
	tables, err := PrepareTables(ctx, m, options.Fresh, m.Seed, reporter)
	if err != nil {
		return nil, err
	}
	ranks, err := lab.RankKeys(ctx, m)
	if err != nil {
		return nil, err
	}
	if len(ranks) < 2 {
		return nil, errors.New("the lab has fewer than two signing routers")
	}
	result := &EmergencyResult{KeyCount: len(ranks), Tables: tables}
	reporter.Printf("Emergency on the worst key, that of %s", ranks[0].Router)
	err = measureCPU(ctx, m, &result.Worst, func(ctx context.Context) error {
		return options.Profile.ProfileCall(ctx, m, listProfiledNodes(m, ranks), "worst", func() error {
			return TimeRollovers(ctx, m, ranks[:1], true, &result.Worst, nil)
		})
	})
	if err == nil && !options.WorstOnly {
		err = measureAllKeys(ctx, m, options, ranks, result, reporter)
	}
	if err == nil {
		result.Audit, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
	}
	result.Passed = err == nil && result.Audit.Passed
	return result, err
}

func measureAllKeys(
	ctx context.Context, m *inventory.Inventory, options EmergencyOptions, ranks []lab.KeyRank, result *EmergencyResult,
	reporter *progress.Reporter,
) error {
	others, minor := ranks[:len(ranks)-1], ranks[len(ranks)-1:]
	reporter.Printf("Emergency on a minor key, that of %s", minor[0].Router)
	err := measureCPU(ctx, m, &result.Minor, func(ctx context.Context) error {
		return TimeRollovers(ctx, m, minor, true, &result.Minor, nil)
	})
	if err != nil {
		return err
	}
	// The worst key's rollover has merged the attestations of most routes.
	if _, err := PrepareTables(ctx, m, options.Fresh, m.Seed, reporter); err != nil {
		return err
	}
	reporter.Printf("Rolling the %d other keys, with an emergency on %s meanwhile", len(others), minor[0].Router)
	return measureCPU(ctx, m, &result.AllKeys, func(ctx context.Context) error {
		return options.Profile.ProfileCall(ctx, m, listProfiledNodes(m, ranks), "all_keys", func() error {
			return TimeRollovers(ctx, m, others, false, &result.AllKeys, func() error {
				return TimeRollovers(ctx, m, minor, true, &result.Meanwhile, nil)
			})
		})
	})
}

// listProfiledNodes returns the replicas and the nodes of the networks of the top-ranked, the median and the last router.
func listProfiledNodes(m *inventory.Inventory, ranks []lab.KeyRank) []*inventory.Node {
	ranks = append([]lab.KeyRank{ranks[len(ranks)/2], ranks[len(ranks)-1]}, ranks[:min(len(ranks), profiledKeyCount)]...)
	return m.FilterNodes(func(node *inventory.Node) bool {
		return node.Role == identity.RoleRepo || slices.ContainsFunc(ranks, func(rank lab.KeyRank) bool { return rank.ASN == node.ASN })
	})
}

// measureCPU calls run on the converged lab, and records the CPU time of all nodes meanwhile.
func measureCPU(ctx context.Context, m *inventory.Inventory, result *Measurement, run func(context.Context) error) error {
	client := supervisor.NewClient(m)
	before, err := client.WaitForConvergence(ctx)
	if err != nil {
		return err
	}
	runContext, cancel := context.WithTimeout(ctx, rolloverTimeout)
	defer cancel()
	if err := run(runContext); err != nil {
		return err
	}
	after := client.GetStatus(ctx)
	result.CPUSeconds = map[identity.Role]float64{}
	for index, node := range m.Nodes {
		result.CPUSeconds[node.Role] += after[index].CPUSeconds - before[index].CPUSeconds
	}
	return after.CheckExits()
}

// TimeRollovers rolls the keys of ranks at once. Unless it is nil, runMeanwhile starts when the CAs have accepted all requests.
func TimeRollovers(
	ctx context.Context, m *inventory.Inventory, ranks []lab.KeyRank, isEmergency bool, result *Measurement, runMeanwhile func() error,
) error {
	rollovers := make([]*keyRollover, len(ranks))
	startTime := time.Now()
	err := runForEach(ranks, func(index int, rank lab.KeyRank) (err error) {
		rollovers[index], err = startRollover(ctx, m, rank, isEmergency)
		return err
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	if runMeanwhile != nil {
		group.Go(runMeanwhile)
	}
	err = runForEach(rollovers, func(_ int, rollover *keyRollover) error { return rollover.waitForPhase(ctx) })
	result.Seconds = time.Since(startTime).Seconds()
	for _, rollover := range rollovers {
		if rollover.DrainResult != api.DrainComplete || rollover.BlockingRouterCount > 0 {
			result.IncompleteCount++
		}
		if rollover.TotalSeconds >= result.Slowest.TotalSeconds {
			result.Slowest = rollover.Rollover
		}
	}
	return errors.Join(err, group.Wait())
}
