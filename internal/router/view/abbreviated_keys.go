package view

import (
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/keytable"
)

// IsAbbreviationRevoked reports whether an abbreviated ID names a key whose revocation was not scheduled. A key that the view
// lacks may be new or of another RPKI, so that takes a record, or a standard cache's withdrawal.
// That withdrawal may be a scheduled one, so it counts only if it precedes withdrawnBefore.
func (v *View) IsAbbreviationRevoked(id model.KeyID, withdrawnBefore time.Time) bool {
	if _, isListed := findAbbreviated(v.Keys, id); isListed {
		return false
	}
	if record, isFound := findAbbreviated(v.records, id); isFound {
		return !record.IsRetired()
	}
	entry, isWithdrawn := findAbbreviated(v.withdrawals, id)
	return isWithdrawn && !v.Attested && entry.Cause != Unavailable && entry.WithdrawnAt.Before(withdrawnBefore)
}

func findAbbreviated[T keytable.Item](table keytable.Table[T], id model.KeyID) (item T, isFound bool) {
	return model.FindAbbreviated(table.FindNetwork(id.ASN), id, T.GetKeyID)
}
