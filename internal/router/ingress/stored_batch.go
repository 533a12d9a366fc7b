package ingress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// storedBatch imports a peer's stored routes again without the receiver's mutex, so the peer can change them meanwhile.
type storedBatch struct {
	*batch
	// states has the stored state of each entry.
	states []model.RouteState
	// replacesPredecessors is that of committer.
	replacesPredecessors bool
	// selected and unselected hold the entries whose stored routes are unchanged, and changed the prefixes of the others.
	selected, unselected []*entry
	changed              []rib.Index

	// The remaining fields are the buffers of isUnchanged. attributes are those of loadedPath.
	loadedPath         rib.PathID
	attributes         policy.Attributes
	storedSignatures   []p256.Signature
	storedAttestations []packed.Attestation
}

// loadStoredBatch requires that getRoute finds a route of the receiver for each of indexes.
func loadStoredBatch(tx *rib.ReadTx, group routeGroup, indexes []rib.Index, getRoute func(*rib.Source, rib.Index) rib.Route) *storedBatch {
	batches := &smallBatches
	if len(indexes) >= minBulkSize {
		batches = &largeBatches
	}
	b := &storedBatch{batch: group.receiver.newSessionBatch(nil, group.cause, batches), states: make([]model.RouteState, len(indexes))}
	for position, index := range indexes {
		route := getRoute(group.receiver.source, index)
		b.addStoredRoute(tx, index, route)
		b.states[position] = route.State
		b.entries[position].index, b.entries[position].hasIndex = index, true
	}
	return b
}

// validateRoutes verifies only the signatures that were not verified before, because the policy had rejected their routes.
func (b *storedBatch) validateRoutes() {
	b.classifyEntries()
	for position, state := range b.states {
		if entry := &b.entries[position]; entry.needsVerification && (state == model.RouteValid || state == model.RouteInvalid) {
			entry.state, entry.needsVerification, entry.unverifiedCount = state, false, 0
		}
	}
	b.verify(false)
}

// commitStoredBatches stores the results. The selected routes go last, so that the transition log shows no prefix without
// a route between two that it has. Routes that have changed since loadStoredBatch are imported again within tx,
// because another attempt outside could fail for as long as the peer keeps changing them.
func commitStoredBatches(tx *rib.Tx, batches []*storedBatch) {
	for _, b := range batches {
		b.classifyChanges(&tx.ReadTx)
	}
	for _, b := range batches {
		b.storeEntries(tx, b.unselected)
	}
	for _, b := range batches {
		b.storeEntries(tx, b.selected)
		b.importInTransaction(tx, b.changed, false)
		b.importInTransaction(tx, b.listPredecessors(&tx.ReadTx), true)
	}
}

// listPredecessors returns the batch's prefixes for which the peer has a pending route and its predecessor.
func (b *storedBatch) listPredecessors(tx *rib.ReadTx) (indexes []rib.Index) {
	r := b.receiver
	if r.pipeline.receivers[r.source] != r || tx.GetCounts(r.source).States[model.RoutePending] == 0 {
		return nil
	}
	for position := range b.entries {
		if index := b.entries[position].index; tx.GetPredecessor(r.source, index).State != model.RouteAbsent {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// importInTransaction imports and stores the peer's latest routes to indexes, or their predecessors.
func (b *storedBatch) importInTransaction(tx *rib.Tx, indexes []rib.Index, replacesPredecessors bool) {
	if len(indexes) == 0 {
		return
	}
	getRoute := tx.GetLatest
	if replacesPredecessors {
		getRoute = tx.GetPredecessor
	}
	loaded := loadStoredBatch(&tx.ReadTx, routeGroup{b.receiver, b.cause}, indexes, getRoute)
	loaded.replacesPredecessors = replacesPredecessors
	loaded.validateRoutes()
	for position := range loaded.entries {
		loaded.selected = append(loaded.selected, &loaded.entries[position])
	}
	loaded.storeEntries(tx, loaded.selected)
	b.hasPending = b.hasPending || loaded.hasPending
	loaded.free()
}

// classifyChanges sets selected, unselected and changed.
func (b *storedBatch) classifyChanges(tx *rib.ReadTx) {
	r := b.receiver
	if r.pipeline.receivers[r.source] != r {
		return
	}
	for position := range b.entries {
		entry := &b.entries[position]
		switch route := tx.GetLatest(r.source, entry.index); {
		case route.State == model.RouteAbsent:
		case route.State != b.states[position] || !b.isUnchanged(tx, entry, &route):
			b.changed = append(b.changed, entry.index)
		case route.IsBest:
			b.selected = append(b.selected, entry)
		default:
			b.unselected = append(b.unselected, entry)
		}
	}
}

// isUnchanged reports whether route is the one that entry was loaded from.
func (b *storedBatch) isUnchanged(tx *rib.ReadTx, entry *entry, route *rib.Route) bool {
	if entry.path < 0 || tx.GetPrefix(entry.index) != entry.prefix || (route.Group != 0) != (entry.item != noPosition) {
		return false
	}
	if b.loadedPath != route.Path {
		b.loadedPath = route.Path
		tx.LoadReceived(route.Path, &b.attributes)
	}
	if !haveEqualAttributes(&b.attributes, &b.paths[entry.path].Attributes) {
		return false
	}
	if route.Group == 0 {
		b.storedSignatures = tx.AppendSignatures(b.storedSignatures[:0], *route)
		return slices.Equal(b.storedSignatures, b.getSignedPath(entry).Signatures)
	}
	item := &b.items[entry.item]
	b.storedAttestations = tx.AppendAttestations(b.storedAttestations[:0], route.Group, bgpsec.MaxHops)
	return tx.GetSetHash(tx.GetGroupSet(route.Group)) == b.sets[item.set].Hash &&
		slices.EqualFunc(b.storedAttestations, b.getAttestations(item), packed.Attestation.Equal)
}

// storeEntries overtakes none of the peer's batches, which replace its routes later.
func (b *storedBatch) storeEntries(tx *rib.Tx, entries []*entry) {
	if len(entries) == 0 {
		return
	}
	tx.SetCause(b.cause)
	c := committer{batch: b.batch, tx: tx, replacesPredecessors: b.replacesPredecessors}
	c.internPaths()
	for _, entry := range entries {
		c.commitEntry(entry)
	}
	c.releaseReferences()
}
