package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestUpdatedRetiredKeysEqualThoseOfAllRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		var records revocation.Set
		var keys []rtr.RetiredKey
		for step := range 500 {
			time.Sleep(time.Hour)
			next, _ := records.AddRecords([]*revocation.Record{{
				KeyID: model.KeyID{ASN: random.Uint32N(8), SKI: model.SKI{byte(random.IntN(40))}}, RevokedAt: time.Now(),
				Cause: []revocation.Cause{revocation.CauseScheduled, revocation.CauseEmergency}[random.IntN(4)/3],
			}})
			records, keys = next, updateRetiredKeys(keys, next, next.ListAdditions(records))
			require.True(t, slices.Equal(rtr.ListRetiredKeys(records, time.Now().Add(-ledger.RetiredKeyRetention)), keys), step)
		}
		require.NotEmpty(t, keys)
	})
}
