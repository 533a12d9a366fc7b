package ledger

import (
	"math"
	"slices"
	"time"
)

// AdmitRestoredEntries returns those of lost, a replica's result of ListLostEntries, that still have an effect on s.
// Each keeps its writer. The replica may return long after the recovery, so a decision that s has since replaced is omitted.
func (s *State) AdmitRestoredEntries(now time.Time, lost []Entry) []Entry {
	next := s
	for _, entry := range lost {
		if condition, isReversible := entry.getCondition(); isReversible {
			if s.hasLaterDecision(&entry, opposedKinds[condition.pairIndex]) {
				continue
			}
			entry.Basis = next.GetPosition() // The decision that it undoes may have been restored at a later position.
		}
		next, _ = next.AppendEntries(Writer{Identity: entry.Writer, IsCA: true}, now, entry)
	}
	admitted, _ := next.ListEntries(Query{After: s.GetPosition()}, math.MaxInt)
	return admitted
}

// hasLaterDecision reports whether s has an entry of one of kinds about the subject of entry that is not older.
func (s *State) hasLaterDecision(entry *Entry, kinds []Kind) bool {
	decisions, _ := s.ListEntries(Query{Member: entry.Member, Kinds: kinds}, math.MaxInt)
	return slices.ContainsFunc(decisions, func(decision Entry) bool {
		return decision.Router == entry.Router && !decision.GetEventTime().Before(entry.GetEventTime())
	})
}
