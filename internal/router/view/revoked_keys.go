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
	revoked := withdrawalSet{}
	for id, entry := range v.withdrawals {
		if entry.Cause != Unavailable && !v.IsRetired(id) {
			revoked[id] = entry
		}
	}
	for _, entry := range slices.Backward(revoked.listOldestFirst()) {
		ids = append(ids, entry.KeyID)
	}
	return ids[:min(len(ids), limit)]
}
