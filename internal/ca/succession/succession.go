// Package succession owns the state machine that replaces a CA's own key (RFC 6489). It does no I/O
// and reads no clock. Its driver stores each phase in the repository before that phase takes effect.
package succession

import (
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Machine is one replacement of a CA's key.
type Machine struct {
	api.CARollover
	// IsTrustAnchor adds the phase in which validators get the new locator.
	IsTrustAnchor bool
}

// Key is what the repository has acknowledged about the old or the new key.
type Key struct {
	HasManifest bool
	// ObjectCount is the number of certificates and ROAs that the manifest lists.
	ObjectCount int
	// IsCertified means that the trust anchor publishes a certificate for the key.
	IsCertified bool
}

// Observation is the state of the repository.
type Observation struct {
	Old, New Key
	// ManifestCount is the number of manifests in the CA's publication point.
	ManifestCount int
	// IsEndorsed means that a trust anchor's old key publishes a certificate for the new one.
	IsEndorsed bool
}

// Action is what the driver must complete before it stores a transition.
type Action int

// Values of Action.
const (
	NoAction Action = iota
	// AnnounceSuccessor makes the repository serve the trust anchor's new certificate, and writes its locator.
	AnnounceSuccessor
	// DestroyOldKey replaces the CA's key file.
	DestroyOldKey
)

// Start returns the first phase of the replacement of oldSKI by newSKI.
func Start(asn uint32, oldSKI, newSKI model.SKI, actor string, now time.Time) api.CARollover {
	return api.CARollover{
		ASN: asn, Phase: api.CAPhasePrepare, OldSKI: oldSKI, NewSKI: newSKI, Actor: actor, StartedAt: now, PhaseStartedAt: now,
	}
}

// Advance makes at most one transition.
func (m *Machine) Advance(observed Observation, now time.Time) Action {
	phase, action := m.selectTransition(observed, now)
	if phase != m.Phase {
		m.enterPhase(phase, now)
	}
	return action
}

func (m *Machine) enterPhase(phase string, now time.Time) {
	m.Phase = phase
	m.PhaseStartedAt = now
}

func (m *Machine) selectTransition(observed Observation, now time.Time) (string, Action) {
	switch phase := m.Phase; {
	case !observed.New.HasManifest:
	case phase == api.CAPhasePrepare:
		return api.CAPhaseCertify, NoAction
	case !observed.New.IsCertified && !observed.IsEndorsed:
	case phase == api.CAPhaseCertify:
		return api.CAPhaseStage, NoAction
	case phase == api.CAPhaseStage && !now.Before(m.computeSwitchTime()):
		return api.CAPhaseSwitch, NoAction
	case phase == api.CAPhaseSwitch && m.IsTrustAnchor:
		if observed.IsEndorsed && observed.Old.ObjectCount == 1 { // That object is the endorsement.
			return api.CAPhaseDistribute, AnnounceSuccessor
		}
	case phase == api.CAPhaseSwitch && (observed.Old.HasManifest || observed.ManifestCount == 1) && observed.Old.ObjectCount == 0:
		return api.CAPhaseRevoke, NoAction
	case phase == api.CAPhaseRevoke && !observed.Old.IsCertified && observed.ManifestCount == 1:
		return api.CAPhaseDone, DestroyOldKey
	}
	return m.Phase, NoAction
}

// Finish ends the distribution of a trust anchor's new locator. Repeating it changes nothing.
func (m *Machine) Finish(now time.Time) error {
	switch {
	case m.Phase == api.CAPhaseDistribute:
		m.enterPhase(api.CAPhaseRevoke, now)
	case !m.IsTrustAnchor || m.Phase != api.CAPhaseRevoke && m.Phase != api.CAPhaseDone:
		return fmt.Errorf("only a trust anchor's key rollover in phase %s can be finished", api.CAPhaseDistribute)
	}
	return nil
}

func (m *Machine) computeSwitchTime() time.Time {
	return m.PhaseStartedAt.Add(time.Duration(m.StagingSeconds * float64(time.Second)))
}

// IsOldKeyIssuing reports whether the old key still signs the certificates and ROAs.
func (m *Machine) IsOldKeyIssuing() bool {
	return m.Phase == api.CAPhasePrepare || m.Phase == api.CAPhaseCertify || m.Phase == api.CAPhaseStage
}

// IsStalled reports whether a phase that waits for neither a time nor an operator has lasted longer than timeout.
func (m *Machine) IsStalled(now time.Time, timeout time.Duration) bool {
	isWaitPlanned := m.Phase == api.CAPhaseStage || m.Phase == api.CAPhaseDistribute
	return m.IsInProgress() && !isWaitPlanned && now.Sub(m.PhaseStartedAt) > timeout
}

// DescribeWait returns what ends the current phase, or "" if no replacement is in progress.
func (m *Machine) DescribeWait(locatorName string) string {
	return map[string]string{
		api.CAPhasePrepare:    "the repository to acknowledge the new key's manifest",
		api.CAPhaseCertify:    "the trust anchor to publish a certificate for the new key",
		api.CAPhaseStage:      "the staging period to end at " + m.computeSwitchTime().Format(time.RFC3339),
		api.CAPhaseSwitch:     "the repository to acknowledge the reissued certificates and ROAs",
		api.CAPhaseDistribute: "'ca rollover --finish', once the standard validators have the new " + locatorName,
		api.CAPhaseRevoke:     "the trust anchor to withdraw the old key",
	}[m.Phase]
}
