package p256

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"unsafe"
)

// maxChunkLength bounds the signatures that are processed together, and with it
// the scratch memory and the work that an exceptional signature can waste.
const maxChunkLength = 512

// useSampleInterval is the sampling interval for the use count of a key with a
// wide table. Counting every use would make cores contend for the counter.
const useSampleInterval = 16

// primeMinusOrder is p - n. For a smaller r, x(R) may be r + n as well as r.
var primeMinusOrder = words{0x0c46353d039cdaae, 0x4319055358e8617b}

// A verifyJob is a signature with r and s in range. It keeps its table alive.
type verifyJob struct {
	item  *VerifyItem
	table *table
	// termCount is the number of points that u2*Q contributes to the sum.
	termCount int
}

// computeChunkLength divides count signatures into chunks of equal length.
func (b *backend[E]) computeChunkLength(count, maxLength int) int {
	chunkCount := max(1, (count+maxLength-1)/maxLength)
	return b.countElements(max(1, (count+chunkCount-1)/chunkCount)) * b.laneCount
}

func (b *backend[E]) verifyBatch(cache *tableCache, items []VerifyItem) (aggregateFailed bool) {
	w := b.acquireWorkspace()
	defer w.release()
	cache.verificationCount.Add(int64(len(items)))
	w.classifyItems(items)
	for chunk := range slices.Chunk(w.hintedItems, b.computeChunkLength(len(w.hintedItems), maxAggregateLength)) {
		if len(chunk) < minAggregateLength {
			w.singleItems = append(w.singleItems, chunk...)
		} else if !w.verifyHinted(cache, chunk) {
			aggregateFailed = true
		}
	}
	for chunk := range slices.Chunk(w.singleItems, b.computeChunkLength(len(w.singleItems), maxChunkLength)) {
		jobs := w.collectJobs(cache, chunk)
		generator := cache.getGeneratorTable(len(jobs), w.backend)
		for len(jobs) > 0 && !w.verifyJobs(jobs, generator) {
			jobs = w.removeExceptionalJobs(jobs)
		}
		runtime.KeepAlive(generator)
		clear(w.jobs)
	}
	clear(w.hintedItems)
	clear(w.singleItems)
	return aggregateFailed
}

// classifyItems decides the items that need no batch arithmetic, and divides the
// others between w.hintedItems and w.singleItems.
func (w *workspace[E]) classifyItems(items []VerifyItem) {
	w.hintedItems, w.singleItems = w.hintedItems[:0], w.singleItems[:0]
	for i := range items {
		item := &items[i]
		item.Valid = false
		var r, s, y words
		decodeWords(&r, item.Signature[:32])
		decodeWords(&s, item.Signature[32:])
		decodeWords(&y, item.Hint[:])
		switch {
		case item.Key == nil || !isValidScalar(&r) || !isValidScalar(&s):
			item.Hint = Hint{}
		case isLess(&r, &primeMinusOrder):
			item.verifyComplete()
		case isZero(&y) || !isLess(&y, &fieldPrime.value):
			w.singleItems = append(w.singleItems, item)
		default:
			w.hintedItems = append(w.hintedItems, item)
		}
	}
}

// collectJobs records the use of each item's key and returns the jobs of items.
func (w *workspace[E]) collectJobs(cache *tableCache, items []*VerifyItem) []verifyJob {
	w.prefetchTableHeaders(items)
	sampleOffset := rand.IntN(useSampleInterval)
	for i, item := range items {
		point := &item.Key.cached
		if point.wideTable.Load() == nil {
			cache.recordUses(point, 1, w.backend)
		} else if i%useSampleInterval == sampleOffset {
			cache.recordUses(point, useSampleInterval, w.backend)
		}
	}
	w.buildFirstTables(items)
	for _, item := range items {
		w.addJob(item)
	}
	return w.sortJobs()
}

// buildFirstTables builds the base tables of the keys that have no table, if there are several.
func (w *workspace[E]) buildFirstTables(items []*VerifyItem) {
	const maxPointCount = 16
	var owners []*cachedPoint
	for _, item := range items {
		if p := &item.Key.cached; p.wideTable.Load() == nil && p.baseTable.Load() == nil && !slices.Contains(owners, p) {
			owners = append(owners, p)
		}
	}
	for chunk := range slices.Chunk(owners, maxPointCount) {
		if len(chunk) == 1 {
			return // The one-lane backend of cachedPoint.getTable is faster.
		}
		var points [maxPointCount]entry
		for i, owner := range chunk {
			points[i] = owner.point
		}
		for i, built := range w.buildTables(points[:len(chunk)], tiers[compactTier].tableLayout) {
			chunk[i].baseTable.Store(built)
		}
	}
}

func (w *workspace[E]) addJob(item *VerifyItem) {
	t := item.Key.cached.getTable(w.backend)
	w.jobsByTier[t.tier] = append(w.jobsByTier[t.tier], verifyJob{item: item, table: t})
}

// sortJobs consumes the added jobs and returns them in order of decreasing termCount.
func (w *workspace[E]) sortJobs() []verifyJob {
	w.jobs = w.jobs[:0]
	for tier := compactTier + 1; tier < tierCount; tier++ {
		w.moveJobs(tier, tiers[tier].countDigits())
	}
	w.moveJobs(compactTier, 1)
	return w.jobs
}

// prefetchTableHeaders overlaps the cache misses on the keys and their table
// headers, which the previous batch has evicted.
func (w *workspace[E]) prefetchTableHeaders(items []*VerifyItem) {
	defer w.references.releaseTo(w.references.used)
	addresses := w.references.allocate(len(items))
	for i, item := range items {
		addresses[i] = uintptr(unsafe.Pointer(item.Key.cached.wideTable.Load()))
	}
	prefetchEntries(addresses)
}

func (w *workspace[E]) moveJobs(tier, termCount int) {
	for _, job := range w.jobsByTier[tier] {
		w.jobs = append(w.jobs, verifyJob{job.item, job.table, termCount})
	}
	clear(w.jobsByTier[tier])
	w.jobsByTier[tier] = w.jobsByTier[tier][:0]
}

// removeExceptionalJobs decides the jobs in exceptionalLanes with complete
// formulas and returns the others.
func (w *workspace[E]) removeExceptionalJobs(jobs []verifyJob) []verifyJob {
	for _, lane := range w.exceptionalLanes {
		if job := getLaneJob(jobs, lane); job.item != nil {
			job.item.verifyComplete()
			job.item = nil
		}
	}
	return slices.DeleteFunc(jobs, func(job verifyJob) bool { return job.item == nil })
}

// getLaneJob returns the job of a lane. Surplus lanes repeat the last job.
func getLaneJob(jobs []verifyJob, lane int) *verifyJob {
	return &jobs[min(lane, len(jobs)-1)]
}

// verifyJobs decides every job by testing x(u1*G + u2*Q) = r, or decides none,
// records at least one exceptional lane and returns false.
func (w *workspace[E]) verifyJobs(jobs []verifyJob, generator *table) bool {
	w.reset()
	var items [maxChunkLength]*VerifyItem
	for i, job := range jobs {
		items[i] = job.item
	}
	u1, u2 := w.computeScalars(items[:len(jobs)], nil)
	x, y, ok := w.multiplyJobs(jobs, generator, u1, u2)
	if !ok {
		return false
	}
	xValues, yValues := w.storeIntegers(x), w.storeIntegers(y)
	for i, item := range items[:len(jobs)] {
		var r words
		decodeWords(&r, item.Signature[:32])
		item.Valid = r == xValues[i]
		if item.Valid {
			encodeWords(item.Hint[:], &yValues[i])
		} else {
			item.Hint = Hint{}
		}
	}
	return true
}

// multiplyJobs returns u1*G + u2*Q for every lane and overwrites u1. It returns
// false if it recorded exceptional lanes.
func (w *workspace[E]) multiplyJobs(jobs []verifyJob, generator *table, u1, u2 []words) (x, y []E, ok bool) {
	matrix, ok := w.buildMatrix(jobs, generator, u1, u2)
	if !ok {
		return nil, nil, false
	}
	x, y, ok = w.sumColumns(&matrix)
	if matrix.packedColumnCount > 0 {
		for i := range w.exceptionalLanes {
			w.exceptionalLanes[i] %= matrix.packedColumnCount
		}
	}
	return x, y, ok
}

// computeScalars returns u1 = z*digest/s and u2 = z*r/s for every lane. z is the
// item's coefficient, or 1 if coefficients is nil.
func (w *workspace[E]) computeScalars(items []*VerifyItem, coefficients []coefficient) (u1, u2 []words) {
	defer w.elements.releaseTo(w.elements.used)
	laneCount := w.countElements(len(items)) * w.laneCount
	r, s, digests := w.values.allocate(laneCount), w.values.allocate(laneCount), w.values.allocate(laneCount)
	for lane := range laneCount {
		item := items[min(lane, len(items)-1)]
		decodeWords(&r[lane], item.Signature[:32])
		decodeWords(&s[lane], item.Signature[32:])
		decodeWords(&digests[lane], item.Digest[:])
		if !isLess(&digests[lane], &groupOrder.value) {
			groupOrder.reduce(&digests[lane])
		}
	}
	factors := w.loadValues(&w.order, s)
	if coefficients == nil {
		w.invertScalars(factors, &groupOrder.r)
	} else {
		w.invertScalars(factors, &groupOrder.rSquared)
		z := s
		for i := range items {
			coefficients[i].convertToScalar(&z[i])
		}
		w.order.mul(factors, factors, w.loadValues(&w.order, z))
	}
	for _, values := range [][]words{digests, r} {
		elements := w.loadValues(&w.order, values)
		w.order.mul(elements, elements, factors)
		w.order.store(values, elements)
	}
	return digests, r
}

// invertScalars is invertAll for scalars that passed isValidScalar.
func (w *workspace[E]) invertScalars(x []E, numerator *words) {
	if !w.invertAll(&w.order, x, numerator) {
		panic("p256: a scalar is zero after its range check")
	}
}
