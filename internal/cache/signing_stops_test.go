package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestSigningStopMakesAKeyExpiringButNeverExpired(t *testing.T) {
	const cycle = model.Cycle(10 * time.Minute)
	stopAt := time.Date(2027, 1, 8, 13, 25, 0, 0, time.UTC)
	stopped, other := model.KeyID{ASN: 1}, model.KeyID{ASN: 2}
	stops := []ledger.SigningStop{{At: stopAt, Keys: []model.KeyID{stopped}}}
	var expiries stopExpiries
	for now := stopAt.Add(-time.Hour); now.Before(stopAt.Add(24 * time.Hour)); now = now.Add(7 * time.Minute) {
		expiries.updateExpiries(stops, cycle, now)
		keys := expiries.shortenKeys([]rtr.Key{{KeyID: stopped}, {KeyID: other}})
		remaining := keys[0].ExpiresAt.Sub(now)
		assert.Equal(t, !now.Before(stopAt), remaining <= cycle.ExpiryMargin(), now)
		assert.Greater(t, remaining, cycle.FreshnessLimit())
		assert.Zero(t, keys[1].ExpiresAt)
		assert.False(t, expiries.updateExpiries(stops, cycle, now))
	}
	assert.True(t, expiries.updateExpiries(nil, cycle, stopAt))
}
