package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// This file handles the routes that a scheduled drain leaves under its key, at routers that it has skipped.
// An emergency's revocation ends their retirement, so the emergency drains that key too. See journal/failed-routers.md.

// mayHaveRetiredRoutes reports whether an unconfirmed drain has revoked key, and routers may still use its routes.
func (m *Machine) mayHaveRetiredRoutes(key *Key, now time.Time) bool {
	return key.IsDrainUnconfirmed && !key.RevokedBy.Emergency && key.drain.result == "" &&
		(!key.IsAcknowledged() || now.Sub(key.AcknowledgedAt) < m.Policy.Cycle.RetiredKeyTimeout())
}

// releaseRetiredKeys lets trimHistory delete the keys that no emergency has to drain.
func (m *Machine) releaseRetiredKeys(now time.Time) {
	for _, key := range m.Keys {
		key.IsDrainUnconfirmed = m.mayHaveRetiredRoutes(key, now)
	}
}

func (m *Machine) mayHaveAnyRetiredRoutes(now time.Time) bool {
	return slices.ContainsFunc(m.Keys, func(key *Key) bool { return m.mayHaveRetiredRoutes(key, now) })
}

// findEmergencyAwaiting returns the emergency that waits for the retired routes under key, or nil.
func (m *Machine) findEmergencyAwaiting(key *Key, now time.Time) *Rollover {
	r := findFirst(m.Rollovers, func(r *Rollover) bool { return r.Emergency && r.Phase == api.PhaseDrain })
	if r == nil || !m.mayHaveRetiredRoutes(key, now) {
		return nil
	}
	return r
}
