package router

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// freshCycles is the age from which a view is stale.
const freshCycles = 2

// trust is an immutable view, prepared for validation.
type trust struct {
	// view is nil before the first view.
	view *view.View
	keys map[model.KeyID]*ingress.Key
	// withdrawnAt lists the keys that left the view recently, whose routes are invalid, not pending.
	withdrawnAt map[model.KeyID]time.Duration
	cycle       time.Duration
}

// deriveNext returns the trust of the next view, and the keys that differ. A key whose points changed is in both lists.
func (t *trust) deriveNext(next *view.View, cycle time.Duration, logger *slog.Logger) (derived *trust, added, removed []model.KeyID) {
	if t.view != nil && t.view.KeysVersion == next.KeysVersion {
		return &trust{next, t.keys, t.withdrawnAt, cycle}, nil, nil
	}
	derived = &trust{next, make(map[model.KeyID]*ingress.Key, len(next.Keys)), map[model.KeyID]time.Duration{}, cycle}
	points := make(map[model.KeyID][][65]byte, len(next.Keys))
	for _, key := range next.Keys {
		points[key.KeyID] = append(points[key.KeyID], key.PublicKey)
	}
	for id, keyPoints := range points {
		if key := t.keys[id]; key != nil && slices.Equal(key.Points(), keyPoints) {
			derived.keys[id] = key
		} else if key := ingress.NewKey(keyPoints); key != nil {
			derived.keys[id], added = key, append(added, id)
		} else {
			logger.Warn("router key is not a P-256 point", "asn", id.ASN, "ski", id.SKI)
		}
	}
	now := clock.Now()
	maps.Copy(derived.withdrawnAt, t.withdrawnAt)
	for id, key := range t.keys {
		if derived.keys[id] != key {
			derived.withdrawnAt[id], removed = now, append(removed, id)
		}
	}
	maps.DeleteFunc(derived.withdrawnAt, func(id model.KeyID, withdrawnAt time.Duration) bool {
		return derived.keys[id] != nil || now-withdrawnAt > freshCycles*cycle
	})
	return derived, added, removed
}

// addKeys returns t with the added keys of next, or nil if there are none or one replaces a key of t.
func (t *trust) addKeys(next *trust, added []model.KeyID) *trust {
	if len(added) == 0 || slices.ContainsFunc(added, func(id model.KeyID) bool { return t.keys[id] != nil }) {
		return nil
	}
	extended := &trust{t.view, maps.Clone(t.keys), t.withdrawnAt, t.cycle}
	maps.Copy(extended.keys, next.keys)
	return extended
}

// FindKey implements ingress.Validator.
func (t *trust) FindKey(id model.KeyID) (key *ingress.Key, isWithdrawn bool) {
	if key = t.keys[id]; key == nil {
		_, isWithdrawn = t.withdrawnAt[id]
	}
	return key, isWithdrawn
}

// getFreshTime returns how much longer the view is fresh. It is not positive for a stale view or none.
func (t *trust) getFreshTime(cycle time.Duration) time.Duration {
	if t.view == nil || t.view.Expired {
		return 0
	}
	return t.view.ReadAt + freshCycles*cycle - clock.Now()
}

// ProvesKeyMissing reports whether the view is recent enough to hold every key that can have
// signed an update that arrived at arrivalTime. A standard cache may be two cycles behind.
func (t *trust) ProvesKeyMissing(_ model.KeyID, arrivalTime time.Duration) bool {
	if t.view != nil && !t.view.Attested {
		arrivalTime += freshCycles * t.cycle
	}
	return t.view != nil && t.view.ReadAt > arrivalTime
}

func (t *trust) hasROAs() bool { return t.view != nil && t.view.ROAs.Len() > 0 }

// ValidateOrigin implements ingress.Validator.
func (t *trust) ValidateOrigin(prefix bgp.Prefix, originASN uint32) roa.State {
	if !t.hasROAs() {
		return roa.NotFound
	}
	return t.view.ROAs.Validate(prefix.Netip(), originASN)
}

// getViewEvent describes the view for the transition log.
func (t *trust) getViewEvent(fresh bool, added, removed []model.KeyID) transition.Event {
	event := transition.Event{
		Position: t.view.Position, Attested: t.view.Attested, Fresh: fresh, RemovedKeys: removed,
		ReadAt: time.Now().Add(t.view.ReadAt - clock.Now()),
	}
	for _, id := range added {
		for _, point := range t.keys[id].Points() {
			event.AddedKeys = append(event.AddedKeys, transition.ViewKey{KeyID: id, PublicKey: point[:]})
		}
	}
	return event
}
