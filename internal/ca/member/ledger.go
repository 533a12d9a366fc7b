package member

import (
	"context"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

// readDecisions takes the state and the view of the ledger that the rest of a commit uses. It requires the mutex.
func (m *member) readDecisions() {
	view := m.Ledger.GetView()
	if view.State != m.view.State {
		m.ledger = rollover.NewLedger(view.State, m.Settings.ASN)
	}
	m.view, m.ledger.ClockOffset = view, view.ClockOffset
	m.state, _ = m.log.getState()
	if m.isHistoryImported() {
		m.releasedFreeze = releasedFreeze{}
	}
}

// watchDecisions runs the event loop after each change of the log or the ledger.
func (m *member) watchDecisions(ctx context.Context) error {
	for {
		_, logChanged := m.log.WatchView()
		_, ledgerChanged := m.Ledger.WatchView()
		m.queueInput(ctx, func(time.Time) {})
		select {
		case <-logChanged:
		case <-ledgerChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// resolveBasis returns the ledger position at which a request was made. One that does not say was made now.
func (m *member) resolveBasis(stated *uint64) uint64 {
	if stated != nil {
		return *stated
	}
	return m.Ledger.GetView().Position
}

func (m *member) isHistoryImported() bool {
	return m.ledger.GetMember(m.ledger.Member).HistoryImport.IsSet()
}

// listEntries returns each decision that the ledger lacks.
func (m *member) listEntries() (entries []ledger.Entry) {
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		for _, entry := range m.routers[name].machine.ListEntries(m.ledger) {
			entry.Imported = !m.isHistoryImported() && !entry.OccurredAt.IsZero() && entry.OccurredAt.Before(m.startedAt)
			if !m.routers[name].isOrphan() {
				entries = append(entries, entry)
			} else if entry.Kind == ledger.KindKeyRevoked {
				entry.Router = ""
				entries = append(entries, entry)
			}
		}
	}
	return append(entries, m.listAbandonedEmergencies()...)
}

// listAbandonedEmergencies returns the end of each emergency whose router is unknown to this CA and has no published key.
func (m *member) listAbandonedEmergencies() (entries []ledger.Entry) {
	for _, emergency := range m.ledger.ListOpenEmergencies() {
		key, _ := m.ledger.GetKey(m.ledger.Member, emergency.SKI)
		if m.routers[emergency.Router] == nil && !key.IsPublished() {
			entries = append(entries, ledger.Entry{
				Kind: ledger.KindEmergencyFinished, Member: emergency.Member, ID: emergency.ID, Actor: rollover.ActorRecovery,
			})
		}
	}
	return entries
}

// withholdUnrecordedFinish returns r, which may be nil. An emergency stays in api.PhasePurge until the ledger has its
// ledger.KindEmergencyFinished, so that a key report that follows api.PhaseDone includes that entry.
func (m *member) withholdUnrecordedFinish(r *api.Rollover) *api.Rollover {
	if r == nil || !r.Emergency || r.Phase != api.PhaseDone || !m.isFinishPending(r) {
		return r
	}
	pending := *r
	pending.Phase = api.PhasePurge
	pending.FinishedAt = time.Time{}
	pending.WaitCause = api.WaitRepository
	pending.WaitReason = "the repository has not acknowledged the end of the emergency"
	return &pending
}

// isFinishPending reports whether this process has yet to append the end of emergency, and the member's quota admits that entry.
func (m *member) isFinishPending(emergency *api.Rollover) bool {
	now := time.Now()
	router := m.routers[emergency.Router]
	if router == nil || router.isOrphan() || m.ledger.CheckQuota(m.ledger.Member, true, now) != nil {
		return false
	}
	return router.machine.GetRollover(emergency.ID, now) != nil && !m.ledger.HasRequest(ledger.KindEmergencyFinished, emergency.ID)
}

// findRecordedEmergency returns what the ledger knows of an emergency that another process has carried out, or nil.
func (m *member) findRecordedEmergency(id string) *api.Rollover {
	emergency, found := m.ledger.GetEmergency(m.ledger.Member, id)
	if !found {
		return nil
	}
	r := &api.Rollover{
		ID: id, Router: emergency.Router, Emergency: true, Quarantine: m.ledger.HasRequest(ledger.KindQuarantined, id),
		Actor:         emergency.Request.Actor,
		Justification: api.Justification{Reason: emergency.Request.Reason, SuspectedAt: emergency.Request.SuspectedAt},
		Durable:       true, OldSKI: emergency.SKI, RequestedAt: emergency.Request.At, StartedAt: emergency.Request.At,
		Phase: api.PhaseQueued, WaitCause: api.WaitEarlierRollover, WaitReason: "another emergency has not revoked the key",
	}
	if emergency.Finish.IsSet() {
		r.Phase = api.PhaseDone
		r.WaitCause = ""
		r.WaitReason = ""
		r.FinishedAt = emergency.Finish.At
		r.TotalSeconds = r.FinishedAt.Sub(r.StartedAt).Seconds()
	}
	return r
}
