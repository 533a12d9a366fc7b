package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/revocation"
)

// No rollover starts before Recover, which needs the lease, and so the key store and the repository's leader. A revocation record needs
// neither. An emergency that has waited for as long as its drain may take therefore revokes its keys without a switch.

// maxRecoveryDuration is the time that a start gets for Recover, which lets an overdue emergency switch the router first.
// Only the first start after the emergency's deadline gets it.
const maxRecoveryDuration = 5 * time.Second

// computeRecoveryDeadline returns until when the expedited emergency r waits for Recover.
func (m *Machine) computeRecoveryDeadline(r *Rollover) time.Time {
	if r.Quarantine {
		return r.RequestedAt
	}
	timeout := m.Policy.Cycle.EmergencyDrainTimeout()
	deadline := r.RequestedAt.Add(timeout)
	if !m.previousStartAt.Before(deadline) {
		return deadline
	}
	return clock.SelectLater(deadline, m.startedAt.Add(min(timeout, maxRecoveryDuration)))
}

// ListOverdueRevocations returns the revocations for which the driver must obtain a record. The state may be outdated, so
// the result has only keys that a request is known to cover, and the machine learns of their revocation from the ledger.
func (m *Machine) ListOverdueRevocations(l *Ledger, now time.Time) (requests []revocation.Request) {
	if m.recovered {
		return nil
	}
	addRequests := func(r *Rollover, skis ...model.SKI) {
		for _, ski := range skis {
			isListed := slices.ContainsFunc(requests, func(request revocation.Request) bool { return request.SKI == ski })
			if !ski.IsZero() && !isListed && !l.IsKeyRevoked(l.Member, ski) && !now.Before(m.computeRecoveryDeadline(r)) {
				requests = append(requests, revocation.Request{
					SKI: ski, Actor: r.Actor, RequestedAt: r.RequestedAt, Reason: r.Reason, SuspectedAt: r.SuspectedAt,
				})
			}
		}
	}
	for _, r := range m.Rollovers {
		if !r.isExpedited() || r.IsFinished() || r.Actor == ActorRecovery {
			continue
		}
		addRequests(r, r.CompromisedSKIs...)
		addRequests(r, l.GetRouter(l.Member, m.routerName).FindActiveSKI(r.Basis))
		request := api.RolloverRequest{Emergency: true, AllKeys: r.AllKeys, Quarantine: r.Quarantine}
		if standby := m.findKeyInState(api.KeyStandby); standby != nil && r.Phase == api.PhaseQueued && discardsStandby(request, standby) {
			addRequests(r, standby.SKI)
		}
	}
	for _, emergency := range l.openEmergencies[m.routerName] {
		if l.findOrder(emergency.ID) == nil {
			addRequests(describeRecordedEmergency(emergency), emergency.SKI)
		}
	}
	return requests
}
