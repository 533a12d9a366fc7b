package router

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// freshCycles is the age from which a view is stale.
const freshCycles = 2

// routerKey holds the public keys that share one (ASN, SKI). There is normally one.
type routerKey struct {
	points     [][65]byte
	publicKeys []*p256.PublicKey
	// withdrawn is guarded by the router's mutex. A batch that was verified before the key left
	// the view finds it set when it commits.
	withdrawn bool
}

// trust is an immutable view, prepared for validation.
type trust struct {
	// view is nil before the first view.
	view *view.View
	keys map[model.KeyID]*routerKey
	// withdrawnAt lists the keys that left the view recently, whose routes are invalid, not pending.
	withdrawnAt map[model.KeyID]time.Duration
}

// deriveNext returns the trust of the next view, and the keys that differ. A key whose points changed is in both lists.
func (t *trust) deriveNext(next *view.View, cycle time.Duration, logger *slog.Logger) (derived *trust, added, removed []model.KeyID) {
	if t.view != nil && t.view.KeysVersion == next.KeysVersion {
		return &trust{next, t.keys, t.withdrawnAt}, nil, nil
	}
	derived = &trust{next, make(map[model.KeyID]*routerKey, len(next.Keys)), map[model.KeyID]time.Duration{}}
	points := make(map[model.KeyID][][65]byte, len(next.Keys))
	for _, key := range next.Keys {
		points[key.KeyID] = append(points[key.KeyID], key.PublicKey)
	}
	for id, keyPoints := range points {
		if key := t.keys[id]; key != nil && slices.Equal(key.points, keyPoints) {
			derived.keys[id] = key
		} else if key := newRouterKey(keyPoints); len(key.publicKeys) > 0 {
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
	extended := &trust{t.view, maps.Clone(t.keys), t.withdrawnAt}
	maps.Copy(extended.keys, next.keys)
	return extended
}

func newRouterKey(points [][65]byte) *routerKey {
	key := &routerKey{points: points}
	for _, point := range points {
		if publicKey, err := p256.NewPublicKey(point[:]); err == nil {
			key.publicKeys = append(key.publicKeys, publicKey)
		}
	}
	return key
}

// getFreshTime returns how much longer the view is fresh. It is not positive for a stale view or none.
func (t *trust) getFreshTime(cycle time.Duration) time.Duration {
	if t.view == nil || t.view.Expired {
		return 0
	}
	return t.view.ReadAt + freshCycles*cycle - clock.Now()
}

// provesKeyMissing reports whether the view is recent enough to hold every key that can have
// signed an update that arrived at arrivalTime. A standard cache may be two cycles behind.
func (t *trust) provesKeyMissing(arrivalTime, cycle time.Duration) bool {
	if t.view != nil && !t.view.Attested {
		arrivalTime += freshCycles * cycle
	}
	return t.view != nil && t.view.ReadAt > arrivalTime
}

func (t *trust) hasROAs() bool { return t.view != nil && t.view.ROAs.Len() > 0 }

func (t *trust) validateOrigin(prefix bgp.Prefix, attributes *rib.Attributes, ownASN uint32) roa.State {
	if !t.hasROAs() {
		return roa.NotFound
	}
	return t.view.ROAs.Validate(prefix.Netip(), attributes.GetOriginASN(ownASN))
}

// getViewEvent describes the view for the transition log.
func (t *trust) getViewEvent(fresh bool, added, removed []model.KeyID) transition.Event {
	event := transition.Event{
		Position: t.view.Position, Attested: t.view.Attested, Fresh: fresh, RemovedKeys: removed,
		ReadAt: time.Now().Add(t.view.ReadAt - clock.Now()),
	}
	for _, id := range added {
		for _, point := range t.keys[id].points {
			event.AddedKeys = append(event.AddedKeys, transition.ViewKey{KeyID: id, PublicKey: point[:]})
		}
	}
	return event
}
