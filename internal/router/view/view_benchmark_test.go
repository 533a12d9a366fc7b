package view

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// BenchmarkAdoptOneRollover measures a view of the continental preset that three caches deliver, with the state file
// and the lists for the peers. As many keys are retired as are valid, and as many have had an emergency.
func BenchmarkAdoptOneRollover(b *testing.B) {
	const keyCount, listedCount = 7200, 2048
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
	slices.SortFunc(keys, rtr.CompareKeyContent)
	serial := uint64(0)
	deliverView := func(changes ...sortedset.Change[Key]) {
		serial++
		previous := keys
		for index, source := range f.sources {
			keys, _ = sortedset.ApplyOrReuse(previous, slices.Clone(changes), rtr.CompareKeyContent, keys)
			f.records.addRecords(source.address, slices.Clone(records), revocation.Cursor{Length: serial})
			f.deliverAttested(index, serial, time.Second-time.Duration(index), keys)
			current := f.getSavedState()
			current.encodeChange(f.saved)
			f.saved = current
		}
		f.view.ListRevokedKeys(listedCount / 2)
		f.view.ListRetiredKeys(listedCount)
	}
	deliverView()
	b.ReportAllocs()
	for b.Loop() {
		old := keys[random.IntN(len(keys))]
		records = []*revocation.Record{drawRecord(old.KeyID, revocation.CauseScheduled)}
		deliverView(sortedset.Change[Key]{Item: old, Withdraw: true}, sortedset.Change[Key]{Item: drawKey()})
	}
}
