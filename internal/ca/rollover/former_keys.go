package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// ReconcileFormerKeys makes the emergency of a renamed router revoke the keys that it held under its former name,
// and pauses the scheduled drain of the one with which it still signs.
// The driver calls it with all of its machines before each Advance.
func ReconcileFormerKeys(machines []*Machine, now time.Time) {
	// A router that answers under its own name keeps its keys, whatever another one reports.
	owners := map[model.SKI]*Machine{}
	for _, m := range machines {
		for _, key := range m.Keys {
			key.isUsedUnderNewName, key.isOfRenamedRouter = false, false
		}
		if m.Policy.Decommissioned || !m.contact.reachable {
			for _, key := range m.Keys {
				owners[key.SKI] = m
			}
		}
	}
	for _, m := range machines {
		if m.recovered {
			m.reconcileFormerKeys(owners, now)
		}
	}
}

// findDeliveredKey returns the key that the router last reported, which may be one of its former name, or nil.
func (m *Machine) findDeliveredKey() *Key {
	return cmp.Or(m.FindKey(m.DeliveredSKI), m.findFormerSigningKey())
}

// findFormerSigningKey returns the key that the router last reported if that is one of its former name, or nil.
func (m *Machine) findFormerSigningKey() *Key {
	return findFirst(m.formerKeys, func(key *Key) bool { return key.SKI == m.DeliveredSKI })
}

func (m *Machine) reconcileFormerKeys(owners map[model.SKI]*Machine, now time.Time) {
	skis := slices.Clip(m.FormerSKIs)
	for _, ski := range m.contact.status.History {
		owner := owners[ski]
		if owner != nil && owner != m && (owner.Policy.Decommissioned || owner.contact.attempted) &&
			owner.FindKey(ski).isUnrevoked() && !slices.Contains(skis, ski) {
			skis = append(skis, ski)
		}
	}
	// An order also covers the former name, whose machine drains the keys.
	emergency := findFirst(m.Rollovers, func(r *Rollover) bool { return r.isExpedited() && !r.IsFinished() })
	m.FormerSKIs, m.formerKeys = nil, nil
	for _, ski := range skis {
		if owners[ski] == nil {
			continue
		}
		key := owners[ski].FindKey(ski)
		if emergency != nil {
			owners[ski].RevokeKey(key, emergency.getCause(), now)
		} else if key.isRevocationAcknowledged() {
			m.RevokedFormerSKI = ski
			if m.revokedFormerKey == nil || key.Position.Compare(m.revokedFormerKey.Position) > 0 {
				m.revokedFormerKey = key
			}
			continue
		}
		key.isOfRenamedRouter = true
		m.FormerSKIs, m.formerKeys = append(m.FormerSKIs, ski), append(m.formerKeys, key)
	}
	if key := m.findFormerSigningKey(); key != nil && m.signsUntilSwitch(key) {
		key.isUsedUnderNewName = true
	}
}

// findReplacedKey returns the key that r would replace and revoke, or nil. Only an emergency revokes one of a former name.
func (m *Machine) findReplacedKey(r *Rollover) *Key {
	switch key := m.findSigningKey(); {
	case key == nil && r.Emergency:
		return m.findFormerSigningKey()
	case key != nil && r.mayRetireKey(key):
		return key
	}
	return nil
}

// listFormerKeyEntries reports as compromised the keys of a former name that were retired in the two cycles before an emergency, so that
// routers stop using their routes. The emergency's own entry has that effect only on the keys of the present name.
func (m *Machine) listFormerKeyEntries(l *Ledger) (entries []ledger.Entry) {
	r := findFirst(m.Rollovers, func(r *Rollover) bool { return r.Emergency && !l.HasRequest(ledger.KindEmergencyFinished, r.ID) })
	if r == nil {
		return nil
	}
	skis := m.contact.status.History
	if !slices.Contains(skis, m.RevokedFormerSKI) {
		skis = append(slices.Clip(skis), m.RevokedFormerSKI)
	}
	for _, ski := range skis {
		key, _ := l.GetKey(l.Member, ski)
		isRetired := key.Cause == ledger.CauseScheduled &&
			(key.WithdrawnAt.IsZero() || r.RequestedAt.Sub(key.WithdrawnAt) < m.Policy.Cycle.FreshnessLimit())
		if isRetired && key.Router != m.routerName && l.GetRouter(l.Member, key.Router).Decommission.IsSet() {
			entries = append(entries, ledger.Entry{
				Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Router: key.Router, ASN: key.ASN, SKI: ski,
				Actor: r.Actor, Reason: r.Reason, OccurredAt: r.RequestedAt,
			})
		}
	}
	return entries
}
