package router

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/drain"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// reportState is the router's soft state for the gates.
type reportState struct {
	mutex  sync.Mutex
	latest api.RouterReport
}

func (r *router) updateReport(update func(*api.RouterReport)) {
	r.report.mutex.Lock()
	defer r.report.mutex.Unlock()
	update(&r.report.latest)
	notify.Send(r.signals.report)
}

func (r *router) reportView(applied *view.View) {
	r.updateReport(func(report *api.RouterReport) {
		report.Position, report.DegradedASNs = applied.Position, applied.DegradedASNs
	})
}

// sendReports sends the router's soft state when it changes, and every 0.1 cycle as a heartbeat.
func (r *router) sendReports(ctx context.Context) error {
	incarnation := rand.Uint64() //nolint:gosec // It tells process starts apart and is no secret.
	startedAt, offeredAt, wasOffering := time.Now().UTC(), time.Duration(0), false
	var details *api.RouterDetails
	for sequence := uint64(1); ; sequence++ {
		r.report.mutex.Lock()
		report := r.report.latest
		r.report.mutex.Unlock()
		isOffering := !r.awaitsView() && r.signing.getState().offersBGPsec
		if !isOffering || !wasOffering {
			offeredAt = clock.Now()
		}
		wasOffering = isOffering
		// The details are read after the answers, so they show any fallback that an answer of zero is due to.
		if current := r.completeDetails(report.Details, startedAt, offeredAt); !reflect.DeepEqual(current, details) {
			details = current
		}
		report.Incarnation, report.Sequence = incarnation, sequence
		report.Fresh = r.views.getAppliedSnapshot().getFreshTime() > 0
		report.Details = details
		r.viewClient.Report(report)
		notify.Send(r.signals.reported)
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.report:
		case <-time.After(r.cycle.PollInterval()):
		}
	}
}

func (r *router) countUsableRoutes(id model.KeyID) (routeCount int) {
	r.table.Read(func(tx *rib.ReadTx) { routeCount = int(tx.GetKeyUsage(id).UsableCount) })
	return routeCount
}

// orderResigns takes probes that are sorted by key.
func (r *router) orderResigns(probes []api.Probe) {
	var asns []uint32
	keys := make([]model.KeyID, 0, len(probes))
	for _, probe := range probes {
		keys = append(keys, probe.Key)
		if probe.Emergency {
			asns = append(asns, probe.Key.ASN)
		}
	}
	r.egress.SetRetiringKeys(slices.Compact(keys))
	r.egress.PrioritizeASNs(asns)
	if len(asns) > 0 && !slices.ContainsFunc(probes, func(probe api.Probe) bool { return probe.Emergency && probe.PreviousProbeRound == 0 }) {
		r.egress.EndIdlePause()
	}
}

// probedRouter implements drain.Router.
type probedRouter struct {
	*router
	// startedAt is a value of clock.Now.
	startedAt time.Duration
	// drainedKeys holds the last usage of other networks' keys under which no route was left, queued or unconsumed.
	// None can be sent before another is stored, so the sessions need not be read again until then.
	drainedKeys map[model.KeyID]drainedKey
	usages      []drain.Usage
}

type drainedKey struct{ probeRound, storeCount, sendRound uint64 }

func (r *probedRouter) PinKeys(ids []model.KeyID) { r.updateKeys(ids, (*rib.Tx).PinKey) }

func (r *probedRouter) UnpinKeys(ids []model.KeyID) {
	r.updateKeys(ids, (*rib.Tx).UnpinKey)
	if len(ids) > 0 {
		r.drainedKeys, r.usages = map[model.KeyID]drainedKey{}, nil
	}
}

// updateKeys uses one transaction, because each waits for the others of a storm.
func (r *probedRouter) updateKeys(ids []model.KeyID, update func(*rib.Tx, model.KeyID)) {
	if len(ids) == 0 {
		return
	}
	r.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		for _, id := range ids {
			update(tx, id)
		}
	})
}

// GetUsages counts a key that the router may still sign with, or any key of a closed table, as in use.
func (r *probedRouter) GetUsages(probes []api.Probe) []drain.Usage {
	r.usages = slices.Grow(r.usages[:0], len(probes))
	r.table.Read(func(tx *rib.ReadTx) {
		for _, probe := range probes {
			r.usages = append(r.usages, r.getUsage(tx, probe))
		}
	})
	for len(r.usages) < len(probes) {
		r.usages = append(r.usages, drain.Usage{RouteCount: 1})
	}
	return r.usages
}

func (r *probedRouter) getUsage(tx *rib.ReadTx, probe api.Probe) drain.Usage {
	stored := tx.GetKeyUsage(probe.Key)
	isUnused := stored.UsableCount == 0 && probe.Key.ASN != r.config.ASN
	for _, p := range r.findSkippedPeers(probe) {
		skipped := tx.GetSourceKeyUsage(p.receiver.Source(), probe.Key)
		stored.UsableCount, stored.StoreCount, isUnused = stored.UsableCount-skipped.UsableCount, stored.StoreCount-skipped.StoreCount, false
	}
	usage := drain.Usage{RouteCount: int(stored.UsableCount), StoreCount: stored.StoreCount, HasPendingRoutes: stored.PendingCount > 0}
	switch {
	case isUnused:
		if drained := r.drainedKeys[probe.Key]; drained.probeRound == probe.ProbeRound && drained.storeCount == stored.StoreCount {
			usage.SendRound = drained.sendRound
			return usage
		}
	case probe.Key.ASN != r.config.ASN:
	case r.signing.signer.HoldsKey(probe.Key.SKI):
		usage.RouteCount++
	default:
		usage.RouteCount += r.egress.CountQueuedUnder(tx, probe.Key.SKI)
	}
	if usage.RouteCount > 0 && probe.PreviousProbeRound == 0 {
		return usage
	}
	usage.SendRound, usage.HasUnconsumedOutput = r.egress.CheckKeyOutput(tx, probe.Key)
	usage.HasQueuedResigns = usage.RouteCount == 0 && r.egress.HasQueuedResigns(tx, probe)
	if isUnused && !usage.HasUnconsumedOutput && !usage.HasQueuedResigns {
		r.drainedKeys[probe.Key] = drainedKey{probe.ProbeRound, usage.StoreCount, usage.SendRound}
	}
	return usage
}

func (r *probedRouter) ListSessions() (sessions []drain.Session) {
	for _, current := range r.peers.listBGPsecLinks() {
		sessions = append(sessions, probedSession{current.sender, current})
	}
	return sessions
}

// probedSession implements drain.Session.
type probedSession struct {
	*egress.Sender
	link *link
}

func (s probedSession) ProbePeer(ctx context.Context) error { return s.link.session.ProbePeer(ctx) }

func (s probedSession) WaitInputConsumed(ctx context.Context) error {
	return s.link.waitInputConsumed(ctx)
}
