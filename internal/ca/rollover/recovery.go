package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// routerContact is what this process has learnt from its calls to the router.
type routerContact struct {
	// attempted means that a call has ended, observed that one has succeeded, and reachable that the last one did.
	attempted, observed, reachable bool
	observedAt, failedAt           time.Time
	status                         api.SigningKeyStatus
}

// ReadBackCycles is the interval of read-backs while nothing fails. They are needed because
// a publication of a crashed process can be committed after its successor's first read-back.
const ReadBackCycles = 6

// ReadBack is what the CA's publication point says about one router.
type ReadBack struct {
	// Published lists the router's unrevoked certificates.
	Published []Material
	// RevokedSerials holds the serials of the router's revoked certificates.
	RevokedSerials map[string]bool
}

// Recover reconciles the state with the publication point. The driver calls it at every start,
// before it contacts the router, and after every later read-back.
func (m *Machine) Recover(readBack ReadBack, now time.Time) {
	for _, key := range m.Keys {
		key.AcknowledgedAt, key.StagedAt = clock.SelectEarlier(key.AcknowledgedAt, now), clock.SelectEarlier(key.StagedAt, now)
		if key.State != api.KeyRevoked && readBack.RevokedSerials[key.Serial] {
			key.markRevoked(Cause{Actor: ActorRecovery})
		}
	}
	for _, material := range readBack.Published {
		if m.FindKey(material.SKI) == nil {
			// The disk is older than the publication point, so its standby may have been delivered since.
			m.exposeUnknownKeys()
			m.Keys = append(m.Keys, &Key{Material: material, State: api.KeyExposed})
		}
	}
	hasUnrevokedKey := findFirst(m.Keys, func(key *Key) bool { return key.State != api.KeyRevoked }) != nil
	if !m.recovered && !hasUnrevokedKey && len(readBack.RevokedSerials) > 0 {
		// Only a quarantine leaves an enrolled router without a standby, so it survives a lost disk.
		m.Quarantined = true
		for _, r := range m.Rollovers {
			if r.loaded && r.Phase == api.PhaseQueued {
				m.finishRollover(r, api.PhasePreempted, now)
			}
		}
	}
	for _, r := range m.Rollovers {
		// The clock may have been set back since the state was saved, which must not extend a deadline.
		if !r.IsFinished() {
			r.StartedAt, r.PhaseStartedAt = clock.SelectEarlier(r.StartedAt, now), clock.SelectEarlier(r.PhaseStartedAt, now)
		}
	}
	m.recovered = true
}

// exposeUnknownKeys makes sure that no key of unknown history is ever delivered.
func (m *Machine) exposeUnknownKeys() {
	for _, key := range m.Keys {
		if !key.historyKnown && key.isDeliverable() {
			key.State, key.PrivateKey = api.KeyExposed, nil
		}
	}
}

func (k *Key) isDeliverable() bool {
	return k.State == api.KeyStandby || k.State == api.KeyActive && k.ActivatedAt.IsZero()
}

// ObserveFailure records that a call to the router failed.
func (m *Machine) ObserveFailure(now time.Time) {
	m.contact.attempted, m.contact.reachable, m.contact.failedAt = true, false, now
}

// ObserveRouter records the router's answer to a status call or a delivery. The driver makes
// one call at a time, so answers arrive in order.
func (m *Machine) ObserveRouter(status api.SigningKeyStatus, now time.Time) {
	if !m.contact.observed {
		m.reconcileHistory(status)
	}
	m.contact = routerContact{attempted: true, observed: true, reachable: true, observedAt: now, status: status}
	m.DeliveredSKI = status.DeliveredSKI
	key := m.FindKey(status.SigningSKI)
	if key != nil && key.State == api.KeyActive && key.ActivatedAt.IsZero() && key != m.findSwitchingKey() {
		// The router switched while no rollover was waiting for it.
		key.ActivatedAt, key.PrivateKey = status.SwitchedAt, nil
		if key.ActivatedAt.IsZero() || key.ActivatedAt.After(now) {
			key.ActivatedAt = now
		}
	}
}

// reconcileHistory compares the state from the disk with the keys that the router has held.
func (m *Machine) reconcileHistory(status api.SigningKeyStatus) {
	delivered, active := m.FindKey(status.DeliveredSKI), m.findKeyInState(api.KeyActive)
	// A router that still has the key that the state expects has received no later one.
	consistent := !status.DeliveredSKI.IsZero() && status.DeliveredSKI == m.DeliveredSKI || delivered != nil && delivered == active
	for _, key := range m.Keys {
		if consistent && (key == delivered || !slices.Contains(status.History, key.SKI)) {
			key.historyKnown = true
		}
	}
	m.exposeUnknownKeys()
	if delivered == nil || delivered.State != api.KeyExposed || m.findRetiringRollover(delivered, api.PhaseSwitch, api.PhaseDrain) != nil {
		return
	}
	// The router received this key from an earlier process, so it is the active one.
	if active != nil && active.State == api.KeyActive {
		active.State, active.PrivateKey = api.KeyDraining, nil
	}
	delivered.State, delivered.historyKnown = api.KeyActive, true
	// A quarantine revokes every key, so one that the disk still records has been lifted since.
	m.Quarantined = false
}
