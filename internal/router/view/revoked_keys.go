package view

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// ListRevokedKeys returns up to limit of the keys that are revoked, or may be, and are not retired, the latest first.
// A nil view has none.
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
	for _, record := range v.records {
		if !record.IsRetired() {
			revoked[record.KeyID] = withdrawal{KeyID: record.KeyID, WithdrawnAt: record.RevokedAt}
		}
	}
	for _, entry := range slices.Backward(revoked.listOldestFirst()) {
		ids = append(ids, entry.KeyID)
	}
	return ids[:min(len(ids), limit)]
}

// ListRetiredKeys returns the retired keys that the view lacks, the latest first. A nil view has none.
func (v *View) ListRetiredKeys() (ids []model.KeyID) {
	if v == nil {
		return nil
	}
	compareLatestFirst := func(x, y rtr.RetiredKey) int { return y.RevokedAt.Compare(x.RevokedAt) }
	for _, key := range slices.SortedStableFunc(slices.Values(v.RetiredKeys), compareLatestFirst) {
		if !v.hasKey(key.KeyID) {
			ids = append(ids, key.KeyID)
		}
	}
	return ids
}
