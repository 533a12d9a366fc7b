package ledger

import (
	"math"
	"slices"
)

// reversals maps a kind to the kind that undoes it.
var reversals = map[Kind]Kind{
	KindQuarantined: KindQuarantineLifted, KindDecommissioned: KindRecommissioned, KindFrozen: KindUnfrozen, KindUnfrozen: KindFrozen,
}

// ListLostEntries returns the entries of s, a copy from before a recovery of the repository, that recovered lacks,
// in the form in which to append them again. It omits a decision that a later lost entry undid.
func (s *State) ListLostEntries(recovered *State) []Entry {
	entries, _ := s.ListEntries(Query{}, math.MaxInt)
	entries = slices.DeleteFunc(entries, recovered.hasEntry)
	var lost []Entry
	for index, entry := range entries {
		reversal, isReversible := reversals[entry.Kind]
		isUndone := isReversible && slices.ContainsFunc(entries[index+1:], func(later Entry) bool {
			return later.Kind == reversal && later.Member == entry.Member && later.Router == entry.Router
		})
		if _, canAppend := rulesByKind[entry.Kind]; !canAppend || isUndone {
			continue
		}
		if key, _ := s.GetKey(entry.Member, entry.SKI); entry.Cause == CauseUnknown && key.Cause == CauseScheduled {
			entry.Cause = CauseScheduled
		} else if entry.Cause == CauseUnknown {
			entry.Cause = CauseEmergency
		}
		entry.OccurredAt = entry.GetEventTime()
		entry.Imported = true
		lost = append(lost, entry)
	}
	return lost
}

func (s *State) hasEntry(entry Entry) bool {
	index := s.log.findIndexAfter(entry.Position - 1)
	if index == s.log.countEntries() {
		return false
	}
	stored := s.log.getEntry(index)
	return stored.Position == entry.Position && stored.Time.Equal(entry.Time)
}
