package ingress

import (
	"bytes"
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// A peer without bgp.FeaturePathKeys removes the signatures of its routes when the router declines BGPsec, and names no keys.
// This file gives the routes that were rejected for a revoked key that key as a path key, so that they stay invalid.

// revokedPath is the AS_PATH of a route's unsigned form, and the revoked keys of its signed form.
type revokedPath struct {
	asPath []byte
	keys   []model.KeyID
}

// saveRevokedRoutes sets r.revokedRoutes from the table at the end of r.session.
func (r *Receiver) saveRevokedRoutes() {
	if r.session.Encoding.BGPsec == (familySet{}) || r.session.Encoding.PathKeys {
		return
	}
	var scope rib.Scope
	r.table.Read(func(tx *rib.ReadTx) {
		if tx.GetCounts(r.source).States[model.RouteInvalid] > 0 {
			scope = tx.GetSourceScope(r.source)
		}
	})
	if scope == (rib.Scope{}) {
		return
	}
	r.revokedRoutes = map[bgp.Prefix]*revokedPath{}
	var attributes policy.Attributes
	var current revokedPath
	saved := &revokedPath{}
	_ = r.table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // A closed table takes no further routes.
		route := tx.GetLatest(r.source, index)
		if route.State != model.RouteInvalid {
			return
		}
		tx.LoadReceived(route.Path, &attributes)
		if current.keys = r.appendRevokedKeys(current.keys[:0], attributes.Hops); len(current.keys) == 0 {
			return
		}
		current.asPath = bgpsec.AppendASPath(current.asPath[:0], attributes.Hops)
		if !bytes.Equal(current.asPath, saved.asPath) || !slices.Equal(current.keys, saved.keys) {
			saved = &revokedPath{slices.Clone(current.asPath), slices.Clone(current.keys)}
		}
		r.revokedRoutes[tx.GetPrefix(index)] = saved
	}, nil)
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
	revokedRoutes := b.receiver.revokedRoutes
	for position := 0; len(revokedRoutes) > 0 && position < len(entries); position++ {
		entry := &entries[position]
		revoked := revokedRoutes[entry.prefix]
		if revoked == nil || entry.path < 0 || !bytes.Equal(revoked.asPath, b.paths[entry.path].ASPath) {
			continue
		}
		path := &pool.ExtendSlice(&b.paths).Attributes
		b.copyAttributes(path, family)
		path.Header = b.paths[entry.path].Header
		path.PathKeys = append(path.PathKeys, revoked.keys...)
		entry.path = b.finishPath()
	}
}
