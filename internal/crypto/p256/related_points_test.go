package p256

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// These batches come from a peer that chooses its keys and nonces, so that their points are related.
// They are signed with math/big and crypto/ecdh, and verified by crypto/ecdsa.

// signWithChosenNonce returns a valid item with its hint.
func signWithChosenNonce(key *PublicKey, privateScalar, nonce, digest *big.Int) VerifyItem {
	point := multiplyGenerator(nonce)
	r := new(big.Int).SetBytes(point[1:33])
	numerator := new(big.Int).Mul(r.Mod(r, bigOrder), privateScalar)
	s := divideScalars(numerator.Add(numerator, digest), new(big.Int).Mod(nonce, bigOrder))
	return VerifyItem{Key: key, Digest: convertToBytes(digest), Signature: makeSignature(r, s), Hint: Hint(point[33:])}
}

func requireStandardVerdicts(t *testing.T, items []VerifyItem, invalidCount int) {
	t.Helper()
	expected := slices.Clone(items)
	for index := range expected {
		expected[index].Valid = verifyWithStandardLibrary(&items[index])
	}
	require.Equal(t, len(items)-invalidCount, countValid(expected))
	for _, e := range getEngines() {
		actual := slices.Clone(items)
		e.verifyBatch(getProcessCache(), actual)
		for index := range actual {
			require.Equal(t, expected[index].Valid, actual[index].Valid, "%s, item %d of %d", e.getName(), index, len(items))
		}
	}
}

func TestRelatedKeysAndNoncesGetStandardVerdicts(t *testing.T) {
	random := newRandom(21)
	fillers := newPortableBackend().getFillers()
	getFillerLogarithm := func(index int) *big.Int {
		return divideScalars(convertToBig(fillers.logarithms[index]), convertToBig(groupOrder.r))
	}
	require.Equal(t, fillers.points[1], decodePoint(multiplyGenerator(getFillerLogarithm(1))))
	// The first keys are one point twice, and its negation.
	ordinary := generateScalar(random)
	scalars := []*big.Int{ordinary, ordinary, new(big.Int).Sub(bigOrder, ordinary), big.NewInt(1), getFillerLogarithm(0)}
	var keys []*PublicKey
	for _, scalar := range scalars {
		keys = append(keys, newKeyPair(scalar).public)
	}
	for name, chooseNonce := range map[string]func(index int) *big.Int{
		"random":          func(int) *big.Int { return generateScalar(random) },
		"fillers":         getFillerLogarithm,
		"negated fillers": func(index int) *big.Int { return new(big.Int).Neg(getFillerLogarithm(index)) },
		"small multiples": func(index int) *big.Int { return big.NewInt(int64(index + 1)) },
		"powers of two":   func(index int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(index)) },
		"the private key": func(index int) *big.Int { return scalars[index%len(scalars)] },
	} {
		t.Run(name, func(t *testing.T) {
			random = newRandom(22)
			var items []VerifyItem
			for index := range minAggregateLength + 2*len(keys) {
				items = append(items, signWithChosenNonce(keys[index%len(keys)], scalars[index%len(keys)], chooseNonce(index), generateScalar(random)))
			}
			requireStandardVerdicts(t, items, 0)
			// Without coefficients, each pair of errors would cancel between two keys.
			for index := range 2 {
				shiftResult(&items[2*index], 1)
				shiftResult(&items[2*index+1], -1)
				requireStandardVerdicts(t, items, 2*index+2)
			}
		})
	}
}

func TestExceptionalLaneDecidesNoOtherLaneOfASmallBatch(t *testing.T) {
	random := newRandom(23)
	scalar := generateScalar(random)
	one := big.NewInt(1)
	// In the first item u1*G equals u2*Q, and in the second their sum is the point at infinity.
	for invalidCount, exceptional := range []VerifyItem{
		constructItem(scalar, scalar, one), constructItem(new(big.Int).Sub(bigOrder, scalar), scalar, one),
	} {
		for otherCount := 1; otherCount <= 8; otherCount++ {
			others := signWithKeys(random, 1, otherCount)
			shiftResult(&others[0], 1)
			for index := range otherCount + 1 {
				requireStandardVerdicts(t, slices.Insert(slices.Clone(others), index, exceptional), invalidCount+1)
			}
		}
	}
}

// Every digit of these nonces selects the same entry of its window, for each window width of the vector backends.
func TestNoncesWithEqualDigitsGiveExactSignatures(t *testing.T) {
	random := newRandom(24)
	scalar, digest := generateScalar(random), generateScalar(random)
	key := newKeyPair(scalar)
	var nonces []words
	var expected []Signature
	for _, windowBits := range []uint{4, 7, 8} {
		for digit := int64(1); digit < 1<<windowBits; digit++ {
			nonce := new(big.Int)
			for range 256/windowBits + 1 {
				nonce.Lsh(nonce, windowBits).Add(nonce, big.NewInt(digit))
			}
			nonce.Lsh(nonce, 1).SetBit(nonce, 0, 1).Mod(nonce, new(big.Int).Lsh(big.NewInt(1), 256)).Mod(nonce, bigOrder)
			nonces = append(nonces, convertToWords(nonce))
			expected = append(expected, signWithChosenNonce(nil, scalar, nonce, digest).Signature)
		}
	}
	nonces = append(nonces, nonces[:8]...) // for surplus lanes
	runOnEngines(t, func(t *testing.T, e engine) {
		sign := newNonceSigner(e)
		for _, length := range []int{1, 2, 3, 4, 5, 9, 17} {
			digests := slices.Repeat([][32]byte{convertToBytes(digest)}, length)
			actual := make([]Signature, length)
			for first := 0; first+length <= len(expected); first += length {
				require.True(t, sign(key.private, digests, nonces[first:], actual))
				require.Equal(t, expected[first:][:length], actual, "%d nonces from index %d", length, first)
			}
		}
	})
}
