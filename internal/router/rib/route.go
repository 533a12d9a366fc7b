package rib

import (
	"iter"
	"runtime"
	"time"
	"unsafe"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// Route describes a stored route. The zero value stands for none.
// A source has two routes to a prefix only while a pending route has a usable predecessor.
// A route under a retired key has the state model.RouteValid; see ReadTx.GetLabel.
type Route struct {
	Source *Source
	Path   PathID
	// block is the offset of the route's signatureBlock, or 0.
	block uint32
	Member
	State model.RouteState
	// Reason says why the import policy rejected the route.
	Reason policy.Reason
	// IsRetained means that only graceful restart keeps the route.
	IsBest, IsRetained bool
}

// Member locates a packed route. Group is 0 for any other.
type Member struct {
	Group GroupID
	// Position is that of the prefix in the group's set.
	Position uint8
}

// candidate is the stored form of a route. The zero value stands for none.
type candidate struct {
	// reference is a PathID, with flagBGPsec the offset of a signatureBlock, or with flagPacked a GroupID.
	// With flagList it is the offset of a list of candidates, and source is that list's length.
	reference uint32
	source    uint16
	// detail is a policy.Reason, or with flagPacked the position in the set.
	detail uint8
	flags  uint8
}

// The low bits of candidate.flags hold the state.
const (
	stateMask = 1<<3 - 1
	// flagSelected can be set only on a prefix's first candidate.
	flagSelected   = 1 << 3
	flagBGPsec     = 1 << 4
	flagGeneration = 1 << 5
	flagList       = 1 << 6
	flagPacked     = 1 << 7
)

func (c candidate) getState() model.RouteState { return model.RouteState(c.flags & stateMask) }
func (c candidate) isPresent() bool            { return c.flags != 0 }
func (c candidate) isSigned() bool             { return c.flags&(flagBGPsec|flagPacked) != 0 }
func (c candidate) isBGPsec() bool             { return c.flags&flagBGPsec != 0 }
func (c candidate) isPacked() bool             { return c.flags&flagPacked != 0 }
func (c candidate) getPosition() uint8         { return c.detail }
func (c candidate) isSelected() bool           { return c.flags&flagSelected != 0 }

func (c candidate) getMember() Member {
	if c.isPacked() {
		return Member{GroupID(c.reference), c.detail}
	}
	return Member{}
}

// signatureBlock is followed in memory by one signature per hop and, for a pending route, by pendingTimes.
type signatureBlock struct {
	path     PathID
	hopCount uint16
	// changedHopCount is the number of most recent hops that the last re-sign changed.
	changedHopCount uint16
}

type pendingTimes struct {
	arrivalTime time.Duration
	// changeTime is the arrival time of the first successor that differed from the predecessor in
	// more than signatures, or noChangeTime.
	changeTime time.Duration
}

const (
	signatureWords    = int(unsafe.Sizeof(p256.Signature{})) / wordSize
	pendingTimesWords = int(unsafe.Sizeof(pendingTimes{})) / wordSize
)

func (b *signatureBlock) getSignatures() []p256.Signature {
	return unsafe.Slice((*p256.Signature)(unsafe.Add(unsafe.Pointer(b), wordSize)), b.hopCount)
}

// getPendingTimes takes the block or the group of a pending route.
func (t *ReadTx) getPendingTimes(block uint32, group GroupID) *pendingTimes {
	words := &t.words
	offset := block
	if group != 0 {
		words = &t.groups
		offset = uint32(group)
	}
	return (*pendingTimes)(unsafe.Pointer(&words.items[int(offset)+words.getBlockWords(offset)-pendingTimesWords]))
}

func (t *ReadTx) getCandidateTimes(stored candidate) *pendingTimes {
	return t.getPendingTimes(stored.reference, stored.getMember().Group)
}

func (t *ReadTx) getBlock(offset uint32) *signatureBlock {
	return (*signatureBlock)(unsafe.Pointer(&t.words.items[offset]))
}

func (t *ReadTx) getPath(stored candidate) PathID {
	switch {
	case stored.isPacked():
		return t.getGroup(GroupID(stored.reference)).path
	case stored.isBGPsec():
		return t.getBlock(stored.reference).path
	default:
		return PathID(stored.reference)
	}
}

func (t *ReadTx) getReason(stored candidate) policy.Reason {
	if stored.isPacked() {
		return t.getGroup(GroupID(stored.reference)).reason
	}
	return policy.Reason(stored.detail)
}

// getCandidates returns table memory, which is valid until the next allocation.
func (t *ReadTx) getCandidates(index Index) []candidate {
	switch entry := &t.entries.items[index]; {
	case entry.flags&flagList != 0:
		return t.getList(entry)
	case entry.flags != 0:
		return unsafe.Slice(entry, 1)
	default:
		return nil
	}
}

// getList is getCandidates for an entry with flagList.
func (t *ReadTx) getList(entry *candidate) []candidate {
	return unsafe.Slice((*candidate)(unsafe.Pointer(&t.words.items[entry.reference])), entry.source)
}

// resizeCandidates changes the length of a prefix's list, whose added elements the caller must set.
func (t *Tx) resizeCandidates(index Index, length int) []candidate {
	entry := &t.entries.items[index]
	previous := *entry
	resized := candidate{}
	switch {
	case length > 1 && previous.flags&flagList != 0 && roundWordCount(length) == roundWordCount(int(previous.source)):
		entry.source = uint16(length)
		return t.getCandidates(index)
	case length > 1:
		resized = candidate{reference: t.words.allocate(roundWordCount(length)), source: uint16(length), flags: flagList}
		copy(unsafe.Slice((*candidate)(unsafe.Pointer(&t.words.items[resized.reference])), length), t.getCandidates(index))
	case length == 1 && previous.isPresent():
		resized = t.getCandidates(index)[0]
	case length == 0:
		t.emptyIndexes.Add(index)
	}
	if previous.flags&flagList != 0 {
		t.words.release(previous.reference)
	} else if !previous.isPresent() {
		t.emptyIndexes.Remove(index)
	}
	*entry = resized
	if length == 1 {
		return unsafe.Slice(entry, 1)
	}
	return t.getCandidates(index)
}

// findCandidates returns a source's usable route to a prefix, and the one that it sent last.
func (t *ReadTx) findCandidates(source *Source, index Index) (usable, latest candidate) {
	for _, stored := range t.getCandidates(index) {
		switch {
		case stored.source != source.number:
		case stored.getState().IsUsable():
			usable = stored
		default:
			latest = stored
		}
	}
	if !latest.isPresent() {
		latest = usable
	}
	return usable, latest
}

func (t *ReadTx) describeRoute(stored candidate) (route Route) {
	if stored.isPresent() {
		source := t.sources[stored.source]
		route.Source = source
		route.Path = t.getPath(stored)
		route.Member = stored.getMember()
		route.State = stored.getState()
		route.Reason = t.getReason(stored)
		route.IsBest = stored.isSelected()
		route.IsRetained = t.isRetained(stored)
		if stored.isBGPsec() {
			route.block = stored.reference
		}
	}
	return route
}

func (t *ReadTx) getSelected(index Index) candidate {
	if candidates := t.getCandidates(index); len(candidates) > 0 && candidates[0].isSelected() {
		return candidates[0]
	}
	return candidate{}
}

// GetBest returns the selected route to a prefix.
func (t *ReadTx) GetBest(index Index) Route { return t.describeRoute(t.getSelected(index)) }

// GetLatest returns the route to a prefix that source sent last.
func (t *ReadTx) GetLatest(source *Source, index Index) Route {
	_, latest := t.findCandidates(source, index)
	return t.describeRoute(latest)
}

// Routes yields the routes to a prefix, the selected one first. The table must not change meanwhile.
func (t *ReadTx) Routes(index Index) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for _, stored := range t.getCandidates(index) {
			if !yield(t.describeRoute(stored)) {
				return
			}
		}
	}
}

// AppendSignatures appends a BGPsec route's signatures to dst, the most recent first.
func (t *ReadTx) AppendSignatures(dst []p256.Signature, route Route) []p256.Signature {
	if route.block == 0 {
		return dst
	}
	return append(dst, t.getBlock(route.block).getSignatures()...)
}

// CompleteSignatures fills signatures after the first changedCount from a route with as many hops.
// It returns how many of the most recent ones differ from the route's, or -1 for another hop count.
func (t *ReadTx) CompleteSignatures(signatures []p256.Signature, changedCount int, route *Route) int {
	if route.block == 0 || int(t.getBlock(route.block).hopCount) != len(signatures) {
		return -1
	}
	stored := t.getBlock(route.block).getSignatures()
	copy(signatures[changedCount:], stored[changedCount:])
	for changedCount > 0 && signatures[changedCount-1] == stored[changedCount-1] {
		changedCount--
	}
	return changedCount
}

// PrefetchRoutes speeds up the next accesses to the signatures of source's routes to indexes, or of
// the selected routes if source is nil. The loads are independent, so their cache misses overlap.
func (t *ReadTx) PrefetchRoutes(source *Source, indexes []Index) {
	var sum uint64
	for _, index := range indexes {
		sum += uint64(t.entries.items[index].flags)
	}
	if len(t.words.items) == 0 {
		return
	}
	for _, index := range indexes {
		if entry := t.entries.items[index]; entry.flags&flagPacked == 0 {
			sum += t.words.items[entry.reference]
		}
	}
	groups := make([]uint32, 0, PrefetchLength)
	for _, index := range indexes {
		for _, stored := range t.getCandidates(index) {
			switch {
			case source == nil && !stored.isSelected(), source != nil && stored.source != source.number:
			case stored.isBGPsec():
				block := t.words.items[stored.reference:][:t.words.getBlockWords(stored.reference)]
				for offset := 0; offset < len(block); offset += signatureWords {
					sum += block[offset]
				}
			case stored.isPacked() && (len(groups) == 0 || groups[len(groups)-1] != stored.reference):
				groups = append(groups, stored.reference)
			}
		}
	}
	if len(groups) > 1 {
		t.prefetchGroups(groups)
	}
	runtime.KeepAlive(sum)
}

// GetBestPath returns four fields of GetBest, for callers that read many routes.
func (t *ReadTx) GetBestPath(index Index) (*Source, PathID, model.RouteState, Member) {
	best := t.getSelected(index)
	return t.sources[best.source], t.getPath(best), best.getState(), best.getMember()
}

// AppendBestSignatures is AppendSignatures for the selected route to a prefix.
func (t *ReadTx) AppendBestSignatures(dst []p256.Signature, index Index) []p256.Signature {
	if best := t.getSelected(index); best.isBGPsec() {
		return append(dst, t.getBlock(best.reference).getSignatures()...)
	}
	return dst
}

// GetChangedHopCount returns how many of the selected route's most recent hops its last re-sign changed, at most.
func (t *ReadTx) GetChangedHopCount(index Index) int {
	switch best := t.getSelected(index); {
	case best.isPacked():
		return int(t.getGroup(GroupID(best.reference)).changedHopCount)
	case best.isBGPsec():
		return int(t.getBlock(best.reference).changedHopCount)
	default:
		return 0
	}
}

// GetArrivalTime returns the time that was stored with a pending route.
func (t *ReadTx) GetArrivalTime(route Route) time.Duration {
	return t.getPendingTimes(route.block, route.Group).arrivalTime
}
