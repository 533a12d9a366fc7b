package view

import (
	"maps"
	"slices"
	"sort"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// ListRevokedKeys returns up to limit of the keys that are revoked, or may be, and are not retired, the latest first.
// A nil view has none.
func (v *View) ListRevokedKeys(limit int) []model.KeyID {
	if v == nil {
		return nil
	}
	revoked := make([]rtr.RetiredKey, 0, len(v.withdrawals)+len(v.records)-min(len(v.records), len(v.RetiredKeys)))
	for _, id := range slices.SortedFunc(maps.Keys(v.withdrawals), model.KeyID.Compare) {
		if entry := v.withdrawals[id]; entry.Cause != Unavailable && !v.IsRetired(id) && v.records.FindRecord(id) == nil {
			revoked = append(revoked, rtr.RetiredKey{KeyID: id, RevokedAt: entry.WithdrawnAt})
		}
	}
	for _, record := range v.records {
		if !record.IsRetired() {
			revoked = append(revoked, rtr.RetiredKey{KeyID: record.KeyID, RevokedAt: record.RevokedAt})
		}
	}
	return selectLatest(revoked, limit, func(model.KeyID) bool { return false })
}

// ListRetiredKeys returns up to limit of the retired keys that the view lacks, the latest first. A nil view has none.
func (v *View) ListRetiredKeys(limit int) []model.KeyID {
	if v == nil {
		return nil
	}
	return selectLatest(v.RetiredKeys, limit, v.hasKey)
}

// SelectNetwork returns a view that has only the revocations and withdrawals of network asn, or nil for a nil view.
func (v *View) SelectNetwork(asn uint32) *View {
	if v == nil {
		return nil
	}
	selected := &View{
		Keys: v.Keys, withdrawals: withdrawalSet{},
		records:     selectASN(v.records, asn, func(record *revocation.Record) uint32 { return record.ASN }),
		RetiredKeys: selectASN(v.RetiredKeys, asn, func(key rtr.RetiredKey) uint32 { return key.ASN }),
	}
	for id, entry := range v.withdrawals {
		if id.ASN == asn {
			selected.withdrawals[id] = entry
		}
	}
	return selected
}

func selectASN[T any](sorted []T, asn uint32, getASN func(T) uint32) []T {
	start := sort.Search(len(sorted), func(index int) bool { return getASN(sorted[index]) >= asn })
	return sorted[start:sort.Search(len(sorted), func(index int) bool { return getASN(sorted[index]) > asn })]
}

// selectLatest sorts integers, each the milliseconds until the year 2109 and an index, because it runs for every view.
func selectLatest(keys []rtr.RetiredKey, limit int, isOmitted func(model.KeyID) bool) (ids []model.KeyID) {
	const indexBitCount, maxMilliseconds = 22, 1<<42 - 1
	ranks := make([]uint64, min(len(keys), 1<<indexBitCount))
	for index := range ranks {
		ranks[index] = uint64(maxMilliseconds-min(max(keys[index].RevokedAt.UnixMilli(), 0), maxMilliseconds))<<indexBitCount | uint64(index)
	}
	slices.Sort(ranks)
	for _, rank := range ranks {
		if len(ids) == limit {
			break
		}
		if id := keys[rank%(1<<indexBitCount)].KeyID; !isOmitted(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
