package p256

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	differentialCount = flag.Int64("signatures", 12_000, "signatures per method in TestAgreesWithStandardLibrary")
	differentialSeed  = flag.Uint64("seed", 1, "seed of TestAgreesWithStandardLibrary")
)

func corruptItem(random *rand.Rand, item *VerifyItem, otherKey *PublicKey) {
	switch random.IntN(8) {
	case 0:
		item.Digest[random.IntN(32)] ^= 1 << random.IntN(8)
	case 1, 2:
		item.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
	case 3:
		item.Key = otherKey
	case 4:
		encodeWords(item.Signature[32*random.IntN(2):], &generateBoundaryValues(random, bigPrime, 1)[0])
	case 5:
		negateS(item)
	case 6:
		negateS(item)
		negateHint(item)
	case 7:
		item.Hint[random.IntN(32)] ^= 1 << random.IntN(8)
	}
}

// A differentialRun compares every backend with crypto/ecdsa on the same batches.
type differentialRun struct {
	t        *testing.T
	cache    *tableCache
	keys     []keyPair
	hasHints bool
	// provenCount counts the signatures of hinted batches that did not fall back.
	checkedCount, validCount, provenCount, fallbackBatchCount atomic.Int64
}

// generateBatch returns valid items and a corrupted copy. A hinted batch has few
// corrupted items, because the equation must notice each one by itself.
func (d *differentialRun) generateBatch(random *rand.Rand) (signed, items []VerifyItem) {
	length := 1 + random.IntN(1<<random.IntN(11))
	keyCount := len(d.keys)
	corruptedCount := length/2 + random.IntN(2)
	if d.hasHints {
		keyCount = min(keyCount, 1<<random.IntN(11))
		length = minAggregateLength + keyCount + 2 + random.IntN(1<<random.IntN(14))
		corruptedCount = random.IntN(3)
	}
	zipf := rand.NewZipf(random, 1.1, 1, uint64(keyCount-1))
	engines := getEngines()
	for len(signed) < length {
		count := min(length-len(signed), 1+random.IntN(1<<random.IntN(10)))
		signed = append(signed, d.keys[zipf.Uint64()].signItems(engines[random.IntN(len(engines))], random, count)...)
	}
	random.Shuffle(len(signed), func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })
	items = slices.Clone(signed)
	for range corruptedCount {
		i := random.IntN(len(items))
		items[i] = signed[i]
		corruptItem(random, &items[i], d.keys[zipf.Uint64()].public)
	}
	for i := 0; !d.hasHints && i < len(items); i++ {
		items[i].Hint = Hint{}
	}
	return signed, items
}

func (d *differentialRun) checkBatch(signed, items []VerifyItem) {
	expected := slices.Clone(items)
	for i := range expected {
		item := &expected[i]
		item.Hint = signed[i].Hint
		isIntact := *item == signed[i]
		item.Valid = verifyWithStandardLibrary(item)
		if !item.Valid {
			item.Hint = (Hint{})
			if isIntact {
				d.t.Errorf("signBatch produced the invalid signature %x", item.Signature)
			}
			continue
		}
		d.validCount.Add(1)
		if item.Signature != signed[i].Signature {
			negateHint(item)
		}
	}
	aggregateFailed := false
	for _, e := range getEngines() {
		actual := slices.Clone(items)
		aggregateFailed = e.verifyBatch(d.cache, actual) || aggregateFailed
		for i, item := range expected {
			if actual[i] != item {
				d.t.Errorf("%s: key %x, digest %x, signature %x: expected Valid = %t and hint %x",
					e.getName(), item.Key.cached.point, item.Digest, item.Signature, item.Valid, item.Hint)
			}
		}
	}
	d.checkedCount.Add(int64(len(items)))
	if aggregateFailed {
		d.fallbackBatchCount.Add(1)
	} else if d.hasHints {
		d.provenCount.Add(int64(len(items)))
	}
}

// TestAgreesWithStandardLibrary signs, corrupts and verifies on several
// goroutines while tables are built, evicted and released.
func TestAgreesWithStandardLibrary(t *testing.T) {
	for name, hasHints := range map[string]bool{"single": false, "hinted": true} {
		t.Run(name, func(t *testing.T) {
			d := &differentialRun{t: t, cache: newTableCache(24 << 20), hasHints: hasHints}
			random := newRandom(*differentialSeed)
			for range 600 {
				d.keys = append(d.keys, newKeyPair(generateScalar(random)))
			}
			var workers sync.WaitGroup
			for range min(max(runtime.GOMAXPROCS(0), 2), 8) {
				random := newRandom(random.Uint64())
				workers.Go(func() {
					for d.checkedCount.Load() < *differentialCount && !t.Failed() {
						d.checkBatch(d.generateBatch(random))
						d.cache.releasePoint(&d.keys[random.IntN(len(d.keys))].public.cached)
						if random.IntN(2000) == 0 {
							d.cache.setBudget(1 << (20 + random.IntN(9)))
						}
					}
				})
			}
			workers.Wait()
			t.Logf("%d signatures checked, %d valid, %d in batches whose equation held; %d batches fell back",
				d.checkedCount.Load(), d.validCount.Load(), d.provenCount.Load(), d.fallbackBatchCount.Load())
		})
	}
}
