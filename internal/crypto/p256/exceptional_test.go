package p256

// Random inputs never reach the cases in this file, so each is constructed.

import (
	"crypto/elliptic"
	"fmt"
	"math/big"
	"slices"
	"testing"
)

func divideScalars(numerator, denominator *big.Int) *big.Int {
	quotient := new(big.Int).ModInverse(denominator, bigOrder)
	return quotient.Mod(quotient.Mul(quotient, numerator), bigOrder)
}

func makeSignature(r, s *big.Int) (signature Signature) {
	r.FillBytes(signature[:32])
	s.FillBytes(signature[32:])
	return signature
}

// constructItem returns an item whose verification computes u1*G + u2*(d*G).
// It is valid unless that sum is the point at infinity.
func constructItem(u1, u2, d *big.Int) VerifyItem {
	r := new(big.Int).Rsh(bigOrder, 1)
	k := new(big.Int).Mul(u2, d)
	if k.Add(k, u1).Mod(k, bigOrder).Sign() != 0 {
		r.SetBytes(multiplyGenerator(k)[1:33]).Mod(r, bigOrder)
	}
	s := divideScalars(r, u2)
	digest := new(big.Int)
	return VerifyItem{
		Key: newKeyPair(d).public, Digest: convertToBytes(digest.Mul(u1, s).Mod(digest, bigOrder)), Signature: makeSignature(r, s),
	}
}

// fixtureTier has 32 windows of 8 bits. A sum has 32 rows of G, then 32 of Q.
const fixtureTier = 3

// A batchFixture verifies an item among valid and invalid neighbors.
type batchFixture struct {
	t         *testing.T
	engine    engine
	cache     *tableCache
	neighbors []VerifyItem
}

func runWithFixtures(t *testing.T, test func(t *testing.T, f *batchFixture)) {
	runOnEngines(t, func(t *testing.T, e engine) {
		random := newRandom(1)
		key := newKeyPair(generateScalar(random))
		pinTier(e, &key.public.cached, fixtureTier)
		f := &batchFixture{t, e, newPinnedCache(e, fixtureTier), key.signItems(e, random, 200)}
		for i := range f.neighbors {
			f.neighbors[i].Digest[0] ^= byte(i % 2)
		}
		test(t, f)
	})
}

func (f *batchFixture) verifyInBatch(item VerifyItem, batchLength, index int) bool {
	f.t.Helper()
	batch := slices.Clone(f.neighbors[:batchLength])
	batch[index] = item
	f.engine.verifyBatch(f.cache, batch)
	for i := range batch {
		if i != index && batch[i].Valid != (i%2 == 0) {
			f.t.Fatalf("item %d of %d changed the result of item %d", index, batchLength, i)
		}
	}
	return batch[index].Valid
}

// checkItem checks the result for each kind of table and of schedule.
func (f *batchFixture) checkItem(name string, item VerifyItem, expected bool) {
	f.t.Helper()
	if verifyWithStandardLibrary(&item) != expected {
		f.t.Fatalf("%s: crypto/ecdsa disagrees with the expected result %t", name, expected)
	}
	item.Valid = !expected
	for _, tier := range []int{compactTier, fixtureTier} {
		pinTier(getEngines()[0], &item.Key.cached, tier)
		for _, batch := range [][2]int{{1, 0}, {2, 1}, {3, 2}, {9, 8}, {64, 0}, {64, 37}} {
			if f.verifyInBatch(item, batch[0], batch[1]) != expected {
				f.t.Errorf("%s: tier %d, item %d of %d: expected Valid = %t", name, tier, batch[1], batch[0], expected)
			}
		}
	}
}

// isExceptional reports whether a valid item reaches verifyComplete, which it
// detects by giving that function a different key.
func (f *batchFixture) isExceptional(item VerifyItem, tier, batchLength int) bool {
	item.Key = &PublicKey{encoded: f.neighbors[0].Key.encoded, cached: cachedPoint{point: item.Key.cached.point}}
	pinTier(getEngines()[0], &item.Key.cached, tier)
	return !f.verifyInBatch(item, batchLength, 0)
}

func TestEqualAndOppositePointsInValidSignature(t *testing.T) {
	random := newRandom(2)
	u1, u2 := generateScalar(random), generateScalar(random)
	terms := slices.Concat(computeTerms(u1, 8), computeTerms(u2, 8))
	listRows := func(first, end, step int) (rows []int) {
		for row := first; row < end; row += step {
			rows = append(rows, row)
		}
		return rows
	}
	runWithFixtures(t, func(t *testing.T, f *batchFixture) {
		for _, addition := range []struct {
			name        string
			left, right []int // the rows in each operand
			batchLength int
			backendName string // empty if every backend has this addition
		}{
			{"first affine round", []int{5}, []int{37}, 64, ""},
			{"second affine round", []int{5, 37}, []int{21, 53}, 64, ""},
			{"third affine round", listRows(5, 64, 16), listRows(13, 64, 16), 64, ""},
			{"XYZZ addition", listRows(0, 50, 1), []int{50}, 1, "portable"},
			{"mixed addition of packed rows", listRows(5, 45, 8), []int{45}, 1, "amd64-avx2"},
			{"addition of chains", listRows(1, 64, 8), listRows(5, 64, 8), 1, "amd64-avx2"},
			{"addition of lanes", listRows(2, 64, 4), listRows(3, 64, 4), 1, "amd64-avx2"},
			{"mixed addition of packed rows", []int{5}, []int{37}, 1, "avx512-ifma"},
			{"addition of chains", []int{5, 37}, []int{21, 53}, 1, "avx512-ifma"},
			{"addition of lanes", listRows(4, 64, 8), listRows(5, 64, 8), 1, "avx512-ifma"},
		} {
			if addition.backendName != "" && addition.backendName != f.engine.getName() {
				continue
			}
			for _, sign := range []int64{1, -1} {
				// Solve left + sign*right = coefficients[0] + coefficients[1]*d = 0.
				coefficients := [2]*big.Int{new(big.Int), new(big.Int)}
				for _, row := range addition.left {
					coefficients[row/32].Add(coefficients[row/32], terms[row])
				}
				for _, row := range addition.right {
					coefficients[row/32].Add(coefficients[row/32], new(big.Int).Mul(terms[row], big.NewInt(sign)))
				}
				item := constructItem(u1, u2, divideScalars(coefficients[0].Neg(coefficients[0]), coefficients[1]))
				f.checkItem(addition.name, item, true)
				if !f.isExceptional(item, fixtureTier, addition.batchLength) {
					t.Errorf("%s with sign %d is not exceptional", addition.name, sign)
				}
				// Doubling r, s and the digest keeps u1 and u2 but invalidates the item.
				for _, encoded := range [][]byte{item.Signature[:32], item.Signature[32:], item.Digest[:]} {
					value := new(big.Int).SetBytes(encoded)
					value.Add(value, value).Mod(value, bigOrder).FillBytes(encoded)
				}
				f.checkItem(addition.name+" with a wrong r", item, false)
			}
		}
	})
}

func TestRandomSignaturesAreNotExceptional(t *testing.T) {
	runWithFixtures(t, func(t *testing.T, f *batchFixture) {
		for tier := range tierCount - 1 {
			for _, batchLength := range []int{1, 3, 64} {
				if f.isExceptional(newKeyPair(generateScalar(newRandom(7))).signItems(f.engine, newRandom(8), 1)[0], tier, batchLength) {
					t.Errorf("tier %d, batch of %d: a random signature needed complete formulas", tier, batchLength)
				}
			}
		}
	})
}

// No known scalar is exceptional for the compact layout, so the table is altered. With u2 = 1, the first two windows have equal digits.
func TestEqualPointsInCompactTable(t *testing.T) {
	runWithFixtures(t, func(t *testing.T, f *batchFixture) {
		item := constructItem(generateScalar(newRandom(3)), big.NewInt(1), generateScalar(newRandom(4)))
		fillSlice(item.Key.cached.getTable(f.engine).entries, &generatorPoint)
		for _, neighborTier := range []int{fixtureTier, compactTier} {
			pinTier(f.engine, &f.neighbors[0].Key.cached, neighborTier)
			for _, batch := range [][2]int{{1, 0}, {2, 0}, {2, 1}, {9, 8}, {64, 37}, {200, 150}} {
				if !f.verifyInBatch(item, batch[0], batch[1]) {
					t.Errorf("neighbors of tier %d: item %d of %d was rejected", neighborTier, batch[1], batch[0])
				}
			}
		}
	})
}

func TestPointAtInfinityIsRejected(t *testing.T) {
	runWithFixtures(t, func(_ *testing.T, f *batchFixture) {
		random := newRandom(4)
		for range 4 {
			u1, u2 := generateScalar(random), generateScalar(random)
			f.checkItem("u1*G = -u2*Q", constructItem(u1, u2, divideScalars(new(big.Int).Neg(u1), u2)), false)
		}
	})
}

func TestOutOfRangeScalarsAffectOnlyTheirItem(t *testing.T) {
	runWithFixtures(t, func(t *testing.T, f *batchFixture) {
		for _, value := range []words{{}, groupOrder.value, fieldPrime.value, {1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}} {
			for _, offsets := range [][]int{{0}, {32}, {0, 32}} {
				item := f.neighbors[0]
				for _, offset := range offsets {
					encodeWords(item.Signature[offset:], &value)
				}
				f.checkItem(fmt.Sprintf("%x at offsets %v", value, offsets), item, false)
			}
		}
		if f.verifyInBatch(VerifyItem{Signature: f.neighbors[0].Signature, Valid: true}, 9, 4) {
			t.Error("an item without a key is valid")
		}
	})
}

// recoverItem returns an item with the given values for which u1*G + u2*Q has the
// first valid x coordinate from minX. r is computeR(x).
//
//nolint:staticcheck // No other API of the standard library adds points.
func recoverItem(minX, s, digest *big.Int, computeR func(x *big.Int) *big.Int) VerifyItem {
	curve := elliptic.P256()
	for candidate := new(big.Int).Set(minX); ; candidate.Add(candidate, big.NewInt(1)) {
		x, y := elliptic.UnmarshalCompressed(curve, append([]byte{2}, candidate.FillBytes(make([]byte, 32))...))
		if x == nil {
			continue
		}
		r := computeR(x) // Q = (s*R - digest*G) / r
		x1, y1 := curve.ScalarMult(x, y, divideScalars(s, r).Bytes())
		x2, y2 := curve.ScalarBaseMult(divideScalars(new(big.Int).Neg(digest), r).Bytes())
		x, y = curve.Add(x1, y1, x2, y2)
		return VerifyItem{
			Key: requireValue(NewPublicKey(elliptic.Marshal(curve, x, y))), Digest: convertToBytes(digest), Signature: makeSignature(r, s),
		}
	}
}

func TestReductionModuloOrder(t *testing.T) {
	one := big.NewInt(1)
	ordinary := generateScalar(newRandom(5))
	add := func(x, y *big.Int) *big.Int { return new(big.Int).Add(x, y) }
	zero := new(big.Int)
	minusOrder := new(big.Int).Neg(bigOrder)
	gap := convertToBig(primeMinusOrder)
	runWithFixtures(t, func(_ *testing.T, f *batchFixture) {
		for _, c := range []struct {
			name                     string
			minX, rOffset, s, digest *big.Int
			expected                 bool
		}{
			{"x = r + n, smallest", add(bigOrder, one), minusOrder, ordinary, ordinary, true},
			{"x = r + n, near p", add(bigPrime, big.NewInt(-10)), minusOrder, ordinary, ordinary, true},
			{"x = r < p - n", one, zero, ordinary, ordinary, true},
			{"x = r > n", add(bigOrder, one), zero, ordinary, ordinary, false},
			{"x = r + n - p", one, gap, ordinary, ordinary, false},
			{"digest = 0", ordinary, zero, ordinary, zero, true},
			{"digest = n", ordinary, zero, ordinary, bigOrder, true},
			{"digest = 2^256 - 1", ordinary, zero, ordinary, add(new(big.Int).Lsh(one, 256), big.NewInt(-1)), true},
			{"s = 1", ordinary, zero, one, ordinary, true},
			{"s = n - 1", ordinary, zero, add(bigOrder, big.NewInt(-1)), ordinary, true},
			{"s = n + 1", ordinary, zero, add(bigOrder, one), ordinary, false},
		} {
			f.checkItem(c.name, recoverItem(c.minX, c.s, c.digest, func(x *big.Int) *big.Int { return add(x, c.rOffset) }), c.expected)
		}
	})
}

func TestScalarsWithZeroWindows(t *testing.T) {
	runWithFixtures(t, func(_ *testing.T, f *batchFixture) {
		values := append([]words{{}, {1}, {1}, {1}, {1}}, generateBoundaryValues(newRandom(6), bigOrder, 30)...)
		for i := range len(values) - 2 {
			if u1, u2, d := convertToBig(values[i]), convertToBig(values[i+1]), convertToBig(values[i+2]); u2.Sign() != 0 && d.Sign() != 0 {
				item := constructItem(u1, u2, d)
				f.checkItem(fmt.Sprintf("u1 = %x, u2 = %x, d = %x", u1, u2, d), item, verifyWithStandardLibrary(&item))
			}
		}
	})
}

func TestBatchOfOnlyExceptionalSignatures(t *testing.T) {
	runWithFixtures(t, func(t *testing.T, f *batchFixture) {
		u := generateScalar(newRandom(7))
		item := constructItem(u, u, big.NewInt(1))
		pinTier(f.engine, &item.Key.cached, fixtureTier)
		batch := slices.Repeat([]VerifyItem{item}, 61)
		f.engine.verifyBatch(f.cache, batch)
		if index := slices.IndexFunc(batch, func(item VerifyItem) bool { return !item.Valid }); index >= 0 {
			t.Errorf("item %d was rejected", index)
		}
	})
}
