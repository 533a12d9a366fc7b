package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// KeyUsage counts the stored routes that have a key on a signed hop or among their path keys.
type KeyUsage struct {
	// RouteCount includes the routes in every state.
	RouteCount, UsableCount, PendingCount int32
	// StoreCount rises whenever such a route is stored as usable. It is monotonic while the key is pinned.
	StoreCount uint64
}

func (u *KeyUsage) addRoute(state model.RouteState, delta int32) {
	u.RouteCount += delta
	switch {
	case state == model.RoutePending:
		u.PendingCount += delta
	case state.IsUsable():
		u.UsableCount += delta
		u.StoreCount += uint64(max(delta, 0))
	}
}

type keyValue struct {
	KeyUsage
	scope     Scope
	isRetired bool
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
		t.sourceKeys.getEntry(offset).value.key = t.acquireKey(id)
	}
	return offset
}

func (t *Tx) acquireKey(id model.KeyID) uint32 {
	offset, _ := t.keys.acquire(&id)
	t.keys.getEntry(offset).value.isRetired = t.retiredKeys[id]
	return offset
}

func (t *Tx) releaseSourceKey(offset uint32) {
	key := t.sourceKeys.getEntry(offset).value.key
	if t.sourceKeys.release(offset) {
		t.keys.release(key)
	}
}

// countKeys adds delta routes to the usage of the keys of a path. Added ones extend the scope of those keys to index.
func (t *Tx) countKeys(index Index, path PathID, state model.RouteState, delta int32) {
	for _, hop := range t.getRecord(path).getKeys() {
		sourceKey := &t.sourceKeys.getEntry(hop.getSourceKey()).value
		sourceKey.addRoute(state, delta)
		if state == model.RoutePending {
			t.updatePendingKeys(hop.getSourceKey())
		}
		entry := t.keys.getEntry(sourceKey.key)
		key := &entry.value
		key.addRoute(state, delta)
		if key.isRetired && state.IsUsable() {
			t.retiredHopCount += int(delta)
		}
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
	for _, hop := range t.getRecord(path).getKeys() {
		t.keys.getEntry(t.sourceKeys.getEntry(hop.getSourceKey()).value.key).value.scope.Merge(*scope)
	}
}

// WatchDrainedKeys makes the table notify signal whenever one of a key's counts reaches zero.
func (t *Tx) WatchDrainedKeys(signal chan<- struct{}) { t.keyDrained = signal }

// PinKey keeps a key's usage until a matching UnpinKey, even if no route depends on the key.
func (t *Tx) PinKey(id model.KeyID) { t.acquireKey(id) }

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

// ListPendingKeys returns up to limit of the keys on which a pending route of source depends.
func (t *ReadTx) ListPendingKeys(source *Source, limit int) (ids []model.KeyID) {
	for offset := range source.pendingKeys {
		if len(ids) == limit {
			break
		}
		ids = append(ids, t.sourceKeys.getEntry(offset).id.KeyID)
	}
	return ids
}

func (t *Tx) updatePendingKeys(offset uint32) {
	entry := t.sourceKeys.getEntry(offset)
	count := entry.value.PendingCount
	switch source := t.sources[entry.id.source]; {
	case count == 0 && len(source.pendingKeys) == 1:
		source.pendingKeys = nil // An emptied map would keep its memory.
	case count == 0:
		delete(source.pendingKeys, offset)
	case source.pendingKeys == nil:
		source.pendingKeys = map[uint32]struct{}{offset: {}}
	case count == 1:
		source.pendingKeys[offset] = struct{}{}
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

// DependsOn reports whether one of keys has signed a hop of the path, or is among its path keys.
func (t *ReadTx) DependsOn(path PathID, keys KeySet) bool {
	return len(keys) > 0 && slices.ContainsFunc(t.getRecord(path).getKeys(), func(hop storedHop) bool { return keys[*t.getHopKey(hop)] })
}
