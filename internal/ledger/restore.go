package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// opposedKinds lists the pairs of kinds that undo each other.
var opposedKinds = [][]Kind{{KindQuarantined, KindQuarantineLifted}, {KindDecommissioned, KindRecommissioned}, {KindFrozen, KindUnfrozen}}

// reversibleCondition is what one pair of opposedKinds decides for one router or member.
type reversibleCondition struct {
	memberName
	pairIndex int
}

func (e *Entry) getCondition() (condition reversibleCondition, isReversible bool) {
	index := slices.IndexFunc(opposedKinds, func(kinds []Kind) bool { return slices.Contains(kinds, e.Kind) })
	return reversibleCondition{memberName{e.Member, e.Router}, index}, index >= 0
}

// IsReversible reports whether e is a decision that a later one can undo.
func (e *Entry) IsReversible() bool {
	_, isReversible := e.getCondition()
	return isReversible
}

// decisionID identifies an entry of opposedKinds in every epoch, because a restored entry keeps its ID and the time of its event.
type decisionID struct {
	requestID
	router    string
	eventTime time.Time
}

func (e *Entry) getDecisionID() decisionID {
	id := decisionID{requestID: requestID{memberName{e.Member, e.ID}, e.Kind}, router: e.Router}
	if e.ID == "" {
		id.eventTime = e.GetEventTime().Round(0).UTC()
	}
	return id
}

// ListLostEntries returns the entries of s, a copy from before a recovery of the repository, that recovered lacks,
// in the form in which to append them again. Each keeps its Position in s. See AdmitRestoredEntries.
func (s *State) ListLostEntries(recovered *State) []Entry {
	entries, _ := s.ListEntries(Query{}, math.MaxInt)
	decidedUntil := s.findDecidedPositions(recovered)
	assignEnrolments(entries)
	scheduledKeys := map[memberKey]bool{}
	for _, entry := range entries {
		if entry.Cause == CauseScheduled {
			scheduledKeys[memberKey{entry.Member, entry.SKI}] = true
		}
	}
	var lost []Entry
	for _, entry := range slices.DeleteFunc(entries, recovered.HasEntry) {
		condition, isReversible := entry.getCondition()
		if _, canAppend := rulesByKind[entry.Kind]; !canAppend || isReversible && entry.Position <= decidedUntil[condition] {
			continue
		}
		if isReversible {
			entry.Basis = recovered.position
		}
		if entry.Cause == CauseUnknown && scheduledKeys[memberKey{entry.Member, entry.SKI}] {
			entry.Cause = CauseScheduled
		} else if entry.Cause == CauseUnknown {
			if recovered.IsKeyRevoked(entry.Member, entry.SKI) {
				continue
			}
			entry.Cause = CauseEmergency
		}
		if key, found := s.GetKey(entry.Member, entry.SKI); found { // The ASN may come from a KindKeyPublished, which is not restored.
			entry.ASN = cmp.Or(entry.ASN, key.ASN)
		}
		entry.Estimated = entry.Estimated || entry.Kind == KindEmergencyFinished && entry.OccurredAt.IsZero()
		if entry.Kind == KindHistoryGap { // Its zero OccurredAt is an unknown start.
			entry.ExpiresAt = cmp.Or(entry.ExpiresAt, entry.Time)
		} else {
			entry.OccurredAt = entry.GetEventTime()
		}
		entry.Imported = true
		lost = append(lost, entry)
	}
	return lost
}

type memberKey struct {
	member uint32
	ski    model.SKI
}

// assignEnrolments names, in each of a CA's entries about a key, the enrolment under which it was first recorded.
func assignEnrolments(entries []Entry) {
	enrolments := map[uint32]model.SKI{}
	for index := range entries {
		switch entry := &entries[index]; entry.Kind {
		case KindMemberCertified:
			enrolments[entry.Member] = entry.EnrolmentSKI
		case KindKeyCertified, KindKeyActivated, KindKeyRevoked, KindKeyWithdrawn:
			entry.EnrolmentSKI = cmp.Or(entry.EnrolmentSKI, enrolments[entry.Member])
		}
	}
}

// isEnrolmentEnded reports whether entry names a revoked or replaced enrolment.
func (s *State) isEnrolmentEnded(entry *Entry) bool {
	return slices.Contains(s.GetMember(entry.Member).RevokedEnrolments, entry.EnrolmentSKI)
}

// findDecidedPositions returns, for each condition, the position in s of the last decision that recovered has.
// A decision that s lacks is later than all of s.
func (s *State) findDecidedPositions(recovered *State) map[reversibleCondition]uint64 {
	query := Query{Kinds: slices.Concat(opposedKinds...)}
	known, _ := s.ListEntries(query, math.MaxInt)
	positions := map[decisionID]uint64{}
	for _, entry := range known {
		positions[entry.getDecisionID()] = entry.Position
	}
	decisions, _ := recovered.ListEntries(query, math.MaxInt)
	decidedUntil := map[reversibleCondition]uint64{}
	for _, entry := range decisions {
		condition, _ := entry.getCondition()
		position, isKnown := positions[entry.getDecisionID()]
		if !isKnown {
			position = math.MaxUint64
		}
		decidedUntil[condition] = position
	}
	return decidedUntil
}

// HasEntry reports whether s has entry, which is from another copy of the ledger, at its position.
func (s *State) HasEntry(entry Entry) bool {
	index := s.log.findIndexAfter(entry.Position - 1)
	if index == s.log.countEntries() {
		return false
	}
	stored := s.log.getEntry(index)
	return stored.Position == entry.Position && stored.Time.Equal(entry.Time)
}
