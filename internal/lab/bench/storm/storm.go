// Package storm owns "pathseal bench storm": it rolls the worst key of the storm preset under
// route churn, and measures the re-sign time, its CPU cost and the delay of ordinary updates.
package storm

import (
	"context"
	"errors"
	"fmt"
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
	lab.FormatOptions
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
	// Passed is the verdict of the audit.
	Passed        bool    `json:"passed"`
	ResignSeconds float64 `json:"resign_seconds"`
	// CPUSeconds covers all router processes during the storm, and RSSBytes all of them after it.
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   int64   `json:"rss_bytes"`
	// CoreCount is the sum over the lab's hosts.
	CoreCount int `json:"core_count"`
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
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (result *Result, err error) {
	reporter.Printf("Seed %d", options.Seed)
	startTime := time.Now()
	initOptions := lab.InitOptions{
		TopologyOptions: lab.TopologyOptions{Preset: "storm", Seed: options.Seed, PrefixCount: options.PrefixCount},
		FormatOptions:   options.FormatOptions,
		Cycle:           daemon.DefaultCycle, Push: true, ROAs: new(false), Direct: true,
	}
	err = lab.RunTemporary(ctx, initOptions, lab.UpOptions{Force: options.Force}, reporter, func(m *inventory.Inventory) (err error) {
		setupSeconds := time.Since(startTime).Seconds()
		if result, err = RunOnLab(ctx, m, "", options, reporter); err == nil {
			result.SetupSeconds = setupSeconds
		}
		return err
	})
	return result, err
}

// RunOnLab measures one storm on a started lab. host is this machine's name among several hosts.
func RunOnLab(ctx context.Context, m *inventory.Inventory, host string, options Options, reporter *progress.Reporter) (*Result, error) {
	localNodes, err := lab.SelectHostNodes(m, host)
	if err != nil {
		return nil, err
	}
	client := supervisor.NewClient(m)
	if err := client.CheckRunning(ctx); err != nil {
		return nil, err
	}
	crypto, err := cryptobench.Calibrate(ctx)
	if err != nil {
		return nil, err
	}
	result := &Result{
		Seed: options.Seed, PrefixCount: m.PrefixCount,
		Backend: crypto.Backend, StdlibVerifyNS: crypto.StdlibVerifyNS, StdlibSignNS: crypto.StdlibSignNS,
	}
	b := &benchmark{options: options, inventory: m, client: client, churn: newChurn(m, options), reporter: reporter, result: result}
	if err = b.churn.attachObservers(ctx, localNodes[0].Host); err == nil {
		err = b.measureStorm(ctx)
	}
	if err == nil {
		reporter.Printf("Re-signed in %.2f s and %.1f CPU seconds; update p99 %.1f ms, idle %.1f ms",
			result.ResignSeconds, result.CPUSeconds, result.ChurnP99MS, result.IdleChurnP99MS)
		result.Audit, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
		result.Passed = err == nil && result.Audit.Passed
	}
	return result, errors.Join(err, b.churn.detachObservers(context.WithoutCancel(ctx)))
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
	for index, settings := range b.inventory.Supervisors {
		readTimes := func() (supervisor.CPUTimes, error) { return b.client.ReadCPUTimes(groupContext, index) }
		group.Go(func() error { return meter.sampleCPU(settings.Host, readTimes, finished) })
	}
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

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
