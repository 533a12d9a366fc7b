package rollover

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ReadBackCycles is the interval of read-backs while nothing fails.
const ReadBackCycles = 6

// maxClockLead is how far ahead of the clock a saved time may be before it counts as wrong.
const maxClockLead = time.Hour

// ReadBack is what the repository says about one router.
type ReadBack struct {
	// Published lists the router's unrevoked certificates.
	Published []Material
	// RevokedSerials holds the serials of the router's revoked certificates.
	RevokedSerials map[string]bool
	// Record is the router's record, or nil.
	Record *State
	// HasMemberRecord means that the member has a record, which would list the router if it were quarantined.
	HasMemberRecord bool
	// IsTakeover means that another process has held the lease since the state was saved.
	IsTakeover bool
	// Epoch is the repository's.
	Epoch uint64
	// IsExpired means that the manifest has expired, so no view holds the published keys.
	IsExpired bool
}

// Recover reconciles the state with the repository. The driver calls it at every start,
// before it contacts the router, and after every later read-back.
func (m *Machine) Recover(readBack ReadBack, now time.Time) {
	if !m.recovered && readBack.Record != nil && readBack.Record.Revision.isAfter(m.Revision) {
		m.adoptRecord(readBack.Record, now)
		if m.Revision.Lease.Epoch < readBack.Epoch {
			m.republicationEndsAt = now.Add(m.Policy.Cycle.RepublicationPeriod())
		}
		m.exposeUnknownKeys()
	} else if readBack.IsTakeover {
		m.exposeUnknownKeys()
	}
	m.recoverRevocations(readBack.RevokedSerials, now)
	wasKeyUnknown := m.isDeliveredKeyUnknown()
	m.recoverCertificates(readBack, now)
	if wasKeyUnknown && !m.isDeliveredKeyUnknown() {
		m.reconcileHistory(m.contact.status)
		m.recoverUnawaitedSwitch(now)
	}
	if !m.recovered && readBack.Record == nil {
		m.recoverWithoutRecord(len(readBack.RevokedSerials) > 0, readBack.HasMemberRecord, now)
	}
	m.clampTimes(now)
	m.UnrecoveredStartAt = time.Time{}
	m.recovered, m.recoveredAt = true, cmp.Or(m.recoveredAt, now)
}

// isDeliveredKeyUnknown reports whether the router has reported a key that neither the state nor the ledger accounts for.
func (m *Machine) isDeliveredKeyUnknown() bool {
	return m.contact.observed && !m.DeliveredSKI.IsZero() && m.findDeliveredKey() == nil && m.trimmedRevokedSKI.IsZero()
}

// awaitsLostWrites reports whether the state is from a backup of the repository, and the log's holders may still return the router's key.
// No rollover starts by itself meanwhile, because it would replace that key.
func (m *Machine) awaitsLostWrites(now time.Time) bool {
	return now.Before(m.republicationEndsAt) && m.isDeliveredKeyUnknown()
}

func (m *Machine) recoverRevocations(revokedSerials map[string]bool, now time.Time) {
	r := m.findRolloverInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch)
	wasNeeded := r != nil && m.hasUnrevokedKey(r.CompromisedSKIs)
	for _, key := range m.Keys {
		if key.isUnrevoked() && revokedSerials[key.Serial] {
			key.markRevoked(Cause{Actor: ActorRecovery}, now)
		}
	}
	if wasNeeded && !m.hasUnrevokedKey(r.CompromisedSKIs) {
		// An earlier process has carried out this emergency.
		r.RetiringSKIs = r.CompromisedSKIs
		r.enterPhase(api.PhaseRevoke, now)
	}
}

func (m *Machine) recoverCertificates(readBack ReadBack, now time.Time) {
	for _, material := range readBack.Published {
		if key := m.FindKey(material.SKI); key == nil {
			// The state is older than the publication point, so its standby may have been delivered since.
			m.exposeUnknownKeys()
			m.Keys = append(m.Keys, &Key{Material: material, State: api.KeyExposed})
		} else if key.isUnrevoked() {
			key.PublicKey, key.Certificate = material.PublicKey, material.Certificate
		}
	}
	for _, key := range m.Keys {
		if key.Certificate == nil {
			m.RevokeKey(key, Cause{Actor: ActorRecovery}, now) // Only the record has it, so no view does.
		} else if key.State == api.KeyStandby && readBack.IsExpired {
			key.Position = model.Position{} // It must be staged again.
		}
	}
}

// recoverWithoutRecord derives from the publication point what a record would have said.
func (m *Machine) recoverWithoutRecord(hasRevocations, hasMemberRecord bool, now time.Time) {
	if key := m.findSigningKey(); key != nil {
		m.LastActivatedSKI = cmp.Or(m.LastActivatedSKI, key.SKI)
	}
	m.IsNew = m.IsNew || len(m.Keys) == 0 && !hasRevocations && m.LastActivatedSKI.IsZero()
	if !hasRevocations || hasMemberRecord || m.Policy.External || findFirst(m.Keys, (*Key).isUnrevoked) != nil {
		return
	}
	// Only a quarantine leaves an enrolled router without a standby.
	m.Quarantined = true
	for _, r := range m.Rollovers {
		if r.loaded && r.Phase == api.PhaseQueued {
			m.finishRollover(r, api.PhasePreempted, now)
		}
	}
}

// clampTimes keeps a clock that is behind that of the saved state from extending a deadline.
func (m *Machine) clampTimes(now time.Time) {
	m.Replacements.LastAt = clock.SelectEarlier(m.Replacements.LastAt, now)
	for _, key := range m.Keys {
		key.AcknowledgedAt = clock.SelectEarlier(key.AcknowledgedAt, now)
		key.StagedAt = clock.SelectEarlier(key.StagedAt, now)
		if key.ActivatedAt.Sub(now) > maxClockLead {
			// The true time is unknown, so the schedule counts from the certificate's issue.
			key.ActivatedAt = clock.SelectEarlier(key.ExpiresAt.Add(-CertificateLifetime), now)
			key.ActivationEstimated = true
		}
	}
	for _, r := range m.Rollovers {
		if !r.IsFinished() {
			r.StartedAt = clock.SelectEarlier(r.StartedAt, now)
			r.PhaseStartedAt = clock.SelectEarlier(r.PhaseStartedAt, now)
			r.StageDeadline = clock.SelectEarlier(r.StageDeadline, now.Add(m.Policy.Cycle.EmergencyStageTimeout()))
		}
	}
}
