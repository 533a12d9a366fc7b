package p256

import (
	"crypto/elliptic"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

func negateHint(item *VerifyItem) {
	y := new(big.Int).SetBytes(item.Hint[:])
	y.Neg(y).Mod(y, bigPrime).FillBytes(item.Hint[:])
}

// negateS keeps a signature valid and negates its R.
func negateS(item *VerifyItem) {
	s := new(big.Int).SetBytes(item.Signature[32:])
	s.Neg(s).Mod(s, bigOrder).FillBytes(item.Signature[32:])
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
		for _, counts := range [][2]int{
			{1, minAggregateLength + 1}, {3, minAggregateLength + 3}, {300, 600}, {9, 1001}, {2, maxAggregateLength}, {17, maxAggregateLength + 1},
		} {
			t.Run(fmt.Sprintf("%d keys, %d items", counts[0], counts[1]), func(t *testing.T) {
				items := signWithKeys(newRandom(1), counts[0], counts[1])
				require.False(t, requireSingleResults(t, e, items))
				require.Equal(t, len(items), countValid(items))
				negateHint(&items[len(items)-1])
				require.True(t, requireSingleResults(t, e, items), "the equation did not cover the last item")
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

func TestEquationIsSkippedForFewSignaturesPerKey(t *testing.T) {
	items := signWithKeys(newRandom(3), 100, minAggregateLength+99)
	negateHint(&items[0])
	require.False(t, requireSingleResults(t, getEngines()[0], items))
}

// evaluateEquation runs checkEquation with chosen coefficients.
func (b *backend[E]) evaluateEquation(items []VerifyItem, coefficients []coefficient) bool {
	w := b.acquireWorkspace()
	defer w.release()
	w.classifyItems(items)
	accepted, points := w.decodeCommitments(w.hintedItems)
	w.collectKeys(accepted)
	return w.checkEquation(getProcessCache(), accepted, points, coefficients)
}

func evaluateEquation(e engine, items []VerifyItem, coefficients []coefficient) bool {
	return e.(interface {
		evaluateEquation([]VerifyItem, []coefficient) bool
	}).evaluateEquation(items, coefficients)
}

func deriveCoefficients(seed byte, count int) []coefficient {
	coefficients := make([]coefficient, count)
	fillKeyStream(coefficients, &[32]byte{seed})
	return coefficients
}

// shiftResult changes the digest so that u1*G + u2*Q becomes R + offset*G.
func shiftResult(item *VerifyItem, offset int64) {
	digest := new(big.Int).Mul(new(big.Int).SetBytes(item.Signature[32:]), big.NewInt(offset))
	digest.Add(digest, new(big.Int).SetBytes(item.Digest[:])).Mod(digest, bigOrder).FillBytes(item.Digest[:])
}

func TestOppositeErrorsCancelOnlyWithEqualCoefficients(t *testing.T) {
	signed := signWithKeys(newRandom(4), 3, minAggregateLength+8)
	shiftResult(&signed[0], 1)
	shiftResult(&signed[1], -1)
	runOnEngines(t, func(t *testing.T, e engine) {
		items := slices.Clone(signed)
		coefficients := deriveCoefficients(1, len(signed))
		coefficients[1] = coefficients[0]
		require.True(t, evaluateEquation(e, items, coefficients))
		for bit := range 128 {
			coefficients[1] = coefficients[0]
			coefficients[1][bit/8] ^= 1 << (bit % 8)
			require.False(t, evaluateEquation(e, items, coefficients), "bit %d has no effect", bit)
		}
		require.True(t, requireSingleResults(t, e, items))
		require.Equal(t, len(items)-2, countValid(items))
	})
}

func TestCoefficientsAreFreshAndUseEveryBit(t *testing.T) {
	const callCount, length = 4, 1000
	w := newPortableBackend().acquireWorkspace()
	seen := map[coefficient]bool{}
	var setCounts [128]int
	items := slices.Repeat([]*VerifyItem{&signWithKeys(newRandom(1), 1, 1)[0]}, length)
	w.collectKeys(items)
	for range callCount {
		for _, m := range w.generateCoefficients(items) {
			seen[m] = true
			for bit := range setCounts {
				setCounts[bit] += int(m[bit/8] >> (bit % 8) & 1)
			}
		}
	}
	require.Len(t, seen, callCount*length)
	for bit, count := range setCounts {
		require.InDelta(t, callCount*length/2, count, 400, "bit %d", bit) // 12 standard deviations
	}
}

func TestCoefficientsDependOnTheBatchWhenRandomNumbersRepeat(t *testing.T) {
	w := newPortableBackend().acquireWorkspace()
	signed := signWithKeys(newRandom(2), 2, 40)
	otherKey := signWithKeys(newRandom(3), 1, 1)[0].Key
	generateFirst := func(change func(last *VerifyItem)) coefficient {
		cryptotest.SetGlobalRandom(t, 1)
		var items []*VerifyItem
		for _, item := range signed {
			items = append(items, &item)
		}
		change(items[len(items)-1])
		w.collectKeys(items)
		return w.generateCoefficients(items)[0]
	}
	unchanged := generateFirst(func(*VerifyItem) {})
	require.Equal(t, unchanged, generateFirst(func(*VerifyItem) {}), "the random numbers do not repeat")
	for name, change := range map[string]func(*VerifyItem){
		"key":    func(item *VerifyItem) { item.Key = otherKey },
		"digest": func(item *VerifyItem) { item.Digest[31]++ },
		"s":      func(item *VerifyItem) { item.Signature[63]++ },
		"hint":   func(item *VerifyItem) { item.Hint[31]++ },
	} {
		require.NotEqual(t, unchanged, generateFirst(change), name)
	}
}

func TestEqualAndOppositeCommitments(t *testing.T) {
	signed := signWithKeys(newRandom(5), 2, minAggregateLength+8)
	opposite := signed[0]
	negateS(&opposite)
	negateHint(&opposite)
	runOnEngines(t, func(t *testing.T, e engine) {
		for _, second := range []VerifyItem{signed[0], opposite} {
			items := slices.Clone(signed)
			coefficients := deriveCoefficients(2, len(signed))
			items[1] = second
			for window := range bucketWindowCount {
				coefficients[1][window] = coefficients[0][window] ^ 1
			}
			require.True(t, evaluateEquation(e, items, coefficients), "the points share no bucket")
			coefficients[1][7] = coefficients[0][7]
			require.False(t, evaluateEquation(e, items, coefficients), "the exceptional addition was not detected")

			for _, invalidCount := range []int{0, 1} {
				items = slices.Repeat([]VerifyItem{signed[0], second}, minAggregateLength)
				shiftResult(&items[3], int64(invalidCount))
				require.True(t, requireSingleResults(t, e, items))
				require.Equal(t, len(items)-invalidCount, countValid(items))
			}
		}
	})
}

func TestSkewedCoefficientsFailTheEquation(t *testing.T) {
	items := signWithKeys(newRandom(6), 2, 700) // Few buckets are empty, so fillers remain for the neighbors of a full one.
	runOnEngines(t, func(t *testing.T, e engine) {
		coefficients := deriveCoefficients(3, len(items))
		for i := range coefficients {
			coefficients[i][15] = byte(min(i/maxBucketLength, 1) * (1 + i%100))
		}
		require.True(t, evaluateEquation(e, items, coefficients), "one bucket is full")
		coefficients[maxBucketLength][15] = 0
		require.False(t, evaluateEquation(e, items, coefficients), "one bucket overflows")
		for i := range coefficients {
			coefficients[i] = coefficient(slices.Repeat([]byte{byte(i % 8)}, bucketWindowCount))
		}
		require.False(t, evaluateEquation(e, items, coefficients), "there are more empty buckets than fillers")
	})
}

func TestPointAtInfinityEqualsNoSum(t *testing.T) {
	b := newPortableBackend()
	listMultiples := func(scalars ...int64) (points []entry) {
		for _, k := range scalars {
			points = append(points, decodePoint(multiplyGenerator(big.NewInt(k))))
		}
		return points
	}
	require.True(t, compareSums(b, listMultiples(3, 1), listMultiples(250, 9)))
	require.False(t, compareSums(b, listMultiples(3, 1), listMultiples(-250, 9)), "only x is equal")
	require.False(t, compareSums(b, listMultiples(-256, 1), listMultiples(5)))
	require.False(t, compareSums(b, listMultiples(256, 1), listMultiples(5)))
	require.False(t, compareSums(b, listMultiples(3, 1), listMultiples(5, 259)))
}

// liftR sets the hint to a y for which (r, y) is on the curve, if there is one.
func liftR(item *VerifyItem) bool {
	_, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{2}, item.Signature[:32]...))
	if y != nil {
		y.FillBytes(item.Hint[:])
	}
	return y != nil
}

func TestConstructedSignaturesWithHints(t *testing.T) {
	random := newRandom(7)
	keepX := func(x *big.Int) *big.Int { return x }
	signed := signWithKeys(random, 2, minAggregateLength+8)
	ordinary := generateScalar(random)
	// This x has y = 1, so the hint has a second encoding, p + 1.
	smallYX, _ := new(big.Int).SetString("09e78d4ef60d05f750f6636209092bc43cbdd6b47e11a9de20a9feb2a50bb96c", 16)
	smallY := recoverItem(smallYX, ordinary, ordinary, keepX)
	negateS(&smallY)
	infinity := VerifyItem{Key: newKeyPair(big.NewInt(1)).public, Signature: signed[0].Signature}
	new(big.Int).Sub(bigOrder, new(big.Int).SetBytes(infinity.Signature[:32])).FillBytes(infinity.Digest[:])
	runOnEngines(t, func(t *testing.T, e engine) {
		for name, c := range map[string]struct {
			item    VerifyItem
			isValid bool
		}{
			"u1*G = -u2*Q":       {infinity, false},
			"u1*G = u2*Q":        {constructItem(ordinary, ordinary, big.NewInt(1)), true},
			"digest = 0":         {recoverItem(ordinary, ordinary, new(big.Int), keepX), true},
			"digest = 2^256 - 1": {recoverItem(ordinary, ordinary, new(big.Int).SetBytes(slices.Repeat([]byte{255}, 32)), keepX), true},
			"x = r + n": {recoverItem(bigOrder, ordinary, ordinary, func(x *big.Int) *big.Int {
				return new(big.Int).Sub(x, bigOrder)
			}), true},
			"y = 1": {smallY, true},
		} {
			require.Equal(t, c.isValid, verifyWithStandardLibrary(&c.item), name)
			require.True(t, liftR(&c.item) || name == "x = r + n", name)
			for range 2 {
				negateHint(&c.item)
				items := append(slices.Clone(signed[1:]), c.item)
				requireSingleResults(t, e, items)
				require.Equal(t, c.isValid, items[len(items)-1].Valid, name)
			}
		}
		items := append([]VerifyItem{smallY}, signed...)
		items[0].Hint = convertToBytes(new(big.Int).Add(bigPrime, big.NewInt(1)))
		require.False(t, requireSingleResults(t, e, items))
		require.Equal(t, Hint{31: 1}, items[0].Hint)
	})
}

// FuzzVerifyHinted edits a valid batch. Each four bytes are an operation, an item, a position and a value.
func FuzzVerifyHinted(f *testing.F) {
	signed := signWithKeys(newRandom(8), 3, 256)
	f.Add([]byte{})
	f.Add([]byte{6, 0, 0, 1, 6, 1, 0, 255})
	f.Add([]byte{5, 0, 1, 0, 3, 0, 0, 0, 4, 0, 0, 0})
	for operation := range byte(10) {
		f.Add([]byte{operation, 9, 31, 1, 7, 9, 0, 0})
	}
	f.Fuzz(func(t *testing.T, edits []byte) {
		items := slices.Clone(signed)
		isEdited := map[int]bool{}
		for ; len(edits) >= 4; edits = edits[4:] {
			item := &items[edits[1]]
			position := edits[2]
			value := edits[3]
			isEdited[int(edits[1])] = true
			operations := []func(){
				func() { item.Digest[position%32] ^= value },
				func() { item.Signature[position%64] ^= value },
				func() { item.Hint[position%32] ^= value },
				func() { negateHint(item) },
				func() { negateS(item) },
				func() { *item = items[position] },
				func() { shiftResult(item, int64(int8(value))) },
				func() { liftR(item) },
				func() { item.Key = items[position].Key },
				func() {
					fillSlice([][]byte{item.Signature[:32], item.Signature[32:], item.Hint[:], item.Digest[:]}[position%4], &value)
				},
			}
			operations[int(edits[0])%len(operations)]()
		}
		for _, e := range getEngines() {
			actual := slices.Clone(items)
			requireSingleResults(t, e, actual)
			for i := range actual {
				require.Equal(t, !isEdited[i] || verifyWithStandardLibrary(&items[i]), actual[i].Valid, "%s, item %d", e.getName(), i)
			}
		}
	})
}
