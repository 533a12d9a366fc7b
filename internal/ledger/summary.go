package ledger

import "time"

// SummaryQuery selects the part of a State that a report or a dashboard needs.
type SummaryQuery struct {
	// Member, unless it is 0, selects one member.
	Member uint32 `json:"member,omitempty"`
	// From excludes the keys and emergencies that had ended before it. The present time selects the current ones.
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
}

// BuildSummary answers query at the time now.
func (s *State) BuildSummary(query SummaryQuery, now time.Time) Summary {
	isSelected := func(member uint32, endedAt time.Time) bool {
		return (query.Member == 0 || query.Member == member) && (endedAt.IsZero() || !endedAt.Before(query.From))
	}
	summary := Summary{
		Position: s.position, Time: now, StartedAt: s.GetStartTime(), Routers: s.ListRouters(query.Member),
		Keys:        s.ListKeys(func(key *Key) bool { return isSelected(key.Member, key.GetEndOfValidity()) }),
		Emergencies: s.ListEmergencies(func(emergency Emergency) bool { return isSelected(emergency.Member, emergency.Finish.At) }),
	}
	for _, member := range s.ListMembers() {
		if isSelected(member.ASN, time.Time{}) {
			summary.Members = append(summary.Members, member)
		}
	}
	return summary
}
