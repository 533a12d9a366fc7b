// Package failures owns "pathseal bench failures": it times many rollovers, under route churn,
// while a changing share of the routers, caches, CAs, networks and replicas has failed.
package failures

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"time"

	machine "pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

// Options selects the workload.
type Options struct {
	lab.FormatOptions
	Seed uint64
	// RolloverCount rollovers are requested within Duration. Both must be positive.
	RolloverCount int
	Duration      time.Duration
	// IsFederationWide replaces the rollovers with one federation-wide emergency.
	IsFederationWide bool
	IsWithoutFaults  bool
	// BFD applies to the temporary lab.
	BFD bool
	// Force skips the memory check.
	Force bool
}

// Result holds the measurements.
type Result struct {
	// Passed is the verdict of the audit.
	Passed    bool    `json:"passed"`
	Scheduled Summary `json:"scheduled"`
	Emergency Summary `json:"emergency"`
	// FederationWide is set instead of those two with Options.IsFederationWide.
	FederationWide *OrderSummary `json:"federation_wide,omitempty"`

	Seed        uint64        `json:"seed"`
	RouterCount int           `json:"router_count"`
	BFD         bool          `json:"bfd,omitempty"`
	FaultCount  int           `json:"fault_count"`
	Audit       *audit.Report `json:"audit"`
}

// Summary describes the times from a rollover's request to its acknowledged revocation.
type Summary struct {
	Count         int     `json:"count"`
	MedianSeconds float64 `json:"median_seconds"`
	P99Seconds    float64 `json:"p99_seconds"`
}

// Run measures a temporary lab with the default timers. Its processes have exited when it returns.
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (result *Result, err error) {
	initOptions := lab.InitOptions{
		TopologyOptions: lab.TopologyOptions{Preset: "regional", Seed: options.Seed},
		FormatOptions:   options.FormatOptions, Cycle: daemon.DefaultCycle, Push: true, BFD: options.BFD,
	}
	err = lab.RunTemporary(ctx, initOptions, lab.UpOptions{Force: options.Force}, reporter, func(m *inventory.Inventory) (err error) {
		result, err = RunOnLab(ctx, m, options, reporter)
		return err
	})
	return result, err
}

// RunOnLab measures a started lab, and leaves the scenario in its directory as failures.json.
func RunOnLab(ctx context.Context, m *inventory.Inventory, options Options, reporter *progress.Reporter) (*Result, error) {
	events, faultCount, err := drawScenario(m, options)
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(events, "", " ")
	if err == nil {
		err = os.WriteFile(m.ResolvePath("failures.json"), text, 0o644)
	}
	if err != nil {
		return nil, err
	}
	reporter.Printf("Seed %d: %d faults", options.Seed, faultCount)
	startedAt := time.Now()
	step := reporter.Start("Rolling keys under failures", 0)
	defer step.Abort()
	if err := scenario.Run(ctx, m, events, nil); err != nil {
		return nil, err
	}
	step.Done()
	report, err := audit.Run(ctx, m, audit.Options{Progress: reporter})
	if err != nil {
		return nil, err
	}
	rollovers := slices.DeleteFunc(slices.Clone(report.Rollovers), func(rollover api.Rollover) bool {
		// A lab's CAs also roll keys by themselves, such as after a start, or for a router that was down during an order.
		isRequested := !rollover.RequestedAt.Before(startedAt) && rollover.Order == "" && rollover.Actor != machine.ActorRecovery
		return !isRequested || rollover.RevocationAcknowledgedAt.IsZero()
	})
	result := &Result{
		Passed: report.Passed, Scheduled: summarizeRollovers(rollovers, false), Emergency: summarizeRollovers(rollovers, true),
		Seed: options.Seed, BFD: m.BFD, RouterCount: len(m.ListNodes(identity.RoleRouter)), FaultCount: faultCount, Audit: report,
	}
	if options.IsFederationWide {
		result.FederationWide, err = summarizeOrder(ctx, m, events.Events)
	}
	return result, err
}

func summarizeRollovers(rollovers []api.Rollover, isEmergency bool) Summary {
	var seconds []float64
	for _, rollover := range rollovers {
		if rollover.Emergency == isEmergency {
			seconds = append(seconds, rollover.RevocationAcknowledgedAt.Sub(rollover.RequestedAt).Seconds())
		}
	}
	return summarizeTimes(seconds)
}

func summarizeTimes(seconds []float64) Summary {
	if len(seconds) == 0 {
		return Summary{}
	}
	slices.Sort(seconds)
	getPercentile := func(percent int) float64 { return seconds[(len(seconds)*percent+99)/100-1] }
	return Summary{len(seconds), getPercentile(50), getPercentile(99)}
}
