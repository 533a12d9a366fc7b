package ledger

import (
	"math"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// AdmitRestoredEntries returns those of lost, a result of ListLostEntries, that still have an effect on s and that the network
// member, unless it is 0, may write. The holder may return long after the recovery, so a decision that s has since replaced is omitted.
func (s *State) AdmitRestoredEntries(member uint32, now time.Time, lost []Entry) []Entry {
	next := s
	findDecisionTimes := sync.OnceValue(s.findLatestDecisionTimes)
	for _, entry := range lost {
		if condition, isReversible := entry.getCondition(); isReversible {
			if !findDecisionTimes()[condition].Before(entry.GetEventTime()) {
				continue
			}
			entry.Basis = next.GetPosition() // The decision that it undoes may have been restored at a later position.
		}
		if entry.Writer == WriterRepository && entry.Cause == CauseEmergency { // It was CauseUnknown, which only a CA cannot write.
			if !next.IsKeyRevoked(entry.Member, entry.SKI) {
				entry.Position, entry.Time, entry.Cause = 0, now, CauseUnknown
				next = next.ApplyEntries(entry)
			}
			continue
		}
		next, _ = next.AppendEntries(Writer{Identity: entry.Writer, Member: member, IsCA: true}, now, entry)
	}
	for _, entry := range lost {
		next = next.revokeKeyOfEndedEnrolment(now, &entry)
	}
	admitted, _ := next.ListEntries(Query{After: s.GetPosition()}, math.MaxInt)
	return admitted
}

// revokeKeyOfEndedEnrolment revokes the key of the restored entry, if the end of its enrolment was recorded without knowledge of it.
func (s *State) revokeKeyOfEndedEnrolment(now time.Time, restored *Entry) *State {
	key, found := s.GetKey(restored.Member, restored.SKI)
	if !found || key.IsRevoked() || key.IsPublished() || !s.isEnrolmentEnded(restored) {
		return s
	}
	revocation := Entry{
		Time: now, Writer: WriterRepository, Actor: WriterRepository, Kind: KindKeyRevoked, Member: key.Member, SKI: key.SKI, Cause: CauseMember,
	}
	member := s.GetMember(key.Member)
	for _, decision := range append(slices.Clip(member.Revocations), member.Certification) {
		if !decision.At.Before(restored.GetEventTime()) {
			revocation.OccurredAt = clock.SelectEarliestSet(revocation.OccurredAt, decision.At)
		}
	}
	return s.ApplyEntries(revocation)
}

// findLatestDecisionTimes returns the time of the latest decision about each condition.
func (s *State) findLatestDecisionTimes() map[reversibleCondition]time.Time {
	times := map[reversibleCondition]time.Time{}
	decisions, _ := s.ListEntries(Query{Kinds: slices.Concat(opposedKinds...)}, math.MaxInt)
	for _, decision := range decisions {
		condition, _ := decision.getCondition()
		times[condition] = clock.SelectLater(times[condition], decision.GetEventTime())
	}
	return times
}
