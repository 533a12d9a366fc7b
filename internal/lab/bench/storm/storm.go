// Package storm owns "pathseal bench storm": it rolls the worst key of the storm preset under
// route churn, and measures the re-sign time, its CPU cost and the delay of ordinary updates.
package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/bench/cryptobench"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	// idleDuration is how long the churn runs before the rollover. The delays of its last idleMargin do not count.
	idleDuration = 3 * time.Second
	idleMargin   = 250 * time.Millisecond
)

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
	// RolloverCount is the number of storms, one after the other. It must be positive.
	RolloverCount int
	// Fresh skips the ageing of the tables.
	Fresh bool
	// At the first storm's peak, KillRouter kills a customer of the worst key's router, or CutOff
	// blocks every connection of that customer's site. Either lasts for FaultDuration.
	KillRouter, CutOff bool
	FaultDuration      time.Duration
	Profile            ProfileOptions
	// Force skips the memory check.
	Force bool
}

// Result holds the measurements. The storm lasts from the first signing switch until the last
// router has verified the last re-signed route.
type Result struct {
	// Passed is the verdict of the audit.
	Passed bool `json:"passed"`
	// Timing and the counts are those of the first storm. Storms lists every storm.
	Timing
	Storms []Timing `json:"storms"`
	// RSSBytes covers all router processes after the storm.
	RSSBytes int64 `json:"rss_bytes"`
	// CoreCount is the sum over the lab's hosts.
	CoreCount int `json:"core_count"`
	// UpdateCount counts received re-signed UPDATEs, and SegmentCount the signatures in them.
	UpdateCount  uint64 `json:"update_count"`
	SegmentCount uint64 `json:"segment_count"`
	// VerifyCount, SignCount and ReceivedBytes cover the time from the request to the end of the drain, including the churn.
	ReceivedBytes uint64 `json:"received_bytes"`
	VerifyCount   uint64 `json:"verify_count"`
	SignCount     uint64 `json:"sign_count"`
	// A churn sample is the delay of one update to one edge router. The samples come from all storms.
	ChurnP99MS       float64 `json:"churn_p99_ms"`
	ChurnP50MS       float64 `json:"churn_p50_ms"`
	ChurnSampleCount int     `json:"churn_sample_count"`
	IdleChurnP99MS   float64 `json:"idle_churn_p99_ms"`
	// IdleCPUCores is the CPU seconds that all routers use per second for the churn alone.
	IdleCPUCores float64 `json:"idle_cpu_cores"`

	Backend        string  `json:"backend"`
	StdlibVerifyNS float64 `json:"stdlib_verify_ns"`
	StdlibSignNS   float64 `json:"stdlib_sign_ns"`

	Seed          uint64   `json:"seed"`
	PrefixCount   int      `json:"prefix_count"`
	RolledRouters []string `json:"rolled_routers"`
	KilledRouter  string   `json:"killed_router,omitempty"`
	CutOffNodes   []string `json:"cut_off_nodes,omitempty"`
	// FaultDelaySeconds is the time from the signing switch until the fault was in effect.
	FaultDelaySeconds float64 `json:"fault_delay_seconds,omitempty"`
	Tables            Tables  `json:"tables"`
	// SetupSeconds covers the creation, start and convergence of the lab.
	SetupSeconds float64        `json:"setup_seconds"`
	Routers      []RouterResult `json:"routers"`
	Audit        *audit.Report  `json:"audit"`
}

// Timing is the duration and the cost of one storm.
type Timing struct {
	ResignSeconds float64 `json:"resign_seconds"`
	// CPUSeconds covers all router processes during the storm.
	CPUSeconds float64 `json:"cpu_seconds"`
	// RolloverSeconds lasts from the start at the CA to the last purge.
	RolloverSeconds float64 `json:"rollover_seconds"`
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
	storms    []*stormRecord
	result    *Result
}

// Run creates a temporary lab and measures one storm. Its processes have exited when it returns.
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (result *Result, err error) {
	reporter.Printf("Seed %d", options.Seed)
	startTime := time.Now()
	initOptions := lab.InitOptions{
		TopologyOptions: lab.TopologyOptions{Preset: "storm", Seed: options.Seed, PrefixCount: options.PrefixCount},
		FormatOptions:   options.FormatOptions,
		Cycle:           daemon.DefaultCycle, Push: true, ROAs: new(false), Direct: !options.CutOff,
	}
	err = lab.RunTemporary(ctx, initOptions, lab.UpOptions{Force: options.Force}, reporter, func(m *inventory.Inventory) (err error) {
		setupSeconds := time.Since(startTime).Seconds()
		result, err = RunOnLab(ctx, m, "", options, reporter)
		if err == nil {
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
	if options.CutOff && !slices.ContainsFunc(m.Connections, func(c inventory.Connection) bool { return c.Kind == inventory.KindBGP }) {
		return nil, config.InputErrorf("--cut-off needs a lab that was created without --direct")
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
	result.Tables, err = PrepareTables(ctx, m, options.Fresh, options.Seed, reporter)
	if err != nil {
		return nil, err
	}
	b := &benchmark{options: options, inventory: m, client: client, churn: newChurn(m, options), reporter: reporter, result: result}
	err = b.churn.attachObservers(ctx, localNodes[0].Host)
	if err == nil {
		err = b.measureStorm(ctx)
	}
	if err == nil {
		reporter.Printf("Re-signed in %.3f s and %.2f CPU seconds; update p99 %.1f ms, idle %.1f ms",
			result.ResignSeconds, result.CPUSeconds, result.ChurnP99MS, result.IdleChurnP99MS)
		result.Audit, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
		result.Passed = err == nil && result.Audit.Passed
	}
	// Another seed draws other origins, whose updates the remaining routes would hide.
	ctx = context.WithoutCancel(ctx)
	return result, errors.Join(err, b.churn.resetPrefixes(ctx, true), b.churn.detachObservers(ctx))
}

func (b *benchmark) measureStorm(ctx context.Context) error {
	if err := b.churn.resetPrefixes(ctx, false); err != nil {
		return err
	}
	if _, err := b.client.WaitForConvergence(ctx); err != nil {
		return err
	}
	ranks, err := lab.RankKeys(ctx, b.inventory)
	if err != nil {
		return err
	}
	if !b.options.AllKeys {
		ranks = ranks[:1]
	}
	for _, rank := range ranks {
		b.result.RolledRouters = append(b.result.RolledRouters, rank.Router)
	}
	meter := newMeter()
	group, groupContext := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error { return b.churn.sendUpdates(groupContext, finished) })
	for index, settings := range b.inventory.Supervisors {
		fetchSamples := func() (supervisor.CPUSamples, error) { return b.client.FetchCPUSamples(groupContext, index) }
		group.Go(func() error { return meter.sampleCPU(settings.Host, fetchSamples, finished) })
	}
	group.Go(func() error {
		defer close(finished)
		b.reporter.Printf("Measuring %d updates a second on the idle fabric", b.options.ChurnRate)
		if err := sleepFor(groupContext, idleDuration); err != nil {
			return err
		}
		group.Go(func() error {
			return b.options.Profile.writeProfiles(groupContext, b.inventory, lab.ListSigningRouters(b.inventory))
		})
		step := b.reporter.Start("Re-signing (routes received)", 0)
		defer step.Abort()
		err := runMonitored(groupContext, b.client, step.Set, func(ctx context.Context) error { return b.runStorms(ctx, ranks, meter) })
		if err == nil {
			step.Done()
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if _, err := b.client.WaitForConvergence(ctx); err != nil {
		return err
	}
	return b.summarizeStorms(meter)
}

func (b *benchmark) runStorms(ctx context.Context, ranks []lab.KeyRank, meter *meter) (err error) {
	var fault *peakFault
	if b.options.KillRouter || b.options.CutOff {
		fault, err = b.planFault(ctx, ranks[0].Router)
		if err != nil {
			return err
		}
	}
	for range b.options.RolloverCount {
		record, err := b.runStorm(ctx, ranks, fault, meter)
		if err != nil {
			return err
		}
		b.storms = append(b.storms, record)
		if fault != nil {
			b.result.FaultDelaySeconds = fault.startTime.Sub(record.switchTime).Seconds()
			fault = nil
		}
	}
	return nil
}

func (b *benchmark) summarizeStorms(meter *meter) error {
	result := b.result
	var periods []interval
	for _, record := range b.storms {
		period, err := record.getInterval()
		if err != nil {
			return err
		}
		periods = append(periods, period)
		timing := Timing{period.end.Sub(period.start).Seconds(), meter.sumCPUSeconds(period), record.totalSeconds}
		result.Storms = append(result.Storms, timing)
	}
	result.Timing = result.Storms[0]
	meter.recordRouters(result, b.storms[0], periods[0])
	idlePeriod := interval{b.churn.startTime, b.churn.startTime.Add(idleDuration)}
	result.IdleCPUCores = meter.sumCPUSeconds(idlePeriod) / idleDuration.Seconds()
	// The last idle updates are still on their way when the storm starts.
	idlePeriod.end = idlePeriod.end.Add(-idleMargin)
	idleDelays, idleErr := b.churn.listDelays(result.KilledRouter, idlePeriod)
	delays, stormErr := b.churn.listDelays(result.KilledRouter, periods...)
	if err := errors.Join(idleErr, stormErr); err != nil {
		return fmt.Errorf("route churn: %w", err)
	}
	result.IdleChurnP99MS = getPercentileMS(idleDelays, 99)
	result.ChurnSampleCount = len(delays)
	result.ChurnP50MS, result.ChurnP99MS = getPercentileMS(delays, 50), getPercentileMS(delays, 99)
	return nil
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
