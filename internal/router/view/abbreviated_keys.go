package view

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

// ListStandardWithdrawals returns, sorted, the keys that a view from a standard cache has lost.
func (v *View) ListStandardWithdrawals() []model.KeyID {
	if v.Attested {
		return nil
	}
	return slices.SortedFunc(maps.Keys(v.withdrawals), model.KeyID.Compare)
}

// IsAbbreviationRevoked reports whether an abbreviated ID names a key whose revocation was not scheduled. A key that the view
// lacks may be new or of another RPKI, so that takes a record, or a standard cache's withdrawal. withdrawnID is the full ID
// in ListStandardWithdrawals, or zero. That withdrawal may be a scheduled one, so it counts only if it precedes withdrawnBefore.
func (v *View) IsAbbreviationRevoked(id, withdrawnID model.KeyID, withdrawnBefore time.Time) bool {
	if _, isListed := model.FindAbbreviated(v.Keys, id, func(key Key) model.KeyID { return key.KeyID }); isListed {
		return false
	}
	if record, isFound := model.FindAbbreviated(v.records, id, func(record *revocation.Record) model.KeyID { return record.KeyID }); isFound {
		return !record.IsRetired()
	}
	entry, isWithdrawn := v.withdrawals[withdrawnID]
	return isWithdrawn && !v.Attested && entry.Cause != Unavailable && entry.WithdrawnAt.Before(withdrawnBefore)
}
