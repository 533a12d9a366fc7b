package view

import (
	"maps"
	"slices"
	"time"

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

func hasSameKeyIDs(left, right rtr.KeyTable) bool {
	return left.Len() == right.Len() && !slices.ContainsFunc(left.ListChangedIDs(right), func(id model.KeyID) bool {
		return len(left.FindItems(id)) != len(right.FindItems(id))
	})
}

// recordHistory compares a standard candidate's update with its previous one, candidate.retained.
func (s *selector) recordHistory(candidate *source, now time.Duration) {
	update, previous := candidate.update, candidate.retained
	if update == nil || update.Extended || candidate.isROASource || previous != nil && hasSameKeyIDs(previous.Keys, update.Keys) {
		return
	}
	candidate.keysSince, candidate.hasChanged = now, previous != nil
	var previousKeys rtr.KeyTable
	if previous != nil {
		previousKeys = previous.Keys
	} else if s.savedSource == candidate.address || s.savedSource == "" {
		previousKeys = s.savedView.Keys
	}
	if candidate.withdrawn == nil {
		candidate.withdrawn, candidate.restoredAt = map[model.KeyID]withdrawal{}, map[model.KeyID]time.Duration{}
	}
	listed := &View{Keys: update.Keys}
	changedIDs := update.Keys.ListChangedIDs(previousKeys)
	for _, id := range changedIDs {
		if listed.hasKey(id) {
			continue
		}
		entry := withdrawal{KeyID: id, Cause: Revoked, Source: candidate.address}
		if !listed.HasKeysOf(id.ASN) {
			entry.Cause = PossiblyRevoked
		} else if previous == nil || previous.GetSessionID() != update.GetSessionID() {
			entry.ResetSessionID = new(update.GetSessionID())
		}
		candidate.withdrawn[id] = entry
	}
	for id := range candidate.withdrawn {
		if listed.hasKey(id) {
			candidate.restoredAt[id] = now
		}
	}
	maps.DeleteFunc(candidate.restoredAt, func(id model.KeyID, _ time.Duration) bool {
		return s.withdrawals.FindItem(id).Cause != PossiblyRevoked && s.withdrawals.FindItem(id).ResetSessionID == nil
	})
	if previous != nil && previous.GetSessionID() == update.GetSessionID() {
		for _, id := range changedIDs {
			if len(listed.FindKeys(id)) > len(previousKeys.FindItems(id)) && s.withdrawals.FindItem(id).ResetSessionID != nil {
				candidate.restoredAt[id] = now
			}
		}
	}
	maps.DeleteFunc(candidate.withdrawn, func(id model.KeyID, _ withdrawal) bool {
		cause := s.withdrawals.FindItem(id).Cause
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
	// The view has no revoked key, so both kinds are among the differences.
	changedIDs := update.Keys.ListChangedIDs(s.view.Keys)
	lacksKey := slices.ContainsFunc(changedIDs, func(id model.KeyID) bool { return !update.Keys.HasID(id) })
	listsRevokedKey := slices.ContainsFunc(changedIDs, func(id model.KeyID) bool {
		return update.Keys.HasID(id) && s.view.GetWithdrawalCause(id) == Revoked
	})
	hasMissedChange := s.selected.hasChanged && candidate.keysSince < s.selected.keysSince
	return lacksKey && (hasMissedChange || listsRevokedKey)
}
