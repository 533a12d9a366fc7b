package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// dequeueResigns dequeues the members of a stored set that need only a re-sign. The export policy has accepted their
// routes, so it is not applied again. It leaves them queued if some may have to be sent unsigned.
func (b *batch) dequeueResigns(tx *rib.ReadTx, selected lane, set rib.SetID) {
	s := b.sender
	if tx.HasRetiredRoutes() && s.stripsRetiredRoutes() || s.isSigning() && b.key == nil || s.mayLackTreeFormat(tx) {
		return
	}
	b.findCandidates(tx, selected, set)
	plan := b.findPlan(tx, set)
	if plan.routeCount == 0 || !s.bgpsec[plan.family] {
		return
	}
	for _, word := range plan.words {
		s.queue.dequeue(word, word.mask)
	}
	b.write.words = append(b.write.words, plan.words...)
	b.write.routeCount += plan.routeCount
	b.weight += routeWeight + plan.routeCount*packedResignWeight
	var ownHops []bgpsec.Hop
	if s.isSigning() {
		ownHops = []bgpsec.Hop{{ASN: s.pipeline.options.ASN, SKI: b.key.SKI}}
	}
	setPosition := b.findStoredSet(tx, set)
	b.addPlannedItems(&b.sets[setPosition], plan, ownHops)
}

// findCandidates sets the candidates of the batch's plan. It postpones the members of set that wait for another rollover.
func (b *batch) findCandidates(tx *rib.ReadTx, selected lane, set rib.SetID) {
	s := b.sender
	b.indexes = tx.AppendSetIndexes(b.indexes[:0], set)
	b.setWords = appendIndexWords(b.setWords[:0], b.indexes)
	b.plan.candidates = b.plan.candidates[:0]
	for _, word := range b.setWords {
		word.mask = s.queue.findSendable(selected, word)
		if word.mask == 0 {
			continue
		}
		word.mask = s.findSignedAtPeer(word)
		word.mask &^= b.postponeWord(tx, selected, word)
		if word.mask != 0 {
			b.plan.candidates = append(b.plan.candidates, s.queue.getResignWord(word))
		}
	}
}

// findPlan returns a plan for the candidates, which is valid until the next call.
func (b *batch) findPlan(tx *rib.ReadTx, set rib.SetID) *resignPlan {
	p := b.sender.pipeline
	hash := tx.GetSetHash(set)
	setSize, _ := tx.GetSetSize(set)
	isShared := len(p.senders) >= minSharingSenderCount && setSize >= minSharedRouteCount
	if isShared {
		plan := p.plans.findPlan(&hash, b.plan.candidates)
		if plan != nil && (!b.sender.isSigning() || b.export.HasSamePrependRules(plan.export)) {
			return plan
		}
	}
	b.buildPlan(tx, set, b.export)
	if isShared && b.plan.routeCount >= minSharedRouteCount {
		p.plans.storePlan(&hash, &b.plan)
	}
	return &b.plan
}

// addPlannedItems adds an item for each record of plan. ownHops holds the router's hop if it signs.
func (b *batch) addPlannedItems(set *batchSet, plan *resignPlan, ownHops []bgpsec.Hop) {
	firstItem := int32(len(b.items))
	for position := range plan.records {
		record := &plan.records[position]
		if len(ownHops) > 0 {
			ownHops[0].PCount = record.pCount
		}
		item := packedItem{
			members: record.members, changedCount: int8(record.changedCount), previous: set.lastItem,
			signer:           firstItem + int32(record.signer),
			group:            b.findResignGroup(ownHops, plan.hops[record.hopStart:][:record.hopCount], record.path),
			attestationStart: int32(len(b.attestations)),
		}
		b.recordSentKeys(b.groups[item.group].Hops)
		b.attestations = append(b.attestations, make([]packed.Attestation, len(ownHops))...)
		b.attestations = append(b.attestations, plan.attestations[record.attestationStart:][:record.changedCount]...)
		item.attestationEnd = int32(len(b.attestations))
		set.lastItem = int32(len(b.items))
		b.items = append(b.items, item)
		if int(record.signer) != position {
			b.weight += routeWeight
		}
	}
}

// findResignGroup returns the position of a group that has only hops, which it adds if there is none.
// The batch has no other groups before copyRoutes.
func (b *batch) findResignGroup(ownHops, receivedHops []bgpsec.Hop, path rib.PathID) uint16 {
	cached := &b.resignGroups[uint32(path)*0x9e3779b1>>23]
	position := uint16(len(b.groups))
	added := pool.ExtendSlice(&b.groups)
	added.isSigned = true
	added.Hops = append(append(added.Hops[:0], ownHops...), receivedHops...)
	if *cached < position && slices.Equal(b.groups[*cached].Hops, added.Hops) {
		b.groups = b.groups[:position]
	} else {
		*cached = position
	}
	return *cached
}

// recordSentKeys adds the keys of hops to the sender's sentKeys.
func (b *batch) recordSentKeys(hops []bgpsec.Hop) {
	for index := range hops {
		if index >= len(b.recordedHops) || hops[index] != b.recordedHops[index] {
			b.sender.recordSentKey(model.KeyID{ASN: hops[index].ASN, SKI: hops[index].SKI})
		}
	}
	b.recordedHops = append(b.recordedHops[:0], hops...)
}
