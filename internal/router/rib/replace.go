package rib

import (
	"pathseal.example/pathseal/internal/model"
)

// routePair holds a source's routes to one prefix. The two are equal if the latest is usable.
type routePair struct{ usable, latest candidate }

// appendDistinct appends the routes that are present, the usable one first.
func (p routePair) appendDistinct(dst []candidate) []candidate {
	if p.usable.isPresent() {
		dst = append(dst, p.usable)
	}
	if p.latest != p.usable {
		dst = append(dst, p.latest)
	}
	return dst
}

// newCandidate stores and counts a route, which the caller must pass to replaceRoutes.
func (t *Tx) newCandidate(source *Source, index Index, route *Announcement, generation uint8) candidate {
	added := candidate{
		reference: uint32(route.Path), source: source.number, detail: uint8(route.Reason), flags: uint8(route.State) | generation,
	}
	isPending := route.State == model.RoutePending
	switch {
	case route.Group != 0:
		added.reference = uint32(t.acquireGroup(index, route, isPending))
		added.detail = route.Position
		added.flags |= flagPacked
	case len(route.Signatures) > 0:
		added.reference = t.allocateBlock(route, isPending)
		added.flags |= flagBGPsec
	default:
		t.getRecord(route.Path).referenceCount++
	}
	if isPending {
		*t.getCandidateTimes(added) = pendingTimes{route.ArrivalTime, noChangeTime}
	}
	source.scope.add(index)
	if nextHop := t.getNextHop(route.Path); nextHop != nil {
		nextHop.scope.add(index)
	}
	t.countRoute(source, index, added, 1)
	return added
}

func (t *Tx) allocateBlock(route *Announcement, isPending bool) uint32 {
	wordCount := 1 + len(route.Signatures)*signatureWords
	if isPending {
		wordCount += pendingTimesWords
	}
	offset := t.words.allocate(wordCount)
	block := t.getBlock(offset)
	*block = signatureBlock{route.Path, uint16(len(route.Signatures)), uint16(len(route.Signatures))}
	t.statistics.SignatureCount += copy(block.getSignatures(), route.Signatures)
	t.getRecord(route.Path).referenceCount++
	return offset
}

// releaseCandidate frees what only a dropped route refers to.
func (t *Tx) releaseCandidate(stored candidate) {
	if stored.isPacked() {
		t.releaseGroup(GroupID(stored.reference), 1)
		return
	}
	t.ReleasePath(t.getPath(stored))
	if stored.isBGPsec() {
		t.statistics.SignatureCount -= int(t.getBlock(stored.reference).hopCount)
		t.words.release(stored.reference)
	}
}

func (t *Tx) countRoute(source *Source, index Index, stored candidate, delta int) {
	source.counts.States[stored.getState()] += delta
	if reason := t.getReason(stored); reason != 0 {
		source.rejectCounts[reason] += delta
		if reason.IsAnyLoop() && stored.flags&flagGeneration == source.generation {
			source.counts.LoopCount += delta
		}
	}
	if stored.isSigned() || t.HasPathKeyRoutes() {
		t.countKeys(index, t.getPath(stored), stored.getState(), int32(delta))
	}
}

// replaceRoutes changes a source's routes to a prefix, notifies the observer, and runs selection if
// the usable route changed in more than signatures.
func (t *Tx) replaceRoutes(source *Source, index Index, previous, next routePair, signaturesOnly bool) {
	dropped := make([]candidate, 0, 2)
	for _, stored := range previous.appendDistinct(make([]candidate, 0, 2)) {
		if stored != next.usable && stored != next.latest {
			t.countRoute(source, index, stored, -1)
			dropped = append(dropped, stored)
		}
	}
	previousBest := t.getSelected(index)
	isResign := signaturesOnly && next.latest == next.usable
	if isResign {
		next.usable.flags |= previous.usable.flags & flagSelected
		next.latest = next.usable
		t.hasResigned = true
	}
	t.storeCandidates(source, index, next.appendDistinct(make([]candidate, 0, 2)))
	source.countPrefix(previous.latest, next.latest)
	t.hasChangedRoutes = true
	if len(source.watchers) > 0 && (!signaturesOnly || t.changesMoreThanKeys(previous, next)) {
		t.notifyWatchers(source, index)
	}
	if t.observer != nil {
		t.observer.OnRouteChange(t, Change{
			Source: source, Index: index, Previous: t.describeRoute(previous.latest), Current: t.describeRoute(next.latest),
			SignaturesOnly: signaturesOnly, WasUsable: previous.usable.isPresent(), Usable: next.usable.isPresent(),
		})
	}
	if isResign && next.usable.isSelected() {
		t.publishResign(index, previous.usable, next.usable)
	} else if isResign {
		t.publishAlternative(index, ChangeAlternativeSignatures)
	} else if next.usable != previous.usable {
		t.recheckNextHop(index, previous.usable, next.usable)
		t.selectAfterChange(source, index, previousBest, next.usable)
	}
	for _, stored := range dropped {
		t.releaseCandidate(stored)
	}
}

// publishResign tells subscribers that the selected route has changed only in signatures.
func (t *Tx) publishResign(index Index, previous, current candidate) {
	source := t.sources[current.source]
	switch previousSet, currentSet := t.getCandidateSet(previous), t.getCandidateSet(current); {
	case previousSet != currentSet:
		t.addBestChange(index, source, 0, ChangeFormat)
	case currentSet == 0 || !t.isSamePath(t.getPath(previous), t.getPath(current)):
		t.addBestChange(index, source, 0, ChangeSignatures)
	default:
		// An attestation covers no other, so those that peers have remain valid.
	}
}

// storeCandidates replaces a source's elements of a prefix's list. A selected route that remains stays first.
func (t *Tx) storeCandidates(source *Source, index Index, added []candidate) {
	candidates := t.getCandidates(index)
	length := len(candidates)
	for position := 0; position < length; {
		switch {
		case candidates[position].source != source.number:
			position++
		case len(added) > 0:
			candidates[position] = added[0]
			added = added[1:]
			position++
		default:
			length--
			candidates[position] = candidates[length]
		}
	}
	if length+len(added) != len(candidates) {
		copy(t.resizeCandidates(index, length+len(added))[length:], added)
	}
}

func (s *Source) countPrefix(previous, current candidate) {
	switch {
	case !previous.isPresent():
		s.counts.PrefixCount++
	case !current.isPresent():
		s.counts.PrefixCount--
		if previous.flags&flagGeneration != s.generation {
			s.counts.RetainedCount--
		}
		if s.counts.PrefixCount == 0 {
			s.scope = Scope{}
		}
	}
}
