package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// A power cut of a CA and its router leaves the same disks as a restore of both from block-level snapshots, which may hide a delivery
// of the standby. The standby is kept, and any rollover may switch to it, because it is valid in any case. But no emergency leaves it
// valid. See journal/bugs/restored-pair-delivers-key-again.md.

// exposeUnprovenStandby makes an emergency that does not switch revoke such a standby.
func (m *Machine) exposeUnprovenStandby() {
	if key := m.findKeyInState(api.KeyStandby); key != nil && key.MayBeExposed {
		key.enterState(api.KeyExposed)
	}
}

// queueSuccessorEmergency replaces such a key after an emergency has switched to it. The repository has just acknowledged
// the revocations of r, so r has needed no leader for them, and the next key is published.
func (m *Machine) queueSuccessorEmergency(r *Rollover, now time.Time) {
	key := m.FindKey(r.NewSKI)
	if !r.isExpedited() || key == nil || !key.MayBeExposed || !key.isUnrevoked() {
		return
	}
	replacesKey := func(other *Rollover) bool { return other != r && slices.Contains(other.CompromisedSKIs, key.SKI) }
	if other := findFirst(m.Rollovers, replacesKey); other != nil {
		r.SuccessorID = other.ID
		return
	}
	request := api.RolloverRequest{Emergency: true}
	request.Reason = "a restore may hide an earlier delivery of the key"
	request.SuspectedAt = clock.SelectEarliestSet(r.SuspectedAt, r.RequestedAt)
	r.SuccessorID, _ = m.RequestRollover(request, ActorRecovery, now) // An emergency is never refused.
}
