package rtr

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

func drawKeysAndRecords(random *rand.Rand, keyCount, recordCount int, drawID func() model.KeyID) ([]Key, revocation.Set) {
	keys, records := make([]Key, keyCount), make([]*revocation.Record, recordCount)
	for index := range keys {
		keys[index] = Key{KeyID: drawID(), PublicKey: [65]byte{byte(random.IntN(2))}}
	}
	for index := range records {
		records[index] = &revocation.Record{KeyID: drawID()}
	}
	set, _ := revocation.Set(nil).AddRecords(records)
	return normalizeKeys(keys), set
}

func TestRemoveRevokedKeysEqualsALookupOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawID := func() model.KeyID { return model.KeyID{ASN: random.Uint32N(3), SKI: model.SKI{byte(random.IntN(4))}} }
	for range 2000 {
		keys, records := drawKeysAndRecords(random, random.IntN(12), random.IntN(8), drawID)
		original := slices.Clone(keys)
		expected := slices.DeleteFunc(slices.Clone(keys), func(key Key) bool { return records.FindRecord(key.KeyID) != nil })
		require.True(t, slices.Equal(expected, RemoveRevokedKeys(keys, records)), "keys %v, records %v", keys, records)
		require.Equal(t, original, keys)
	}
}

// BenchmarkRemoveRevokedKeys has the keys and the unexpired records of the continental preset.
func BenchmarkRemoveRevokedKeys(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	keys, records := drawKeysAndRecords(random, 7200, 6000, func() model.KeyID {
		return model.KeyID{ASN: random.Uint32N(1550), SKI: model.SKI{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}}
	})
	for b.Loop() {
		RemoveRevokedKeys(keys, records)
	}
}
