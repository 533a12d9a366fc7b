package p256

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"pathseal.example/pathseal/internal/base/clock"
)

// measurePerItem reports thread CPU time, which excludes waiting for a busy core.
func measurePerItem(b *testing.B, itemCount int, run func(iteration int)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	run(0)
	start := clock.ReadThreadCPUTime()
	for i := 0; b.Loop(); i++ {
		run(i)
	}
	b.ReportMetric(float64(clock.ReadThreadCPUTime()-start)/float64(b.N*itemCount), "cpu-ns/item")
}

// benchmarkVerify verifies signatures of eight keys with pinned tables.
func benchmarkVerify(b *testing.B, e engine, generatorTier, keyTier, batchLength int) {
	random := newRandom(1)
	fastest := getEngines()[0]
	cache := newPinnedCache(fastest, generatorTier)
	var items []VerifyItem
	for range 8 {
		key := newKeyPair(generateScalar(random))
		pinTier(fastest, &key.public.cached, keyTier)
		items = append(items, key.signItems(fastest, random, 8192)...)
	}
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	measurePerItem(b, batchLength, func(i int) {
		batch := items[i%(len(items)/batchLength)*batchLength:][:batchLength]
		for j := range batch {
			batch[j].Hint = Hint{}
		}
		e.verifyBatch(cache, batch)
		if !batch[0].Valid {
			b.Fatal("valid signature was rejected")
		}
	})
}

func runOnBatchLengths(b *testing.B, benchmark func(b *testing.B, e engine, batchLength int)) {
	for _, e := range getEngines() {
		for _, batchLength := range []int{1, 2, 4, 6, 64, 512} {
			b.Run(fmt.Sprintf("%s/batch=%d", e.getName(), batchLength), func(b *testing.B) { benchmark(b, e, batchLength) })
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	runOnBatchLengths(b, func(b *testing.B, e engine, batchLength int) { benchmarkVerify(b, e, 5, 4, batchLength) })
}

func BenchmarkVerifyHinted(b *testing.B) {
	items := signWithKeys(newRandom(1), 6, 8*maxAggregateLength)
	for _, e := range getEngines() {
		cache := newTableCache(DefaultTableBudget)
		for _, batchLength := range []int{256, 512, 1024, 2048, maxAggregateLength} {
			b.Run(fmt.Sprintf("%s/batch=%d", e.getName(), batchLength), func(b *testing.B) {
				for range 200 { // The tables grow as at the start of a storm.
					getEngines()[0].verifyBatch(cache, items[:512])
				}
				measurePerItem(b, batchLength, func(i int) {
					if e.verifyBatch(cache, items[i%(len(items)/batchLength)*batchLength:][:batchLength]) {
						b.Fatal("the aggregate equation failed for valid signatures")
					}
				})
			})
		}
	}
}

func BenchmarkSign(b *testing.B) {
	runOnBatchLengths(b, func(b *testing.B, e engine, batchLength int) {
		random := newRandom(1)
		key := newKeyPair(generateScalar(random))
		digests := generateDigests(random, batchLength)
		signatures := make([]Signature, batchLength)
		measurePerItem(b, batchLength, func(int) {
			e.signBatch(key.private, digests, signatures, nil)
		})
	})
}

func BenchmarkTiers(b *testing.B) {
	for keyTier := range tiers {
		for generatorTier := max(keyTier, 4); generatorTier < tierCount; generatorTier++ {
			name := fmt.Sprintf("key=%dKiB/generator=%dKiB", tiers[keyTier].countBytes()>>10, tiers[generatorTier].countBytes()>>10)
			b.Run(name, func(b *testing.B) {
				benchmarkVerify(b, getEngines()[0], generatorTier, keyTier, 256)
			})
		}
	}
}

// BenchmarkRareKey verifies one signature at a time under keys that have one of the small tables.
func BenchmarkRareKey(b *testing.B) {
	for _, e := range getEngines() {
		for keyTier := range 3 {
			for _, batchLength := range []int{1, 4} {
				name := fmt.Sprintf("%s/key=%dKiB/batch=%d", e.getName(), tiers[keyTier].countBytes()>>10, batchLength)
				b.Run(name, func(b *testing.B) { benchmarkVerify(b, e, 5, keyTier, batchLength) })
			}
		}
	}
}

func BenchmarkBuildTable(b *testing.B) {
	for _, tier := range tiers {
		b.Run(fmt.Sprintf("%dKiB", tier.countBytes()>>10), func(b *testing.B) {
			for b.Loop() {
				getEngines()[0].buildTable(&generatorPoint, tier.tableLayout)
			}
		})
	}
}

func BenchmarkDivide(b *testing.B) {
	x := generatorPoint[0]
	measurePerItem(b, 1, func(int) { fieldPrime.divide(&x, &generatorPoint[1], &x) })
}

// BenchmarkVerifyNewKeys is a router's share of a federation-wide emergency: batches under thousands of keys that it has not used,
// at a rate that leaves the tables a quarter of their budget.
func BenchmarkVerifyNewKeys(b *testing.B) {
	const keyCount, batchLength, batchCount = 3600, 256, 120
	random, engine := newRandom(1), getEngines()[0]
	var signed []VerifyItem
	for range keyCount {
		signed = append(signed, newKeyPair(generateScalar(random)).signItems(engine, random, 1)...)
	}
	zipf := rand.NewZipf(random, 1.1, 20, keyCount-1)
	items := make([]VerifyItem, batchLength)
	b.ReportAllocs()
	measurePerItem(b, 4*batchCount*batchLength, func(int) {
		cache := newTableCache(DefaultTableBudget)
		for _, item := range signed {
			item.Key.cached = cachedPoint{point: item.Key.cached.point}
		}
		for batch := range 4 * batchCount {
			if batch%batchCount == 0 {
				cache.trimTables()
			}
			for i := range items {
				items[i] = signed[zipf.Uint64()]
				items[i].Hint = Hint{}
			}
			engine.verifyBatch(cache, items)
		}
	})
}
