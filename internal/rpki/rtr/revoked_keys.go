package rtr

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/revocation"
)

// RemoveRevokedKeys returns keys, which must be sorted, without those that have a record. It does not modify keys.
func RemoveRevokedKeys(keys []Key, records revocation.Set) []Key {
	var remaining []Key
	start := 0 // of the keys that are not copied yet
	for index := 0; index < len(keys) && len(records) > 0; {
		order := records[0].Compare(keys[index].KeyID)
		if order < 0 {
			records = records[1:]
			continue
		}
		if order == 0 {
			remaining, start = append(slices.Grow(remaining, len(keys)-start), keys[start:index]...), index+1
		}
		index++
	}
	if start == 0 {
		return keys
	}
	return append(remaining, keys[start:]...)
}

// ListRetiredKeys returns, sorted, the keys whose scheduled revocation has followed revokedAfter.
func ListRetiredKeys(records revocation.Set, revokedAfter time.Time) (keys []RetiredKey) {
	isListed := func(record *revocation.Record) bool {
		return record.IsRetired() && record.RevokedAt.After(revokedAfter)
	}
	count := 0
	for _, record := range records {
		if isListed(record) {
			count++
		}
	}
	keys = slices.Grow(keys, count)
	for _, record := range records {
		if isListed(record) {
			keys = append(keys, RetiredKey{record.KeyID, record.RevokedAt})
		}
	}
	return keys
}
