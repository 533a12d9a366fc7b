package view

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// migratedSource stands for the revocations that a router of an earlier release has seen. No reload removes them.
const migratedSource = ""

// recordTable has one record for each of its IDs.
type recordTable = keytable.Table[*revocation.Record]

// cacheRecords is what one cache has supplied.
type cacheRecords struct {
	table  recordTable
	cursor revocation.Cursor
}

// recordUnion holds the revocation records of every configured cache, selected or not. Its map is immutable.
type recordUnion struct {
	// byCache is keyed by the cache's address.
	byCache map[string]cacheRecords
	all     recordTable
	// nextExpiry is no later than the earliest expiry in all, or zero if that is empty.
	nextExpiry time.Time
}

func (u *recordUnion) addRecords(address string, records []*revocation.Record, cursor revocation.Cursor) {
	for index, record := range records {
		if known := u.all.FindItem(record.KeyID); known != nil && *known == *record {
			records[index] = known // The caches' tables share their records.
		}
		u.nextExpiry = clock.SelectEarliestSet(u.nextExpiry, record.ExpiresAt)
	}
	u.all = mergeRecords(u.all, records)
	byCache := map[string]cacheRecords{}
	maps.Copy(byCache, u.byCache)
	byCache[address] = cacheRecords{mergeRecords(byCache[address].table, records).ShareMemory(u.all), cursor}
	u.byCache = byCache
}

func mergeRecords(table recordTable, records []*revocation.Record) recordTable {
	return keytable.Merge(table, records, (*revocation.Record).GetKeyID, func(known, added []*revocation.Record) []*revocation.Record {
		union, _ := revocation.Set(known).AddRecords(added)
		return union
	})
}

// removeRecords removes those that have expired at now or exceed the limit, and those that only a cache outside sources has supplied.
func (u *recordUnion) removeRecords(sources []*source, now time.Time) {
	isConfigured := func(address string) bool {
		return address == migratedSource || slices.ContainsFunc(sources, func(s *source) bool { return s.address == address && !s.isROASource })
	}
	isDue := !u.nextExpiry.IsZero() && now.After(u.nextExpiry)
	for address, supplied := range u.byCache {
		isDue = isDue || !isConfigured(address) || supplied.table.Len() > revocation.MaxViewRecordCount
	}
	if !isDue {
		return
	}
	next := recordUnion{byCache: map[string]cacheRecords{}}
	var removedIDs []model.KeyID
	for address, supplied := range u.byCache {
		var kept recordTable
		if isConfigured(address) {
			kept = removeExpiredRecords(supplied.table, now)
			next.byCache[address] = cacheRecords{kept, supplied.cursor}
		}
		removedIDs = append(removedIDs, kept.ListChangedIDs(supplied.table)...)
		for record := range kept.All() {
			next.nextExpiry = clock.SelectEarliestSet(next.nextExpiry, record.ExpiresAt)
		}
	}
	next.all = u.all.ReplaceItems(removedIDs, func(id model.KeyID, _ []*revocation.Record) []*revocation.Record {
		var union revocation.Set
		for _, supplied := range next.byCache {
			union, _ = union.AddRecords(supplied.table.FindItems(id))
		}
		return union
	})
	*u = next
}

// removeExpiredRecords is revocation.Set.RemoveExpired.
func removeExpiredRecords(table recordTable, now time.Time) recordTable {
	if table.Len() > revocation.MaxViewRecordCount {
		return keytable.New(revocation.Set(table.ListItems()).RemoveExpired(now)...)
	}
	return table.DeleteIDs(table.ListMatchingIDs(func(record *revocation.Record) bool { return record.IsExpired(now) }))
}

// GetRevocationCursor implements rtr.RevocationReceiver.
func (s *cacheSession) GetRevocationCursor() revocation.Cursor {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	return s.owner.selector.records.byCache[s.address].cursor
}

// AddRevocations implements rtr.RevocationReceiver. The records wait for the rest of the answer, so that the routes
// under the keys that replace theirs are validated first.
func (s *cacheSession) AddRevocations(records []*revocation.Record, next revocation.Cursor, repositoryClock clock.Remote) {
	s.receivedRecords, s.receivedCursor, s.receivedClock = append(s.receivedRecords, records...), &next, repositoryClock
	if len(s.receivedRecords) > revocation.MaxViewRecordCount {
		s.owner.mutex.Lock()
		defer s.owner.mutex.Unlock()
		s.storeRecords()
		s.owner.updateView()
	}
}

// GetBatches implements rtr.BatchHolder.
func (s *cacheSession) GetBatches() revocation.HeldBatches {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	return s.owner.selector.batches
}

// AddBatch implements rtr.BatchHolder. The batch has no effect on the view.
func (s *cacheSession) AddBatch(batch *revocation.EncodedBatch) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.owner.selector.batches = s.owner.selector.batches.AddBatch(batch, time.Now())
	notify.Send(s.owner.saveRequested)
}

// storeRecords requires s.owner.mutex, and must be followed by updateView.
func (s *cacheSession) storeRecords() {
	if s.receivedCursor != nil {
		s.owner.selector.records.addRecords(s.address, s.receivedRecords, *s.receivedCursor)
		s.owner.selector.repositoryClock = cmp.Or(s.receivedClock, s.owner.selector.repositoryClock)
		s.receivedRecords, s.receivedCursor = nil, nil
		notify.Send(s.owner.saveRequested)
	}
}

// listRetiredKeys returns View.RetiredKeys.
func (s *selector) listRetiredKeys() []rtr.RetiredKey {
	return slices.DeleteFunc(slices.Clone(s.adopted.RetiredKeys), func(key rtr.RetiredKey) bool { return s.records.all.HasID(key.KeyID) })
}

// HasSettledRevocation reports whether two caches have supplied a record of an emergency on the key, and the view was read
// from the repository at least a cycle after it. The key's CA then knows of the revocation, unless the repository has lost it.
func (c *Client) HasSettledRevocation(id model.KeyID, now Instant) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, cacheCount := c.selector.view, 0
	if current == nil || !current.Attested {
		return false
	}
	latestTime := now.Wall.Add(current.ReadAt - now.Boot - time.Duration(c.selector.cycle))
	for _, supplied := range c.selector.records.byCache {
		if record := supplied.table.FindItem(id); record != nil && !record.IsRetired() && record.RevokedAt.Before(latestTime) {
			cacheCount++
		}
	}
	return cacheCount >= 2
}
