package p256

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func negateHint(item *VerifyItem) {
	y := new(big.Int).SetBytes(item.Hint[:])
	y.Neg(y).Mod(y, bigPrime).FillBytes(item.Hint[:])
}

// requireSingleResults verifies items with their hints, requires the verdicts and
// hints of a verification without them, and returns the result of verifyBatch.
func requireSingleResults(t *testing.T, e engine, items []VerifyItem) (aggregateFailed bool) {
	t.Helper()
	expected := slices.Clone(items)
	for i := range expected {
		expected[i].Hint = Hint{}
	}
	require.False(t, VerifyBatch(expected))
	aggregateFailed = e.verifyBatch(getProcessCache(), items)
	for i := range items {
		if items[i] != expected[i] {
			require.Equal(t, expected[i], items[i], "item %d of %d", i, len(items))
		}
	}
	return aggregateFailed
}

func countValid(items []VerifyItem) int {
	return len(slices.DeleteFunc(slices.Clone(items), func(item VerifyItem) bool { return !item.Valid }))
}

func TestEquationHoldsForValidSignatures(t *testing.T) {
	runOnEngines(t, func(t *testing.T, e engine) {
		for _, counts := range [][2]int{{1, minAggregateLength}, {3, minAggregateLength + 1}, {250, 250}, {9, 1001}, {2, maxAggregateLength}, {17, maxAggregateLength + 1}} {
			t.Run(fmt.Sprintf("%d keys, %d items", counts[0], counts[1]), func(t *testing.T) {
				items := signWithKeys(newRandom(1), counts[0], counts[1])
				require.False(t, requireSingleResults(t, e, items))
				require.Equal(t, len(items), countValid(items))
			})
		}
	})
}

func TestHintNeverChangesVerdict(t *testing.T) {
	signed := signWithKeys(newRandom(2), 3, minAggregateLength+11)
	for name, c := range map[string]struct {
		corrupt                  func(item *VerifyItem)
		isValid, aggregateFailed bool
	}{
		"missing hint":   {func(item *VerifyItem) { item.Hint = Hint{} }, true, false},
		"hint off curve": {func(item *VerifyItem) { item.Hint[31] ^= 1 }, true, false},
		"stale hint":     {func(item *VerifyItem) { item.Hint = signed[5].Hint }, true, false},
		"hint = p":       {func(item *VerifyItem) { item.Hint = convertToBytes(bigPrime) }, true, false},
		"negated hint":   {negateHint, true, true},
		"wrong digest":   {func(item *VerifyItem) { item.Digest[0] ^= 1 }, false, true},
		"wrong s":        {func(item *VerifyItem) { item.Signature[63] ^= 1 }, false, true},
		"wrong r":        {func(item *VerifyItem) { item.Signature[31] ^= 1 }, false, false},
		"wrong key":      {func(item *VerifyItem) { item.Key = newKeyPair(big.NewInt(9)).public }, false, true},
		"no key":         {func(item *VerifyItem) { item.Key = nil }, false, false},
		"s = 0":          {func(item *VerifyItem) { clear(item.Signature[32:]) }, false, false},
		"s = n":          {func(item *VerifyItem) { bigOrder.FillBytes(item.Signature[32:]) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, func(t *testing.T, e engine) {
				for _, index := range []int{0, conversionLength, len(signed) - 1} {
					items := slices.Clone(signed)
					c.corrupt(&items[index])
					require.Equal(t, c.aggregateFailed, requireSingleResults(t, e, items))
					require.Equal(t, c.isValid, items[index].Valid)
				}
			})
		})
	}
}
