package rollover

import (
	"cmp"
	"encoding/binary"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	day = 24 * time.Hour
	// CertificateLifetime is the validity of a router certificate.
	CertificateLifetime = model.RouterCertificateLifetime
	// expiryMargin is how long before its certificate expires a key rolls, even under a freeze.
	expiryMargin = 7 * day
	// standbyExpiryMargin is the remaining validity at which an unused standby is replaced.
	standbyExpiryMargin = 35 * day
)

// computeDueTime returns when the schedule rolls key: between 21/30 and 28/30 of the key lifetime.
// The SKI is a hash, so it spreads keys evenly with no state and no coordination between CAs.
func (m *Machine) computeDueTime(key *Key) time.Time {
	fraction := float64(binary.BigEndian.Uint32(key.SKI[:])) / (1 << 32)
	if m.Policy.External {
		fraction = 0 // An operator who must act gets the longest notice.
	}
	due := key.ActivatedAt.Add(time.Duration(float64(m.Policy.KeyLifetime) * (21 + 7*fraction) / 30))
	if latest := key.ExpiresAt.Add(-expiryMargin); m.Policy.Frozen || due.After(latest) {
		return latest
	}
	return due
}

// matchesPolicy reports whether key suits the router's current settings.
func (m *Machine) matchesPolicy(key *Key) bool {
	return key.ASN == m.Policy.ASN && key.External == m.Policy.External
}

func (m *Machine) discardUnusableKeys(now time.Time) {
	for _, key := range m.Keys {
		switch remaining := key.ExpiresAt.Sub(now); {
		case remaining <= 0, key.State == api.KeyStandby && key.historyKnown && !key.External && remaining <= standbyExpiryMargin:
			m.RevokeKey(key, Cause{Actor: ActorSchedule}, now)
		case key.State == api.KeyStandby && (!m.matchesPolicy(key) || key.External && remaining <= standbyExpiryMargin):
			key.enterState(api.KeyExposed)
		case m.Quarantined:
			// A read-back found the key after the quarantine had revoked the known ones.
			m.RevokeKey(key, Cause{Actor: ActorRecovery, Emergency: true}, now)
		}
	}
}

// startAutomaticRollover starts a rollover that nobody requested, if one is needed.
func (m *Machine) startAutomaticRollover(now time.Time) bool {
	if m.HasPendingSwitch() {
		return false
	}
	if m.Policy.Decommissioned || m.Replacements.IsSuspended {
		return m.retireAllKeys(now)
	}
	if m.Quarantined || !m.contact.reachable || m.awaitsLostWrites(now) {
		return false
	}
	switch active := m.findKeyInState(api.KeyActive); {
	case active == nil && m.Policy.External && m.findKeyInState(api.KeyStandby) == nil:
		return false
	case active == nil:
		m.startRollover(m.queueRollover(ActorRecovery, now), now)
	case active.SKI != m.DeliveredSKI:
		return m.replaceLostKey(now)
	case !m.contact.hasSwitchedTo(active):
		return false
	case (!now.Before(m.computeDueTime(active)) || !m.matchesPolicy(active)) && m.findRolloverInPhase(api.PhaseQueued) == nil:
		m.queueRollover(ActorSchedule, now)
	default:
		return m.startCleanup(ActorRecovery, now)
	}
	return true
}

// retireAllKeys drains the keys of a router that gets no other. Unless it is decommissioned, it keeps its standby.
func (m *Machine) retireAllKeys(now time.Time) bool {
	for _, key := range m.Keys {
		if key.State == api.KeyActive || key.State == api.KeyStandby && m.Policy.Decommissioned {
			key.enterState(api.KeyDraining)
		}
	}
	if m.Policy.Decommissioned {
		return m.startCleanup(ActorDecommission, now)
	}
	return m.startCleanup(ActorRecovery, now)
}

// startCleanup starts a rollover without a switch for the retired keys that no rollover drains.
func (m *Machine) startCleanup(actor string, now time.Time) bool {
	var skis []model.SKI
	for _, key := range m.Keys {
		if key.isRetired() && m.findRetiringRollover(key, api.PhaseDrain) == nil {
			skis = append(skis, key.SKI)
		}
	}
	if len(skis) == 0 {
		return false
	}
	m.startDrain(m.queueRollover(actor, now), skis, now)
	return true
}

// startDrain starts r without a switch.
func (m *Machine) startDrain(r *Rollover, skis []model.SKI, now time.Time) {
	r.OldSKI, r.RetiringSKIs = cmp.Or(skis...), skis
	r.enterPhase(api.PhaseDrain, now)
	m.recordRolloverEvent(api.EventRolloverStarted, r, r.OldSKI, now)
}

// ComputeDeadline returns the next time, no later than limit, at which Advance or ListGates
// may give a new result without new input.
func (m *Machine) ComputeDeadline(now, limit time.Time) time.Time {
	considerTime := func(candidate time.Time) {
		if candidate.After(now) && candidate.Before(limit) {
			limit = candidate
		}
	}
	considerTime(m.computeReplacementTime())
	considerTime(m.lostEmergencyDeadline)
	considerTime(m.republicationEndsAt)
	if !m.recovered { // For an emergency that only the ledger has.
		considerTime(now.Add(m.Policy.Cycle.PollInterval()))
	}
	considerTime(m.computeStandbyTime())
	for _, key := range m.Keys {
		switch key.State {
		case api.KeyActive:
			considerTime(m.computeDueTime(key))
		case api.KeyStandby:
			if outageStart := m.computeOutageStart(key); !key.StagedAt.IsZero() {
				considerTime(m.computeStageDeadline(key, now))
			} else if now.Before(outageStart) { // The wait stands still during an outage, which only evidence ends.
				considerTime(clock.SelectEarlier(m.computeStageDeadline(key, now), outageStart))
			}
			if r := m.findRolloverInPhase(api.PhaseStage); r != nil {
				considerTime(r.StageDeadline)
				considerTime(m.computeLatestSwitchTime(r, key))
				if m.awaitsWholeIsland(r) {
					considerTime(m.computeStageGateDeadline(r, key, now))
				}
				considerTime(key.stage.openUntil)
				considerTime(m.computeViewExpiry(key))
			}
			considerTime(key.ExpiresAt.Add(-standbyExpiryMargin))
		}
	}
	for _, r := range m.Rollovers {
		switch {
		case !m.recovered:
			considerTime(m.computeRecoveryDeadline(r))
		case r.Phase == api.PhasePurge:
			considerTime(m.computePurgeDeadline(r))
		case r.Emergency && r.Phase == api.PhaseDrain:
			deadline, _ := m.computeEmergencyDrainDeadline(r)
			considerTime(deadline)
			considerTime(m.computeFixedWaitEnd(r))
		case r.Phase == api.PhaseDrain:
			considerTime(m.computeFixedWaitEnd(r))
		case r.Emergency && !r.IsFinished():
			considerTime(m.computeSwitchDeadline(r))
			considerTime(m.computePublicationDeadline(r))
		}
	}
	return limit
}
