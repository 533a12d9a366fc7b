package cache

import (
	"time"

	"pathseal.example/pathseal/internal/rpki"
)

// minRejectionAge is how long a CA without any usable objects is tolerated before a refetch.
// A new member looks like that between its certification and its first publication.
const minRejectionAge = 10 * time.Minute

// refetchPolicy decides when a publication point that fails validation justifies a snapshot from
// another replica: once per failure, and at most once per cycle. The zero value is ready for use.
type refetchPolicy struct {
	// dueTimes holds, by manifest URI, when each current failure first justifies a refetch.
	dueTimes    map[string]time.Time
	refetchedAt time.Time
}

func (p *refetchPolicy) shouldRefetch(problems []rpki.Problem, now time.Time, cycle time.Duration) bool {
	dueTimes := map[string]time.Time{}
	isDue := false
	for _, problem := range problems {
		dueAt, isKnown := p.dueTimes[problem.URI]
		switch {
		case problem.Kind == rpki.ProblemObject:
			continue
		case isKnown:
		case problem.Kind == rpki.ProblemFallback:
			dueAt = now
		default:
			dueAt = now.Add(minRejectionAge)
		}
		dueTimes[problem.URI] = dueAt
		isDue = isDue || dueAt.After(p.refetchedAt) && !dueAt.After(now)
	}
	p.dueTimes = dueTimes
	if !isDue || now.Sub(p.refetchedAt) < cycle {
		return false
	}
	p.refetchedAt = now
	return true
}
