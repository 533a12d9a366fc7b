package repo

import (
	"encoding/json"
	"hash/fnv"
	"sync"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/revocation"
)

// noticeCache holds a value that derives from the ledger and the records, since that visits every key or entry.
type noticeCache[Value any] struct {
	mutex                 sync.Mutex
	epoch, ledgerPosition uint64
	records               *revocation.Log
	value                 Value
}

func (c *noticeCache[Value]) getValue(current *state, records *revocation.Log, build func(*ledger.State, revocation.Set) Value) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.epoch != current.Position.Epoch || c.ledgerPosition != current.Ledger.GetPosition() || c.records != records {
		c.epoch, c.ledgerPosition, c.records = current.Position.Epoch, current.Ledger.GetPosition(), records
		c.value = build(&current.Ledger, records.Set)
	}
	return c.value
}

// buildEndedOrigins returns the notices that a cache needs beside the records.
func buildEndedOrigins(state *ledger.State, _ revocation.Set) ledger.Notices {
	notices := ledger.Notices{EndedManifests: state.ListEndedManifests()}
	notices.Version = hashNotices(notices)
	return notices
}

// hashNotices is 0 for notices without a list that the replica derives.
func hashNotices(notices ledger.Notices) uint64 {
	if len(notices.Withheld)+len(notices.EndedManifests)+len(notices.SigningStops) == 0 {
		return 0
	}
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(notices) // The times are normalized, and a hash accepts every write.
	return hash.Sum64()
}

// listPublishedRecords returns those of records whose certificate is still published.
func listPublishedRecords(state *ledger.State, records revocation.Set) (published []*revocation.Record) {
	hasRecord := func(key *ledger.Key) bool { return key.IsPublished() && records.FindRecord(key.KeyID) != nil }
	for _, key := range state.ListUnarchivedKeys(hasRecord) {
		published = append(published, records.FindRecord(key.KeyID))
	}
	return published
}
