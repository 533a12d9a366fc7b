package p256

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// DefaultTableBudget is the table budget until SetTableBudget is called.
	DefaultTableBudget = 48 << 20

	// compactTier is the 4 KiB table that every key in use has.
	compactTier = 0
	// generatorBaseTier is the smallest table of the generator.
	generatorBaseTier = 1
	tierCount         = len(tiers)

	// decayInterval is the number of verifications after which use counts halve.
	decayInterval = 1 << 22
	// evictionMargin is how many times more useful per byte a new table must be
	// than a table that it evicts. It prevents thrashing.
	evictionMargin = 4
	// maxReviewInterval bounds the uses of a point between two reviews.
	maxReviewInterval = 1 << 15

	// The tables get 1/idleBudgetDivisor of the budget, unless there were minBusyCount verifications between the last two
	// calls of trimTables or since the last.
	minBusyCount      = 1 << 15
	idleBudgetDivisor = 4
	// maxIdleKeyTier is the widest table of a key while that limit applies. A wider one would save under 1% of a core.
	maxIdleKeyTier = 3
	// retentionMargin is how many times below minUseCount a use count must be for trimTables to drop the table.
	// It prevents thrashing.
	retentionMargin = 4
)

// tiers lists the verification tables by size. At minUseCount, the time already
// lost to the previous tier is about the time that the table takes to build.
var tiers = [...]struct {
	tableLayout
	minUseCount int64
}{
	{tableLayout{4, 8}, 0},        // 4 KiB
	{tableLayout{4, 1}, 100},      // 32 KiB
	{tableLayout{6, 1}, 400},      // 86 KiB
	{tableLayout{8, 1}, 2500},     // 256 KiB
	{tableLayout{10, 1}, 15_000},  // 832 KiB
	{tableLayout{13, 1}, 25_000},  // 5 MiB
	{tableLayout{16, 1}, 800_000}, // 32 MiB
}

// computeUtility returns the point additions that useCount uses save, per byte
// added, when the table of tier replaces that of the previous tier.
func computeUtility(tier int, useCount int64) float64 {
	countOperations := func(l tableLayout) int {
		if l.passCount == 1 {
			return l.countDigits()
		}
		return l.countDigits() - l.passCount + 2*(l.passCount-1)*(l.windowBits+1) // XYZZ costs twice as much.
	}
	current, previous := tiers[tier].tableLayout, tiers[tier-1].tableLayout
	savedOperations := countOperations(previous) - countOperations(current)
	return float64(useCount) * float64(savedOperations) / float64(current.countBytes()-previous.countBytes())
}

// A cachedPoint is a public key or the generator, with its current table.
type cachedPoint struct {
	point    entry
	baseTier int
	// baseTable is outside the budget and is used while wideTable is nil.
	baseTable atomic.Pointer[table]
	wideTable atomic.Pointer[table] // written under tableCache.mutex

	_ [64]byte // keeps the counters off the cache line of the table pointers

	useCount   atomic.Int64
	nextReview atomic.Int64 // the useCount at which a wider table is considered

	// Guarded by tableCache.mutex.
	building   bool
	discard    bool  // the point was released while its table was being built
	decayEpoch int64 // the epoch up to which useCount has been halved
}

// A tableCache divides a memory budget among the points that are used most.
// Readers take no lock, and no lock is held while a table is built.
type tableCache struct {
	generator         cachedPoint
	verificationCount atomic.Int64

	mutex        sync.Mutex
	budgetBytes  int
	usedBytes    int            // wide tables, including those being built
	retiredBytes int            // tables that await a garbage collection
	owners       []*cachedPoint // the points that have a wide table
	// lastTrimCount is verificationCount at the last trimTables, and trimEpochs counts the halvings that it has added.
	lastTrimCount, trimEpochs int64
	wasIdle                   bool // in the interval before the last trimTables
	// minUtility was the lowest utility of a table in minUtilityEpoch. Uses only raise it, and a new table resets it to 0.
	minUtility      float64
	minUtilityEpoch int64
}

func newTableCache(budgetBytes int) *tableCache {
	c := &tableCache{budgetBytes: budgetBytes}
	c.generator.point, c.generator.baseTier = generatorPoint, generatorBaseTier
	return c
}

// getTable returns the widest table of p. Callers that race on the first use
// each build the base table, so that none waits for another.
func (p *cachedPoint) getTable(builder engine) *table {
	if t := p.wideTable.Load(); t != nil {
		return t
	}
	t := p.baseTable.Load()
	if t == nil {
		t = p.buildTier(builder, p.baseTier)
		p.baseTable.Store(t)
	}
	return t
}

func (p *cachedPoint) buildTier(builder engine, tier int) *table {
	t := builder.buildTable(&p.point, tiers[tier].tableLayout)
	t.tier = tier
	return t
}

// recordUses counts uses of p and builds a wider table if they justify one.
func (c *tableCache) recordUses(p *cachedPoint, count int, builder engine) {
	if p.useCount.Add(int64(count)) < p.nextReview.Load() {
		return
	}
	if tier, ok := c.reserveTier(p); ok {
		c.installTable(p, p.buildTier(builder, tier))
	}
}

// getGeneratorTable records useCount uses of the generator and returns its widest table.
func (c *tableCache) getGeneratorTable(useCount int, builder engine) *table {
	c.recordUses(&c.generator, useCount, builder)
	return c.generator.getTable(builder)
}

// reserveTier charges the widest table that p justifies to the budget.
func (c *tableCache) reserveTier(p *cachedPoint) (tier int, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	useCount := c.decayUseCount(p)
	if maxTier := c.getMaxTier(p); maxTier < tierCount-1 {
		// Otherwise the next burst would start by building the tables that slow use has justified.
		useCount = min(useCount, tiers[maxTier+1].minUseCount/2)
		p.useCount.Store(useCount)
	}
	p.nextReview.Store(useCount + min(useCount/4+tiers[compactTier+1].minUseCount, maxReviewInterval))
	if p.building {
		return 0, false
	}
	currentTier := p.baseTier
	currentBytes := 0
	if t := p.wideTable.Load(); t != nil {
		currentTier = t.tier
		currentBytes = t.countBytes()
	}
	for tier = c.getMaxTier(p); tier > currentTier; tier-- {
		size := tiers[tier].countBytes()
		if useCount < tiers[tier].minUseCount || size > c.budgetBytes/4 {
			continue
		}
		if c.evictBytes(c.usedBytes-currentBytes+size-c.getLimitBytes(), computeUtility(tier, useCount)/evictionMargin, p) {
			c.usedBytes += size
			p.building, p.discard = true, false
			return tier, true
		}
	}
	return 0, false
}

// installTable publishes a table for which reserveTier has charged.
func (c *tableCache) installTable(p *cachedPoint, t *table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.building, c.minUtility = false, 0
	if previous := p.wideTable.Swap(t); previous != nil {
		c.retireTable(previous)
	} else {
		c.owners = append(c.owners, p)
	}
	if p.discard {
		c.dropTable(p)
	}
}

// retireTable returns a table's bytes to the budget. Only a collection can unmap it, and mapped
// memory triggers none, so one is started when an eighth of the budget waits.
func (c *tableCache) retireTable(t *table) {
	c.usedBytes -= t.countBytes()
	c.retiredBytes += t.countBytes()
	if c.retiredBytes > max(c.budgetBytes/8, 1<<20) {
		c.retiredBytes = 0
		go runtime.GC()
	}
}

func (c *tableCache) getEpoch() int64 { return c.verificationCount.Load()/decayInterval + c.trimEpochs }

// decayUseCount applies the halvings that are due and returns p's use count.
func (c *tableCache) decayUseCount(p *cachedPoint) int64 {
	useCount := p.useCount.Load()
	if epoch := c.getEpoch(); epoch > p.decayEpoch {
		decrease := useCount - useCount>>(epoch-p.decayEpoch)
		p.decayEpoch = epoch
		p.nextReview.Add(-decrease)
		return p.useCount.Add(-decrease)
	}
	return useCount
}

// evictBytes frees at least byteCount bytes, least useful tables first, from
// tables below maxUtility other than exempt's. If it cannot, it frees nothing.
func (c *tableCache) evictBytes(byteCount int, maxUtility float64, exempt *cachedPoint) bool {
	if byteCount <= 0 {
		return true
	}
	if maxUtility <= c.minUtility && c.minUtilityEpoch == c.getEpoch() {
		return false
	}
	c.minUtility, c.minUtilityEpoch = math.MaxFloat64, c.getEpoch()
	type candidate struct {
		owner   *cachedPoint
		utility float64
	}
	var candidates []candidate
	for _, owner := range c.owners {
		utility := computeUtility(owner.wideTable.Load().tier, c.decayUseCount(owner))
		if c.minUtility = min(c.minUtility, utility); utility < maxUtility && owner != exempt {
			candidates = append(candidates, candidate{owner, utility})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.utility, b.utility) })
	for i, last := range candidates {
		byteCount -= last.owner.wideTable.Load().countBytes()
		if byteCount <= 0 {
			for _, evicted := range candidates[:i+1] {
				c.dropTable(evicted.owner)
			}
			return true
		}
	}
	return false
}

// dropTable removes p's wide table. Batches in progress keep it alive.
func (c *tableCache) dropTable(p *cachedPoint) {
	if t := p.wideTable.Swap(nil); t != nil {
		c.retireTable(t)
		c.owners = slices.DeleteFunc(c.owners, func(owner *cachedPoint) bool { return owner == p })
	}
	p.nextReview.Store(0)
}

func (c *tableCache) releasePoint(p *cachedPoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.discard = true
	p.useCount.Store(0)
	c.dropTable(p)
}

func (c *tableCache) setBudget(budgetBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budgetBytes = max(budgetBytes, 0)
	for c.usedBytes > c.budgetBytes && len(c.owners) > 0 {
		c.evictBytes(1, math.Inf(1), nil)
	}
}

func (c *tableCache) isIdle() bool {
	return c.wasIdle && c.verificationCount.Load()-c.lastTrimCount < minBusyCount
}

// getMaxTier returns the widest table of p that the current rate of verifications justifies.
func (c *tableCache) getMaxTier(p *cachedPoint) int {
	if c.isIdle() && p != &c.generator {
		return maxIdleKeyTier
	}
	return tierCount - 1
}

// getLimitBytes returns the part of the budget that the current rate of verifications justifies.
func (c *tableCache) getLimitBytes() int {
	if c.isIdle() {
		return c.budgetBytes / idleBudgetDivisor
	}
	return c.budgetBytes
}

// trimTables drops the tables above getMaxTier, and halves all use counts until the tables that they justify fit getLimitBytes.
// A point whose table is dropped builds a smaller one at its next use.
func (c *tableCache) trimTables() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.verificationCount.Load()
	c.wasIdle = count-c.lastTrimCount < minBusyCount
	c.lastTrimCount = count
	for _, owner := range slices.Clone(c.owners) {
		if owner.wideTable.Load().tier > c.getMaxTier(owner) {
			c.dropTable(owner)
			owner.useCount.Store(min(c.decayUseCount(owner), tiers[maxIdleKeyTier].minUseCount))
		}
	}
	for c.usedBytes > c.getLimitBytes() && len(c.owners) > 0 {
		c.trimEpochs++
		for _, owner := range slices.Clone(c.owners) {
			if c.decayUseCount(owner)*retentionMargin < tiers[owner.wideTable.Load().tier].minUseCount {
				c.dropTable(owner)
			}
		}
	}
}

func (c *tableCache) getUsedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}
