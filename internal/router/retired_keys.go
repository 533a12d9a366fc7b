package router

import (
	"cmp"
	"math"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/view"
)

// This file keeps the keys that a scheduled rollover has revoked in a snapshot, for as long as P4 allows.

// retirement has the end, on clock.Now, of the period in which the routes of a retired key are still used.
type retirement struct {
	model.KeyID
	deadline time.Duration
}

func (s *validationSnapshot) isRetired(id model.KeyID) bool { return s.retired.HasID(id) }

// updateRetirements brings s.retired from the view of previous to s.view. changedIDs is the result of view.View.ListChangedIDs.
func (s *validationSnapshot) updateRetirements(previous *validationSnapshot, changedIDs []model.KeyID, now view.Instant) {
	isRetired := func(current *view.View, id model.KeyID) bool {
		return current.IsRetired(id) && len(current.FindKeys(id)) == 0
	}
	hasEnded := func(entry retirement) bool {
		if entry.deadline > now.Boot {
			s.nextRetirementEnd = min(s.nextRetirementEnd, entry.deadline)
		}
		return entry.deadline <= now.Boot
	}
	if s.retired.Len() == 0 || s.nextRetirementEnd <= now.Boot {
		s.nextRetirementEnd = math.MaxInt64
		s.retired = s.retired.DeleteIDs(s.retired.ListMatchingIDs(hasEnded))
	}
	repositoryTime := s.view.RepositoryClock.GetTime(now.Boot, now.Wall)
	s.retired = s.retired.ReplaceItems(changedIDs, func(id model.KeyID, items []retirement) []retirement {
		revocationTime, _ := s.view.FindRetiredKey(id)
		entry := retirement{KeyID: id}
		switch {
		case !isRetired(s.view, id):
			return nil
		case !isRetired(previous.view, id):
			revokedAt := now.Boot - max(repositoryTime.Sub(revocationTime), 0)
			if !s.view.RepositoryClock.IsSet() && len(previous.view.FindKeys(id)) > 0 {
				revokedAt = max(revokedAt, previous.view.ReadAt) // No cache has stated the time, and the local clock may be wrong.
			}
			entry.deadline = revokedAt + s.cycle.RetiredKeyTimeout()
		case len(items) > 0:
			// A holder can return an earlier time than a recovered repository has given the revocation.
			previousTime, _ := previous.view.FindRetiredKey(id)
			entry.deadline = items[0].deadline - max(previousTime.Sub(revocationTime), 0)
		default:
			return nil
		}
		if hasEnded(entry) {
			return nil
		}
		return []retirement{entry}
	})
}

// updateRetiredKeys adds to s.keys the retired keys that previous lacked, and removes those whose period has ended.
// Both are among changedIDs.
func (s *validationSnapshot) updateRetiredKeys(previous *validationSnapshot, changedIDs []model.KeyID, changes *keyChanges) {
	s.keys = s.keys.ReplaceItems(changedIDs, func(id model.KeyID, items []verificationKey) []verificationKey {
		switch {
		case s.isRetired(id) && len(items) == 0:
			changes.added = append(changes.added, id)
			return []verificationKey{{cmp.Or(ingress.NewKey(s.view.ListWithdrawnPoints(id)), ingress.NewRecoverableKey(id.SKI)), id}}
		case previous.isRetired(id) && !s.isRetired(id) && len(s.view.FindKeys(id)) == 0:
			changes.removed = append(changes.removed, id)
			return nil
		}
		return items
	})
}

// computeRetirementDelay returns at most the time until the first period of a retired key ends, and at most the poll interval.
func (s *validationSnapshot) computeRetirementDelay(now time.Duration) time.Duration {
	if s.retired.Len() == 0 {
		return s.cycle.PollInterval()
	}
	return min(s.cycle.PollInterval(), s.nextRetirementEnd-now)
}
