package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"
)

var timingSampleCount = flag.Int("timing-samples", 0, "measurements per case in TestSigningTime; 0 skips it")

type nonceSigner func(key *PrivateKey, digests [][32]byte, nonces []words, signatures []Signature) bool

func (b *backend[E]) newNonceSigner() nonceSigner {
	w := b.acquireWorkspace()
	return func(key *PrivateKey, digests [][32]byte, nonces []words, signatures []Signature) bool {
		w.reset()
		return w.signWithNonces(key, digests, nonces[:b.countElements(len(digests))*b.laneCount], signatures, nil)
	}
}

func newNonceSigner(e engine) nonceSigner {
	return e.(interface{ newNonceSigner() nonceSigner }).newNonceSigner()
}

func TestSignMatchesRFC6979Vector(t *testing.T) {
	d, _ := new(big.Int).SetString("C9AFA9D845BA75166B5C215767B1D6934E50C3DB36E89B127B8A622B120F6721", 16)
	k, _ := new(big.Int).SetString("A6E3C57DD01ABE90086538398355DD4C3B17AA873382B0F24D6129493D8AAD60", 16)
	const expected = "EFD48B2AACB6A8FD1140DD9CD45E81D69D2C877B56AAF991C34D0EA84EAF3716" +
		"F7CB1C942D657C41D436C7A1B6E29F65F3E900DBB9AFF4064DC4AB2F843ACDA8"
	runOnEngines(t, func(t *testing.T, e engine) {
		signatures := make([]Signature, 1)
		newNonceSigner(e)(newKeyPair(d).private, [][32]byte{sha256.Sum256([]byte("sample"))},
			slices.Repeat([]words{convertToWords(k)}, 8), signatures)
		if actual := fmt.Sprintf("%X", signatures[0]); actual != expected {
			t.Errorf("signature = %s, expected %s", actual, expected)
		}
	})
}

func TestSignWithBoundaryValues(t *testing.T) {
	runOnEngines(t, func(t *testing.T, e engine) {
		random := newRandom(1)
		sign := newNonceSigner(e)
		signedCount := 0
		scalars := slices.DeleteFunc(generateBoundaryValues(random, bigOrder, 1000), func(k words) bool { return isZero(&k) })
		for nonces := range slices.Chunk(scalars[:800], 8) {
			key := newKeyPair(convertToBig(scalars[random.IntN(len(scalars))]))
			digests := make([][32]byte, 8)
			signatures := make([]Signature, 8)
			for i, digest := range generateBoundaryValues(random, new(big.Int).Lsh(big.NewInt(1), 256), 8) {
				encodeWords(digests[i][:], &digest)
			}
			if !sign(key.private, digests, nonces, signatures) {
				continue
			}
			for i := range signatures {
				signedCount++
				if !verifyWithStandardLibrary(&VerifyItem{Key: key.public, Digest: digests[i], Signature: signatures[i]}) {
					t.Fatalf("nonce %x, digest %x: invalid signature", nonces[i], digests[i])
				}
			}
		}
		if signedCount < 700 {
			t.Errorf("signed with %d of 800 nonces, expected at least 700", signedCount)
		}
		for _, nonce := range []words{{}, groupOrder.value, fieldPrime.value} {
			signatures := make([]Signature, 8)
			if sign(newKeyPair(big.NewInt(5)).private, make([][32]byte, 8), append(scalars[:7:7], nonce), signatures) ||
				signatures[0] != (Signature{}) {
				t.Errorf("signed with the out-of-range nonce %x", nonce)
			}
		}
	})
}

func TestNoncesDependOnKeyDigestAndEntropy(t *testing.T) {
	seen := map[words]bool{}
	for inputs := range byte(16) {
		nonces := make([]words, 8)
		newKeyPair(big.NewInt(1+int64(inputs&1))).private.deriveNonces(nonces, &[32]byte{31: inputs & 2},
			[][32]byte{{0: inputs & 4}, {31: inputs & 8}})
		for _, nonce := range nonces {
			seen[nonce] = true
		}
	}
	if len(seen) != 16*8 {
		t.Errorf("%d distinct nonces, expected %d", len(seen), 16*8)
	}
}

func TestRepeatedDigestGetsFreshNonces(t *testing.T) {
	key := newKeyPair(generateScalar(newRandom(2)))
	seen := map[[32]byte]bool{}
	signatureCount := 0
	for _, count := range []int{0, 1, 1, 600, 600} {
		signatures := make([]Signature, count)
		items := make([]VerifyItem, count)
		key.private.SignBatch(make([][32]byte, count), signatures)
		for i, signature := range signatures {
			seen[[32]byte(signature[:32])] = true
			items[i] = VerifyItem{Key: key.public, Signature: signature}
		}
		VerifyBatch(items)
		if slices.ContainsFunc(items, func(item VerifyItem) bool { return !item.Valid }) {
			t.Errorf("batch of %d has an invalid signature", count)
		}
		signatureCount += count
	}
	if len(seen) != signatureCount {
		t.Errorf("%d distinct values of r, expected %d", len(seen), signatureCount)
	}
}

func TestSigningUsesNoIndexedLookup(t *testing.T) {
	b := newPortableBackend()
	random := newRandom(3)
	b.getSigningTable(false)
	b.gather = func(_, _ []words, _ []reference) { t.Fatal("signing called gather") }
	for _, count := range []int{1, 300} {
		newKeyPair(generateScalar(random)).signItems(b, random, count)
	}
}

func TestPrivateKeyValidationAndFormatting(t *testing.T) {
	for _, key := range []*ecdsa.PrivateKey{nil, requireValue(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))} {
		if _, err := NewPrivateKey(key); err == nil {
			t.Error("NewPrivateKey accepted a key that is not on P-256")
		}
	}
	if actual := fmt.Sprintf("%#v", newKeyPair(big.NewInt(5)).private); actual != "p256.PrivateKey(redacted)" {
		t.Errorf("formatted key = %s", actual)
	}
}

// measureLeakage returns the largest Welch t statistic between the run times of
// two randomly interleaved input classes, over several outlier cutoffs. This is
// the method of Reparaz, Balasch and Verbauwhede's dudect.
func measureLeakage(sampleCount int, prepare func(class int), run func()) float64 {
	random := newRandom(4)
	classes := make([]int, sampleCount)
	durations := make([]float64, sampleCount)
	for i := range durations {
		classes[i] = random.IntN(2)
		prepare(classes[i])
		start := time.Now()
		run()
		durations[i] = float64(time.Since(start))
	}
	sorted := slices.Sorted(slices.Values(durations))
	largest := 0.0
	for _, percentile := range []int{10, 50, 90, 99} {
		var count, mean, squaredDeviation [2]float64
		for i, duration := range durations {
			if class := classes[i]; duration <= sorted[sampleCount*percentile/100] {
				deviation := duration - mean[class]
				count[class]++
				mean[class] += deviation / count[class]
				squaredDeviation[class] += deviation * (duration - mean[class])
			}
		}
		if min(count[0], count[1]) < 2 { // One class is entirely slower than the cutoff.
			return math.Inf(1)
		}
		standardError := math.Sqrt(squaredDeviation[0]/(count[0]*(count[0]-1)) + squaredDeviation[1]/(count[1]*(count[1]-1)))
		largest = max(largest, math.Abs(mean[0]-mean[1])/standardError)
	}
	return largest
}

// TestSigningTime compares a fixed low-weight key and nonces with random ones.
func TestSigningTime(t *testing.T) {
	if *timingSampleCount == 0 {
		t.Skip("set -timing-samples to run")
	}
	const threshold = 4.5
	runOnEngines(t, func(t *testing.T, e engine) {
		for _, batchLength := range []int{2, 8, 32} {
			random := newRandom(5)
			sign := newNonceSigner(e)
			key := &PrivateKey{}
			digests := generateDigests(random, batchLength)
			secrets := make([]words, max(8, batchLength)+1)
			signatures := make([]Signature, batchLength)
			prepare := func(class int) {
				mask := -uint64(class)
				for i := range secrets {
					secrets[i] = words{random.Uint64()&mask ^ 1, random.Uint64() & mask, random.Uint64() & mask, random.Uint64() & mask}
				}
				key.scalar = secrets[len(secrets)-1]
			}
			run := func() {
				if !sign(key, digests, secrets, signatures) {
					t.Fatal("signing failed")
				}
			}
			statistic := measureLeakage(*timingSampleCount, prepare, run)
			// The control adds one variable-time inversion, which must be detected.
			control := measureLeakage(*timingSampleCount/4, prepare, func() {
				run()
				new(big.Int).ModInverse(convertToBig(secrets[0]), bigOrder)
			})
			t.Logf("batch of %d: |t| = %.2f, control |t| = %.2f", batchLength, statistic, control)
			if statistic > threshold || control < threshold {
				t.Errorf("batch of %d: expected |t| < %v < control |t|", batchLength, threshold)
			}
		}
	})
}

func hasNonZeroValue[T comparable](values []T) bool {
	return slices.ContainsFunc(values, func(value T) bool { return value != *new(T) })
}

func checkScratchIsErased[E comparable](t *testing.T, b *backend[E]) {
	key := newKeyPair(generateScalar(newRandom(1)))
	b.getSigningTable(false)
	b.getSigningTable(true)
	for range 2 {
		b.acquireWorkspace() // Discards the workspaces that hold the table's public values.
	}
	for _, count := range []int{2, 64, maxChunkLength + 1, 9} {
		key.signItems(b, newRandom(2), count)
		w := b.acquireWorkspace()
		if hasNonZeroValue(w.elements.buffer) || hasNonZeroValue(w.values.buffer) || hasNonZeroValue(w.references.buffer) ||
			hasNonZeroValue(w.recodeInputs) {
			t.Errorf("scratch memory is not zero after a batch of %d", count)
		}
		w.release()
	}
}

func TestPortableSigningErasesScratch(t *testing.T) { checkScratchIsErased(t, newPortableBackend()) }

func TestArenaErasesReplacedBuffers(t *testing.T) {
	var a arena[int]
	first, second := fillSlice(a.allocate(4), new(1)), fillSlice(a.allocate(100), new(1))
	a.releaseTo(0)
	a.erase()
	if hasNonZeroValue(first) || hasNonZeroValue(second) {
		t.Errorf("allocations after erase = %v and %v", first, second)
	}
}
