package ledger

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// ReasonRecovery is the Gap.Reason of a period whose entries a recovery may have lost.
const ReasonRecovery = "'repo recover' may have lost entries that no CA has restored"

// SummaryQuery selects the part of a State that a report or a dashboard needs.
type SummaryQuery struct {
	// Member, unless it is 0, selects one member.
	Member uint32 `json:"member,omitempty"`
	// From excludes the keys and emergencies that had ended before it. An emergency and its key are selected together.
	// The present time selects the current ones.
	From time.Time `json:"from,omitzero"`
}

// Summary is the answer to a SummaryQuery.
type Summary struct {
	Position uint64 `json:"position"`
	// Time is the repository's clock at the read.
	Time time.Time `json:"time"`
	// StartedAt is State.GetStartTime. What the ledger says about earlier times is the members' word.
	StartedAt   time.Time   `json:"started_at,omitzero"`
	Members     []Member    `json:"members"`
	Routers     []Router    `json:"routers"`
	Keys        KeyList     `json:"keys"`
	Emergencies []Emergency `json:"emergencies"`
	// WitnessedRevocations has, sorted, the positions of the unscheduled revocations that were not imported although their
	// keys are Imported.
	WitnessedRevocations []uint64 `json:"witnessed_revocations,omitempty"`
	// PendingOrders lists those that have a key left.
	PendingOrders []PendingOrder `json:"pending_orders,omitempty"`
	// Recoveries lists the periods whose entries a recovery of the repository may have lost.
	Recoveries []Gap `json:"recoveries,omitempty"`
	// SuspectedCAKeys has the latest CA key rollover of each member, if that has a suspicion. The repository adds them from its records.
	SuspectedCAKeys []SuspectedCAKey `json:"suspected_ca_keys,omitempty"`
}

// SuspectedCAKey is the rollover of a member's CA key SKI. Request has no Position, and FinishedAt is zero while it is in progress.
type SuspectedCAKey struct {
	Member     uint32    `json:"member"`
	SKI        model.SKI `json:"ski"`
	Request    Decision  `json:"request"`
	FinishedAt time.Time `json:"finished_at,omitzero"`
}

// BuildSummary answers query at the time now.
func (s *State) BuildSummary(query SummaryQuery, now time.Time) Summary {
	isSelected := func(member uint32, endedAt time.Time) bool {
		return (query.Member == 0 || query.Member == member) && (endedAt.IsZero() || !endedAt.Before(query.From))
	}
	emergencyKeyPositions := map[uint64]bool{}
	includesArchived := !query.From.After(s.keys.archivedUntil)
	emergencies := s.ListEmergencies(func(emergency Emergency) bool {
		key, _ := s.GetKey(emergency.Member, emergency.SKI)
		isKeySelected := !key.PublishedAt.IsZero() && isSelected(key.Member, key.GetEndOfValidity())
		if !isKeySelected && !isSelected(emergency.Member, emergency.Finish.At) {
			return false
		}
		emergencyKeyPositions[key.Position] = true
		includesArchived = includesArchived || key.Cause == CauseScheduled
		return true
	})
	summary := Summary{
		Position: s.position, Time: now, StartedAt: s.GetStartTime(), Routers: s.ListRouters(query.Member),
		Keys: s.selectKeys(includesArchived, func(key *Key) bool {
			isCompromised := key.Cause == CauseEmergency || key.Cause == CauseFederation
			isReported := isCompromised && isSelected(key.Member, cmp.Or(key.ReportedStolenAt, key.Revocation.At))
			return isSelected(key.Member, key.GetEndOfValidity()) || isReported || emergencyKeyPositions[key.Position]
		}),
		Emergencies: emergencies,
		Recoveries:  s.listRecoveries(now),
	}
	for index := range summary.Keys {
		if key := &summary.Keys[index]; key.Imported && key.Cause != CauseScheduled && s.IsRevocationWitnessed(key) {
			summary.WitnessedRevocations = append(summary.WitnessedRevocations, key.Revocation.Position)
		}
	}
	slices.Sort(summary.WitnessedRevocations)
	summary.PendingOrders = s.ListPendingOrders(query.Member, func(*Order) bool { return true })
	for _, member := range s.ListMembers() {
		if isSelected(member.ASN, time.Time{}) {
			summary.Members = append(summary.Members, member)
		}
	}
	return summary
}

// MarkRecovery follows the BeginEpoch of a recovery at the time now. It records a gap in an empty ledger,
// whose positions do not distinguish a recovery from the founding of a repository.
func (s *State) MarkRecovery(now time.Time) *State {
	if s.CountEntries() > 0 {
		return s
	}
	return s.ApplyEntries(Entry{Time: now, Writer: WriterRepository, Actor: WriterRepository, Kind: KindHistoryGap, Reason: ReasonRecovery})
}

// listRecoveries returns the period from the entry before each jump of the position by BeginEpoch to that recovery.
// Nothing proves that the CAs have restored all entries of such a period.
func (s *State) listRecoveries(now time.Time) (gaps []Gap) {
	gaps = slices.Clone(s.GetMember(0).Gaps)
	entryCount := s.log.countEntries()
	for start := 0; start < entryCount; {
		firstPosition := s.log.getEntry(start).Position
		start += sort.Search(entryCount-start, func(offset int) bool {
			return s.log.getEntry(start+offset).Position > firstPosition+uint64(offset)
		})
		last := s.log.getEntry(start - 1)
		gap := Gap{From: last.Time, To: now, Reason: ReasonRecovery}
		nextPosition := s.position
		if start < entryCount {
			next := s.log.getEntry(start)
			gap.To, nextPosition = next.Time, next.Position
		}
		// An earlier time is that of a wrong clock at the recovery.
		if recoveredAt := computeEpochStart(nextPosition).UTC(); recoveredAt.After(gap.From) && recoveredAt.Before(gap.To) {
			gap.To = recoveredAt
		}
		if last.Position < s.position {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}
