// Package storm owns "pathseal bench storm": it rolls the worst key of the storm preset under
// route churn, and measures the re-sign time, its CPU cost and the delay of ordinary updates.
package storm

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/bench/cryptobench"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/operator/progress"
)

// idleDuration is how long the churn runs before the rollover.
const idleDuration = 3 * time.Second

// Options selects the workload.
type Options struct {
	Seed uint64
	// PrefixCount defaults to that of the preset.
	PrefixCount int
	// ChurnRate is in updates per second, and must be positive.
	ChurnRate int
	// AllKeys rolls every router's key at once instead of only the worst.
	AllKeys bool
	// KillRouter kills the busiest other router at the storm's peak and starts it again.
	KillRouter bool
	// Force skips the memory check.
	Force bool
}

// Result holds the measurements. The storm lasts from the first signing switch until the last
// router has verified the last re-signed route.
type Result struct {
	// Passed is the verdict of the audit. Targets has the verdicts on speed.
	Passed        bool    `json:"passed"`
	ResignSeconds float64 `json:"resign_seconds"`
	// CPUSeconds covers all router processes during the storm, and RSSBytes all of them after it.
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   int64   `json:"rss_bytes"`
	CoreCount  int     `json:"core_count"`
	// UpdateCount counts received re-signed UPDATEs, and SegmentCount the signatures in them.
	UpdateCount  uint64 `json:"update_count"`
	SegmentCount uint64 `json:"segment_count"`
	// VerifyCount and SignCount cover the whole rollover, including the churn.
	VerifyCount uint64 `json:"verify_count"`
	SignCount   uint64 `json:"sign_count"`
	// A churn sample is the delay of one update to one edge router.
	ChurnP99MS       float64 `json:"churn_p99_ms"`
	ChurnP50MS       float64 `json:"churn_p50_ms"`
	ChurnSampleCount int     `json:"churn_sample_count"`
	IdleChurnP99MS   float64 `json:"idle_churn_p99_ms"`

	Backend        string  `json:"backend"`
	StdlibVerifyNS float64 `json:"stdlib_verify_ns"`
	StdlibSignNS   float64 `json:"stdlib_sign_ns"`
	// Targets is keyed by the JSON name of a measurement.
	Targets map[string]Target `json:"targets"`

	Seed          uint64   `json:"seed"`
	PrefixCount   int      `json:"prefix_count"`
	RolledRouters []string `json:"rolled_routers"`
	KilledRouter  string   `json:"killed_router,omitempty"`
	// SetupSeconds covers the creation, start and convergence of the lab.
	SetupSeconds float64        `json:"setup_seconds"`
	Routers      []RouterResult `json:"routers"`
	Audit        *audit.Report  `json:"audit"`
}

// RouterResult is one router's part of the storm.
type RouterResult struct {
	Name        string  `json:"name"`
	UpdateCount uint64  `json:"update_count"`
	VerifyCount uint64  `json:"verify_count"`
	SignCount   uint64  `json:"sign_count"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	RSSBytes    int64   `json:"rss_bytes"`
}

// Target compares a measurement with its upper limit.
type Target struct {
	Limit float64 `json:"limit"`
	// Ratio is the measurement divided by Limit.
	Ratio float64 `json:"ratio"`
	Met   bool    `json:"met"`
}

// benchmark is one run on a converged lab.
type benchmark struct {
	options   Options
	inventory *inventory.Inventory
	client    *supervisor.Client
	churn     *churn
	reporter  *progress.Reporter
	result    *Result
}

// Run creates a temporary lab and measures one storm. Its processes have exited when it returns.
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (*Result, error) {
	crypto, err := cryptobench.Calibrate(ctx)
	if err != nil {
		return nil, err
	}
	result := &Result{
		Seed: options.Seed, CoreCount: runtime.GOMAXPROCS(0),
		Backend: crypto.Backend, StdlibVerifyNS: crypto.StdlibVerifyNS, StdlibSignNS: crypto.StdlibSignNS,
	}
	reporter.Printf("Seed %d", options.Seed)
	startTime := time.Now()
	initOptions := lab.InitOptions{
		Preset: "storm", Seed: options.Seed, PrefixCount: options.PrefixCount,
		Cycle: daemon.DefaultCycle, Push: true, ROAs: new(false), Direct: true,
	}
	err = lab.RunTemporary(ctx, initOptions, lab.UpOptions{Force: options.Force}, reporter, func(m *inventory.Inventory) error {
		result.SetupSeconds, result.PrefixCount = time.Since(startTime).Seconds(), m.PrefixCount
		b := &benchmark{options: options, inventory: m, client: supervisor.NewClient(m), churn: newChurn(m, options), reporter: reporter, result: result}
		speaker, err := b.churn.attachObservers(ctx)
		if err != nil {
			return err
		}
		defer speaker.Close()
		if err := b.measureStorm(ctx); err != nil {
			return err
		}
		result.Audit, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
		return err
	})
	if err != nil {
		return nil, err
	}
	result.Passed = result.Audit.Passed
	result.computeTargets()
	return result, nil
}

func (b *benchmark) measureStorm(ctx context.Context) error {
	if err := b.churn.announcePrefixes(ctx); err != nil {
		return err
	}
	before, err := b.client.WaitForConvergence(ctx)
	if err != nil {
		return err
	}
	ranks, err := lab.RankKeys(ctx, b.inventory)
	if err != nil {
		return err
	}
	if !b.options.AllKeys {
		ranks = ranks[:1]
	}
	meter := newMeter(before)
	var after supervisor.Status
	var switchTime time.Time
	group, groupContext := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error { return b.churn.sendUpdates(groupContext, finished) })
	group.Go(func() error { meter.sampleCPU(finished); return nil })
	group.Go(func() (err error) {
		defer close(finished)
		b.reporter.Printf("Measuring %d updates a second on the idle fabric", b.options.ChurnRate)
		if err = sleep(groupContext, idleDuration); err == nil {
			switchTime, err = b.rollKeys(groupContext, ranks, meter)
		}
		after = b.client.GetStatus(groupContext)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if _, err := b.client.WaitForConvergence(ctx); err != nil {
		return err
	}
	endTime, err := meter.recordStorm(b.result, switchTime, after)
	if err != nil {
		return err
	}
	idleDelays, idleErr := b.churn.listDelays(b.churn.startTime, b.churn.startTime.Add(idleDuration), b.result.KilledRouter)
	delays, stormErr := b.churn.listDelays(switchTime, endTime, b.result.KilledRouter)
	if err := errors.Join(idleErr, stormErr); err != nil {
		return fmt.Errorf("route churn: %w", err)
	}
	b.result.IdleChurnP99MS, b.result.ChurnSampleCount = getPercentileMS(idleDelays, 99), len(delays)
	b.result.ChurnP50MS, b.result.ChurnP99MS = getPercentileMS(delays, 50), getPercentileMS(delays, 99)
	return nil
}

func (r *Result) computeTargets() {
	compare := func(value, limit float64) Target {
		return Target{Limit: limit, Ratio: value / limit, Met: value <= limit}
	}
	stdlibSeconds := (float64(r.SegmentCount)*r.StdlibVerifyNS + float64(r.UpdateCount)*r.StdlibSignNS) / 1e9
	r.Targets = map[string]Target{
		"cpu_seconds":    compare(r.CPUSeconds, stdlibSeconds/25),
		"resign_seconds": compare(r.ResignSeconds, 1.5*r.CPUSeconds/float64(r.CoreCount)),
		"churn_p99_ms":   compare(r.ChurnP99MS, max(r.ResignSeconds*1000/100, 50)),
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
