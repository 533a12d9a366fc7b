package view

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// deliverRetired is an update from a cache of release 0.3.0.
func (f *selectorFixture) deliverRetired(index int, serial uint64, keys []Key, retiredIDs ...model.KeyID) {
	var retired []rtr.RetiredKey
	for _, id := range retiredIDs {
		retired = append(retired, rtr.RetiredKey{KeyID: id, RevokedAt: f.now.Wall})
	}
	f.setUpdate(index, &rtr.Update{Extended: true, Version: 1, Keys: keytable.New(keys...), RetiredKeys: retired,
		ROAs: &roa.Table{}, ReadAt: f.now.Boot, Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}}})
}

// receiveRecords precedes an update or an error of the cache.
func (f *selectorFixture) receiveRecords(index int, cause revocation.Cause, keys ...Key) {
	var records []*revocation.Record
	for _, key := range keys {
		records = append(records, &revocation.Record{KeyID: key.KeyID, PublicKey: key.PublicKey, Cause: cause,
			RevokedAt: revocation.TruncateTime(f.now.Wall), ExpiresAt: revocation.TruncateTime(f.now.Wall.Add(withdrawalLifetime))})
	}
	address := f.sources[index].address
	f.records.addRecords(address, records, revocation.Cursor{Length: f.records.byCache[address].cursor.Length + uint64(len(keys))})
}

// deliverRevoked is an update with keys, from a cache that has an emergency's record for each of revoked.
func (f *selectorFixture) deliverRevoked(index int, serial uint64, keys []Key, revoked ...byte) {
	f.receiveRecords(index, revocation.CauseEmergency, createKeys(revoked...)...)
	f.deliverAttested(index, serial, 0, keys)
}

// listRemovedKeys returns the keys of the test network that find reports, the latest first.
func listRemovedKeys(view *View, find func(*View, model.KeyID) (time.Time, bool)) []model.KeyID {
	ids := slices.DeleteFunc(view.ListRemovedKeys(64500), func(id model.KeyID) bool { _, isFound := find(view, id); return !isFound })
	slices.SortFunc(ids, func(x, y model.KeyID) int {
		left, _ := find(view, x)
		right, _ := find(view, y)
		return right.Compare(left)
	})
	return ids
}

func TestChangeOfRetiredKeysAloneChangesTheView(t *testing.T) {
	f := newSelectorFixture(t)
	retired := createKeys(1)[0].KeyID
	f.deliverRetired(0, 5, createKeys(2), retired)
	before := f.view
	f.deliverRetired(0, 6, createKeys(2))
	revokedAt, isRetired := before.FindRetiredKey(retired)
	assert.True(t, isRetired)
	assert.Equal(t, f.now.Wall, revokedAt)
	assert.False(t, f.view.IsRetired(retired))
	assert.NotEqual(t, before.KeysVersion, f.view.KeysVersion)
}

func TestCacheWithRecordsWinsAtEqualPosition(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverRetired(0, 5, createKeys(2))
	f.advanceTime(time.Second)
	f.deliverAttested(1, 5, 0, createKeys(2))
	f.advanceTime(time.Second)
	f.deliverRetired(0, 5, createKeys(2))
	assert.Same(t, f.sources[1], f.selected)
}

func TestRetiredKeyIsKnownWithoutHavingBeenHeldAndDisplacesNoCompromisedKey(t *testing.T) {
	f := newSelectorFixture(t)
	keys := createKeys(1, 2, 3)
	f.deliverRevoked(0, 5, createKeys(4), 1)
	f.advanceTime(time.Second)
	f.receiveRecords(0, revocation.CauseScheduled, keys[1:]...)
	f.advanceTime(0)
	assert.Equal(t, [][65]byte{keys[1].PublicKey}, f.view.ListWithdrawnPoints(keys[1].KeyID))
	assert.True(t, f.view.IsRetired(keys[2].KeyID))
	assert.Equal(t, []model.KeyID{keys[0].KeyID}, listRemovedKeys(f.view, (*View).FindRevokedKey))

	version := f.view.KeysVersion
	f.deliverRevoked(1, 1, nil, 3) // An emergency ends the retirement, whichever cache tells of it.
	assert.NotEqual(t, version, f.view.KeysVersion)
	assert.Equal(t, []model.KeyID{keys[1].KeyID}, listRemovedKeys(f.view, (*View).FindRetiredKey))
	assert.Equal(t, []model.KeyID{keys[2].KeyID, keys[0].KeyID}, listRemovedKeys(f.view, (*View).FindRevokedKey))
}
