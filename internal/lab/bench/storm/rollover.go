package storm

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	pollInterval = 20 * time.Millisecond
	// progressInterval is long, because each poll costs the routers CPU time that is being measured.
	progressInterval = time.Second
	// stallTimeout ends a rollover during which no router receives a re-signed route.
	stallTimeout = 5 * time.Minute
)

// keyRollover is one rollover at a CA.
type keyRollover struct {
	api.Rollover
	inventory *inventory.Inventory
	authority *inventory.Node
}

func startRollover(ctx context.Context, m *inventory.Inventory, rank lab.KeyRank, isEmergency bool) (*keyRollover, error) {
	return requestRollover(ctx, m, rank.ASN, api.RolloverRequest{Router: rank.Router, Emergency: isEmergency})
}

func requestRollover(ctx context.Context, m *inventory.Inventory, asn uint32, request api.RolloverRequest) (*keyRollover, error) {
	authority, err := m.GetCA(asn)
	if err != nil {
		return nil, err
	}
	r := &keyRollover{inventory: m, authority: authority}
	return r, m.Post(ctx, authority, api.PathRollovers, request, &r.Rollover)
}

// CompleteRollover sends request to the CA of network asn, and returns when the rollover has finished.
func CompleteRollover(ctx context.Context, m *inventory.Inventory, asn uint32, request api.RolloverRequest) error {
	r, err := requestRollover(ctx, m, asn, request)
	if err != nil {
		return err
	}
	return r.waitForPhase(ctx)
}

// waitForPhase returns once the rollover has finished or is in one of phases.
func (r *keyRollover) waitForPhase(ctx context.Context, phases ...string) (err error) {
	for err == nil && !r.IsFinished() && !slices.Contains(phases, r.Phase) {
		// The CA answers when the phase changes, or after a second.
		path := api.PathRollovers + "/" + url.PathEscape(r.ID) + "?phase=" + r.Phase
		r.Rollover = api.Rollover{}
		err = r.inventory.Get(ctx, r.authority, path, &r.Rollover)
	}
	return err
}

// stormRecord is the evidence of one storm.
type stormRecord struct {
	switchTime time.Time
	// before precedes the requests, and after follows the drains.
	before, after supervisor.Status
	// totalSeconds is the longest rollover, as its CA timed it.
	totalSeconds float64
}

// runStorm completes a scheduled rollover of each ranked router, all at once. fault may be nil.
func (b *benchmark) runStorm(ctx context.Context, ranks []lab.KeyRank, fault *peakFault, meter *meter) (*stormRecord, error) {
	m := b.inventory
	record := &stormRecord{before: b.client.GetStatus(ctx)}
	rollovers := make([]*keyRollover, len(ranks))
	group, groupContext := errgroup.WithContext(ctx)
	for index, rank := range ranks {
		group.Go(func() (err error) {
			rollovers[index], err = startRollover(groupContext, m, rank, false)
			if err != nil {
				return err
			}
			return rollovers[index].waitForPhase(groupContext, api.PhaseRevoke, api.PhasePurge)
		})
	}
	if fault != nil {
		group.Go(func() error { return b.applyFault(groupContext, fault, meter) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var err error
	record.after, err = b.client.WaitUntil(ctx, supervisor.WaitOptions{ListUnmetConditions: listUnavailableNodes})
	if err != nil {
		return nil, err
	}
	switchTimes := make([]time.Time, len(ranks))
	err = runForEach(rollovers, func(index int, rollover *keyRollover) error {
		var key api.SigningKeyStatus
		err := errors.Join(rollover.waitForPhase(ctx), m.Get(ctx, m.FindNode("router:"+ranks[index].Router), api.PathSigningKey, &key))
		switchTimes[index] = key.SwitchedAt
		return err
	})
	record.switchTime = slices.MinFunc(switchTimes, time.Time.Compare)
	for _, rollover := range rollovers {
		record.totalSeconds = max(record.totalSeconds, rollover.TotalSeconds)
	}
	return record, err
}

func listUnavailableNodes(status supervisor.Status) []string {
	return status.ListConditions(supervisor.NodeStatus.DescribeUnavailability)
}

// runMonitored calls run, and cancels it if a process exits unexpectedly or no router receives re-signs.
func runMonitored(ctx context.Context, client *supervisor.Client, setProgress func(int), run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor errgroup.Group
	monitor.Go(func() error {
		err := monitorProgress(ctx, client, setProgress)
		cancel(err)
		return err
	})
	err := run(ctx)
	cancel(nil)
	if monitorErr := monitor.Wait(); !errors.Is(monitorErr, context.Canceled) {
		return monitorErr
	}
	return err
}

func monitorProgress(ctx context.Context, client *supervisor.Client, setProgress func(int)) error {
	var totalCount uint64
	lastCount := client.GetStatus(ctx).SumCounters().ResignsReceived
	progressTime := time.Now()
	for time.Since(progressTime) < stallTimeout {
		if err := sleepFor(ctx, progressInterval); err != nil {
			return err
		}
		status := client.GetStatus(ctx)
		if err := status.CheckExits(); err != nil {
			return err
		}
		if count := status.SumCounters().ResignsReceived; count != lastCount && ctx.Err() == nil {
			totalCount += count - min(count, lastCount) // A restart resets a router's counters.
			lastCount = count
			progressTime = time.Now()
			setProgress(int(totalCount))
		}
	}
	return fmt.Errorf("the rollover made no progress for %s", stallTimeout)
}
