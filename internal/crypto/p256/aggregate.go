package p256

// This file verifies signatures with hints by one equation. A hint completes r to
// a point R = (r, y), and R = u1*G + u2*Q implies that the signature is valid. The
// equation is the sum of these, each multiplied by a random coefficient z:
//
//	sum of z*R = sum over the keys Q of (sum of z*u1)*G + (sum of z*u2)*Q
//
// Every R is on the curve, whose order is prime. If one term is false, at most one
// of the 2^128 values of its z satisfies the equation. This is the small exponents
// test of Bellare, Garay and Rabin, "Fast batch verification for modular
// exponentiation and digital signatures" (1998).

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"

	"pathseal.example/pathseal/internal/crypto/shabatch"
)

const (
	// minAggregateLength is the number of hinted signatures, beyond one for each
	// key, from which the equation is faster than single verification.
	minAggregateLength = 192
	// maxAggregateLength bounds the scratch memory, and the work that one wrong hint can waste.
	maxAggregateLength = 4096
	// aggregateUseCount is the number of table uses that one equation counts for
	// each key: its few lanes cost as much as this many in a full batch.
	aggregateUseCount = 16
	// conversionLength is the number of signatures whose conversions stay in the L1 cache.
	conversionLength = 128
)

// curveB is the constant of y^2 = x^3 - 3x + b in Montgomery form.
var curveB = words{0xd89cdf6229c4bddf, 0xacf005cd78843090, 0xe5a220abf7212ed6, 0xdc30061d04874834}

// A coefficient is a uniform 128-bit integer m, least significant byte first.
// It represents z = 2m + 1 - 2^128, whose signed odd digits are 2*byte - 255.
type coefficient [bucketWindowCount]byte

// convertToScalar sets z to the represented value mod n.
func (m *coefficient) convertToScalar(z *words) {
	low, high := binary.LittleEndian.Uint64(m[:8]), binary.LittleEndian.Uint64(m[8:])
	groupOrder.sub(z, &words{low<<1 | 1, high<<1 | low>>63, high >> 63}, &words{2: 1})
}

// keyScalars holds the sums of z*u1 and z*u2 over the signatures of one key.
type keyScalars struct {
	item   *VerifyItem // any item with that key
	u1, u2 words
}

// aggregateScratch is the part of a workspace that only the equation uses.
type aggregateScratch struct {
	coefficients []coefficient
	buckets      *bucketLists
	keyIndexes   map[*PublicKey]uint16
	keys         []keyScalars
	itemKeys     []uint16 // the index in keys for each item
	transcript   []byte
	chunks       [][]byte
	chunkDigests [][sha256.Size]byte
}

// verifyHinted sets Valid in the items that the equation proves valid and appends
// the others to w.singleItems. r and s must be in range. It reorders items, and
// returns false if it evaluated the equation without proving it.
func (w *workspace[E]) verifyHinted(cache *tableCache, items []*VerifyItem) bool {
	w.reset()
	items, points := w.decodeCommitments(items)
	w.collectKeys(items)
	defer clear(w.keyIndexes)
	defer clear(w.keys)
	isEvaluated := len(items)-len(w.keys) >= minAggregateLength
	if !isEvaluated || !w.checkEquation(cache, items, points, w.generateCoefficients(items)) {
		w.singleItems = append(w.singleItems, items...)
		return !isEvaluated
	}
	for _, item := range items {
		item.Valid = true
	}
	return true
}

// generateCoefficients draws from a seed that hashes fresh random bytes and the whole batch, so that
// they are unpredictable before the batch is fixed even if the system's random numbers are not.
// It follows collectKeys.
func (w *workspace[E]) generateCoefficients(items []*VerifyItem) []coefficient {
	const chunkLength = 1024
	w.transcript = slices.Grow(w.transcript[:0], 32)[:32]
	_, _ = rand.Read(w.transcript) // It never returns an error.
	w.transcript = binary.LittleEndian.AppendUint32(w.transcript, uint32(len(w.keys)))
	for index := range w.keys {
		for _, coordinate := range w.keys[index].item.Key.cached.point {
			for _, word := range coordinate {
				w.transcript = binary.LittleEndian.AppendUint64(w.transcript, word)
			}
		}
	}
	for index, item := range items {
		w.transcript = binary.LittleEndian.AppendUint16(w.transcript, w.itemKeys[index])
		w.transcript = append(append(append(w.transcript, item.Digest[:]...), item.Signature[:]...), item.Hint[:]...)
	}
	// Chunks are hashed in parallel lanes, and then their digests.
	w.chunks = slices.AppendSeq(w.chunks[:0], slices.Chunk(w.transcript, chunkLength))
	w.chunkDigests = slices.Grow(w.chunkDigests[:0], len(w.chunks))[:len(w.chunks)]
	shabatch.Sum(w.chunks, w.chunkDigests)
	w.transcript = w.transcript[:0]
	for index := range w.chunkDigests {
		w.transcript = append(w.transcript, w.chunkDigests[index][:]...)
	}
	seed := sha256.Sum256(w.transcript)
	w.coefficients = slices.Grow(w.coefficients[:0], len(items))[:len(items)]
	fillKeyStream(w.coefficients, &seed)
	return w.coefficients
}

// decodeCommitments returns the items for which (r, hint) is on the curve, in the
// memory of items, and those points. It appends the others to w.singleItems.
func (w *workspace[E]) decodeCommitments(items []*VerifyItem) ([]*VerifyItem, []entry) {
	defer w.elements.releaseTo(w.elements.used)
	defer w.values.releaseTo(w.values.used)
	var three words
	fieldPrime.mul(&three, &words{3}, &fieldPrime.rSquared)
	width := w.countElements(conversionLength)
	rSquared := w.repeatValue(&w.field, &fieldPrime.rSquared, width)
	minusA := w.repeatValue(&w.field, &three, width)
	b := w.repeatValue(&w.field, &curveB, width)
	xValues := w.values.allocate(conversionLength)
	yValues := w.values.allocate(conversionLength)
	residues := w.values.allocate(conversionLength)
	x, y, t := w.elements.allocate(width), w.elements.allocate(width), w.elements.allocate(width)
	accepted := items[:0]
	points := w.entries.allocate(len(items) + fillerCount)
	for chunk := range slices.Chunk(items, conversionLength) {
		width = w.countElements(len(chunk))
		x, y, t = x[:width], y[:width], t[:width]
		for lane := range width * w.laneCount {
			item := chunk[min(lane, len(chunk)-1)]
			decodeWords(&xValues[lane], item.Signature[:32])
			decodeWords(&yValues[lane], item.Hint[:])
		}
		w.field.load(x, xValues)
		w.field.load(y, yValues)
		w.field.mul(x, x, rSquared)
		w.field.mul(y, y, rSquared)
		w.field.store(xValues, x)
		w.field.store(yValues, y)
		w.mulSub(t, x, x, minusA)
		w.mulSub(y, y, y, b)
		w.mulSub(t, t, x, y) // (x^2 - 3)*x - (y^2 - b)
		w.field.store(residues, t)
		for i, item := range chunk {
			if !isZero(&residues[i]) {
				w.singleItems = append(w.singleItems, item)
				continue
			}
			point := &points[len(accepted)]
			point[0], point[1] = xValues[i], yValues[i]
			accepted = append(accepted, item)
		}
	}
	return accepted, points[:len(accepted)]
}

// checkEquation returns false if the equation is false or an addition is
// exceptional. collectKeys must have run on items.
func (w *workspace[E]) checkEquation(cache *tableCache, items []*VerifyItem, points []entry, coefficients []coefficient) bool {
	w.sumScalarsByKey(items, coefficients)
	windowSums, ok := w.sumWindows(points, coefficients, &w.keys[0].u1)
	if !ok {
		return false
	}
	keyPoints, ok := w.multiplyKeys(cache)
	return ok && compareSums(w.scalar, windowSums, keyPoints)
}

// collectKeys fills w.keys with zero sums, w.keyIndexes and w.itemKeys.
func (w *workspace[E]) collectKeys(items []*VerifyItem) {
	if w.keyIndexes == nil {
		w.keyIndexes = map[*PublicKey]uint16{}
	}
	clear(w.keyIndexes)
	w.keys = w.keys[:0]
	w.itemKeys = w.itemKeys[:0]
	// Most items find their key without the map, by one byte of its x coordinate.
	var cachedIndexes [256]uint16
	for _, item := range items {
		index := &cachedIndexes[uint8(item.Key.cached.point[0][0])]
		if int(*index) >= len(w.keys) || w.keys[*index].item.Key != item.Key {
			var found bool
			*index, found = w.keyIndexes[item.Key]
			if !found {
				*index = uint16(len(w.keys))
				w.keys = append(w.keys, keyScalars{item: item})
				w.keyIndexes[item.Key] = *index
			}
		}
		w.itemKeys = append(w.itemKeys, *index)
	}
}

// sumScalarsByKey adds z*u1 and z*u2 of each item to the sums of its key.
func (w *workspace[E]) sumScalarsByKey(items []*VerifyItem, coefficients []coefficient) {
	first := 0
	usedValueCount := w.values.used
	for chunk := range slices.Chunk(items, w.computeChunkLength(len(items), maxChunkLength)) {
		u1, u2 := w.computeScalars(chunk, coefficients[first:])
		for i, index := range w.itemKeys[first:][:len(chunk)] {
			key := &w.keys[index]
			groupOrder.add(&key.u1, &key.u1, &u1[i])
			groupOrder.add(&key.u2, &key.u2, &u2[i])
		}
		first += len(chunk)
		w.values.releaseTo(usedValueCount)
	}
}

// multiplyKeys returns u1*G + u2*Q for each element of w.keys, in any order.
func (w *workspace[E]) multiplyKeys(cache *tableCache) ([]entry, bool) {
	for _, key := range w.keys {
		cache.recordUses(&key.item.Key.cached, max(1, aggregateUseCount/len(w.keys)), w.backend)
		w.addJob(key.item)
	}
	jobs := w.sortJobs()
	generator := cache.getGeneratorTable(max(aggregateUseCount, len(w.keys)), w.backend)
	defer clear(jobs)
	defer runtime.KeepAlive(generator)
	laneCount := w.countElements(len(jobs)) * w.laneCount
	u1, u2 := w.values.allocate(laneCount), w.values.allocate(laneCount)
	for lane := range laneCount {
		key := &w.keys[w.keyIndexes[getLaneJob(jobs, lane).item.Key]]
		u1[lane], u2[lane] = key.u1, key.u2
	}
	x, y, ok := w.multiplyJobs(jobs, generator, u1, u2)
	if !ok {
		return nil, false
	}
	products := w.entries.allocate(len(jobs))
	w.storeEntries(products, x, y)
	return products, true
}

// compareSums reports whether the sum of 256^i * windowSums[i] equals the sum of
// keyPoints. It returns false if an addition is exceptional.
func compareSums(b *backend[words], windowSums, keyPoints []entry) bool {
	w := b.acquireWorkspace()
	defer w.release()
	x, y := w.elements.allocate(1), w.elements.allocate(1)
	sum := w.convertToXYZZ(w.elements.allocate(1), w.elements.allocate(1))
	last := len(windowSums) - 1
	sum.x[0], sum.y[0] = windowSums[last][0], windowSums[last][1]
	for _, point := range slices.Backward(windowSums[:last]) {
		for range bucketWindowBits {
			w.doublePoints(&sum)
		}
		x[0], y[0] = point[0], point[1]
		w.addMixed(&sum, x, y)
	}
	for _, point := range keyPoints[1:] {
		x[0] = point[0]
		fieldPrime.negateIf(&y[0], &point[1], 1)
		w.addMixed(&sum, x, y)
	}
	return w.convertToAffine(&sum) && (entry{sum.x[0], sum.y[0]}) == keyPoints[0]
}
