package view

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// BenchmarkAdoptOneRollover measures a view of the continental preset that three caches deliver, with the state file.
// As many keys are retired as are valid, and as many have had an emergency.
func BenchmarkAdoptOneRollover(b *testing.B) {
	const keyCount = 7200
	f := newSelectorFixture(nil)
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() Key {
		key := Key{KeyID: model.KeyID{ASN: random.Uint32N(1566)}, ExpiresAt: f.now.Wall.Add(time.Hour)}
		binary.BigEndian.PutUint64(key.SKI[:], random.Uint64())
		return key
	}
	drawRecord := func(id model.KeyID, cause revocation.Cause) *revocation.Record {
		return &revocation.Record{KeyID: id, PublicKey: [65]byte{4}, Cause: cause, ExpiresAt: f.now.Wall.Add(time.Hour),
			RevokedAt: f.now.Wall.Add(-time.Duration(random.IntN(1e6)) * time.Second)}
	}
	var keys []Key
	var records []*revocation.Record
	for range keyCount {
		keys = append(keys, drawKey())
		records = append(records, drawRecord(drawKey().KeyID, revocation.CauseScheduled), drawRecord(drawKey().KeyID, revocation.CauseEmergency))
	}
	serial := uint64(0)
	var tables [3]rtr.KeyTable
	deliverView := func(removed []model.KeyID, added ...Key) {
		serial++
		for index, source := range f.sources {
			update := &rtr.Update{Keys: tables[index].DeleteIDs(removed).SetItems(added), ROAs: &roa.Table{}}
			f.shareMemory(update)
			tables[index] = update.Keys
			f.records.addRecords(source.address, slices.Clone(records), revocation.Cursor{Length: serial})
			f.deliverTable(index, serial, time.Second-time.Duration(index), update.Keys)
			current := f.getSavedState()
			current.encodeChange(f.saved)
			f.saved = current
		}
	}
	f.updateView(f.now)
	deliverView(nil, keys...)
	b.ReportAllocs()
	for b.Loop() {
		index := random.IntN(len(keys))
		old := keys[index].KeyID
		keys[index], records = drawKey(), []*revocation.Record{drawRecord(old, revocation.CauseScheduled)}
		deliverView([]model.KeyID{old}, keys[index])
	}
}
