package rollover

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ListStoppedKeys returns the revoked keys that the router may hold. The driver tells the router to
// stop signing with them, because its view may be too old to show the revocation.
func (m *Machine) ListStoppedKeys() (skis []model.SKI) {
	for _, key := range m.Keys {
		if key.State == api.KeyRevoked && (key.SKI == m.DeliveredSKI || key.SKI == m.contact.status.SigningSKI || m.hasUnconfirmedSwitch(key)) {
			skis = append(skis, key.SKI)
		}
	}
	if !m.trimmedRevokedSKI.IsZero() {
		skis = append(skis, m.trimmedRevokedSKI)
	}
	return skis
}

// ObserveStopCommand records the result of an external router's command to stop signing with the key ski.
func (m *Machine) ObserveStopCommand(ski model.SKI, hasSucceeded bool) {
	isObsolete := func(other model.SKI) bool { return other == ski || !slices.Contains(m.ListStoppedKeys(), other) }
	m.stopAttemptedSKIs = append(slices.DeleteFunc(m.stopAttemptedSKIs, isObsolete), ski)
	if hasSucceeded {
		m.EarlierStoppedSKIs = slices.DeleteFunc(append([]model.SKI{m.StoppedSKI}, m.EarlierStoppedSKIs...), isObsolete)
		m.StoppedSKI = ski
	}
}

// findRevokedSigningSKI returns a revoked key that the router holds and could not be told to stop signing with, or zero.
func (m *Machine) findRevokedSigningSKI() model.SKI {
	isBeingTold := !m.Policy.External && (m.contact.reachable || !m.contact.attempted)
	if !isBeingTold && !m.Policy.Decommissioned {
		for _, ski := range m.ListStoppedKeys() {
			if ski != m.StoppedSKI && !slices.Contains(m.EarlierStoppedSKIs, ski) && !slices.Contains(m.contact.status.StoppedSKIs, ski) {
				return ski
			}
		}
	}
	return model.SKI{}
}

// awaitsStopCommand reports whether the first result of a command to stop signing is outstanding.
func (m *Machine) awaitsStopCommand() bool {
	ski := m.findRevokedSigningSKI()
	return m.Policy.HasStopCommand && !ski.IsZero() && !slices.Contains(m.stopAttemptedSKIs, ski)
}

// isSignerNotStopped returns api.Rollover.SignerNotStopped. The router's own view also stops it.
func (m *Machine) isSignerNotStopped(r *Rollover) bool {
	hasRevocationInView := !r.evidenceAt.IsZero() && r.evidence.IsConfirmedByAll() && r.evidence.NonReportingCount == 0
	return r.Emergency && r.Phase == api.PhasePurge && !m.findRevokedSigningSKI().IsZero() && (m.Policy.External || !hasRevocationInView)
}

// needsUrgentKey reports whether an external router was last switched to a key that is now revoked.
// Its routes are invalid or unsigned until the next switch, so that key is staged as in an emergency.
// So is the key of a router that returns while an expedited emergency drains its key without a switch.
func (m *Machine) needsUrgentKey() bool {
	return m.Policy.External && slices.Contains(m.ListStoppedKeys(), m.DeliveredSKI) ||
		slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool { return r.isExpedited() && r.Phase == api.PhaseDrain && m.hasMissedSwitch(r) })
}
