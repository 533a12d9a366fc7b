package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// supersededQueryTimeout is the time that the leader gets to end a superseded long-poll.
const supersededQueryTimeout = time.Second

// gateRequest lists the gates of all of a CA's routers.
type gateRequest struct {
	gates          []api.GateQuery
	silenceTimeout time.Duration
	hasEmergency   bool
	// externalRouters is never nil, so that the repository learns of an empty list too.
	externalRouters []report.ExternalRouter
}

// computeWait returns the duration of a long-poll, which also bounds the age of the evidence that
// `rollover status` shows. An emergency samples its drain several times per stall timeout. Other waits grow with
// probeCount, that of the federation, which bounds the evidence that the leader collects per second.
func (r gateRequest) computeWait(cycle time.Duration, probeCount int) time.Duration {
	switch {
	case len(r.gates) == 0:
		return 0
	case r.hasEmergency:
		return min(model.Cycle(cycle).EmergencyStallTimeout()/4, 250*time.Millisecond)
	case !slices.ContainsFunc(r.gates, func(gate api.GateQuery) bool {
		return gate.Probe.ProbeRound != 0 || gate.Silent != "" || gate.FreshOnly
	}):
		return min(cycle/6, 3*time.Second) // A new standby is usually all that waits.
	}
	return min(cycle/6, max(500*time.Millisecond, time.Duration(probeCount)*2*time.Millisecond), 3*time.Second)
}

// gateWatcher keeps one long-poll open for all gates of a CA. Without gates it polls slowly,
// because each response also tells whether the repository has started a new epoch.
type gateWatcher struct {
	client    *report.Client
	cycle     time.Duration
	alarms    *daemon.Alarms
	publisher *publisher.Publisher
	watch     *publication.MemberWatch
	requests  *latestValue[gateRequest]
	exchanges sync.WaitGroup
	// connectedAt is when every external router was last reported to have an RTR session, or the time of the first report.
	connectedAt time.Time
}

func newGateWatcher(n *ca.Node, client *report.Client) *gateWatcher {
	return &gateWatcher{
		client: client, cycle: n.Settings.Cycle.Duration(), alarms: n.Daemon.Alarms, publisher: n.Publisher,
		watch: n.Repository.Watch, requests: newLatestValue[gateRequest](),
	}
}

// evidenceFunc receives the evidence for each gate, and returns once the next request accounts for it.
type evidenceFunc func(context.Context, []api.GateQuery, []api.GateEvidence)

// runQueries queries until ctx ends.
func (w *gateWatcher) runQueries(ctx context.Context, apply evidenceFunc) error {
	defer w.exchanges.Wait()
	request := report.GateRequest{Incarnation: rand.Uint64()}
	backOff := retry.NewBackOff(computeMaxRetryDelay(w.cycle))
	succeededAt := time.Now()
	probeCount := 0
	for ctx.Err() == nil {
		desired := w.requests.consumeValue()
		request.Gates = desired.gates
		request.ExternalRouters = desired.externalRouters
		request.SilenceTimeout = desired.silenceTimeout
		request.Wait = desired.computeWait(w.cycle, probeCount)
		request.Sequence++
		sentAt, sentEpoch := time.Now(), request.Epoch
		response, superseded, err := w.queryGates(ctx, request)
		switch {
		case err == nil:
			backOff.Reset()
			succeededAt = time.Now()
			request.Epoch = response.Epoch
			probeCount = response.ProbeCount
			w.alarms.Clear(ca.AlarmRepositoryUnreachable)
			w.publisher.ObserveEpoch(response.Epoch)
			w.updateSessionAlarm(response.Disconnected)
			if len(request.Gates) > 0 {
				apply(ctx, request.Gates, response.Evidence)
				if !superseded && sentEpoch == response.Epoch { // The leader answers at once for a gate that it takes to be open.
					w.requests.waitForChange(ctx, request.Wait-time.Since(sentAt))
				}
			} else if !superseded {
				w.waitWhileIdle(ctx, len(request.ExternalRouters) > 0)
			}
		case !superseded:
			if time.Since(succeededAt) > w.cycle {
				w.alarms.Raise(ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err.Error())
			}
			w.requests.waitForChange(ctx, backOff.NextBackOff())
		}
	}
	return nil
}

// waitWhileIdle returns when the next query without gates is due. A hosted CA needs none, unless it has external routers.
func (w *gateWatcher) waitWhileIdle(ctx context.Context, hasExternalRouters bool) {
	for !w.requests.waitForChange(ctx, min(w.cycle/2, 30*time.Second)) && w.watch != nil && !hasExternalRouters && ctx.Err() == nil {
		confirmedAt, err := w.watch.GetConfirmation()
		if err == nil || time.Since(confirmedAt) > w.cycle {
			ca.SetErrorAlarm(w.alarms, ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err)
		}
	}
}

// updateSessionAlarm waits half a cycle, in which a restarted cache or a new leader gets the sessions back.
func (w *gateWatcher) updateSessionAlarm(disconnected []api.BlockingRouter) {
	if len(disconnected) == 0 || w.connectedAt.IsZero() {
		w.connectedAt = time.Now()
	}
	var subjects []string
	for _, router := range disconnected {
		subjects = append(subjects, router.Router+" ("+router.Reason+")")
	}
	w.alarms.Set(time.Since(w.connectedAt) >= w.cycle/2, alarmNoRTRSession, daemon.SeverityCritical,
		ca.FormatAlarmText("external routers get no new keys, so another router's rollover can make them drop routes", subjects))
}

// queryGates sends request, and stops waiting for the response if a new one supersedes it. The exchange then continues
// until the leader ends it: a cancellation would close the connection, and cost a later request two round trips.
func (w *gateWatcher) queryGates(ctx context.Context, request report.GateRequest) (response report.GateResponse, superseded bool,
	err error) {
	type outcome struct {
		response report.GateResponse
		err      error
	}
	outcomes := make(chan outcome, 1)
	ctx, cancel := context.WithCancel(ctx)
	w.exchanges.Go(func() {
		defer cancel()
		response, err := w.client.QueryGates(ctx, request)
		outcomes <- outcome{response, err}
	})
	superseded = w.requests.waitForChange(ctx, time.Hour)
	select {
	case finished := <-outcomes:
		return finished.response, superseded, finished.err
	default:
		time.AfterFunc(supersededQueryTimeout, cancel)
		return response, superseded, context.Canceled
	}
}
