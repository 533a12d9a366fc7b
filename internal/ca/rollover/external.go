package rollover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxUnrevokedKeys bounds the certificates that enrolments can create for one router.
const maxUnrevokedKeys = 8

var errNotExternal = errors.New("the CA generates and delivers its keys; set external = true for a router that generates its own")

// assumeExternalStatus substitutes the last confirmed switch for the status that an external router cannot send.
func (m *Machine) assumeExternalStatus(now time.Time) {
	status := api.SigningKeyStatus{DeliveredSKI: m.DeliveredSKI, SigningSKI: m.DeliveredSKI}
	m.contact = routerContact{attempted: true, observed: true, reachable: true, observedAt: now, status: status}
}

// CheckEnrolment returns an error unless the driver may call AddStandby with a key that the router generated.
func (m *Machine) CheckEnrolment() error {
	switch {
	case m.Policy.Decommissioned:
		return ErrDecommissioned
	case !m.Policy.External:
		return errNotExternal
	case m.Quarantined:
		return errors.New("it is quarantined; 'rollover start' lifts the quarantine")
	case countMatches(m.Keys, (*Key).isUnrevoked) >= maxUnrevokedKeys:
		return fmt.Errorf("it already has %d unrevoked keys", maxUnrevokedKeys)
	}
	return nil
}

// WithdrawOfferedKey makes a rollover that waits for the confirmation of a switch ask for the standby instead.
// The offered key is drained, because the router may already sign with it.
func (m *Machine) WithdrawOfferedKey() {
	if key := m.findSwitchingKey(); key != nil && key.External && key.SKI != m.DeliveredSKI {
		key.enterState(api.KeyExposed)
	}
}

// ConfirmSwitch records that an external router signs with the key ski.
func (m *Machine) ConfirmSwitch(ski model.SKI, now time.Time) error {
	switch key := m.FindKey(ski); {
	case !m.Policy.External:
		return errNotExternal
	case key == nil:
		return fmt.Errorf("it has no key %s", ski)
	case key.State == api.KeyExposed && m.findSigningKey() == nil && !m.HasPendingSwitch():
		// Neither the disk nor the record says which of the published keys is in use.
		key.enterState(api.KeyActive)
		key.External = true
		m.recoverActivation(key, api.SigningKeyStatus{}, now)
	case m.resumeWithdrawnSwitch(key, now):
	case m.hasUnconfirmedSwitch(key):
		// The key was retired or revoked while the router switched to it. The ledger takes no activation after a revocation.
		key.ActivationEstimated = true
		m.recordInterruptedSwitch(key, key.SwitchStartedAt, cmp.Or(key.RevokedAt, now), now)
	case key.State == api.KeyActive && key != m.findSwitchingKey() && !key.SwitchStartedAt.IsZero():
		m.recordInterruptedSwitch(key, now, now, now) // An order has pre-empted the rollover that asked for it.
	case key.State != api.KeyActive:
		return fmt.Errorf("key %s is %s, and no rollover has asked for a switch to it", ski, m.DescribeKey(key).State)
	}
	m.DeliveredSKI = ski
	return nil
}

// resumeWithdrawnSwitch undoes WithdrawOfferedKey for key, and reports whether the rollover that had offered it still waits for a switch.
func (m *Machine) resumeWithdrawnSwitch(key *Key, now time.Time) bool {
	r := m.findRolloverInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch)
	if r == nil || key.State != api.KeyExposed || key.SwitchStartedAt.Before(r.StartedAt) || slices.Contains(r.CompromisedSKIs, key.SKI) ||
		!m.hasUnconfirmedSwitch(key) {
		return false
	}
	if later := m.findSwitchingKey(); later != nil && m.findKeyInState(api.KeyStandby) == nil {
		later.enterState(api.KeyStandby)
	} else {
		m.WithdrawOfferedKey()
	}
	key.enterState(api.KeyActive)
	r.RetiringSKIs = slices.DeleteFunc(slices.Clone(r.RetiringSKIs), func(ski model.SKI) bool { return ski == key.SKI })
	r.NewSKI = key.SKI
	r.enterPhase(api.PhaseSwitch, now)
	return true
}

// hasUnconfirmedSwitch reports whether the router may sign with key, which was retired or revoked during the switch to it.
func (m *Machine) hasUnconfirmedSwitch(key *Key) bool {
	return key.hasInterruptedSwitch() &&
		!slices.ContainsFunc(m.Keys, func(other *Key) bool { return other.ActivatedAt.After(key.SwitchStartedAt) })
}

// FindLatestEmergencyID returns the ID of the emergency that was requested last, or "". The driver
// must not enrol a key that the router may have generated before the result changed.
func (m *Machine) FindLatestEmergencyID() string {
	for _, r := range slices.Backward(m.Rollovers) {
		if r.Emergency {
			return r.ID
		}
	}
	return ""
}
