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
	"pathseal.example/pathseal/internal/node/api"
)

const (
	pollInterval = 20 * time.Millisecond
	// progressInterval is long, because each poll costs the routers CPU time that is being measured.
	progressInterval = time.Second
	// stallTimeout ends a rollover during which no router receives a re-signed route.
	stallTimeout = 5 * time.Minute
	// downtime is how long a killed router stays down.
	downtime = time.Second
)

// rollKeys completes a scheduled rollover of each ranked router, all at once,
// and returns the time of the first signing switch.
func (b *benchmark) rollKeys(ctx context.Context, ranks []lab.KeyRank, meter *meter) (time.Time, error) {
	step := b.reporter.Start("Re-signing (UPDATEs received)", 0)
	defer step.Abort()
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor errgroup.Group
	monitor.Go(func() error {
		err := b.monitorProgress(ctx, meter, step.Set)
		cancel(err)
		return err
	})

	switchTimes := make([]time.Time, len(ranks))
	group, groupContext := errgroup.WithContext(ctx)
	for index, rank := range ranks {
		b.result.RolledRouters = append(b.result.RolledRouters, rank.Router)
		group.Go(func() (err error) {
			switchTimes[index], err = b.rollKey(groupContext, rank)
			return err
		})
	}
	if b.options.KillRouter {
		group.Go(func() error { return b.killRouterAtPeak(groupContext, ranks[0], meter) })
	}
	err := group.Wait()
	cancel(nil)
	if monitorErr := monitor.Wait(); !errors.Is(monitorErr, context.Canceled) {
		err = monitorErr
	}
	if err == nil {
		step.Done()
	}
	return slices.MinFunc(switchTimes, time.Time.Compare), err
}

// rollKey returns the time of the signing switch once the rollover is done.
func (b *benchmark) rollKey(ctx context.Context, rank lab.KeyRank) (time.Time, error) {
	m := b.inventory
	router, routerErr := m.GetRouter(rank.Router)
	authority, err := m.GetCA(rank.ASN)
	var rollover api.Rollover
	if err = errors.Join(routerErr, err); err == nil {
		err = m.Post(ctx, authority, api.PathRollovers, api.RolloverRequest{Router: rank.Router}, &rollover)
	}
	for err == nil && rollover.Phase != "done" {
		// The CA answers when the phase changes, or after a second.
		err = m.Get(ctx, authority, api.PathRollovers+"/"+url.PathEscape(rollover.ID)+"?phase="+rollover.Phase, &rollover)
	}
	var key api.SigningKeyStatus
	if err == nil {
		err = m.Get(ctx, router, api.PathSigningKey, &key)
	}
	return key.SwitchedAt, err
}

// monitorProgress returns when ctx ends, a process exits unexpectedly or the storm stalls.
func (b *benchmark) monitorProgress(ctx context.Context, meter *meter, setProgress func(int)) error {
	lastCount, progressTime := 0, time.Now()
	for time.Since(progressTime) < stallTimeout {
		if err := sleep(ctx, progressInterval); err != nil {
			return err
		}
		status := b.client.GetStatus(ctx)
		if err := status.CheckExits(); err != nil {
			return err
		}
		if count := meter.countResigns(status); count != lastCount && ctx.Err() == nil {
			lastCount, progressTime = count, time.Now()
			setProgress(count)
		}
	}
	return fmt.Errorf("the rollover made no progress for %s", stallTimeout)
}

// killRouterAtPeak waits until half of the worst key's routes are re-signed. It then crashes the
// router, other than that key's owner, that has received the most.
func (b *benchmark) killRouterAtPeak(ctx context.Context, worst lab.KeyRank, meter *meter) error {
	status := b.client.GetStatus(ctx)
	for ; meter.countResigns(status) < worst.RouteCount/2; status = b.client.GetStatus(ctx) {
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	nodeIndex, maxCount := 0, uint64(0)
	for index, node := range status {
		if node.Router != nil && node.Router.Name != worst.Router && node.Router.Counters.ResignsReceived >= maxCount {
			nodeIndex, maxCount = index, node.Router.Counters.ResignsReceived
		}
	}
	node := b.inventory.Nodes[nodeIndex]
	b.result.KilledRouter = node.Name
	record := inventory.FaultRecord{ID: "peak", Phase: inventory.FaultStart, Type: "crash", Nodes: []string{node.ID}, Disk: "intact"}
	err := errors.Join(b.inventory.AppendFault(record), b.client.KillNodes(ctx, node), sleep(ctx, downtime), b.client.StartNodes(ctx, node))
	if err != nil {
		return err
	}
	meter.carryCounters(nodeIndex, status[nodeIndex].Router.Counters)
	record.Phase = inventory.FaultEnd
	return b.inventory.AppendFault(record)
}
