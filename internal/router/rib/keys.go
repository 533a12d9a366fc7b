package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// KeyUsage counts the stored routes that have a hop signed with a key.
type KeyUsage struct {
	// RouteCount includes the routes in every state.
	RouteCount, UsableCount, PendingCount, InvalidCount int32
	// StoreCount rises whenever such a route is stored as usable. It is monotonic while the key is pinned.
	StoreCount uint64
}

func (u *KeyUsage) addRoute(state model.RouteState, delta int32) {
	u.RouteCount += delta
	switch {
	case state == model.RoutePending:
		u.PendingCount += delta
	case state == model.RouteInvalid:
		u.InvalidCount += delta
	case state.IsUsable():
		u.UsableCount += delta
		u.StoreCount += uint64(max(delta, 0))
	}
}

type keyValue struct {
	KeyUsage
	scope Scope
}

// sourceKeyID is a key as the routes of one source use it. Hops refer to these, so counting by
// source needs no lookup.
type sourceKeyID struct {
	model.KeyID
	source uint32
}

type sourceKeyValue struct {
	KeyUsage
	// key is an offset in ReadTx.keys.
	key uint32
}

func (t *Tx) acquireSourceKey(source *Source, id model.KeyID) uint32 {
	offset, isNew := t.sourceKeys.acquire(&sourceKeyID{id, uint32(source.number)})
	if isNew {
		t.sourceKeys.getEntry(offset).value.key, _ = t.keys.acquire(&id)
	}
	return offset
}

func (t *Tx) releaseSourceKey(offset uint32) {
	key := t.sourceKeys.getEntry(offset).value.key
	if t.sourceKeys.release(offset) {
		t.keys.release(key)
	}
}

// countKeys adds delta routes to the usage of the keys of a path. Added ones extend the scope of those keys to index.
func (t *Tx) countKeys(index Index, path PathID, routeState model.RouteState, delta int32) {
	ignoredCount := 0
	if routeState.IsUsable() && routeState != model.RouteValid {
		ignoredCount = t.countIgnoredHops(path)
	}
	for position, hop := range t.getRecord(path).getHops() {
		state := routeState
		if position < ignoredCount {
			state = model.RouteFiltered // The route does not rely on this key.
		}
		sourceKey := &t.sourceKeys.getEntry(hop.getSourceKey()).value
		sourceKey.addRoute(state, delta)
		if state == model.RoutePending || state == model.RouteInvalid {
			t.updateRejectedKeys(hop.getSourceKey())
		}
		entry := t.keys.getEntry(sourceKey.key)
		key := &entry.value
		key.addRoute(state, delta)
		if delta > 0 {
			key.scope.add(index)
		} else if key.RouteCount == 0 {
			key.scope = Scope{}
		}
		if state.IsUsable() && key.UsableCount == max(delta, 0) && t.observer != nil {
			t.observer.OnKeyUsageChange(t, entry.id, delta > 0)
		}
		if state.IsUsable() && key.UsableCount == 0 || state == model.RoutePending && key.PendingCount == 0 || key.RouteCount == 0 {
			t.Notify(t.keyDrained)
		}
	}
}

// extendKeyScopes adds scope to that of each key of a path.
func (t *Tx) extendKeyScopes(path PathID, scope *Scope) {
	for _, hop := range t.getRecord(path).getHops() {
		t.keys.getEntry(t.sourceKeys.getEntry(hop.getSourceKey()).value.key).value.scope.Merge(*scope)
	}
}

// WatchDrainedKeys makes the table notify signal whenever one of a key's counts reaches zero.
func (t *Tx) WatchDrainedKeys(signal chan<- struct{}) { t.keyDrained = signal }

// PinKey keeps a key's usage until a matching UnpinKey, even if no route depends on the key.
func (t *Tx) PinKey(id model.KeyID) { t.keys.acquire(&id) }

// UnpinKey undoes PinKey.
func (t *Tx) UnpinKey(id model.KeyID) {
	offset, _ := t.keys.find(&id)
	t.keys.release(offset)
}

// GetKeyUsage counts the routes that depend on a key.
func (t *ReadTx) GetKeyUsage(id model.KeyID) KeyUsage {
	if offset, _ := t.keys.find(&id); offset != 0 {
		return t.keys.getEntry(offset).value.KeyUsage
	}
	return KeyUsage{}
}

// GetSourceKeyUsage counts the routes of one source that depend on a key.
func (t *ReadTx) GetSourceKeyUsage(source *Source, id model.KeyID) KeyUsage {
	if offset, _ := t.sourceKeys.find(&sourceKeyID{id, uint32(source.number)}); offset != 0 {
		return t.sourceKeys.getEntry(offset).value.KeyUsage
	}
	return KeyUsage{}
}

// ListRejectedKeys returns up to limit of the keys on which a pending or invalid route of source depends.
func (t *ReadTx) ListRejectedKeys(source *Source, limit int) (ids []model.KeyID) {
	for offset := range source.rejectedKeys {
		if len(ids) == limit {
			break
		}
		ids = append(ids, t.sourceKeys.getEntry(offset).id.KeyID)
	}
	return ids
}

func (t *Tx) updateRejectedKeys(offset uint32) {
	entry := t.sourceKeys.getEntry(offset)
	count := entry.value.PendingCount + entry.value.InvalidCount
	switch source := t.sources[entry.id.source]; {
	case count == 0 && len(source.rejectedKeys) == 1:
		source.rejectedKeys = nil // An emptied map would keep its memory.
	case count == 0:
		delete(source.rejectedKeys, offset)
	case source.rejectedKeys == nil:
		source.rejectedKeys = map[uint32]struct{}{offset: {}}
	case count == 1:
		source.rejectedKeys[offset] = struct{}{}
	}
}

// ListKeysInUse returns the keys on which a usable route depends.
func (t *ReadTx) ListKeysInUse() (ids []model.KeyID) {
	for entry := range t.keys.all() {
		if entry.value.UsableCount > 0 {
			ids = append(ids, entry.id)
		}
	}
	return ids
}

// GetKeyScope returns the scope of the routes that depend on one of the keys.
func (t *ReadTx) GetKeyScope(ids ...model.KeyID) (scope Scope) {
	for _, id := range ids {
		if offset, _ := t.keys.find(&id); offset != 0 {
			scope.Merge(t.keys.getEntry(offset).value.scope)
		}
	}
	return scope
}

// GetSignerScope returns the scope of the routes that depend on a key of one of asns.
func (t *ReadTx) GetSignerScope(asns []uint32) (scope Scope) {
	for entry := range t.keys.all() {
		if slices.Contains(asns, entry.id.ASN) {
			scope.Merge(entry.value.scope)
		}
	}
	return scope
}

// KeySet is a set of keys.
type KeySet map[model.KeyID]bool

// NewKeySet returns the set of ids.
func NewKeySet(ids []model.KeyID) KeySet {
	keys := make(KeySet, len(ids))
	for _, id := range ids {
		keys[id] = true
	}
	return keys
}

// DependsOn reports whether a hop of the path is signed with one of keys.
func (t *ReadTx) DependsOn(path PathID, keys KeySet) bool {
	return len(keys) > 0 && slices.ContainsFunc(t.getRecord(path).getHops(), func(hop storedHop) bool { return keys[*t.getHopKey(hop)] })
}

// ReliesOn is DependsOn without the hop that policy.FlagDowngraded ignores.
func (t *ReadTx) ReliesOn(path PathID, keys KeySet) bool {
	return t.DependsOn(path, keys) &&
		slices.ContainsFunc(t.getRecord(path).getHops()[t.countIgnoredHops(path):], func(hop storedHop) bool { return keys[*t.getHopKey(hop)] })
}

func (t *ReadTx) countIgnoredHops(path PathID) int {
	return t.getHeaderID(t.getRecord(path)).received.CountIgnoredHops()
}

// DependsOnlyOn reports whether every hop of the path is signed with one of keys.
func (t *ReadTx) DependsOnlyOn(path PathID, keys KeySet) bool {
	return !slices.ContainsFunc(t.getRecord(path).getHops(), func(hop storedHop) bool { return !keys[*t.getHopKey(hop)] })
}
