package member

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/report"
)

// gateOrder lists the gates of all of a CA's routers.
type gateOrder struct {
	gates          []api.GateQuery
	silenceTimeout time.Duration
	hasEmergency   bool
}

// computeWait returns the duration of a long-poll, which also bounds the age of the evidence that
// `rollover status` shows. An emergency samples its drain several times per stall timeout.
func (o gateOrder) computeWait(cycle time.Duration) time.Duration {
	switch {
	case len(o.gates) == 0:
		return 0
	case o.hasEmergency:
		return min(model.Cycle(cycle).EmergencyStallTimeout()/4, 250*time.Millisecond)
	}
	return min(cycle/6, 500*time.Millisecond)
}

// gateWatcher keeps one long-poll open for all gates of a CA. Without gates it polls slowly,
// because each response also tells whether the repository has started a new epoch.
type gateWatcher struct {
	client    *report.Client
	cycle     time.Duration
	alarms    *daemon.Alarms
	publisher *publisher.Publisher
	orders    *mailbox[gateOrder]
}

func newGateWatcher(n *ca.Node, client *report.Client) *gateWatcher {
	return &gateWatcher{client: client, cycle: n.Settings.Cycle.Duration(), alarms: n.Daemon.Alarms, publisher: n.Publisher, orders: newMailbox[gateOrder]()}
}

// evidenceFunc receives the evidence for each gate, and returns once the orders account for it.
type evidenceFunc func(context.Context, []api.GateQuery, []api.GateEvidence)

// runQueries queries until ctx ends.
func (w *gateWatcher) runQueries(ctx context.Context, apply evidenceFunc) error {
	request := report.GateRequest{Incarnation: rand.Uint64()}
	backOff := retry.NewBackOff(computeMaxRetryDelay(w.cycle))
	succeededAt := time.Now()
	for ctx.Err() == nil {
		order := w.orders.consumeValue()
		request.Gates, request.SilenceTimeout, request.Wait = order.gates, order.silenceTimeout, order.computeWait(w.cycle)
		request.Sequence++
		response, superseded, err := w.queryGates(ctx, request)
		switch {
		case err == nil:
			backOff.Reset()
			succeededAt, request.Epoch = time.Now(), response.Epoch
			w.alarms.Clear(ca.AlarmRepositoryUnreachable)
			w.publisher.ObserveEpoch(response.Epoch)
			if len(request.Gates) > 0 {
				apply(ctx, request.Gates, response.Evidence)
			} else if !superseded {
				w.orders.waitForChange(ctx, min(w.cycle/2, 30*time.Second))
			}
		case !superseded:
			if time.Since(succeededAt) > w.cycle {
				w.alarms.Raise(ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err.Error())
			}
			w.orders.waitForChange(ctx, backOff.NextBackOff())
		}
	}
	return nil
}

// queryGates sends request, and cancels it if a new order supersedes it.
func (w *gateWatcher) queryGates(ctx context.Context, request report.GateRequest) (response report.GateResponse, superseded bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		superseded = w.orders.waitForChange(ctx, time.Hour)
		cancel()
	})
	response, err = w.client.QueryGates(ctx, request)
	cancel()
	group.Wait()
	return response, superseded, err
}
