package view

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// standardHistory orders a standard cache's data, which states neither a position nor a read time, against the view.
type standardHistory struct {
	// keysSince, on clock.Now, is when the cache first delivered its current keys.
	keysSince time.Duration
	// hasChanged means that the cache delivered other keys before keysSince.
	hasChanged bool
	// withdrawn holds the keys that this cache has withdrawn, selected or not, until the view has them as Revoked.
	withdrawn map[model.KeyID]withdrawal
	// restoredAt holds when this cache announced a key again that the view has as PossiblyRevoked, or as missing at a session's start.
	restoredAt map[model.KeyID]time.Duration
	// confirmation is the latest data of the tunnelSession, or nil.
	confirmation *rtr.Update
}

func compareKeyIDs(x, y Key) int { return x.Compare(y.KeyID) }

func hasSameKeyIDs(left, right []Key) bool {
	return sortedset.IsSame(left, right) || slices.EqualFunc(left, right, func(x, y Key) bool { return x.KeyID == y.KeyID })
}

// recordHistory compares a standard candidate's update with its previous one, candidate.retained.
func (s *selector) recordHistory(candidate *source, now time.Duration) {
	update, previous := candidate.update, candidate.retained
	if update == nil || update.Extended || candidate.isROASource || previous != nil && hasSameKeyIDs(previous.Keys, update.Keys) {
		return
	}
	candidate.keysSince, candidate.hasChanged = now, previous != nil
	var previousKeys []Key
	if previous != nil {
		previousKeys = previous.Keys
	} else if s.savedSource == candidate.address || s.savedSource == "" {
		previousKeys = s.savedView.Keys
	}
	if candidate.withdrawn == nil {
		candidate.withdrawn, candidate.restoredAt = map[model.KeyID]withdrawal{}, map[model.KeyID]time.Duration{}
	}
	listed := &View{Keys: update.Keys}
	for _, key := range previousKeys {
		if listed.hasKey(key.KeyID) {
			continue
		}
		entry := withdrawal{KeyID: key.KeyID, Cause: Revoked, Source: candidate.address}
		if !listed.HasKeysOf(key.ASN) {
			entry.Cause = PossiblyRevoked
		} else if previous == nil || previous.GetSessionID() != update.GetSessionID() {
			entry.ResetSessionID = new(update.GetSessionID())
		}
		candidate.withdrawn[key.KeyID] = entry
	}
	for id := range candidate.withdrawn {
		if listed.hasKey(id) {
			candidate.restoredAt[id] = now
		}
	}
	maps.DeleteFunc(candidate.restoredAt, func(id model.KeyID, _ time.Duration) bool {
		return s.withdrawals[id].Cause != PossiblyRevoked && s.withdrawals[id].ResetSessionID == nil
	})
	if previous != nil && previous.GetSessionID() == update.GetSessionID() {
		for change := range sortedset.Diff(previous.Keys, update.Keys, compareKeyIDs) {
			if id := change.Item.KeyID; !change.Withdraw && s.withdrawals[id].ResetSessionID != nil {
				candidate.restoredAt[id] = now
			}
		}
	}
	maps.DeleteFunc(candidate.withdrawn, func(id model.KeyID, _ withdrawal) bool {
		cause := s.withdrawals[id].Cause
		return listed.hasKey(id) || cause == Revoked || cause == NotWithdrawn && !s.getLastView().hasKey(id)
	})
}

// isBehindView reports whether a standard candidate's keys are known to be older than those of the view.
func (s *selector) isBehindView(candidate *source) bool {
	update := candidate.update
	hasLaterChange := candidate.hasChanged && candidate.keysSince >= s.view.ReadAt+s.cycle.FreshnessLimit()
	if candidate == s.selected || hasLaterChange || hasSameKeyIDs(update.Keys, s.adopted.Keys) {
		return false
	}
	if s.view.Attested && candidate.keysSince < s.view.ReadAt {
		return true
	}
	for id := range candidate.withdrawn {
		if s.view.hasKey(id) {
			return false
		}
	}
	listed := &View{Keys: update.Keys}
	lacksKey := slices.ContainsFunc(s.view.Keys, func(key Key) bool { return !listed.hasKey(key.KeyID) })
	hasMissedChange := s.selected.hasChanged && candidate.keysSince < s.selected.keysSince
	return lacksKey && (hasMissedChange || s.listsRevokedKey(update))
}

func (s *selector) listsRevokedKey(update *rtr.Update) bool {
	return slices.ContainsFunc(update.Keys, func(key Key) bool {
		return s.withdrawals[key.KeyID].Cause == Revoked || s.records.all.FindRecord(key.KeyID) != nil
	})
}
