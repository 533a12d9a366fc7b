package ingress

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// A peer without bgp.FeaturePathKeys removes the signatures of its routes when the router declines BGPsec, and names no keys.
// This file gives the routes that were rejected for a revoked key that key as a path key, so that they stay invalid.

// RevokedPath describes the routes with one path that were rejected for a revoked key.
type RevokedPath struct {
	// ASPath is that of their unsigned form.
	ASPath   []byte         `json:"as_path"`
	Keys     []model.KeyID  `json:"keys"`
	Prefixes []netip.Prefix `json:"prefixes"`
}

// revokedRoutes lasts from a session with BGPsec through those for which isBGPsecDeclined is true.
type revokedRoutes struct {
	// byPrefix is nil outside the latter. Receiver.mutex guards it.
	byPrefix map[bgp.Prefix]*RevokedPath

	mutex sync.Mutex
	// paths is replaced, never modified. If followsTable, it was read from the table when that had invalidCount invalid routes of the peer.
	paths        []*RevokedPath
	followsTable bool
	invalidCount int
}

// SetRevokedPaths takes what an earlier process got from ListRevokedPaths. It precedes the first session.
func (r *Receiver) SetRevokedPaths(paths []*RevokedPath) {
	r.revoked.paths = slices.DeleteFunc(slices.Clone(paths), func(path *RevokedPath) bool {
		return path == nil || len(path.Keys) > bgpsec.MaxHops
	})
}

// ListRevokedPaths returns the same elements until the peer's revoked routes change. The caller must not modify them.
func (r *Receiver) ListRevokedPaths() []*RevokedPath {
	r.revoked.mutex.Lock()
	defer r.revoked.mutex.Unlock()
	r.updateRevokedPaths()
	return r.revoked.paths
}

// beginRevokedRoutes is called at the start of r.session.
func (r *Receiver) beginRevokedRoutes() {
	state, encoding := &r.revoked, r.session.Encoding
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.followsTable, state.invalidCount = encoding.BGPsec != familySet{} && !encoding.PathKeys, 0
	if !isBGPsecDeclined(r.session) {
		state.paths = nil
	}
	state.byPrefix = map[bgp.Prefix]*RevokedPath{}
	for _, path := range state.paths {
		for _, prefix := range path.Prefixes {
			state.byPrefix[bgp.PrefixFrom(prefix)] = path
		}
	}
}

// endRevokedRoutes is called at the end of r.session, before its routes are withdrawn.
func (r *Receiver) endRevokedRoutes() {
	state := &r.revoked
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.invalidCount = -1 // Other routes may have been invalid in the same number.
	r.updateRevokedPaths()
	state.followsTable, state.byPrefix = false, nil
}

// updateRevokedPaths requires r.revoked.mutex.
func (r *Receiver) updateRevokedPaths() {
	state := &r.revoked
	if !state.followsTable {
		return
	}
	var scope rib.Scope
	previousCount := state.invalidCount
	r.table.Read(func(tx *rib.ReadTx) {
		state.invalidCount, scope = tx.GetCounts(r.source).States[model.RouteInvalid], tx.GetSourceScope(r.source)
	})
	if state.invalidCount == 0 {
		state.paths = nil
	} else if state.invalidCount != previousCount {
		state.paths = r.findRevokedPaths(scope)
	}
}

func (r *Receiver) findRevokedPaths(scope rib.Scope) (paths []*RevokedPath) {
	var attributes policy.Attributes
	var current RevokedPath
	last := &RevokedPath{}
	_ = r.table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // A closed table takes no further routes.
		route := tx.GetLatest(r.source, index)
		if route.State != model.RouteInvalid {
			return
		}
		tx.LoadReceived(route.Path, &attributes)
		if current.Keys = r.appendRevokedKeys(current.Keys[:0], attributes.Hops); len(current.Keys) == 0 {
			return
		}
		current.ASPath = bgpsec.AppendASPath(current.ASPath[:0], attributes.Hops)
		if !bytes.Equal(current.ASPath, last.ASPath) || !slices.Equal(current.Keys, last.Keys) {
			last = &RevokedPath{ASPath: slices.Clone(current.ASPath), Keys: slices.Clone(current.Keys)}
			paths = append(paths, last)
		}
		last.Prefixes = append(last.Prefixes, tx.GetPrefix(index).Netip())
	}, nil)
	return paths
}

// appendRevokedKeys omits the key of an eBGP peer, on which its unsigned route does not depend.
func (r *Receiver) appendRevokedKeys(dst []model.KeyID, hops []bgpsec.Hop) []model.KeyID {
	validator := r.pipeline.options.GetValidator()
	for index := range hops {
		id := getKeyID(&hops[index])
		if _, isWithdrawn := validator.FindKey(id); isWithdrawn && (index > 0 || r.source.IsInternal()) {
			dst = append(dst, id)
		}
	}
	return dst
}

// isBGPsecDeclined reports whether only the router's offer keeps the peer from sending signed routes.
func isBGPsecDeclined(session *bgp.Session) bool {
	return session.Local.BGPsecReceive == familySet{} && session.Remote.BGPsecSend != familySet{}
}

// addRevokedKeys takes the entries that b.update has just announced in family.
func (b *batch) addRevokedKeys(entries []entry, family bgp.Family) {
	byPrefix := b.receiver.revoked.byPrefix
	for position := 0; len(byPrefix) > 0 && position < len(entries); position++ {
		entry := &entries[position]
		revoked := byPrefix[entry.prefix]
		if revoked == nil || entry.path < 0 || !bytes.Equal(revoked.ASPath, b.paths[entry.path].ASPath) {
			continue
		}
		path := &pool.ExtendSlice(&b.paths).Attributes
		b.copyAttributes(path, family)
		path.Header = b.paths[entry.path].Header
		path.PathKeys = append(path.PathKeys, revoked.Keys...)
		entry.path = b.finishPath()
	}
}
