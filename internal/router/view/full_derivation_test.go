package view

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// This file compares the selector's incremental steps with computations that read every key, record and withdrawal.

var (
	randomASNs   = []uint32{1, 2, 4097, 64500}
	randomCauses = []revocation.Cause{revocation.CauseScheduled, revocation.CauseEmergency}
)

func drawKey(random *rand.Rand, now Instant) Key {
	id := model.KeyID{ASN: randomASNs[random.IntN(len(randomASNs))], SKI: model.SKI{byte(random.IntN(6))}}
	key := Key{KeyID: id, PublicKey: [65]byte{4, byte(random.IntN(2))}}
	if random.IntN(3) == 0 {
		key.ExpiresAt = now.Wall.Add(time.Duration(random.IntN(60)) * time.Minute)
	}
	return key
}

// drawUpdate returns the next data of a cache: a delta, or a reset to the keys of any cache.
func (f *selectorFixture) drawUpdate(random *rand.Rand, cache *source) *rtr.Update {
	isReset := random.IntN(4) == 0
	base := cmp.Or(cache.retained, &rtr.Update{})
	if isReset {
		base = cmp.Or(f.sources[random.IntN(len(f.sources))].retained, &rtr.Update{})
	}
	keys := slices.DeleteFunc(base.Keys.ListItems(), func(Key) bool { return random.IntN(12) == 0 })
	for range random.IntN(4) {
		keys = append(keys, drawKey(random, f.now))
	}
	update := &rtr.Update{Keys: keytable.New(sortedset.New(keys, rtr.CompareKeyContent)...), ROAs: &roa.Table{}, ReadAt: f.now.Boot,
		Version: 2, Extended: !cache.isPlainTCP, HasRevocations: !cache.isPlainTCP, ExpireInterval: time.Hour}
	if !isReset {
		update.Keys = update.Keys.ShareMemory(base.Keys)
	}
	f.shareMemory(update)
	return update
}

func (f *selectorFixture) filterAllKeys(keys []Key, isWithheld func(model.KeyID) bool) []Key {
	return slices.DeleteFunc(rtr.RemoveRevokedKeys(keys, f.records.all.ListItems()), func(key Key) bool {
		return isWithheld(key.KeyID) || !key.ExpiresAt.IsZero() && !f.now.Wall.Before(key.ExpiresAt)
	})
}

func indexWithdrawals(withdrawals withdrawalSet) map[model.KeyID]withdrawal {
	entries := map[model.KeyID]withdrawal{}
	for entry := range withdrawals.All() {
		entries[entry.KeyID] = entry
	}
	return entries
}

// deriveAllWithdrawals returns those of next. s has the previous view and withdrawals, and has adopted the source of next.
func deriveAllWithdrawals(s *selector, next *View, now Instant) map[model.KeyID]withdrawal {
	derived := indexWithdrawals(s.withdrawals)
	for id, entry := range derived {
		if entry.Cause == PossiblyRevoked && !s.adopted.Keys.HasID(id) && s.adopted.ReadAt >= entry.observedAt {
			if current := s.classifyWithdrawal(next, id, now); current.Cause == Revoked || entry.Source == "" && current.Source != "" {
				current.PublicKeys = entry.PublicKeys
				derived[id] = current
			}
		}
	}
	for key := range s.getLastView().Keys.All() {
		entry := s.classifyWithdrawal(next, key.KeyID, now)
		if entry.PublicKeys = derived[key.KeyID].PublicKeys; key.PublicKey != [65]byte{} {
			entry.PublicKeys += hex.EncodeToString(key.PublicKey[:])
		}
		derived[key.KeyID] = entry
	}
	maps.DeleteFunc(derived, func(id model.KeyID, entry withdrawal) bool {
		record := next.records.FindItem(id)
		return next.hasKey(id) || record != nil && record.HasPublicKey() || now.Wall.Sub(entry.WithdrawnAt) > withdrawalLifetime
	})
	return derived
}

// checkViewChange calls change, which must call setView once, and expects a view with keys.
func (f *selectorFixture) checkViewChange(keys []Key, change func()) {
	before := f.selector
	change()
	require.True(f.t, slices.Equal(keys, f.view.Keys.ListItems()))
	for _, key := range keys {
		require.True(f.t, key.ExpiresAt.IsZero() || !f.nextKeyExpiry.IsZero() && !key.ExpiresAt.Before(f.nextKeyExpiry))
	}
	if before.view == nil || before.selected != f.selected || before.view.KeysVersion != f.view.KeysVersion {
		before.selected, before.adopted = f.selected, f.adopted
		require.Equal(f.t, deriveAllWithdrawals(&before, f.view, f.now), indexWithdrawals(f.view.withdrawals))
	} else {
		require.True(f.t, slices.Equal(keys, before.view.Keys.ListItems()))
		require.Equal(f.t, before.view.records.ListItems(), f.view.records.ListItems())
	}
}

func checkRandomChanges(t *testing.T, random *rand.Rand) {
	f := newMixedFixture(t)
	f.updateView(f.now)
	supplied := map[string]revocation.Set{}
	for range 150 {
		cache := f.sources[random.IntN(len(f.sources))]
		f.now = Instant{f.now.Boot + time.Minute, f.now.Wall.Add(time.Minute)}
		if key := drawKey(random, f.now); !cache.isPlainTCP && random.IntN(2) == 0 {
			record := &revocation.Record{KeyID: key.KeyID, Cause: randomCauses[random.IntN(2)], RevokedAt: revocation.TruncateTime(f.now.Wall),
				ExpiresAt: revocation.TruncateTime(f.now.Wall.Add(time.Duration(random.IntN(40)) * time.Minute))}
			if random.IntN(2) == 0 {
				record.PublicKey = key.PublicKey
			}
			supplied[cache.address], _ = supplied[cache.address].AddRecords([]*revocation.Record{record})
			f.records.addRecords(cache.address, []*revocation.Record{record}, revocation.Cursor{})
		}
		f.records.removeRecords(f.sources, f.now.Wall)
		var union revocation.Set
		for address, records := range supplied {
			supplied[address] = records.RemoveExpired(f.now.Wall)
			union, _ = union.AddRecords(supplied[address])
		}
		require.Equal(t, []*revocation.Record(union), f.records.all.ListItems())

		if f.view != nil && random.IntN(3) == 0 {
			keys := f.filterAllKeys(f.view.Keys.ListItems(), func(model.KeyID) bool { return false })
			f.checkViewChange(keys, func() { f.setView(*f.view, true, f.now) })
			continue
		}
		cache.update = f.drawUpdate(random, cache)
		f.recordHistory(cache, f.now.Boot)
		cache.retained = cache.update
		withdrawals := indexWithdrawals(f.withdrawals)
		keys := f.filterAllKeys(cache.update.Keys.ListItems(), func(id model.KeyID) bool {
			entry, isWithdrawn := withdrawals[id]
			return isWithdrawn && !f.mayRestore(cache, entry)
		})
		f.checkViewChange(keys, func() { f.adoptSource(cache, f.now) })

		current := f.getSavedState()
		f.frames, f.saved = append(f.frames, current.encodeChange(f.saved)), current
	}
	var restored selector
	restored.restoreState(testutil.Must(parseChanges(f.frames)))
	require.Equal(t, f.saved.keys.ListIDs(), restored.savedView.Keys.ListIDs())
	require.Equal(t, f.saved.withdrawals.ListIDs(), restored.withdrawals.ListIDs())
}

func TestIncrementalViewsEqualFullComputations(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomChanges(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}
