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

// computeChunkLength divides count > 0 signatures into chunks of equal length.
func (b *backend[E]) computeChunkLength(count int) int {
	chunkCount := (count + maxChunkLength - 1) / maxChunkLength
	return b.countElements((count+chunkCount-1)/chunkCount) * b.laneCount
}

func (b *backend[E]) verifyBatch(cache *tableCache, items []VerifyItem) {
	if len(items) == 0 {
		return
	}
	if len(items) == 1 && b.laneCount > 1 {
		b.scalar.verifyChunks(cache, items, b)
		return
	}
	b.verifyChunks(cache, items, b)
}

func (b *backend[E]) verifyChunks(cache *tableCache, items []VerifyItem, builder engine) {
	w := b.acquireWorkspace()
	defer w.release()
	for chunk := range slices.Chunk(items, b.computeChunkLength(len(items))) {
		jobs := w.collectJobs(cache, chunk, builder)
		cache.verificationCount.Add(int64(len(jobs)))
		cache.recordUses(&cache.generator, len(jobs), builder)
		generator := cache.generator.getTable(builder)
		for len(jobs) > 0 && !w.verifyJobs(jobs, generator) {
			jobs = w.removeExceptionalJobs(jobs)
		}
		runtime.KeepAlive(generator)
		clear(w.jobs)
	}
}

// collectJobs decides the items that need no batch arithmetic and returns the
// others in order of decreasing termCount.
func (w *workspace[E]) collectJobs(cache *tableCache, items []VerifyItem, builder engine) []verifyJob {
	w.prefetchTableHeaders(items)
	sampleOffset := rand.IntN(useSampleInterval)
	for i := range items {
		item := &items[i]
		item.Valid = false
		var r, s words
		decodeWords(&r, item.Signature[:32])
		decodeWords(&s, item.Signature[32:])
		if item.Key == nil || !isValidScalar(&r) || !isValidScalar(&s) {
			continue
		}
		if isLess(&r, &primeMinusOrder) {
			item.verifyComplete()
			continue
		}
		point := &item.Key.cached
		if point.wideTable.Load() == nil {
			cache.recordUses(point, 1, builder)
		} else if i%useSampleInterval == sampleOffset {
			cache.recordUses(point, useSampleInterval, builder)
		}
		t := point.getTable(builder)
		w.jobsByTier[t.tier] = append(w.jobsByTier[t.tier], verifyJob{item: item, table: t})
	}
	w.jobs = w.jobs[:0]
	for tier := compactTier + 1; tier < tierCount; tier++ {
		w.moveJobs(tier, tiers[tier].countDigits())
	}
	w.moveJobs(compactTier, 1)
	return w.jobs
}

// prefetchTableHeaders overlaps the cache misses on the keys and their table
// headers, which the previous batch has evicted.
func (w *workspace[E]) prefetchTableHeaders(items []VerifyItem) {
	defer w.references.releaseTo(w.references.used)
	addresses := w.references.allocate(len(items))
	for i := range items {
		addresses[i] = 0
		if key := items[i].Key; key != nil {
			addresses[i] = uintptr(unsafe.Pointer(key.cached.wideTable.Load()))
		}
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
	r, u1, u2 := w.computeScalars(jobs)
	matrix, ok := w.buildMatrix(jobs, generator, u1, u2)
	if !ok {
		return false
	}
	sum, ok := w.sumColumns(&matrix)
	if !ok {
		return false
	}
	difference := w.loadValues(&w.field, r)
	w.field.mul(difference, difference, fillSlice(sum.y, &w.rSquared))
	w.mulSub(difference, difference, sum.zz, sum.x)
	differences, denominators := w.storeValues(&w.field, difference), w.storeValues(&w.field, sum.zz)
	for i, job := range jobs {
		if isZero(&denominators[i]) {
			job.item.verifyComplete()
		} else {
			job.item.Valid = isZero(&differences[i])
		}
	}
	return true
}

// computeScalars returns r, u1 = digest/s and u2 = r/s for every lane.
func (w *workspace[E]) computeScalars(jobs []verifyJob) (r, u1, u2 []words) {
	defer w.elements.releaseTo(w.elements.used)
	laneCount := w.countElements(len(jobs)) * w.laneCount
	r, s, digests := w.values.allocate(laneCount), w.values.allocate(laneCount), w.values.allocate(laneCount)
	for lane := range laneCount {
		item := getLaneJob(jobs, lane).item
		decodeWords(&r[lane], item.Signature[:32])
		decodeWords(&s[lane], item.Signature[32:])
		decodeWords(&digests[lane], item.Digest[:])
		if !isLess(&digests[lane], &groupOrder.value) {
			groupOrder.reduce(&digests[lane])
		}
	}
	inverses := w.loadValues(&w.order, s)
	if !w.invertAll(&w.order, inverses, &groupOrder.r) {
		panic("p256: s is zero after its range check")
	}
	divideByS := func(quotients, numerators []words) []words {
		elements := w.loadValues(&w.order, numerators)
		w.order.mul(elements, elements, inverses)
		w.order.store(quotients, elements)
		return quotients
	}
	return r, divideByS(digests, digests), divideByS(s, r)
}
