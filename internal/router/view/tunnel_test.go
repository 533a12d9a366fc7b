package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// deliverConfirmation delivers a read of this moment in epoch 1, after change, if that is not nil, has modified it.
func (f *selectorFixture) deliverConfirmation(change func(*rtr.Update), numbers ...byte) {
	update := &rtr.Update{Extended: true, Version: minConfirmingVersion, Keys: keytable.New(createKeys(numbers...)...), ROAs: &roa.Table{},
		ReadAt: f.now.Boot, Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: 1}}}
	if change != nil {
		change(update)
	}
	f.setConfirmation(update, f.now)
	f.updateView(f.now)
}

func TestConfirmationRestoresOnlyAReannouncedKeyThatTheRepositoryHas(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*rtr.Update)
		isRestored bool
	}{
		"current read":            {nil, true},
		"revoked":                 {func(u *rtr.Update) { u.Keys = keytable.New(createKeys(9)...) }, false},
		"before the announcement": {func(u *rtr.Update) { u.ReadAt -= time.Second }, false},
		"degraded network":        {func(u *rtr.Update) { u.DegradedASNs = []uint32{64500} }, false},
		"after a recovery":        {func(u *rtr.Update) { u.Attestation.Position.Epoch++ }, false},
		"cache of release 0.3.0":  {func(u *rtr.Update) { u.Version = 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMixedFixture(t)
			f.deliverLater(firstStandardCache, 1, 9)
			f.deliverConfirmation(nil, 1, 9)
			f.deliverLater(firstStandardCache, 9)
			f.deliverConfirmation(nil, 1, 9)
			f.restartRouter()
			f.deliverLater(firstStandardCache, 1, 9)
			f.expectView(0, 9)
			assert.True(t, f.awaitsConfirmation())
			f.deliverConfirmation(test.change, 1, 9)
			assert.Equal(t, test.isRestored, hasKeys(f.view, 1, 9))
		})
	}
}

func TestConfirmationNeitherAddsNorRemovesAKeyNorRenewsTheView(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1, 2, 9)
	f.deliverLater(firstStandardCache, 2, 9)
	f.advanceTime(time.Minute)
	f.deliverConfirmation(nil, 1, 3, 9)
	f.expectView(time.Minute, 2, 9)
	assert.False(t, f.view.Attested)
}

func TestTunnelNamesAnExpiringKeyUntilTheStandardCacheLacksIt(t *testing.T) {
	const cycle = model.Cycle(10 * time.Minute)
	now, keys := Instant{Boot: time.Hour, Wall: time.Now()}, createKeys(1, 2, 3)
	keys[0].ExpiresAt, keys[1].ExpiresAt = now.Wall.Add(cycle.ExpiryMargin()+time.Minute), time.Time{}
	keys[2].ExpiresAt = now.Wall.Add(24 * time.Hour)
	var expiries tunnelExpiries
	listAfterUpdate := func(published, standard []Key) []model.KeyID {
		update := &rtr.Update{Keys: keytable.New(published...), ReadAt: now.Boot}
		expiries = expiries.applyUpdate(update, &View{Keys: keytable.New(standard...)}, cycle, now)
		return expiries.listKeys(keys[0].ASN, cycle, now)
	}
	expected := []model.KeyID{keys[0].KeyID}
	assert.Empty(t, listAfterUpdate(keys, keys))
	now = Instant{now.Boot + 2*time.Minute, now.Wall.Add(2 * time.Minute)}
	assert.Equal(t, expected, expiries.listKeys(keys[0].ASN, cycle, now))
	for range 2 {
		assert.Equal(t, expected, listAfterUpdate(keys[1:2], keys), "the repository has revoked it")
	}
	assert.Empty(t, expiries.listKeys(keys[0].ASN+1, cycle, now))
	assert.Empty(t, listAfterUpdate(keys[1:2], keys[1:]))
}
