package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// countChangedHops returns the number of received hops of the route to index that have changed since it was last sent.
func (w *resignWord) countChangedHops(tx *rib.ReadTx, index rib.Index) int {
	switch bit := uint64(1) << (index % 64); {
	case w.resignedRepeatedly&bit != 0:
		return changedAllHops
	case w.resigned&bit != 0:
		return tx.GetChangedHopCount(index)
	default:
		return 0
	}
}

// resignPlan holds the re-signs for some members of one stored set, without anything that depends on the peer.
type resignPlan struct {
	// candidates are the prefixes for which the plan was built. words holds those whose selected route is valid and on the set.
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

// plannedRecord is one re-sign.
type plannedRecord struct {
	members packed.Bitmap
	// path and group are those of the first member. After the transaction that built the plan, path serves only as a hash.
	path                       rib.PathID
	group                      rib.GroupID
	hopStart, attestationStart uint16
	hopCount, changedCount     uint8
	// signer is the position of the plan's first record with the same path.
	signer uint8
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
}

// buildPlan completes the plan from its candidates.
func (b *planBuilder) buildPlan(tx *rib.ReadTx, set rib.SetID) {
	plan := &b.plan
	*plan = resignPlan{
		candidates: plan.candidates, words: plan.words[:0], records: plan.records[:0], hops: plan.hops[:0], attestations: plan.attestations[:0],
	}
	var record *plannedRecord
	var lastKey itemKey
	for position := range plan.candidates {
		candidates := &plan.candidates[position]
		planned := setWord{index: candidates.index}
		for mask := candidates.mask; mask != 0; mask &= mask - 1 {
			index := rib.GetFirstIndex(candidates.index, mask)
			_, path, state, member := tx.GetBestPath(index)
			if member.Group == 0 || state != model.RouteValid || tx.GetGroupSet(member.Group) != set {
				continue
			}
			if key := (itemKey{stored: member.Group, changedCount: int8(candidates.countChangedHops(tx, index))}); key != lastKey {
				lastKey = key
				record = b.findRecord(tx, path, key)
			}
			if !record.members.Contains(member.Position) { // A set can list an index twice.
				record.members.Add(member.Position)
				planned.mask |= mask & -mask
				plan.routeCount++
			}
		}
		if planned.mask != 0 {
			plan.words = append(plan.words, planned)
		}
	}
	if plan.routeCount > 0 {
		plan.family = tx.GetPrefix(rib.GetFirstIndex(plan.words[0].index, plan.words[0].mask)).Family
	}
}

// findRecord returns a record that sends the same hops and attestations as key, which it adds if there is none.
func (b *planBuilder) findRecord(tx *rib.ReadTx, path rib.PathID, key itemKey) *plannedRecord {
	plan := &b.plan
	added := plannedRecord{
		path: path, group: key.stored, hopStart: uint16(len(plan.hops)), attestationStart: uint16(len(plan.attestations)),
		signer: uint8(len(plan.records)),
	}
	for position := range plan.records {
		record := &plan.records[position]
		if record.path != path {
			continue
		}
		changedCount := min(uint8(key.changedCount), record.hopCount)
		if record.changedCount == changedCount &&
			(changedCount == 0 || record.group == key.stored || tx.ShareAttestations(record.group, key.stored, int(changedCount))) {
			return record
		}
		added.signer = record.signer
		added.hopStart, added.hopCount = record.hopStart, record.hopCount
	}
	if added.hopCount == 0 {
		tx.LoadAccepted(path, &b.attributes)
		plan.hops = append(plan.hops, b.attributes.Hops...)
		added.hopCount = uint8(len(b.attributes.Hops))
	}
	added.changedCount = min(uint8(key.changedCount), added.hopCount)
	plan.attestations = tx.AppendAttestations(plan.attestations, key.stored, int(added.changedCount))
	plan.records = append(plan.records, added)
	return &plan.records[len(plan.records)-1]
}
