package rib

import (
	"math/bits"
	"runtime"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
)

// This file has the only steps of a packed re-sign that visit each route. All others work on bitmaps of a set's members,
// or on words of a Set. See journal/resign-by-record.md.

// Word is one word of a Set.
type Word struct {
	Index int
	Mask  uint64
}

// ScannedGroup holds the scanned members of a set whose routes are in one group.
type ScannedGroup struct {
	Members packed.Bitmap
	ID      GroupID
	// state is that of the first member.
	state model.RouteState
}

// SetScan sorts routes on one set by their group. The zero value is ready, and each scan reuses its memory.
type SetScan struct {
	Groups []ScannedGroup
	// Members holds those of all Groups, and valid and selected the subsets with such routes.
	Members, valid, selected packed.Bitmap

	// keys holds the bits of each member's candidate, with position 0 if the route has the member's position.
	keys [packed.MaxSetSize]uint64
}

// getBits returns the memory of a candidate.
func (c *candidate) getBits() uint64 { return *(*uint64)(unsafe.Pointer(c)) }

// positionUnit and listBit are the bits of position 1 and of flagList.
var positionUnit, listBit = (&candidate{detail: 1}).getBits(), (&candidate{flags: flagList}).getBits()

// ScanSelectedRoutes finds the members of a set whose selected route is valid and packed on it.
func (t *ReadTx) ScanSelectedRoutes(scan *SetScan, set SetID) {
	t.scanRoutes(scan, set, packed.FillBitmap(packed.MaxSetSize), 0, func(stored candidate) bool {
		return stored.isSelected() && stored.getState() == model.RouteValid
	})
}

// scanSourceRoutes finds those of members to which source has one route only, which is packed on the set and not retained.
func (t *ReadTx) scanSourceRoutes(scan *SetScan, set SetID, members *packed.Bitmap, source *Source) {
	t.scanRoutes(scan, set, *members, source.number, func(stored candidate) bool {
		return stored.source == source.number && stored.flags&flagGeneration == source.generation
	})
}

// scanRoutes finds the members for which the route of findListedRoute matches, and is packed on the set.
func (t *ReadTx) scanRoutes(scan *SetScan, set SetID, members packed.Bitmap, sourceNumber uint16, matches func(candidate) bool) {
	indexes := t.getSet(set).getIndexes()
	members.Intersect(new(packed.FillBitmap(len(indexes))))
	t.loadRouteKeys(scan.keys[:len(indexes)], indexes, sourceNumber)
	scan.Groups = scan.Groups[:0]
	scan.Members, scan.valid, scan.selected = packed.Bitmap{}, packed.Bitmap{}, packed.Bitmap{}
	for !members.IsEmpty() {
		first := uint8(members.FindFirst())
		stored := *(*candidate)(unsafe.Pointer(&scan.keys[first]))
		if !stored.isPacked() || stored.getPosition() != 0 || !matches(stored) {
			members.Remove(first)
			continue
		}
		equal := findEqualKeys(&scan.keys, &members, scan.keys[first])
		members.Subtract(&equal)
		if t.getCandidateSet(stored) != set {
			continue
		}
		scan.findGroup(stored).Members.Merge(&equal)
		scan.Members.Merge(&equal)
		if stored.getState() == model.RouteValid {
			scan.valid.Merge(&equal)
		}
		if stored.isSelected() {
			scan.selected.Merge(&equal)
		}
	}
}

func (t *ReadTx) loadRouteKeys(keys []uint64, indexes []Index, sourceNumber uint16) {
	entries := t.entries.items[:t.prefixes.limit]
	t.prefetchMembers(indexes)
	unit, positionBits, allBits := positionUnit, uint64(0), uint64(0)
	keys = keys[:len(indexes)]
	for position, index := range indexes {
		var key uint64
		if int(index) < len(entries) {
			key = entries[index].getBits()
		}
		keys[position] = key ^ positionBits
		positionBits += unit
		allBits |= key
	}
	if allBits&listBit == 0 {
		return
	}
	for position, key := range keys {
		if key&listBit != 0 {
			keys[position] = t.findListedRoute(&entries[indexes[position]], sourceNumber) ^ uint64(position)*unit
		}
	}
}

// prefetchMembers loads most cache lines of the candidates of a large set, whose indexes tend to be a permuted range.
// The loops are so short that all of their cache misses overlap.
func (t *ReadTx) prefetchMembers(indexes []Index) {
	const stride = 4
	entries := t.entries.items[:t.prefixes.limit]
	var flags uint8
	for position := stride; position < len(indexes); position += stride {
		if index := indexes[position]; int(index) < len(entries) {
			flags |= entries[index].flags
		}
	}
	var sum uint64
	for position := stride; position < len(indexes) && flags&flagList != 0; position += stride {
		if index := indexes[position]; int(index) < len(entries) && entries[index].flags&flagList != 0 {
			sum += t.words.items[entries[index].reference]
		}
	}
	runtime.KeepAlive(sum)
}

// findEqualKeys returns those of members that have key.
func findEqualKeys(keys *[packed.MaxSetSize]uint64, members *packed.Bitmap, key uint64) (equal packed.Bitmap) {
	const minDenseCount = 24
	for word, mask := range members {
		wordKeys := (*[64]uint64)(keys[64*word:])
		var found uint64
		if bits.OnesCount64(mask) >= minDenseCount {
			for position := len(wordKeys) - 4; position >= 0; position -= 4 {
				found = found<<4 | compareKeys(wordKeys[position+3], key)<<3 | compareKeys(wordKeys[position+2], key)<<2 |
					compareKeys(wordKeys[position+1], key)<<1 | compareKeys(wordKeys[position], key)
			}
		} else {
			for rest := mask; rest != 0; rest &= rest - 1 {
				position := bits.OnesCount64(rest&-rest-1) % 64
				found |= compareKeys(wordKeys[position], key) << position
			}
		}
		equal[word] = found & mask
	}
	return equal
}

// compareKeys returns 1 for equal keys and otherwise 0, without a branch.
func compareKeys(left, right uint64) (result uint64) {
	if left == right {
		result = 1
	}
	return result
}

// findGroup returns the element of Groups for a route, which it adds if there is none.
func (s *SetScan) findGroup(stored candidate) *ScannedGroup {
	for slot := range s.Groups {
		if s.Groups[slot].ID == GroupID(stored.reference) {
			return &s.Groups[slot]
		}
	}
	s.Groups = append(s.Groups, ScannedGroup{ID: GroupID(stored.reference), state: stored.getState()})
	return &s.Groups[len(s.Groups)-1]
}

// findListedRoute returns the bits of a source's only route in a prefix's list or, if sourceNumber is 0, of the first route.
func (t *ReadTx) findListedRoute(entry *candidate, sourceNumber uint16) (found uint64) {
	candidates := t.getList(entry)
	if sourceNumber == 0 {
		return candidates[0].getBits()
	}
	for number := range candidates {
		if candidates[number].source != sourceNumber {
			continue
		}
		if found != 0 {
			return 0
		}
		found = candidates[number].getBits()
	}
	return found
}

// AppendMemberWords appends the prefixes of members, each of which must have a route on the set.
func (t *ReadTx) AppendMemberWords(dst []Word, set SetID, members *packed.Bitmap) []Word {
	indexes := t.getSet(set).getIndexes()
	// The indexes of a set often alternate between a few words. slots finds those, and a collision only splits a word.
	var slots [64]uint8
	start := len(dst)
	for first := 0; first < len(indexes); first += 64 {
		mask := members[first/64]
		for _, index := range indexes[first:min(first+bits.Len64(mask), len(indexes))] {
			if mask&1 != 0 {
				slot := &slots[index/64%64]
				position := start + int(*slot)
				if position >= len(dst) || dst[position].Index != int(index/64) {
					position = len(dst)
					*slot = uint8(position - start)
					dst = append(dst, Word{Index: int(index / 64)})
				}
				dst[position].Mask |= 1 << (index % 64)
			}
			mask >>= 1
		}
	}
	return dst
}

// FindMembersIn returns those of members, each of which must have a route on the set, whose prefix is in prefixes.
func (t *ReadTx) FindMembersIn(set SetID, members *packed.Bitmap, prefixes *Set) (found packed.Bitmap) {
	indexes := t.getSet(set).getIndexes()
	for position := range members.Positions(len(indexes)) {
		if prefixes.Contains(indexes[position]) {
			found.Add(position)
		}
	}
	return found
}
