// Package timeline owns "pathseal bench timeline": it shows where the time of a rollover goes. The times come from the CAs'
// event logs and the routers' transition logs, and the hosts' usage from /proc, so the daemons do no extra work.
package timeline

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	jobTimeout = 30 * time.Minute
	// settleDelay precedes a job, so that the status requests have ended, and follows it, so that the logs are written.
	settleDelay = time.Second
	// The job "updates" announces updateCount prefixes, one every updateInterval.
	updateCount    = 50
	updateInterval = 100 * time.Millisecond
)

// JobNames lists the jobs: an emergency on the key with the most dependent routes, one on the key with the fewest, the same
// with a key that is not yet published, ordinary updates, and a federation-wide emergency.
var JobNames = []string{"worst", "minor", "new-key", "updates", "order"}

// Options selects the workload.
type Options struct {
	// Jobs holds elements of JobNames, which run in turn and may repeat.
	Jobs      []string
	Fresh     bool
	SkipAudit bool
	Profile   storm.ProfileOptions
}

// Result holds the measurements. Audit is nil with Options.SkipAudit.
type Result struct {
	HostCount int           `json:"host_count"`
	Jobs      []Job         `json:"jobs"`
	Audit     *audit.Report `json:"audit,omitempty"`
}

// Job is the timeline of one element of Options.Jobs.
type Job struct {
	Name   string  `json:"name"`
	Phases []Phase `json:"phases,omitempty"`
	// UpdateDelays has one value for each update and router.
	UpdateDelays Percentiles `json:"update_delays,omitzero"`
	// Usage lasts until the latest P90 of Phases, or for all updates.
	Usage Usage `json:"usage"`
	// CPUSeconds covers the whole job and two settleDelay. It is indexed by the node ID for the federation's nodes, and otherwise by role.
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// The counts are sums over all routers.
	ResignCount uint64 `json:"resign_count"`
	VerifyCount uint64 `json:"verify_count"`
	SignCount   uint64 `json:"sign_count"`
	// RoundTripTimes are those from this machine to each host.
	RoundTripTimes Percentiles `json:"round_trip_times"`
}

type benchmark struct {
	inventory *inventory.Inventory
	options   Options
	ranks     []lab.KeyRank
}

// Run measures a started lab.
func Run(ctx context.Context, m *inventory.Inventory, options Options, reporter *progress.Reporter) (result *Result, err error) {
	for _, name := range options.Jobs {
		if !slices.Contains(JobNames, name) {
			return nil, config.InputErrorf("--jobs has %q: expected one of %v", name, JobNames)
		}
	}
	if len(lab.ListSigningRouters(m)) == 0 {
		return nil, config.InputErrorf("%s: the benchmark requires a signing router", m.Directory)
	}
	b := &benchmark{inventory: m, options: options}
	if err := supervisor.NewClient(m).CheckRunning(ctx); err != nil {
		return nil, err
	}
	if _, err := storm.PrepareTables(ctx, m, options.Fresh, m.Seed, reporter); err != nil {
		return nil, err
	}
	if b.ranks, err = lab.RankKeys(ctx, m); err != nil {
		return nil, err
	}
	result = &Result{HostCount: len(listHosts(m))}
	for index, name := range options.Jobs {
		reporter.Printf("Job %d of %d: %s", index+1, len(options.Jobs), name)
		job, err := b.measureJob(ctx, name, fmt.Sprint(index+1, "-", name))
		if err != nil {
			return nil, fmt.Errorf("job %s: %w", name, err)
		}
		result.Jobs = append(result.Jobs, job)
	}
	if !options.SkipAudit {
		result.Audit, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
	}
	return result, err
}

func (b *benchmark) measureJob(ctx context.Context, name, profileDirectory string) (Job, error) {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	m, hosts := b.inventory, listHosts(b.inventory)
	runJob, prefixes, err := b.prepareJob(ctx, name)
	if err != nil {
		return Job{}, err
	}
	status, err := supervisor.NewClient(m).WaitForConvergence(ctx)
	if err == nil {
		err = callHosts(hosts, func(h *remoteHost) error { return h.startJob(ctx, status) })
	}
	if err != nil {
		return Job{}, err
	}
	var startedAt, finishedAt time.Time
	err = b.options.Profile.ProfileCall(ctx, m, b.listProfiledNodes(), profileDirectory, func() error {
		clock.Sleep(ctx, settleDelay)
		defer clock.Sleep(ctx, settleDelay)
		startedAt = time.Now()
		defer func() { finishedAt = time.Now() }()
		return runJob()
	})
	err = errors.Join(err, callHosts(hosts, func(h *remoteHost) error { return h.sendRequest(ctx, pathStop, nil, &h.hostResult) }))
	if err != nil {
		return Job{}, err
	}
	request := scanRequest{Since: startedAt, Prefixes: prefixes}
	if requestedAt := request.addRollovers(hosts); name != "order" && !requestedAt.IsZero() {
		startedAt = requestedAt // The benchmark's own connection to the CA is no part of the rollover.
	}
	if err := callHosts(hosts, func(h *remoteHost) error { return h.scanLogs(ctx, request) }); err != nil {
		return Job{}, err
	}
	job := Job{Name: name, UpdateDelays: summarizeUpdates(hosts), CPUSeconds: b.sumCPUSeconds(hosts)}
	before, after := status.SumCounters(), supervisor.NewClient(m).GetStatus(ctx).SumCounters()
	job.ResignCount, job.VerifyCount = after.ResignsReceived-before.ResignsReceived, after.Verifications-before.Verifications
	job.SignCount = after.Signatures - before.Signatures
	job.RoundTripTimes = computePercentiles(hosts, func(h *remoteHost) float64 { return h.roundTripTime.Seconds() })
	if len(prefixes) == 0 {
		job.Phases, finishedAt = summarizePhases(hosts, startedAt)
	}
	job.Usage = computeUsage(hosts, startedAt, finishedAt)
	return job, nil
}

// addRollovers adds the keys of the rollovers that have finished, and returns the time of the first one's request.
func (r *scanRequest) addRollovers(hosts []*remoteHost) (requestedAt time.Time) {
	for _, h := range hosts {
		for _, event := range h.KeyEvents {
			if rollover := event.Rollover; event.Type == api.EventRolloverFinished {
				r.OldKeys, r.NewKeys = append(r.OldKeys, rollover.RevokedSKIs...), append(r.NewKeys, rollover.NewSKI)
				requestedAt = clock.SelectEarliestSet(requestedAt, rollover.RequestedAt.Add(-h.clockOffset))
			}
		}
	}
	return requestedAt
}

func (b *benchmark) sumCPUSeconds(hosts []*remoteHost) map[string]float64 {
	sums := map[string]float64{}
	for _, h := range hosts {
		for id, seconds := range h.CPUSeconds {
			if node := b.inventory.FindNode(id); node.ASN != identity.FederationASN {
				id = string(node.Role)
			}
			sums[id] += seconds
		}
	}
	return sums
}

// listProfiledNodes returns the federation's nodes, and those on the hosts of the worst and the minor key, since one has few samples.
func (b *benchmark) listProfiledNodes() []*inventory.Node {
	getHost := func(rank lab.KeyRank) string { return b.inventory.FindNode("router:" + rank.Router).Host }
	hosts := []string{getHost(b.ranks[0]), getHost(b.ranks[len(b.ranks)-1])}
	return b.inventory.FilterNodes(func(node *inventory.Node) bool {
		isOnPath := node.Signing || node.Role != identity.RoleRouter
		return node.HostedBy == "" && (node.ASN == identity.FederationASN || isOnPath && slices.Contains(hosts, node.Host))
	})
}

// prepareJob returns the function that runs the job, and the prefixes that it announces.
func (b *benchmark) prepareJob(ctx context.Context, name string) (runJob func() error, prefixes []netip.Prefix, err error) {
	rank := b.ranks[len(b.ranks)-1]
	switch name {
	case "updates":
		return b.prepareUpdates(ctx)
	case "order":
		return func() error { return b.runOrder(ctx) }, nil, nil
	case "worst":
		rank = b.ranks[0]
	}
	request := api.RolloverRequest{Router: rank.Router, Emergency: true, AllKeys: name == "new-key"}
	return func() error { return storm.CompleteRollover(ctx, b.inventory, rank.ASN, request) }, nil, nil
}

// runOrder returns when every router has confirmed every revocation.
func (b *benchmark) runOrder(ctx context.Context) error {
	err := scenario.RunEvent(ctx, b.inventory, scenario.Event{Type: scenario.TypeFederationEmergency}, nil)
	for isDone := false; err == nil && !isDone; clock.Sleep(ctx, settleDelay) {
		var order api.OrderProgress
		order, err = scenario.FetchLatestOrder(ctx, b.inventory)
		isDone = order.IsFinished()
	}
	return err
}

// prepareUpdates withdraws one prefix each of up to updateCount networks. The job announces them again.
func (b *benchmark) prepareUpdates(ctx context.Context) (runJob func() error, prefixes []netip.Prefix, err error) {
	m := b.inventory
	announcements, withdrawals := scenario.Event{Type: scenario.TypeRouteChurn}, scenario.Event{Type: scenario.TypeRouteChurn}
	for index := 0; index < len(m.Networks); index += (len(m.Networks) + updateCount - 1) / updateCount {
		originations, err := m.ReadPrefixes(m.Networks[index])
		if err != nil {
			return nil, nil, err
		}
		for _, origination := range originations[:min(len(originations), 1)] {
			update := scenario.RouteUpdate{Prefix: origination.Prefix, OriginASN: m.Networks[index].ASN}
			update.Time = float64(len(prefixes)) * float64(updateInterval) / float64(m.Cycle)
			withdrawal := update
			withdrawal.Withdraw, update.PrependCount = true, origination.PrependCount
			announcements.Updates, withdrawals.Updates = append(announcements.Updates, update), append(withdrawals.Updates, withdrawal)
			prefixes = append(prefixes, origination.Prefix)
		}
	}
	return func() error { return scenario.RunEvent(ctx, m, announcements, nil) }, prefixes, scenario.RunEvent(ctx, m, withdrawals, nil)
}
