package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// A record that dequeueResigns adds weighs leafWeight, or routeWeight if it needs a signature, and at least attestationWeight for each
// attestation. Each scanned group, word of routes and hop of a new path weighs 1.
const (
	leafWeight        = 11
	attestationWeight = 3
)

// resignDequeue is the part of a batch that dequeues re-signs a set at a time.
type resignDequeue struct {
	// firstSet is the first set that has added to resignWords.
	firstSet    rib.SetID
	resignWords []resignWord
	// unqueuedWords holds the other scanned members of those sets, for which findResignable was false.
	unqueuedWords []setWord
	// resignGroups holds, by a hash of the path, a position in batch.groups. A collision only repeats a path.
	resignGroups [512]uint16

	// The remaining fields are scratch memory.
	scan                        rib.SetScan
	memberWords, postponedWords []rib.Word
	sendable                    rib.Set
	attributes                  policy.Attributes
}

// queuedMembers is a resignWord for the members of a set.
type queuedMembers struct{ all, resigned, resignedRepeatedly packed.Bitmap }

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

// dequeueResigns dequeues the members of a stored set that need only a re-sign. The export policy has accepted their
// routes, so it is not applied again. It leaves them queued if some may have to be sent unsigned.
func (b *batch) dequeueResigns(tx *rib.ReadTx, selected lane, set rib.SetID) {
	s := b.sender
	if tx.HasRetiredRoutes() && s.stripsRetiredRoutes() || s.isSigning() && b.key == nil || s.mayLackTreeFormat(tx) {
		return
	}
	if b.reuseResigns(selected, set) {
		return
	}
	tx.ScanSelectedRoutes(&b.scan, set)
	b.memberWords = tx.AppendMemberWords(b.memberWords[:0], set, &b.scan.Members)
	if len(b.memberWords) == 0 || !s.bgpsec[tx.GetPrefix(rib.GetFirstIndex(b.memberWords[0].Index, b.memberWords[0].Mask)).Family] {
		return
	}
	queued := b.findQueuedMembers(tx, selected, set)
	if selected == laneResigns {
		b.postponeMembers(tx, set, &queued)
	}
	members := b.addResignItems(tx, set, &queued)
	if members != b.scan.Members {
		b.memberWords = tx.AppendMemberWords(b.memberWords[:0], set, &members)
	}
	if len(b.resignWords) == 0 {
		b.firstSet = set
	}
	for _, word := range b.memberWords {
		dequeued := s.queue.dequeue(setWord{word.Index, word.Mask}, word.Mask)
		b.resignWords = append(b.resignWords, dequeued.resignWord)
		b.write.words = append(b.write.words, dequeued.setWord)
	}
	b.write.routeCount += members.Count()
	b.weight += len(b.memberWords) + len(b.scan.Groups)
}

// findResignable returns the prefixes of word that can be dequeued from a lane, and for which the peer needs only a re-sign.
func (s *Sender) findResignable(selected lane, word setWord) uint64 {
	if word.mask = s.queue.findSendable(selected, word); word.mask == 0 {
		return 0
	}
	return s.findSignedAtPeer(word)
}

// findQueuedMembers applies findResignable to the scanned members. It visits them only if they are not all alike.
func (b *batch) findQueuedMembers(tx *rib.ReadTx, selected lane, set rib.SetID) (queued queuedMembers) {
	s := b.sender
	unqueuedCount := len(b.unqueuedWords)
	var resigned, notResigned, resignedRepeatedly uint64
	for position := range b.memberWords {
		scanned := &b.memberWords[position]
		word := s.queue.getResignWord(setWord{scanned.Index, s.findResignable(selected, setWord{scanned.Index, scanned.Mask})})
		if word.mask != scanned.Mask {
			b.unqueuedWords = append(b.unqueuedWords, setWord{scanned.Index, scanned.Mask &^ word.mask})
		}
		resigned |= word.resigned
		notResigned |= word.mask &^ word.resigned
		resignedRepeatedly |= word.resignedRepeatedly
		scanned.Mask = word.mask
	}
	queued.all = b.scan.Members
	if len(b.unqueuedWords) > unqueuedCount {
		for _, word := range b.memberWords {
			b.sendable.AddWord(word.Index, word.Mask)
		}
		queued.all = tx.FindMembersIn(set, &queued.all, &b.sendable)
		for _, word := range b.memberWords {
			b.sendable.RemoveWord(word.Index, word.Mask)
		}
	}
	if notResigned == 0 {
		queued.resigned = queued.all
	} else if resigned != 0 {
		queued.resigned = tx.FindMembersIn(set, &queued.all, &s.queue.resigned)
	}
	if resignedRepeatedly != 0 {
		queued.resignedRepeatedly = tx.FindMembersIn(set, &queued.all, &s.queue.resignedRepeatedly)
	}
	return queued
}

// addResignItems adds an item for each group of the queued members and number of changed hops, and returns the members of all.
// It omits the paths on which the router's pCount depends on the prefix.
func (b *batch) addResignItems(tx *rib.ReadTx, set rib.SetID, queued *queuedMembers) (members packed.Bitmap) {
	resignedOnce, unchanged := queued.resigned, queued.all
	resignedOnce.Subtract(&queued.resignedRepeatedly)
	unchanged.Subtract(&queued.resigned)
	setPosition, itemCount, attestationCount := int32(noItem), len(b.items), len(b.attestations)
	for slot := range b.scan.Groups {
		scanned := &b.scan.Groups[slot]
		if !scanned.Members.Overlaps(&queued.all) {
			continue
		}
		group := b.findResignGroup(tx, tx.GetGroupPath(scanned.ID))
		if !b.groups[group].hasUniformPCount {
			continue
		}
		if setPosition == noItem {
			setPosition = b.addStoredSet(tx, set)
		}
		addItem := func(selected *packed.Bitmap, changedCount int) {
			if added := scanned.Members; added.Overlaps(selected) {
				added.Intersect(selected)
				b.items[b.findItem(tx, setPosition, itemKey{scanned.ID, group, int8(changedCount)})].members.Merge(&added)
				members.Merge(&added)
			}
		}
		addItem(&unchanged, 0)
		addItem(&resignedOnce, tx.GetGroupChangedHopCount(scanned.ID))
		addItem(&queued.resignedRepeatedly, changedAllHops)
	}
	weight := routeWeight
	if b.signsTrees {
		weight = leafWeight
	}
	b.weight += max((len(b.items)-itemCount)*weight, (len(b.attestations)-attestationCount)*attestationWeight)
	return members
}

// findResignGroup returns the position of a group that has only the hops to send with a path, which it adds if there is none.
// The batch has no other groups before copyRoutes.
func (b *batch) findResignGroup(tx *rib.ReadTx, path rib.PathID) uint16 {
	cached := &b.resignGroups[uint32(path)*0x9e3779b1>>23]
	if int(*cached) < len(b.groups) && b.groups[*cached].resignedPath == path {
		return *cached
	}
	s := b.sender
	*cached = uint16(len(b.groups))
	b.weight += tx.CountHops(path)
	added := pool.ExtendSlice(&b.groups)
	added.resignedPath, added.isSigned = path, true
	tx.LoadAccepted(path, &added.Attributes)
	added.IsUnsigned = false
	var pCount uint8
	pCount, added.hasUniformPCount = b.export.GetUniformPCount(&added.Attributes)
	if s.isSigning() {
		added.Hops = slices.Insert(added.Hops, 0, bgpsec.Hop{ASN: s.pipeline.options.ASN, PCount: pCount, SKI: b.key.SKI})
	}
	for index := 0; added.hasUniformPCount && index < len(added.Hops); index++ {
		s.recordSentKey(model.KeyID{ASN: added.Hops[index].ASN, SKI: added.Hops[index].SKI})
	}
	return *cached
}
