package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// ReconcileFormerKeys makes the emergency of a renamed router revoke the keys that it held under its former name.
// The driver calls it with all of its machines before each Advance.
func ReconcileFormerKeys(machines []*Machine, now time.Time) {
	// A router that answers under its own name keeps its keys, whatever another one reports.
	owners := map[model.SKI]*Machine{}
	for _, m := range machines {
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

func (m *Machine) reconcileFormerKeys(owners map[model.SKI]*Machine, now time.Time) {
	skis := slices.Clip(m.FormerSKIs)
	for _, ski := range m.contact.status.History {
		owner := owners[ski]
		if owner != nil && owner != m && (owner.Policy.Decommissioned || owner.contact.attempted) &&
			owner.FindKey(ski).isUnrevoked() && !slices.Contains(skis, ski) {
			skis = append(skis, ski)
		}
	}
	emergency := findFirst(m.Rollovers, func(r *Rollover) bool { return r.Emergency && !r.IsFinished() })
	m.FormerSKIs, m.formerKeys = nil, nil
	for _, ski := range skis {
		if owners[ski] == nil {
			continue
		}
		key := owners[ski].FindKey(ski)
		if emergency != nil {
			owners[ski].RevokeKey(key, emergency.getCause(), now)
		} else if key.isRevocationAcknowledged() {
			continue
		}
		m.FormerSKIs, m.formerKeys = append(m.FormerSKIs, ski), append(m.formerKeys, key)
	}
}
