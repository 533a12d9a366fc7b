package rpki

import (
	"crypto/sha256"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
)

// roaSet maintains the union of the valid ROAs' payloads. It keeps no
// per-object copy of them: a ROA is parsed again when it enters or leaves.
type roaSet struct {
	// isCurrent is false if the limit has changed since replaceObjects. objects holds the ROAs within the limit by hash.
	isCurrent bool
	objects   map[[sha256.Size]byte][]byte
	// payloads is sorted and immutable; a change replaces it.
	payloads []ROAPayload
	// duplicateCounts counts the occurrences beyond the first of each repeated payload.
	duplicateCounts map[ROAPayload]int32
	limit           roaLimit
}

type payloadChange struct {
	payload ROAPayload
	delta   int32
}

// appendChanges appends delta for each payload of the ROAs that are in objects but not in excluded.
func appendChanges(changes []payloadChange, objects, excluded map[[sha256.Size]byte][]byte, delta int32) []payloadChange {
	for hash, content := range objects {
		if excluded[hash] != nil {
			continue
		}
		for _, payload := range listROAPayloads(content) {
			changes = append(changes, payloadChange{payload, delta})
		}
	}
	return changes
}

// replaceObjects makes checked the valid ROAs and returns the changes of the payloads.
func (s *roaSet) replaceObjects(checked []*checkedObject) (applied []sortedset.Change[ROAPayload]) {
	s.isCurrent = true
	objects := make(map[[sha256.Size]byte][]byte, len(checked))
	for _, object := range checked {
		objects[object.hash] = object.content
	}
	s.limit.removeExcess(objects)
	changes := appendChanges(appendChanges(nil, objects, s.objects, 1), s.objects, objects, -1)
	s.objects = objects
	slices.SortFunc(changes, func(a, b payloadChange) int { return a.payload.Compare(b.payload) })
	edits := s.updateCounts(changes)
	if len(edits) == 0 {
		return nil
	}
	applied = make([]sortedset.Change[ROAPayload], 0, len(edits))
	length := len(s.payloads)
	for _, edit := range edits {
		length += int(edit.delta)
	}
	merged := make([]ROAPayload, 0, length)
	remaining := s.payloads
	for _, edit := range edits {
		index, found := slices.BinarySearchFunc(remaining, edit.payload, ROAPayload.Compare)
		merged = append(merged, remaining[:index]...)
		remaining = remaining[index:]
		applied = append(applied, sortedset.Change[ROAPayload]{Item: edit.payload, Withdraw: found})
		if found {
			remaining = remaining[1:]
		} else {
			merged = append(merged, edit.payload)
		}
	}
	merged = append(merged, remaining...)
	s.payloads = merged
	return applied
}

// updateCounts applies the sorted changes to the occurrence counts and returns,
// in the same storage, the payloads to insert (delta 1) or delete (delta -1).
func (s *roaSet) updateCounts(changes []payloadChange) []payloadChange {
	if s.duplicateCounts == nil {
		s.duplicateCounts = map[ROAPayload]int32{}
	}
	edits := changes[:0]
	for len(changes) > 0 {
		payload := changes[0].payload
		var before int32
		if _, found := slices.BinarySearchFunc(s.payloads, payload, ROAPayload.Compare); found {
			before = 1 + s.duplicateCounts[payload]
		}
		after := before
		for ; len(changes) > 0 && changes[0].payload == payload; changes = changes[1:] {
			after += changes[0].delta
		}
		if after > 1 {
			s.duplicateCounts[payload] = after - 1
		} else if before > 1 {
			delete(s.duplicateCounts, payload)
		}
		if delta := min(after, 1) - min(before, 1); delta != 0 {
			edits = append(edits, payloadChange{payload, delta})
		}
	}
	return edits
}
