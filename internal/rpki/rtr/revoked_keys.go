package rtr

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/revocation"
)

// RemoveRevokedKeys returns keys without those that have a record. It does not modify keys.
func RemoveRevokedKeys(keys []Key, records revocation.Set) []Key {
	isRevoked := func(key Key) bool { return records.FindRecord(key.KeyID) != nil }
	if slices.ContainsFunc(keys, isRevoked) {
		return slices.DeleteFunc(slices.Clone(keys), isRevoked)
	}
	return keys
}

// ListRetiredKeys returns, sorted, the keys whose scheduled revocation has followed revokedAfter.
func ListRetiredKeys(records revocation.Set, revokedAfter time.Time) (keys []RetiredKey) {
	for _, record := range records {
		if record.IsRetired() && record.RevokedAt.After(revokedAfter) {
			keys = append(keys, RetiredKey{record.KeyID, record.RevokedAt})
		}
	}
	return keys
}
