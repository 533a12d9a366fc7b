package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// routerContact is what this process has learnt from its calls to the router.
type routerContact struct {
	// attempted means that a call has ended, observed that one has succeeded, and reachable that the last one did.
	attempted, observed, reachable bool
	observedAt, failedAt           time.Time
	status                         api.SigningKeyStatus
	// firstFailedAt and timedOutAt are when a call first failed, and first timed out, since the last answer, or zero.
	firstFailedAt, timedOutAt time.Time
}

// hasSwitchedTo reports whether the router holds key and signs with no other. While its view
// lacks key, it sends its routes unsigned.
func (c *routerContact) hasSwitchedTo(key *Key) bool {
	return c.status.DeliveredSKI == key.SKI && (c.status.SigningSKI == key.SKI || c.status.AwaitingView)
}

// exposeUnknownKeys makes sure that no key of unknown history is ever delivered.
func (m *Machine) exposeUnknownKeys() {
	for _, key := range m.Keys {
		isDeliverable := key.State == api.KeyStandby || key.State == api.KeyActive && key.ActivatedAt.IsZero()
		if isDeliverable && !key.historyKnown && !key.External {
			key.enterState(api.KeyExposed)
		}
	}
}

// FindUndeliveredKey returns the standby if this data directory is known never to have delivered it, or zero.
func (m *Machine) FindUndeliveredKey() model.SKI {
	if key := m.findKeyInState(api.KeyStandby); key != nil && (key.historyKnown || key.isUndelivered) {
		return key.SKI
	}
	return model.SKI{}
}

// ConfirmUndeliveredKeys takes the last results of FindUndeliveredKey, which must not come from a restored copy of the disk.
func (m *Machine) ConfirmUndeliveredKeys(skis []model.SKI) {
	if key := m.findKeyInState(api.KeyStandby); key != nil {
		key.isUndelivered = slices.Contains(skis, key.SKI)
	}
}

// ObserveFailure records that a call to the router failed.
func (m *Machine) ObserveFailure(now time.Time) {
	m.contact.attempted = true
	m.contact.reachable = false
	m.contact.failedAt = now
	m.contact.firstFailedAt = cmp.Or(m.contact.firstFailedAt, now)
}

// ObserveTimeout is ObserveFailure for a call that timed out, as it does while the router is starved or its disk stalls.
func (m *Machine) ObserveTimeout(now time.Time) {
	m.ObserveFailure(now)
	m.contact.timedOutAt = cmp.Or(m.contact.timedOutAt, now)
}

// ObserveRouter records the router's answer to a call. The driver makes one call at a time, so
// answers arrive in order, and its first call makes the router refuse earlier leases.
func (m *Machine) ObserveRouter(status api.SigningKeyStatus, now time.Time) {
	if !m.contact.observed {
		m.reconcileHistory(status)
	}
	if key := m.findKeyInState(api.KeyStandby); key != nil && (!m.contact.reachable || !status.StartedAt.Equal(m.RouterStartedAt)) {
		key.stage.openUntil = time.Time{} // Its island may have been smaller without its sessions.
	}
	m.contact = routerContact{attempted: true, observed: true, reachable: true, observedAt: now, status: status}
	m.DeliveredSKI = status.DeliveredSKI
	m.RouterStartedAt = status.StartedAt
	if slices.Contains(status.StoppedSKIs, status.DeliveredSKI) && m.hasUnrevokedKey([]model.SKI{status.DeliveredSKI}) &&
		!m.hasQueuedQuarantine() {
		// An earlier process stopped the key for a request that never reached the repository. It may have been a quarantine.
		r := m.queueRollover(ActorRecovery, now)
		r.Emergency, r.Quarantine = true, true
	}
	if key := m.FindKey(status.DeliveredSKI); key != nil && key.State != api.KeyActive && !key.RetiredAt.IsZero() && key.RevokedAt.IsZero() {
		key.ResumedAt = cmp.Or(key.ResumedAt, now)
	}
	m.recoverInterruptedSwitches(status, now)
	m.recoverUnawaitedSwitch(now)
}

func (m *Machine) recoverUnawaitedSwitch(now time.Time) {
	key := m.findKeyInState(api.KeyActive)
	if key != nil && key.ActivatedAt.IsZero() && m.contact.hasSwitchedTo(key) && key != m.findSwitchingKey() {
		m.recoverActivation(key, m.contact.status, now)
	}
}

// recoverInterruptedSwitches records the use of keys that were retired or revoked after their delivery, but before its confirmation.
func (m *Machine) recoverInterruptedSwitches(status api.SigningKeyStatus, now time.Time) {
	for _, ski := range status.History {
		key := m.FindKey(ski)
		switch isLatest := ski == status.DeliveredSKI; {
		case key == nil || !key.hasInterruptedSwitch():
		case isLatest && status.SigningSKI != ski && !status.SigningSKI.IsZero(): // The router still signs with the previous key.
		case isLatest && isWithin(status.ActivatedAt, key.SwitchStartedAt, cmp.Or(key.RevokedAt, now)):
			m.recordInterruptedSwitch(key, status.ActivatedAt, status.ActivatedAt, now)
		default:
			key.ActivationEstimated = true
			m.recordInterruptedSwitch(key, key.SwitchStartedAt, now, now)
		}
	}
}

func (k *Key) hasInterruptedSwitch() bool {
	return !k.SwitchStartedAt.IsZero() && k.State != api.KeyActive && k.State != api.KeyStandby
}

func (m *Machine) recordInterruptedSwitch(key *Key, activatedAt, switchedAt, now time.Time) {
	m.recordActivation(key, activatedAt, switchedAt)
	key.endUse(key.RevokedAt)
	if key.isRetired() {
		key.drain = drainGate{isPaused: key.drain.isPaused} // Its evidence may precede the switch.
	}
	m.recordKeyEvent(api.EventKeyRecovered, key, now)
}

// recoverActivation records a switch for which no rollover was waiting. It uses the activation time
// that the router has persisted or, lacking a plausible one, the issue time of the certificate.
func (m *Machine) recoverActivation(key *Key, status api.SigningKeyStatus, now time.Time) {
	if index := slices.Index(status.History, key.SKI); index > 0 {
		m.LastActivatedSKI = status.History[index-1]
		m.IsNew = false
	}
	if issuedAt := key.ExpiresAt.Add(-CertificateLifetime); isWithin(status.ActivatedAt, issuedAt, now) {
		m.recordActivation(key, status.ActivatedAt, status.ActivatedAt)
	} else {
		m.recordActivation(key, issuedAt, now)
		key.ActivationEstimated = true
	}
	m.recordKeyEvent(api.EventKeyRecovered, key, now)
}

// reconcileHistory compares the recovered state with the keys that the router has held.
func (m *Machine) reconcileHistory(status api.SigningKeyStatus) {
	delivered := m.FindKey(status.DeliveredSKI)
	active := m.findKeyInState(api.KeyActive)
	// A router that still has the key that the state expects has received no later one.
	consistent := !status.DeliveredSKI.IsZero() && status.DeliveredSKI == m.DeliveredSKI || delivered != nil && delivered == active
	// If the router has restarted too, both disks may be restored copies from before a delivery.
	isSameProcess := m.RouterStartedAt.IsZero() || m.RouterStartedAt.Equal(status.StartedAt)
	for _, key := range m.Keys {
		if consistent && (key == delivered || (isSameProcess || key.isUndelivered) && !slices.Contains(status.History, key.SKI)) {
			key.MayBeExposed = key.MayBeExposed || key.isUndelivered && !isSameProcess && key != delivered
			key.historyKnown = true
		}
		if !key.isRevocationAcknowledged() && slices.Contains(status.SuspectedSKIs, key.SKI) {
			key.tightenRetirement(Retirement{Cause: RetirementSuspected})
		}
	}
	m.IsNew = m.IsNew && (len(status.History) == 0 || len(status.History) == 1 && delivered != nil)
	m.exposeUnknownKeys()
	if delivered == nil || delivered.State != api.KeyExposed || m.findRetiringRollover(delivered, api.PhaseSwitch, api.PhaseDrain) != nil {
		return
	}
	// The router received this key from an earlier process, so it is the active one.
	if active != nil && active.State == api.KeyActive {
		active.enterState(api.KeyDraining)
		if !slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
			return r.loaded && r.isInPhase(api.PhaseQueued, api.PhasePublish, api.PhaseStage, api.PhaseSwitch)
		}) {
			active.tightenRetirement(Retirement{Cause: RetirementSuspected})
		}
	}
	if r := m.findRolloverInPhase(api.PhasePublish, api.PhaseStage); r != nil && r.NewSKI == delivered.SKI {
		// That process had begun the switch of r, which therefore needs no second key.
		m.retireKeys(r)
		r.RetiringSKIs = slices.DeleteFunc(r.RetiringSKIs, func(ski model.SKI) bool { return ski == delivered.SKI })
		r.enterPhase(api.PhaseSwitch, r.StartedAt)
	}
	delivered.enterState(api.KeyActive)
	delivered.historyKnown = true
}
