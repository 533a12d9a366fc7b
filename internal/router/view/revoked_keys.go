package view

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// ListRevokedKeys returns up to limit of the keys that have left the view by a revocation that was not
// scheduled, the latest first. A nil view has none.
func (v *View) ListRevokedKeys(limit int) (ids []model.KeyID) {
	if v == nil {
		return nil
	}
	for _, entry := range slices.Backward(v.withdrawals.listOldestFirst()) {
		if len(ids) < limit && entry.Cause != Unavailable && !v.IsRetired(entry.KeyID) {
			ids = append(ids, entry.KeyID)
		}
	}
	return ids
}
