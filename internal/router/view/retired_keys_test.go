package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func (f *selectorFixture) deliverRetired(index int, serial uint64, keys []Key, retiredIDs ...model.KeyID) {
	var retired []rtr.RetiredKey
	for _, id := range retiredIDs {
		retired = append(retired, rtr.RetiredKey{KeyID: id, RevokedAt: f.now.Wall})
	}
	f.setUpdate(index, &rtr.Update{Extended: true, HasRetiredKeys: true, Version: 1, Data: rtr.Data{Keys: keys, RetiredKeys: retired,
		ROAs: &roa.Table{}, ReadAt: f.now.Boot, Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}}}})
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

func TestCacheWithRetiredKeysWinsAtEqualPosition(t *testing.T) {
	f := newSelectorFixture(t)
	retired := createKeys(1)[0].KeyID
	f.deliverAttested(0, 5, time.Second, createKeys(2))
	assert.False(t, f.view.IsRetired(retired))
	f.deliverRetired(1, 5, createKeys(2), retired)
	assert.True(t, f.view.IsRetired(retired))
	f.advanceTime(time.Second)
	f.deliverAttested(0, 5, 0, createKeys(2))
	assert.True(t, f.view.IsRetired(retired))
}

func TestKeyThatOutlastsItsRetirementDoesNotDisplaceAStolenKey(t *testing.T) {
	f := newSelectorFixture(t)
	keys := createKeys(1, 2, 3, 4)
	stolen, scheduled, exposed := keys[0].KeyID, keys[1].KeyID, keys[2].KeyID
	f.deliverRetired(0, 5, keys)
	f.deliverRetired(0, 6, keys[1:])
	f.advanceTime(time.Second)
	f.deliverRetired(0, 7, keys[2:], scheduled)
	f.now.Wall, f.now.Boot = f.now.Wall.Add(ledger.RetiredKeyRetention), f.now.Boot+ledger.RetiredKeyRetention
	f.deliverRetired(0, 8, keys[3:], exposed)
	assert.Equal(t, []model.KeyID{stolen}, f.view.ListRevokedKeys(1))
	f.deliverRetired(0, 9, keys[3:]) // An emergency ends the retirement early.
	assert.Equal(t, []model.KeyID{exposed, stolen, scheduled}, f.view.ListRevokedKeys(3))
}
