package view

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// FindRevokedKey returns when a key that is revoked, or may be, and is not retired, has left the views. A nil view has none.
func (v *View) FindRevokedKey(id model.KeyID) (revokedAt time.Time, isRevoked bool) {
	if v == nil {
		return time.Time{}, false
	}
	if record := v.records.FindItem(id); record != nil {
		return record.RevokedAt, !record.IsRetired()
	}
	entry := v.withdrawals.FindItem(id)
	return entry.WithdrawnAt, entry.Cause != NotWithdrawn && entry.Cause != Unavailable && !v.IsRetired(id)
}

// ListRemovedKeys returns, sorted, at least the keys of network asn that FindRevokedKey or FindRetiredKey finds. A nil view has none.
func (v *View) ListRemovedKeys(asn uint32) (ids []model.KeyID) {
	if v == nil {
		return nil
	}
	for _, record := range v.records.FindNetwork(asn) {
		ids = append(ids, record.KeyID)
	}
	for _, entry := range v.withdrawals.FindNetwork(asn) {
		ids = append(ids, entry.KeyID)
	}
	index, _ := slices.BinarySearchFunc(v.RetiredKeys, model.KeyID{ASN: asn}, rtr.RetiredKey.Compare)
	for ; index < len(v.RetiredKeys) && v.RetiredKeys[index].ASN == asn; index++ {
		ids = append(ids, v.RetiredKeys[index].KeyID)
	}
	return sortedset.New(ids, model.KeyID.Compare)
}
