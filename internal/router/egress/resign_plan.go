package egress

import (
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// countChangedHops returns the number of received hops of the route to index that have changed since it was last sent.
// lastCount is the number that its last re-sign changed.
func (w *resignWord) countChangedHops(index rib.Index, lastCount int) int {
	switch bit := uint64(1) << (index % 64); {
	case w.resignedRepeatedly&bit != 0:
		return changedAllHops
	case w.resigned&bit != 0:
		return lastCount
	default:
		return 0
	}
}

// resignPlan holds the re-signs for some members of one stored set, without anything that depends on the peer.
type resignPlan struct {
	// export is the policy whose rules gave each pCount.
	export *policy.Export
	// candidates are the prefixes for which the plan was built. words holds those that are in a record.
	candidates []resignWord
	words      []setWord
	routeCount int
	family     bgp.Family
	records    []plannedRecord
	// hops and attestations are the received ones of all records.
	hops         []bgpsec.Hop
	attestations []packed.Attestation
	// sequence is that of the planCache when it stored the plan.
	sequence uint64
}

// plannedPath is what the records of a plan share if their routes have the same path.
type plannedPath struct {
	// After the transaction that built the plan, path serves only as a hash.
	path     rib.PathID
	hopStart uint16
	// pCount is that of the router's hop.
	hopCount, pCount uint8
	// signer is the position of the first of those records.
	signer uint8
}

// plannedRecord is one re-sign.
type plannedRecord struct {
	members packed.Bitmap
	plannedPath
	// group is that of the first member, while the plan is being built.
	group            rib.GroupID
	attestationStart uint16
	changedCount     uint8
}

func (p *resignPlan) clone() *resignPlan {
	cloned := *p
	cloned.candidates = slices.Clone(p.candidates)
	cloned.words = slices.Clone(p.words)
	cloned.records = slices.Clone(p.records)
	cloned.hops = slices.Clone(p.hops)
	cloned.attestations = slices.Clone(p.attestations)
	return &cloned
}

// planBuilder holds the memory in which a batch builds one plan at a time.
type planBuilder struct {
	plan       resignPlan
	attributes policy.Attributes
	indexes    []rib.Index
	selected   []rib.SelectedMember
	// skippedPaths are those on which the router's pCount depends on the prefix.
	skippedPaths []rib.PathID
}

// buildPlan completes the plan from its candidates.
func (b *planBuilder) buildPlan(tx *rib.ReadTx, set rib.SetID, export *policy.Export) {
	plan := &b.plan
	*plan = resignPlan{
		export:     export,
		candidates: plan.candidates, words: plan.words[:0], records: plan.records[:0],
		hops: plan.hops[:0], attestations: plan.attestations[:0],
	}
	b.skippedPaths = b.skippedPaths[:0]
	b.indexes = b.indexes[:0]
	for _, word := range plan.candidates {
		for mask := word.mask; mask != 0; mask &= mask - 1 {
			b.indexes = append(b.indexes, rib.GetFirstIndex(word.index, mask))
		}
	}
	b.selected = tx.AppendSelectedMembers(b.selected[:0], set, b.indexes)
	selected := b.selected
	for position := range plan.candidates {
		candidates := &plan.candidates[position]
		b.addWord(tx, candidates, selected)
		selected = selected[bits.OnesCount64(candidates.mask):]
	}
	if plan.routeCount > 0 {
		plan.family = tx.GetPrefix(rib.GetFirstIndex(plan.words[0].index, plan.words[0].mask)).Family
	}
}

// addWord adds candidates, whose routes are the first elements of selected, to the records.
func (b *planBuilder) addWord(tx *rib.ReadTx, candidates *resignWord, selected []rib.SelectedMember) {
	planned := setWord{index: candidates.index}
	for number, mask := 0, candidates.mask; mask != 0; number, mask = number+1, mask&(mask-1) {
		route := &selected[number]
		if route.Group == 0 {
			continue
		}
		changedCount := candidates.countChangedHops(rib.GetFirstIndex(candidates.index, mask), int(route.ChangedHopCount))
		record := b.findRecord(tx, route, uint8(changedCount))
		if record != nil && !record.members.Contains(route.Position) { // A set can list an index twice.
			record.members.Add(route.Position)
			planned.mask |= mask & -mask
			b.plan.routeCount++
		}
	}
	if planned.mask != 0 {
		b.plan.words = append(b.plan.words, planned)
	}
}

// findRecord returns a record that sends the path of route and its changedCount most recent attestations, which it adds if
// there is none. It returns nil for a skipped path.
func (b *planBuilder) findRecord(tx *rib.ReadTx, route *rib.SelectedMember, changedCount uint8) *plannedRecord {
	plan := &b.plan
	var samePath *plannedRecord
	for position := range plan.records {
		record := &plan.records[position]
		if record.path != route.Path {
			continue
		}
		if record.changedCount == min(changedCount, record.hopCount) &&
			(changedCount == 0 || record.group == route.Group ||
				tx.ShareAttestations(record.group, route.Group, int(record.changedCount))) {
			return record
		}
		samePath = record
	}
	var added plannedRecord
	if samePath != nil {
		added.plannedPath = samePath.plannedPath
	} else {
		isLoaded := b.loadPath(tx, route.Path, &added.plannedPath)
		if !isLoaded {
			return nil
		}
	}
	added.group = route.Group
	added.changedCount = min(changedCount, added.hopCount)
	added.attestationStart = uint16(len(plan.attestations))
	plan.attestations = tx.AppendAttestations(plan.attestations, route.Group, int(added.changedCount))
	plan.records = append(plan.records, added)
	return &plan.records[len(plan.records)-1]
}

// loadPath sets loaded for the plan's next record, unless the path is skipped.
func (b *planBuilder) loadPath(tx *rib.ReadTx, path rib.PathID, loaded *plannedPath) (isLoaded bool) {
	if slices.Contains(b.skippedPaths, path) {
		return false
	}
	plan := &b.plan
	tx.LoadAccepted(path, &b.attributes)
	pCount, isUniform := plan.export.GetUniformPCount(&b.attributes)
	if !isUniform {
		b.skippedPaths = append(b.skippedPaths, path)
		return false
	}
	*loaded = plannedPath{
		path: path, hopStart: uint16(len(plan.hops)), hopCount: uint8(len(b.attributes.Hops)), pCount: pCount,
		signer: uint8(len(plan.records)),
	}
	plan.hops = append(plan.hops, b.attributes.Hops...)
	return true
}
