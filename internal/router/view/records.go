package view

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// migratedSource stands for the revocations that a router of an earlier release has seen. No reload removes them.
const migratedSource = ""

// cacheRecords is what one cache has supplied.
type cacheRecords struct {
	revocation.Set
	cursor revocation.Cursor
}

// recordUnion holds the revocation records of every configured cache, selected or not. Its map and sets are immutable.
type recordUnion struct {
	// byCache is keyed by the cache's address.
	byCache map[string]cacheRecords
	all     revocation.Set
	// nextExpiry is no later than the earliest expiry in all, or zero if that is empty.
	nextExpiry time.Time
}

func (u *recordUnion) addRecords(address string, records []*revocation.Record, cursor revocation.Cursor) {
	for index, record := range records {
		if known := u.all.FindRecord(record.KeyID); known != nil && *known == *record {
			records[index] = known // The caches' sets share their records.
		}
		u.nextExpiry = clock.SelectEarliestSet(u.nextExpiry, record.ExpiresAt)
	}
	supplied, _ := u.byCache[address].AddRecords(records)
	byCache := map[string]cacheRecords{}
	maps.Copy(byCache, u.byCache)
	byCache[address] = cacheRecords{supplied, cursor}
	u.byCache = byCache
	u.all, _ = u.all.AddRecords(records)
}

// removeRecords removes those that have expired at now or exceed the limit, and those that only a cache outside sources has supplied.
func (u *recordUnion) removeRecords(sources []*source, now time.Time) {
	isConfigured := func(address string) bool {
		return address == migratedSource || slices.ContainsFunc(sources, func(s *source) bool { return s.address == address && !s.isROASource })
	}
	isDue := !u.nextExpiry.IsZero() && now.After(u.nextExpiry)
	for address, supplied := range u.byCache {
		isDue = isDue || !isConfigured(address) || len(supplied.Set) > revocation.MaxViewRecordCount
	}
	if !isDue {
		return
	}
	next := recordUnion{byCache: map[string]cacheRecords{}}
	for address, supplied := range u.byCache {
		if supplied.Set = supplied.RemoveExpired(now); isConfigured(address) {
			next.byCache[address] = supplied
			next.all, _ = next.all.AddRecords(supplied.Set)
			for _, record := range supplied.Set {
				next.nextExpiry = clock.SelectEarliestSet(next.nextExpiry, record.ExpiresAt)
			}
		}
	}
	*u = next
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

// listRetiredKeys returns View.RetiredKeys. A cache of release 0.3.0 states them itself.
func (s *selector) listRetiredKeys(hasSameRecords bool) []rtr.RetiredKey {
	if !hasSameRecords {
		s.recordedRetiredKeys = rtr.ListRetiredKeys(s.records.all, time.Time{})
	}
	if len(s.adopted.RetiredKeys) == 0 {
		return s.recordedRetiredKeys
	}
	hasRecord := func(key rtr.RetiredKey) bool { return s.records.all.FindRecord(key.KeyID) != nil }
	stated := slices.DeleteFunc(slices.Clone(s.adopted.RetiredKeys), hasRecord)
	return sortedset.Union(s.recordedRetiredKeys, stated, func(x, y rtr.RetiredKey) int { return x.Compare(y.KeyID) })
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
		if record := supplied.FindRecord(id); record != nil && !record.IsRetired() && record.RevokedAt.Before(latestTime) {
			cacheCount++
		}
	}
	return cacheCount >= 2
}
