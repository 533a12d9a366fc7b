package p256

import (
	"fmt"
	"testing"
)

func reportPerItem(b *testing.B, itemCount int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*itemCount), "ns/item")
}

// benchmarkVerify verifies signatures of eight keys with pinned tables.
func benchmarkVerify(b *testing.B, e engine, generatorTier, keyTier, batchLength int) {
	random, fastest := newRandom(1), getEngines()[0]
	cache := newPinnedCache(fastest, generatorTier)
	var items []VerifyItem
	for range 8 {
		key := newKeyPair(generateScalar(random))
		pinTier(fastest, &key.public.cached, keyTier)
		items = append(items, key.signItems(fastest, random, 8192)...)
	}
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	for i := 0; b.Loop(); i++ {
		batch := items[i%(len(items)/batchLength)*batchLength:][:batchLength]
		for j := range batch {
			batch[j].Hint = Hint{}
		}
		if e.verifyBatch(cache, batch); !batch[0].Valid {
			b.Fatal("valid signature was rejected")
		}
	}
	reportPerItem(b, batchLength)
}

func runOnBatchLengths(b *testing.B, benchmark func(b *testing.B, e engine, batchLength int)) {
	for _, e := range getEngines() {
		for _, batchLength := range []int{1, 2, 8, 64, 512} {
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
		for _, batchLength := range []int{minAggregateLength, 512, 1024, 2048, maxAggregateLength} {
			b.Run(fmt.Sprintf("%s/batch=%d", e.getName(), batchLength), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					if e.verifyBatch(cache, items[i%(len(items)/batchLength)*batchLength:][:batchLength]) {
						b.Fatal("the aggregate equation failed for valid signatures")
					}
				}
				reportPerItem(b, batchLength)
			})
		}
	}
}

func BenchmarkSign(b *testing.B) {
	runOnBatchLengths(b, func(b *testing.B, e engine, batchLength int) {
		random := newRandom(1)
		key, digests, signatures := newKeyPair(generateScalar(random)), generateDigests(random, batchLength), make([]Signature, batchLength)
		for b.Loop() {
			e.signBatch(key.private, digests, signatures, nil)
		}
		reportPerItem(b, batchLength)
	})
}

func BenchmarkTiers(b *testing.B) {
	for keyTier := range tiers {
		for generatorTier := max(keyTier, 4); generatorTier < tierCount; generatorTier++ {
			b.Run(fmt.Sprintf("key=%dKiB/generator=%dKiB", tiers[keyTier].countBytes()>>10, tiers[generatorTier].countBytes()>>10), func(b *testing.B) {
				benchmarkVerify(b, getEngines()[0], generatorTier, keyTier, 256)
			})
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
	for b.Loop() {
		fieldPrime.divide(&x, &generatorPoint[1], &x)
	}
}
