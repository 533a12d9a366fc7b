package router

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// This file keeps the keys that a scheduled rollover has revoked in a snapshot, for as long as P4 allows.

func (s *validationSnapshot) isRetired(id model.KeyID) bool {
	_, isRetired := s.retired[id]
	return isRetired
}

// deriveRetired returns the field retired of the snapshot that follows s with the view next.
func (s *validationSnapshot) deriveRetired(next *view.View, now view.Instant) map[model.KeyID]time.Duration {
	isRetired := func(current *view.View, id model.KeyID) bool {
		return current.IsRetired(id) && len(current.FindKeys(id)) == 0
	}
	retired := map[model.KeyID]time.Duration{}
	for id, deadline := range s.retired {
		// A holder can return an earlier time than a recovered repository has given the revocation.
		previousTime, _ := s.view.FindRetiredKey(id)
		nextTime, _ := next.FindRetiredKey(id)
		if deadline -= max(previousTime.Sub(nextTime), 0); deadline > now.Boot && isRetired(next, id) {
			retired[id] = deadline
		}
	}
	if s.view != nil && s.view.KeysVersion == next.KeysVersion {
		return retired
	}
	ids := next.ListChangedKeys(s.view)
	compareIDs := func(x, y rtr.RetiredKey) int { return x.Compare(y.KeyID) }
	for change := range sortedset.Diff(cmp.Or(s.view, &view.View{}).RetiredKeys, next.RetiredKeys, compareIDs) {
		ids = append(ids, change.Item.KeyID)
	}
	repositoryTime := next.RepositoryClock.GetTime(now.Boot, now.Wall)
	for _, id := range ids {
		revocationTime, _ := next.FindRetiredKey(id)
		revokedAt := now.Boot - max(repositoryTime.Sub(revocationTime), 0)
		if !next.RepositoryClock.IsSet() && len(s.view.FindKeys(id)) > 0 {
			revokedAt = max(revokedAt, s.view.ReadAt) // No cache has stated the time, and the local clock may be wrong.
		}
		if deadline := revokedAt + s.cycle.RetiredKeyTimeout(); deadline > now.Boot && isRetired(next, id) && !isRetired(s.view, id) {
			retired[id] = deadline
		}
	}
	return retired
}

// updateRetiredKeys adds to s.keys the retired keys that previous lacked, and removes those whose period has ended.
func (s *validationSnapshot) updateRetiredKeys(previous *validationSnapshot, changes *keyChanges) {
	for id := range s.retired {
		if s.keys[id] == nil {
			s.keys[id] = cmp.Or(ingress.NewKey(s.view.ListWithdrawnPoints(id)), ingress.NewRecoverableKey(id.SKI))
			changes.added = append(changes.added, id)
		}
	}
	for id := range previous.retired {
		if !s.isRetired(id) && len(s.view.FindKeys(id)) == 0 {
			delete(s.keys, id)
			changes.removed = append(changes.removed, id)
		}
	}
}

// joinRetiredKeys returns the keys that are retired in any of snapshots.
func joinRetiredKeys(snapshots ...*validationSnapshot) rib.KeySet {
	keys := rib.KeySet{}
	for _, snapshot := range snapshots {
		for id := range snapshot.retired {
			keys[id] = true
		}
	}
	return keys
}

// computeRetirementDelay returns the time until the first period of a retired key ends, and at most the poll interval.
func (s *validationSnapshot) computeRetirementDelay(now time.Duration) time.Duration {
	delay := s.cycle.PollInterval()
	for _, deadline := range s.retired {
		delay = min(delay, deadline-now)
	}
	return delay
}
