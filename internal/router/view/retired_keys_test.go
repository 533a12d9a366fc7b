package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
