package rib

import (
	"cmp"
	"encoding/binary"
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
)

// PackedResign is a re-sign of packed routes.
type PackedResign struct {
	// Set is 0 if the table lacks the set.
	Set SetID
	// IsVerified means that all keys of the path are in the view, and that the attestations are correct.
	IsVerified bool
	// ResignPacked removes the members that it re-signs, and sets ValidCount to the number of valid routes among them.
	Members    packed.Bitmap
	ValidCount int
	// Hops is the whole path, and Attestations are those of its most recent hops.
	Hops         []bgpsec.Hop
	Attestations []packed.Attestation
}

// pathMoveKey is what routes must share for their keys to be counted together.
type pathMoveKey struct {
	from  PathID
	state model.RouteState
	// hops is the first element of a PackedResign.Hops.
	hops *bgpsec.Hop
}

// pathMove sums the moves of routes with one pathMoveKey. It holds a reference to each of its paths.
type pathMove struct {
	pathMoveKey
	// to is 0 if from differs from the hops in more than SKIs.
	to           PathID
	rekeyedCount uint8
	routeCount   int32
	// scope covers the routes, and index is one of its prefixes.
	index Index
	scope Scope
}

// resigner is the state of the calls of ResignPacked in one transaction.
type resigner struct {
	source    *Source
	pathMoves []pathMove
	// recentPathMoves holds, by a hash of the path, a position in pathMoves. A collision only repeats a pathMove.
	recentPathMoves [512]uint16
	prefetcher      resignPrefetcher

	// These belong to one call. words and scope cover scan.Members.
	scan              SetScan
	words, otherWords []Word
	scope             Scope
	// resigned holds the valid routes that have new attestations, and rekeyed those that also have new keys. Peers need not be
	// sent the others, because an attestation covers no other.
	resigned, rekeyed packed.Bitmap

	// These belong to one re-sign. largest is the result with the most routes so far, which is the likeliest to equal later ones.
	attestations []uint32
	largest      GroupID
}

// ResignPacked takes the first count re-signs, which have one set and no common member. It applies each verified one to those of
// its routes that are not in excluded and keep their state: the valid ones that it attests, and those that the import policy
// rejected. It runs no selection, and updates key counts once per path.
// After the last call, and before any other change, the caller must call FinishResigns. Until then, no Hops may change.
func (t *Tx) ResignPacked(source *Source, resigns []PackedResign, excluded *Set) (count int) {
	set := resigns[0].Set
	var members packed.Bitmap
	for ; count < len(resigns) && resigns[count].Set == set && !members.Overlaps(&resigns[count].Members); count++ {
		members.Merge(&resigns[count].Members)
		resigns[count].ValidCount = 0
	}
	if set == 0 || t.groups.isFull() || t.attestations.words.isFull() || t.isPathStoreFull() {
		return count
	}
	r := &t.resigner
	r.source = source
	t.scanSourceRoutes(&r.scan, set, &members, source)
	r.words = t.AppendMemberWords(r.words[:0], set, &r.scan.Members)
	if excluded.Len() > 0 && slices.ContainsFunc(r.words, func(word Word) bool { return word.Mask&excluded.GetWord(word.Index) != 0 }) {
		members.Subtract(new(t.FindMembersIn(set, &r.scan.Members, excluded)))
		t.scanSourceRoutes(&r.scan, set, &members, source)
		r.words = t.AppendMemberWords(r.words[:0], set, &r.scan.Members)
	}
	r.scope = Scope{}
	for _, word := range r.words {
		r.scope.add(Index(64 * word.Index))
	}
	r.resigned, r.rekeyed = packed.Bitmap{}, packed.Bitmap{}
	for position := range resigns[:count] {
		if resign := &resigns[position]; resign.IsVerified {
			t.applyResign(resign)
		}
	}
	t.publishResigns(set)
	return count
}

// FinishResigns updates the key counts after calls of ResignPacked for one source.
func (t *Tx) FinishResigns() {
	r := &t.resigner
	// All additions come first, so that the counts of a key that stays in use do not touch zero.
	for position := range r.pathMoves {
		if move := &r.pathMoves[position]; move.routeCount > 0 {
			t.countKeys(move.index, move.to, move.state, move.routeCount)
			t.extendKeyScopes(move.to, &move.scope)
			t.hasChangedRoutes, t.hasResigned = true, true
		}
	}
	for position := range r.pathMoves {
		move := &r.pathMoves[position]
		if move.routeCount > 0 {
			t.countKeys(move.index, move.from, move.state, -move.routeCount)
		}
		if move.to != 0 {
			t.ReleasePath(move.to)
		}
		t.ReleasePath(move.from)
	}
	clear(r.pathMoves)
	r.pathMoves = r.pathMoves[:0]
	r.source = nil
}

// applyResign moves the scanned routes that a re-sign names. An earlier re-sign of the same call can have freed a scanned group,
// but only by taking all of its members.
func (t *Tx) applyResign(resign *PackedResign) {
	r := &t.resigner
	r.attestations = r.attestations[:0]
	r.largest = 0
	for index := range resign.Attestations {
		r.attestations = append(r.attestations, t.attestations.add(&resign.Attestations[index]))
	}
	staysValid := packed.FindAttested(resign.Attestations, int(t.getSet(resign.Set).size))
	staysValid.Intersect(&r.scan.valid)
	for slot := range r.scan.Groups {
		scanned := &r.scan.Groups[slot]
		if !scanned.Members.Overlaps(&resign.Members) {
			continue
		}
		moved, state := scanned.Members, scanned.state
		moved.Intersect(&resign.Members)
		if t.getGroup(scanned.ID).reason == 0 {
			moved.Intersect(&staysValid)
			state = model.RouteValid
		}
		if !moved.IsEmpty() {
			t.moveRoutes(resign, scanned.ID, state, &moved)
		}
	}
	t.attestations.releaseAll(r.attestations)
}

func (t *Tx) findPathMove(path PathID, state model.RouteState, hops []bgpsec.Hop) *pathMove {
	r := &t.resigner
	key := pathMoveKey{path, state, &hops[0]}
	recent := &r.recentPathMoves[uint32(path)*0x9e3779b1>>23]
	if int(*recent) < len(r.pathMoves) && r.pathMoves[*recent].pathMoveKey == key {
		return &r.pathMoves[*recent]
	}
	*recent = uint16(len(r.pathMoves))
	added := pool.ExtendSlice(&r.pathMoves)
	added.pathMoveKey = key
	t.getRecord(path).referenceCount++
	if count := t.CountRekeyedHops(path, hops); count >= 0 {
		added.to = t.rekeyPath(r.source, path, hops[:count])
		added.rekeyedCount = uint8(count)
	}
	return added
}

// moveRoutes applies a re-sign to members of one group, unless their path differs in more than the keys of the changed hops.
func (t *Tx) moveRoutes(resign *PackedResign, from GroupID, state model.RouteState, members *packed.Bitmap) {
	r := &t.resigner
	paths := t.findPathMove(t.getGroup(from).path, state, resign.Hops)
	if paths.to == 0 || int(paths.rekeyedCount) > len(resign.Attestations) {
		return
	}
	routeCount := members.Count()
	paths.routeCount += int32(routeCount)
	paths.index = Index(64 * r.words[0].Index)
	paths.scope.Merge(r.scope)
	if to := t.replaceAttestations(from, paths, uint32(routeCount)); to != from {
		indexes := t.getSet(resign.Set).getIndexes()
		for position := range members.Positions(len(indexes)) {
			candidates := t.getCandidates(indexes[position])
			candidates[slices.IndexFunc(candidates, func(stored candidate) bool { return stored.source == r.source.number })].reference = uint32(to)
		}
	}
	resign.Members.Subtract(members)
	if state == model.RouteValid {
		resign.ValidCount += routeCount
		r.resigned.Merge(members)
		if paths.rekeyedCount > 0 {
			r.rekeyed.Merge(members)
		}
	}
}

// replaceAttestations returns the group with the new attestations for routeCount routes of a group: an equal group that exists,
// the same one if they are all of its routes, or else a new one.
func (t *Tx) replaceAttestations(from GroupID, paths *pathMove, routeCount uint32) (to GroupID) {
	r := &t.resigner
	group := t.getGroup(from)
	changedCount := len(r.attestations)
	changedHopCount := cmp.Or(paths.rekeyedCount, group.changedHopCount)
	unchanged := group.getAttestations()[changedCount:]
	if r.largest != 0 {
		largest := t.getGroup(r.largest)
		if largest.path == paths.to && largest.reason == group.reason && slices.Equal(largest.getAttestations()[changedCount:], unchanged) {
			largest.referenceCount += routeCount
			largest.changedHopCount = max(largest.changedHopCount, changedHopCount)
			t.releaseGroup(from, routeCount)
			return r.largest
		}
	}
	if routeCount == group.referenceCount {
		t.attestations.addReferences(r.attestations)
		t.attestations.releaseAll(group.getAttestations()[:changedCount])
		copy(group.getAttestations(), r.attestations)
		t.getRecord(paths.to).referenceCount++
		t.ReleasePath(group.path)
		group.path = paths.to
		group.changedHopCount = changedHopCount
		to = from
	} else {
		group.referenceCount -= routeCount
		fixed := packedGroup{path: paths.to, set: group.set, referenceCount: routeCount, changedHopCount: changedHopCount, reason: group.reason}
		to = t.allocateGroup(fixed, append(append(make([]uint32, 0, bgpsec.MaxHops), r.attestations...), unchanged...), 0)
	}
	if r.largest == 0 || t.getGroup(r.largest).referenceCount < routeCount {
		r.largest = to
	}
	return to
}

// publishResigns tells the observer and the subscribers of one call of ResignPacked.
func (t *Tx) publishResigns(set SetID) {
	r := &t.resigner
	if t.observer != nil && !r.resigned.IsEmpty() {
		t.observer.OnPackedResign(t, r.source, t.findResignedWords(set, &r.resigned))
	}
	selected := r.rekeyed
	selected.Intersect(&r.scan.selected)
	for _, word := range t.findResignedWords(set, &selected) {
		t.bestChanges = append(t.bestChanges, BestChange{WordIndex: word.Index, Mask: word.Mask, Source: r.source, Kind: ChangeSignatures})
	}
	if t.reportsAlternatives {
		r.rekeyed.Subtract(&selected)
		for _, word := range t.findResignedWords(set, &r.rekeyed) {
			t.bestChanges = append(t.bestChanges, BestChange{WordIndex: word.Index, Mask: word.Mask, Kind: ChangeAlternativeSignatures})
		}
	}
}

// findResignedWords returns the prefixes of scanned members. The result is valid until the next call.
func (t *Tx) findResignedWords(set SetID, members *packed.Bitmap) []Word {
	r := &t.resigner
	if *members == r.scan.Members {
		return r.words
	}
	r.otherWords = t.AppendMemberWords(r.otherWords[:0], set, members)
	return r.otherWords
}

// CountRekeyedHops returns the number of most recent hops that include all in which the SKIs of a stored path and
// of hops differ. It returns -1 if the two differ in anything else.
func (t *ReadTx) CountRekeyedHops(path PathID, hops []bgpsec.Hop) (count int) {
	storedHops := t.getRecord(path).getHops()
	if len(storedHops) != len(hops) {
		return -1
	}
	for number, stored := range storedHops {
		hop := &hops[number]
		key := t.getHopKey(stored)
		if key.ASN != hop.ASN || stored.pCount != hop.PCount || stored.flags != hop.Flags {
			return -1
		}
		if key.SKI != hop.SKI {
			count = number + 1
		}
	}
	return count
}

// rekeyPath returns, with a reference, the path that has the SKIs of hops on its most recent hops.
func (t *Tx) rekeyPath(source *Source, path PathID, hops []bgpsec.Hop) PathID {
	encoded := t.copyToScratch(path)
	storedHops := encoded.getHops()
	for number := range hops {
		if stored, hop := &storedHops[number], &hops[number]; t.getHopKey(*stored).SKI != hop.SKI {
			t.releaseSourceKey(stored.getSourceKey())
			binary.NativeEndian.PutUint32(stored.sourceKey[:], t.acquireSourceKey(source, model.KeyID{ASN: hop.ASN, SKI: hop.SKI}))
		}
	}
	return t.internScratch(encoded)
}
