package p256

import "testing"

// A layoutBuilder returns tables without entries, after calling onBuild.
type layoutBuilder struct {
	engine
	onBuild func()
}

func (b layoutBuilder) buildTable(_ *entry, layout tableLayout) *table {
	if b.onBuild != nil {
		b.onBuild()
	}
	return &table{tableLayout: layout}
}

func usePoint(cache *tableCache, p *cachedPoint, count int, builder layoutBuilder) (tier int) {
	cache.verificationCount.Add(int64(count))
	cache.recordUses(p, count, builder)
	return p.getTable(builder).tier
}

func TestTableGrowsWithUse(t *testing.T) {
	cache := newTableCache(4 * tiers[tierCount-1].countBytes())
	p := &cachedPoint{}
	if tier := usePoint(cache, p, 1, layoutBuilder{}); tier != compactTier || cache.getUsedBytes() != 0 {
		t.Fatalf("first use: tier %d with %d bytes, expected the compact tier", tier, cache.getUsedBytes())
	}
	for expected := 1; expected < tierCount; expected++ {
		tier := usePoint(cache, p, int(tiers[expected].minUseCount), layoutBuilder{})
		if tier != expected || cache.getUsedBytes() != tiers[expected].countBytes() {
			t.Fatalf("tier %d with %d bytes, expected tier %d", tier, cache.getUsedBytes(), expected)
		}
	}
	cache.releasePoint(p)
	if cache.getUsedBytes() != 0 || usePoint(cache, p, 1, layoutBuilder{}) != compactTier {
		t.Errorf("%d bytes in use after release, expected 0 and the compact tier", cache.getUsedBytes())
	}
}

func TestBudgetFollowsChangingLoadWithoutThrashing(t *testing.T) {
	const budget = 4 << 20
	cache := newTableCache(budget)
	points := make([]cachedPoint, 600)
	buildCount := 0
	builder := layoutBuilder{onBuild: func() { buildCount++ }}
	for i := range 1000 * len(points) {
		usePoint(cache, &points[i%len(points)], 16, builder)
		if cache.getUsedBytes() > budget {
			t.Fatalf("%d bytes in use, budget is %d", cache.getUsedBytes(), budget)
		}
	}
	if buildCount > 3*len(points) {
		t.Errorf("%d builds for %d equally used keys", buildCount, len(points))
	}
	hot := &cachedPoint{}
	for range 200_000 {
		usePoint(cache, hot, 256, builder)
	}
	if actual := hot.getTable(builder).windowBits; actual != 10 {
		t.Errorf("the only key in use has %d-bit windows, expected 10", actual)
	}
	cache.setBudget(1 << 20)
	if cache.getUsedBytes() > 1<<20 || hot.wideTable.Load() == nil {
		t.Errorf("%d bytes in use with a budget of 1 MiB, or the most used table was evicted", cache.getUsedBytes())
	}
}

func TestUseAndReleaseDuringBuild(t *testing.T) {
	cache := newTableCache(DefaultTableBudget)
	p := &cachedPoint{}
	cache.recordUses(p, 5000, layoutBuilder{onBuild: func() {
		if tier := usePoint(cache, p, 5000, layoutBuilder{}); tier != compactTier {
			t.Errorf("tier during the build = %d, expected the compact tier", tier)
		}
		cache.releasePoint(p)
	}})
	if cache.getUsedBytes() != 0 || p.wideTable.Load() != nil {
		t.Errorf("%d bytes in use after release, expected 0", cache.getUsedBytes())
	}
}

func TestTablesShrinkAfterABurstWithoutThrashing(t *testing.T) {
	cache := newTableCache(DefaultTableBudget)
	points := make([]cachedPoint, 600)
	buildCount := 0
	builder := layoutBuilder{onBuild: func() { buildCount++ }}
	useAll := func(scale int) {
		for i := range points {
			usePoint(cache, &points[i], 1+scale/(i+1), builder)
		}
		cache.trimTables()
	}
	for range 10 {
		useAll(100_000)
	}
	if cache.getUsedBytes() < DefaultTableBudget*3/4 {
		t.Fatalf("%d bytes in use during a burst, expected most of the budget", cache.getUsedBytes())
	}
	buildCount = 0
	for range 200 {
		if useAll(1000); cache.getUsedBytes() > DefaultTableBudget/idleBudgetDivisor {
			t.Fatalf("%d bytes in use at a low rate, expected at most the idle share of the budget", cache.getUsedBytes())
		}
	}
	if tier := points[0].getTable(builder).tier; tier > maxIdleKeyTier {
		t.Errorf("tier of the most used key at a low rate = %d, expected at most %d", tier, maxIdleKeyTier)
	}
	if buildCount > 2*len(points) || points[0].wideTable.Load() == nil {
		t.Errorf("%d builds for %d keys at a steady rate, or the most used key has no table", buildCount, len(points))
	}
}
