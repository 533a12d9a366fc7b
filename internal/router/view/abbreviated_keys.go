package view

import (
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

// IsAbbreviationRevoked reports whether an abbreviated ID names a key whose revocation was not scheduled. It may name a key of
// another RPKI, so an attested view needs a record. A standard cache has none: its view takes for revoked any key that it lacks,
// if it has other keys of that network. withdrawnID is the full ID of the key if the view has lost it, and otherwise zero.
// That withdrawal may be a scheduled one, so it counts only if it precedes withdrawnBefore.
func (v *View) IsAbbreviationRevoked(id, withdrawnID model.KeyID, withdrawnBefore time.Time) bool {
	if _, isListed := model.FindAbbreviated(v.Keys, id, func(key Key) model.KeyID { return key.KeyID }); isListed {
		return false
	}
	if record, isFound := model.FindAbbreviated(v.records, id, func(record *revocation.Record) model.KeyID { return record.KeyID }); isFound {
		return !record.IsRetired()
	}
	if entry, isWithdrawn := v.withdrawals[withdrawnID]; isWithdrawn {
		return !v.Attested && entry.WithdrawnAt.Before(withdrawnBefore)
	}
	return !v.Attested && v.HasKeysOf(id.ASN)
}
