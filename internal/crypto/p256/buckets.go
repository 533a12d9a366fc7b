package p256

// This file multiplies many points by their coefficients with Pippenger's bucket
// method. Each byte of a coefficient is a signed odd digit. In each window, a point
// is added to the bucket of its digit's magnitude, so bucket i has weight 2i + 1.

import (
	"crypto/sha256"
	"runtime"
)

const (
	bucketWindowBits  = 8
	bucketWindowCount = 16
	bucketsPerWindow  = 1 << (bucketWindowBits - 1)
	bucketCount       = bucketWindowCount * bucketsPerWindow

	// fillerCount is about twice the number that minAggregateLength points need.
	fillerCount = 1024
)

// fillers are unrelated points with known logarithms. They fill empty buckets and
// give the buckets of an element equal lengths, so that no addition needs a mask.
type fillers struct {
	points     [fillerCount]entry
	logarithms [fillerCount]words // in Montgomery form
}

func (b *backend[E]) getFillers() *fillers {
	b.fillersOnce.Do(func() {
		w, f := b.acquireWorkspace(), &fillers{}
		defer w.release()
		fillKeyStream(f.logarithms[:], new(sha256.Sum256([]byte("pathseal p256 bucket fillers"))))
		x, y, ok := w.multiplyGenerator(f.logarithms[:], fillerCount)
		if !ok {
			panic("p256: the logarithm of a bucket filler is exceptional")
		}
		w.storeEntries(f.points[:], x, y)
		for i := range f.logarithms {
			groupOrder.mul(&f.logarithms[i], &f.logarithms[i], &groupOrder.rSquared)
		}
		b.fillers = f
	})
	return b.fillers
}

// locateBucket returns the bucket of the digit 2*value - 255, and 1 if that digit is
// negative. Buckets are numbered by magnitude first and by window second.
func locateBucket(value uint8, window int) (bucket int, negative reference) {
	mask := ^uint8(int8(value) >> 7)
	return (int(value^mask)*bucketWindowCount + window) & (bucketCount - 1), reference(mask & 1)
}

// sumWindows returns points S[i] such that the sum of 256^i * S[i] is the sum of
// z*point plus h*G, and adds h, which comes from fillers, to logarithm. It returns
// false if an addition is exceptional.
func (w *workspace[E]) sumWindows(points []entry, coefficients []coefficient, logarithm *words) ([]entry, bool) {
	var lanes [bucketCount]uint16
	matrix, ok := w.buildBucketMatrix(points, coefficients, &lanes, logarithm)
	if !ok {
		return nil, false
	}
	usedElementCount := w.elements.used
	x, y, ok := w.sumColumns(&matrix)
	if runtime.KeepAlive(points); !ok {
		return nil, false
	}
	buckets, references := w.entries.allocate(bucketCount), matrix.references[:bucketCount]
	defer runtime.KeepAlive(buckets)
	w.storeEntries(buckets, x, y)
	w.elements.releaseTo(usedElementCount)
	for bucket, lane := range lanes {
		references[bucket] = makeReference(&buckets[lane])
	}
	return w.sumWeightedBuckets(references)
}

// buildBucketMatrix returns a matrix with one column per bucket, the longest first,
// and sets lanes to the column of each bucket. It returns false if fillers run out.
func (w *workspace[E]) buildBucketMatrix(points []entry, coefficients []coefficient, lanes *[bucketCount]uint16, logarithm *words) (pointMatrix, bool) {
	var lengths, sortedBuckets [bucketCount]uint16
	for _, m := range coefficients {
		for window := range bucketWindowCount / 2 {
			low, _ := locateBucket(uint8(m[0]>>(8*window&63)), window)
			high, _ := locateBucket(uint8(m[1]>>(8*window&63)), bucketWindowCount/2+window)
			lengths[low]++
			lengths[high]++
		}
	}
	sortBuckets(&sortedBuckets, &lengths)

	width := bucketCount / w.laneCount
	w.rowLengths = w.rowLengths[:0]
	references := w.references.allocate(max(1, int(lengths[sortedBuckets[0]])) * bucketCount)
	f, usedFillerCount := w.getFillers(), 0
	defer w.values.releaseTo(w.values.used)
	weights := w.values.allocate(fillerCount)
	var positions [bucketCount]uint32
	for element := width - 1; element >= 0; element-- {
		w.extendRows(max(1, int(lengths[sortedBuckets[element*w.laneCount]])), element+1)
		for lane := element * w.laneCount; lane < (element+1)*w.laneCount; lane++ {
			bucket := int(sortedBuckets[lane])
			lanes[bucket], positions[bucket] = uint16(lane), uint32(lane)
			for row := int(lengths[bucket]); row < len(w.rowLengths); row++ {
				if usedFillerCount == fillerCount {
					return pointMatrix{}, false
				}
				references[row*bucketCount+lane], weights[usedFillerCount] = makeReference(&f.points[usedFillerCount]), computeBucketWeight(bucket)
				usedFillerCount++
			}
		}
	}
	w.scalar.order.mul(weights[:usedFillerCount], weights, f.logarithms[:])
	for i := range usedFillerCount {
		groupOrder.add(logarithm, logarithm, &weights[i])
	}

	for i, m := range coefficients {
		point := makeReference(&points[i])
		for window := range bucketWindowCount / 2 {
			low, lowNegative := locateBucket(uint8(m[0]>>(8*window&63)), window)
			high, highNegative := locateBucket(uint8(m[1]>>(8*window&63)), bucketWindowCount/2+window)
			references[positions[low]], references[positions[high]] = point+lowNegative, point+highNegative
			positions[low] += bucketCount
			positions[high] += bucketCount
		}
	}
	// The points were just written, so no row needs prefetching.
	return pointMatrix{width: width, rowLengths: w.rowLengths, references: references, prefetchRow: len(w.rowLengths)}, true
}

// sortBuckets lists the buckets by decreasing length, with a counting sort.
func sortBuckets(sortedBuckets, lengths *[bucketCount]uint16) {
	var offsets [maxAggregateLength + 1]uint16
	for _, length := range lengths {
		offsets[length]++
	}
	for length, end := 0, uint16(bucketCount); end > 0; length++ {
		end -= offsets[length]
		offsets[length] = end
	}
	for bucket, length := range lengths {
		sortedBuckets[offsets[length]] = uint16(bucket)
		offsets[length]++
	}
}

// computeBucketWeight returns the bucket's digit times 256^window.
func computeBucketWeight(bucket int) (weight words) {
	digit, shift := uint64(bucket/bucketWindowCount*2+1), bucket%bucketWindowCount*bucketWindowBits
	weight[shift/64], weight[shift/64+1] = digit<<(shift%64), digit>>(64-shift%64)
	return weight
}

// sumWeightedBuckets returns the sum of (2i + 1) * bucket i for each window.
//
// That is T + the sum of 2^(b+1) * U[b], where T sums all buckets and U[b] those
// whose index has bit b set. Each round copies the upper half of T's terms as those
// of the next U, then halves the terms of T and of every earlier U.
func (w *workspace[E]) sumWeightedBuckets(references []reference) ([]entry, bool) {
	defer w.elements.releaseTo(w.elements.used)
	width, length := bucketWindowCount/w.laneCount, bucketCount/w.laneCount
	x, y := w.elements.allocate(2*length), w.elements.allocate(2*length)
	w.gather(x[:length], y[:length], references)
	// The terms of T start at 0, and those of U[b] at length + 2^b * width.
	for half := length / 2; half >= width; half /= 2 {
		copy(x[length+half:], x[half:2*half])
		copy(y[length+half:], y[half:2*half])
		w.strips = w.strips[:0]
		w.appendStrips(strip{0, half, half, alreadyFetched})
		for offset := 2 * half; offset < length; offset *= 2 {
			w.appendStrips(strip{length + offset, length + offset + half, half, alreadyFetched})
		}
		if !w.addStrips(x, y, &pointMatrix{width: width}) {
			return nil, false
		}
	}
	sum := w.convertToXYZZ(x[length+length/2:][:width], y[length+length/2:][:width])
	for offset := length / 4; offset >= width; offset /= 2 {
		w.doublePoints(&sum)
		w.addMixed(&sum, x[length+offset:][:width], y[length+offset:][:width])
	}
	w.doublePoints(&sum)
	w.addMixed(&sum, x[:width], y[:width])
	windowSums := w.entries.allocate(bucketWindowCount)
	return windowSums, w.normalizePoints(windowSums, &sum)
}
