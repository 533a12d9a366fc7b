package rollover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Ledger is the federation's ledger as far as it concerns one member.
type Ledger struct {
	*ledger.State
	Member uint32
	// ClockOffset is the repository's time minus the machine's.
	ClockOffset time.Duration
	// openEmergencies holds the emergencies without a recorded end, by router name.
	openEmergencies map[string][]ledger.Emergency
}

// NewLedger returns the part of state that concerns member.
func NewLedger(state *ledger.State, member uint32) *Ledger {
	l := &Ledger{State: state, Member: member, openEmergencies: map[string][]ledger.Emergency{}}
	for _, emergency := range state.ListEmergencies(func(e ledger.Emergency) bool { return e.Member == member && !e.Finish.IsSet() }) {
		l.openEmergencies[emergency.Router] = append(l.openEmergencies[emergency.Router], emergency)
	}
	return l
}

// ListOpenEmergencies returns the emergencies without a recorded end, sorted by router name.
func (l *Ledger) ListOpenEmergencies() (emergencies []ledger.Emergency) {
	for _, name := range slices.Sorted(maps.Keys(l.openEmergencies)) {
		emergencies = append(emergencies, l.openEmergencies[name]...)
	}
	return emergencies
}

// HasRequest reports whether the ledger has an entry of kind with the given ID.
func (l *Ledger) HasRequest(kind ledger.Kind, id string) bool {
	return l.FindRequest(l.Member, kind, id) != 0
}

// ApplyLedger applies the decisions in l to the machine, whatever its own state says. The driver calls it before
// each Advance. After Recover, l must be at least as recent as the grant of the driver's lease.
func (m *Machine) ApplyLedger(l *Ledger, now time.Time) {
	if !m.recovered {
		return
	}
	for _, key := range m.Keys {
		recorded, _ := l.GetKey(l.Member, key.SKI)
		if recorded.IsRevoked() {
			m.RevokeKey(key, Cause{
				Actor: recorded.Revocation.Actor, Emergency: recorded.Cause != ledger.CauseScheduled,
				Justification: api.Justification{Reason: recorded.Revocation.Reason, SuspectedAt: recorded.Revocation.SuspectedAt},
			}, now)
		}
		if key.ActivationEstimated && !recorded.ActivatedAt.IsZero() && !recorded.ActivationEstimated {
			key.ActivatedAt = recorded.ActivatedAt
			key.ActivationEstimated = false
		}
	}
	m.trimmedRevokedSKI = model.SKI{}
	if m.FindKey(m.DeliveredSKI) == nil && l.IsKeyRevoked(l.Member, m.DeliveredSKI) {
		m.trimmedRevokedSKI = m.DeliveredSKI
	}
	for _, r := range m.Rollovers {
		r.isUnrecorded = r.Emergency && !l.HasRequest(ledger.KindEmergencyRequested, r.ID) ||
			r.isOrdered() && !l.HasRequest(ledger.KindEmergencyFinished, r.ID)
	}
	m.resumeEmergencies(l, now)
	m.applyQuarantine(l, now)
	m.applyOrders(l, now)
	m.resumePurges(l, now)
}

// resumeEmergencies queues an emergency that only the ledger has, unless its key is revoked or another emergency will revoke it.
func (m *Machine) resumeEmergencies(l *Ledger, now time.Time) {
	for _, emergency := range l.openEmergencies[m.routerName] {
		if m.findRollover(emergency.ID) != nil || m.willRevokeExpedited(emergency.SKI) || !m.isEmergencyNeeded(emergency) {
			continue
		}
		if order := l.findOrder(emergency.ID); order != nil {
			if !m.isRevokingExpedited() {
				m.queueOrderedEmergency(l, order, now)
			}
			continue
		}
		r := m.queueRecordedEmergency(l, emergency)
		r.AllKeys = true // The ledger does not say, and the standby may have been delivered since.
		r.CompromisedSKIs = m.listCompromisedKeys()
	}
}

// resumePurges continues each emergency that only the ledger has once its key's revocation is published, so that it ends like any other.
func (m *Machine) resumePurges(l *Ledger, now time.Time) {
	emergencies := l.openEmergencies[m.routerName]
	if len(emergencies) == 0 || m.isRevoking() {
		return
	}
	for _, emergency := range emergencies {
		if m.findRollover(emergency.ID) != nil || m.isEmergencyNeeded(emergency) {
			continue
		}
		r := m.queueRecordedEmergency(l, emergency)
		r.Durable, r.OldSKI, r.RetiringSKIs = true, emergency.SKI, []model.SKI{emergency.SKI}
		if order := l.findOrder(r.ID); order != nil {
			r.Order = order.ID
		}
		r.enterPhase(api.PhaseRevoke, now)
	}
}

func describeRecordedEmergency(emergency ledger.Emergency) *Rollover {
	request := emergency.Request
	r := newRollover(emergency.ID, emergency.Router, request.Actor, request.At)
	r.Emergency, r.Justification = true, api.Justification{Reason: request.Reason, SuspectedAt: request.SuspectedAt}
	return r
}

func (m *Machine) queueRecordedEmergency(l *Ledger, emergency ledger.Emergency) *Rollover {
	r := describeRecordedEmergency(emergency)
	m.Rollovers = append(m.Rollovers, r)
	position := l.FindRequest(l.Member, ledger.KindQuarantined, r.ID)
	r.Quarantine = position != 0 && position == l.GetRouter(l.Member, m.routerName).Quarantine.Position
	return r
}

func (m *Machine) isEmergencyNeeded(emergency ledger.Emergency) bool {
	return emergency.SKI.IsZero() || m.hasUnrevokedKey([]model.SKI{emergency.SKI})
}

// applyQuarantine holds every queued rollover of a quarantined router until the ledger has recorded
// a lifting. It pre-empts the rollovers that were requested before the quarantine.
func (m *Machine) applyQuarantine(l *Ledger, now time.Time) {
	recorded := l.GetRouter(l.Member, m.routerName).Quarantine
	m.Quarantined = m.Quarantined && !m.isQuarantineLiftedElsewhere(l) || recorded.IsSet() && !m.hasQueuedQuarantine()
	if recorded.IsSet() {
		if entries, _ := l.ListEntries(ledger.Query{After: recorded.Position - 1, Member: l.Member}, 1); len(entries) > 0 {
			m.QuarantineID = entries[0].ID
		}
		for _, r := range m.Rollovers {
			switch {
			case r.Phase != api.PhaseQueued || r.Quarantine:
			case m.CheckBasis(l, r.Basis) == nil:
				r.LiftsQuarantine = true
			default:
				m.finishRollover(r, api.PhasePreempted, now)
			}
		}
	}
	if !m.Quarantined {
		m.QuarantineID = ""
	}
	m.isQuarantineBinding = recorded.IsSet() || m.hasUnrecordedQuarantine(l)
}

// isQuarantineLiftedElsewhere reports whether l has recorded and lifted the machine's quarantine, on a request that the machine lacks.
// A recovery loses the record of that request, while a holder returns the lifting.
func (m *Machine) isQuarantineLiftedElsewhere(l *Ledger) bool {
	if l.GetRouter(l.Member, m.routerName).Quarantine.IsSet() || m.findLiftingRequest() != nil {
		return false
	}
	if m.QuarantineID != "" && len(m.listUnrecordedQuarantines(l)) == 0 {
		return l.HasRequest(ledger.KindQuarantined, m.QuarantineID)
	}
	for _, r := range slices.Backward(m.Rollovers) {
		if !r.StartedAt.IsZero() {
			return r.Quarantine && l.HasRequest(ledger.KindQuarantined, r.ID)
		}
	}
	return false
}

// CheckBasis returns an error if a request from ledger position basis precedes the router's quarantine.
func (m *Machine) CheckBasis(l *Ledger, basis uint64) error {
	if m.hasUnrecordedQuarantine(l) {
		return fmt.Errorf("the repository has not acknowledged the quarantine of router %q, so no request can lift it yet", m.routerName)
	}
	if recorded := l.GetRouter(l.Member, m.routerName).Quarantine; recorded.Position > basis {
		return fmt.Errorf("%s quarantined router %q after this request was made; only a new request lifts that", recorded.Actor,
			m.routerName)
	}
	return nil
}

// listUnrecordedQuarantines returns the requests for the router's quarantine that l lacks.
func (m *Machine) listUnrecordedQuarantines(l *Ledger) (requests []*Rollover) {
	for _, r := range m.Rollovers {
		if r.Quarantine && (m.Quarantined || r.Phase == api.PhaseQueued) && !l.HasRequest(ledger.KindQuarantined, r.ID) {
			requests = append(requests, r)
		}
	}
	return requests
}

// hasUnrecordedQuarantine reports whether the machine has a quarantine that l neither holds nor has lifted on a queued request.
func (m *Machine) hasUnrecordedQuarantine(l *Ledger) bool {
	isQuarantined := m.Quarantined || m.hasQueuedQuarantine()
	return len(m.listUnrecordedQuarantines(l)) > 0 ||
		isQuarantined && !l.GetRouter(l.Member, m.routerName).Quarantine.IsSet() && m.findLiftingRequest() == nil
}

func (m *Machine) findLiftingRequest() *Rollover {
	return findFirst(m.Rollovers, func(r *Rollover) bool { return r.Phase == api.PhaseQueued && r.LiftsQuarantine })
}

// ListEntries returns the machine's decisions that l lacks, in the order in which the driver must append them.
func (m *Machine) ListEntries(l *Ledger) []ledger.Entry {
	if !m.recovered {
		return nil
	}
	// An emergency goes first, so that no key of its router passes as retired. An earlier emergency revocation has the same
	// effect, and precedes it, so that the key report does not take it for a part of the rollover.
	emergencies := m.listEmergencyEntries(l)
	requestIndex := slices.IndexFunc(emergencies, func(entry ledger.Entry) bool { return entry.Kind == ledger.KindEmergencyRequested })
	var earlier, later []ledger.Entry
	for _, entry := range m.listKeyEntries(l) {
		key := m.FindKey(entry.SKI)
		if requestIndex >= 0 && key.RevokedBy.isKnownEmergency() && key.RevocationRequestedAt.Before(emergencies[requestIndex].OccurredAt) {
			earlier = append(earlier, entry)
		} else {
			later = append(later, entry)
		}
	}
	entries := slices.Concat(earlier, emergencies, m.listFormerKeyEntries(l), later, m.listQuarantineEntries(l))
	for index := range entries {
		entries[index].Member = l.Member
		entries[index].Router = cmp.Or(entries[index].Router, m.routerName)
	}
	return entries
}

// DescribeEmergency returns the entries for the request of r and, if it has finished, for its end. Their Member is not set.
func DescribeEmergency(r api.Rollover, asn uint32) (request, finish ledger.Entry) {
	request = ledger.Entry{
		Kind: ledger.KindEmergencyRequested, ID: r.ID, Router: r.Router, ASN: asn, SKI: r.OldSKI,
		Actor: r.Actor, Reason: r.Reason, SuspectedAt: r.SuspectedAt, OccurredAt: cmp.Or(r.RequestedAt, r.StartedAt),
	}
	finish = ledger.Entry{Kind: ledger.KindEmergencyFinished, ID: r.ID, Router: r.Router, Actor: r.Actor, OccurredAt: r.FinishedAt}
	if r.FinishedAt.IsZero() && r.IsFinished() { // Release 0.1 stored only the duration.
		finish.OccurredAt = r.StartedAt.Add(convertSeconds(r.TotalSeconds))
	}
	if r.SignerNotStopped {
		finish.Reason = ledger.ReasonSignerNotStopped
	}
	return request, finish
}

func (m *Machine) listEmergencyEntries(l *Ledger) (entries []ledger.Entry) {
	for _, r := range m.Rollovers {
		if !r.Emergency || l.HasRequest(ledger.KindEmergencyFinished, r.ID) {
			continue
		}
		request, finish := DescribeEmergency(r.Rollover, m.Policy.ASN)
		if key := m.findReplacedKey(r); key != nil && r.Phase == api.PhaseQueued {
			request.SKI = key.SKI
		}
		// The router may have switched while the request was at another CA.
		firstKey := m.FindKey(l.GetRouter(l.Member, m.routerName).FindActiveSKI(r.Basis))
		if firstKey != nil && !r.FirstRequestedAt.IsZero() && r.coversKey(firstKey) {
			request.SKI = firstKey.SKI
		}
		if !l.HasRequest(request.Kind, r.ID) {
			entries = append(entries, request)
		}
		if r.Phase == api.PhaseDone {
			entries = append(entries, finish)
		}
	}
	// An emergency that was pre-empted ends when the others have revoked its key.
	for _, emergency := range l.openEmergencies[m.routerName] {
		r := m.findRollover(emergency.ID)
		if r == nil || r.Phase != api.PhasePreempted {
			continue
		}
		finish := ledger.Entry{Kind: ledger.KindEmergencyFinished, ID: emergency.ID, Actor: ActorRecovery}
		successor := findFirst(m.Rollovers, func(other *Rollover) bool {
			return other.Emergency && other.Phase == api.PhaseDone && !other.StartedAt.Before(r.FinishedAt) &&
				slices.Contains(other.RevokedSKIs, emergency.SKI)
		})
		if successor != nil {
			finish.OccurredAt = successor.FinishedAt
		}
		if successor != nil || !m.isRevoking() {
			entries = append(entries, finish)
		}
	}
	return entries
}

// isRevoking reports whether an emergency is unfinished, or a revocation is unpublished.
func (m *Machine) isRevoking() bool {
	return m.HasEmergency() || findFirst(m.Keys, func(key *Key) bool { return key.State == api.KeyRevoked && !key.IsAcknowledged() }) != nil
}

func (m *Machine) listKeyEntries(l *Ledger) (entries []ledger.Entry) {
	for _, key := range m.Keys {
		recorded, _ := l.GetKey(l.Member, key.SKI)
		addEntry := func(entry ledger.Entry) {
			entry.ASN = key.ASN
			entry.SKI = key.SKI
			entries = append(entries, entry)
		}
		if !key.PublishedAt.IsZero() && (recorded.Router == "" || recorded.CertifiedAt.IsZero()) {
			addEntry(ledger.Entry{Kind: ledger.KindKeyCertified, ExpiresAt: key.ExpiresAt,
				OccurredAt: key.ExpiresAt.Add(-CertificateLifetime)})
		}
		if !key.ActivatedAt.IsZero() && recorded.ActivatedAt.IsZero() {
			addEntry(ledger.Entry{Kind: ledger.KindKeyActivated, OccurredAt: key.ActivatedAt, Estimated: key.ActivationEstimated})
		}
		if !key.ResumedAt.IsZero() && recorded.ResumedAt.IsZero() {
			addEntry(ledger.Entry{Kind: ledger.KindKeyResumed, OccurredAt: key.ResumedAt})
		}
		revokedBy, requestedAt := m.findRevocationCause(key)
		if cause := key.selectUnrecordedCause(revokedBy, recorded.Cause); cause != "" {
			entry := ledger.Entry{
				Kind: ledger.KindKeyRevoked, Cause: cause, Actor: revokedBy.Actor, OccurredAt: requestedAt,
				Reason: revokedBy.Reason, SuspectedAt: revokedBy.SuspectedAt, Estimated: key.hasInterruptedSwitch(),
			}
			if recorded.PublishedAt.IsZero() {
				entry.ExtendEmergency(key.RevokedAt)
			}
			addEntry(entry)
		}
		if entry, isSuperseded := key.describeSupersededRevocation(&recorded); isSuperseded {
			addEntry(entry)
		}
	}
	return entries
}

// describeSupersededRevocation returns the key's emergency revocation if the ledger has only a later one by the federation.
func (k *Key) describeSupersededRevocation(recorded *ledger.Key) (entry ledger.Entry, isSuperseded bool) {
	// With the recorded actor, RevokedBy is a copy of the ledger's decision, or its source.
	if recorded.Cause != ledger.CauseFederation || !k.RevokedBy.isKnownEmergency() || k.RevokedBy.Actor == recorded.Revocation.Actor {
		return entry, false
	}
	entry = ledger.Entry{
		Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Actor: k.RevokedBy.Actor, Reason: k.RevokedBy.Reason,
		OccurredAt: k.RevocationRequestedAt, SuspectedAt: k.RevokedBy.SuspectedAt,
	}
	if recorded.ReportedStolenAt.IsZero() { // Otherwise the time may be that of the revocation for another cause.
		entry.SuspectedAt = clock.SelectEarliestSet(entry.SuspectedAt, entry.OccurredAt)
	}
	return entry, entry.HasEarlierSuspicion(recorded)
}

// findRevocationCause returns key.RevokedBy and its time, unless an emergency covers a key that another rollover has revoked.
// That cause does not precede the emergency's request, from which the key report counts.
func (m *Machine) findRevocationCause(key *Key) (cause Cause, requestedAt time.Time) {
	requestedAt = cmp.Or(key.RevocationRequestedAt, key.RevokedAt)
	emergency := findFirst(m.Rollovers, func(r *Rollover) bool { return r.coversKey(key) })
	if emergency == nil || key.RevokedBy.isKnownEmergency() {
		return key.RevokedBy, requestedAt
	}
	return emergency.getCause(), clock.SelectLater(requestedAt, cmp.Or(emergency.FirstRequestedAt, emergency.RequestedAt))
}

// isKnownEmergency is false for a revocation whose cause the ledger has as unknown.
func (c Cause) isKnownEmergency() bool { return c.Emergency && c.Actor != ledger.WriterRepository }

// selectUnrecordedCause returns the cause of the key's revocation by revokedBy if it says more than recorded, or else "".
func (k *Key) selectUnrecordedCause(revokedBy Cause, recorded ledger.Cause) ledger.Cause {
	mayBeReadBack := revokedBy.Actor == ActorRecovery && !k.HasRevocationDecision // The CRL has no cause.
	switch {
	case k.isUnrevoked():
	case revokedBy.isKnownEmergency():
		if recorded == "" || recorded == ledger.CauseUnknown || recorded == ledger.CauseScheduled {
			return ledger.CauseEmergency
		}
	case revokedBy.Emergency || k.mayBeCompromised():
	case recorded == "" || recorded == ledger.CauseUnknown && !mayBeReadBack:
		return ledger.CauseScheduled
	}
	return ""
}

// DescribeQuarantine returns the entry for the quarantine that r requests. Its Member is not set.
func DescribeQuarantine(r api.Rollover) ledger.Entry {
	return ledger.Entry{Kind: ledger.KindQuarantined, ID: r.ID, Router: r.Router, Actor: r.Actor, Reason: r.Reason, OccurredAt: r.RequestedAt}
}

func (m *Machine) listQuarantineEntries(l *Ledger) (entries []ledger.Entry) {
	for _, r := range m.listUnrecordedQuarantines(l) {
		entries = append(entries, DescribeQuarantine(r.Rollover))
	}
	switch r := m.findLiftingRequest(); {
	case len(entries) > 0:
	case m.hasUnrecordedQuarantine(l):
		entries = append(entries, ledger.Entry{Kind: ledger.KindQuarantined, Actor: ActorRecovery})
	case r != nil && l.GetRouter(l.Member, m.routerName).Quarantine.IsSet():
		entries = append(entries, ledger.Entry{Kind: ledger.KindQuarantineLifted, Basis: r.Basis, Actor: r.Actor, Reason: r.Reason})
	}
	return entries
}
