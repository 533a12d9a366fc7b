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

	// maxBucketLength is three times the mean for maxAggregateLength points. Some
	// bucket exceeds it with a probability below 2^-50, whatever the points are.
	maxBucketLength = 3 * maxAggregateLength / bucketsPerWindow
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
		w := b.acquireWorkspace()
		f := &fillers{}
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

// bucketLists holds the points of every bucket. Bucket i of a window has the
// number window*bucketsPerWindow + i.
type bucketLists struct {
	// points holds the commitments and then the fillers in use.
	points  []entry
	lengths [bucketCount]uint16
	// A member is twice an index in points, plus 1 if the point is negated. Members are
	// ordered by window, row and bucket, so that a window fits the L1 cache.
	members [maxBucketLength * bucketCount]uint16
	// laneBuckets lists the buckets by decreasing length, and laneOffsets the index of their first members.
	laneBuckets [bucketCount]uint16
	laneOffsets [bucketCount]uint32
}

// distributePoints adds point i to the bucket of each digit of coefficients[i]. It
// returns false if a bucket overflows.
func (l *bucketLists) distributePoints(coefficients []coefficient) bool {
	clear(l.lengths[:])
	for window := range bucketWindowCount {
		lengths := (*[bucketsPerWindow]uint16)(l.lengths[window*bucketsPerWindow:])
		members := (*[maxBucketLength * bucketsPerWindow]uint16)(l.members[window*maxBucketLength*bucketsPerWindow:])
		for i := range coefficients {
			value := coefficients[i][window]
			negativeMask := ^uint8(int8(value) >> 7)
			bucket := (value ^ negativeMask) % bucketsPerWindow
			index := uint(lengths[bucket])*bucketsPerWindow + uint(bucket)
			if index >= uint(len(members)) {
				return false
			}
			members[index] = uint16(2*i) + uint16(negativeMask&1)
			lengths[bucket]++
		}
	}
	return true
}

// loadReferences fills references from the members in row of the buckets from firstLane.
func (l *bucketLists) loadReferences(references []reference, row, firstLane int) {
	base := makeReference(&l.points[0])
	members := l.members[row*bucketsPerWindow:]
	for i, offset := range l.laneOffsets[firstLane:][:len(references)] {
		member := reference(members[offset])
		references[i] = base + member/2*entryBytes + member%2
	}
}

// sumWindows returns points S[i] such that the sum of 256^i * S[i] is the sum of
// z*point plus h*G, and adds h, which comes from fillers, to logarithm. It returns
// false if an addition is exceptional or the coefficients are far from uniform.
func (w *workspace[E]) sumWindows(points []entry, coefficients []coefficient, logarithm *words) ([]entry, bool) {
	if w.buckets == nil {
		w.buckets = &bucketLists{}
	}
	w.buckets.points = points
	if !w.buckets.distributePoints(coefficients) || !w.assignBucketLanes(logarithm) {
		return nil, false
	}
	usedElementCount := w.elements.used
	sums := w.entries.allocate(bucketCount)
	references := w.references.allocate(bucketCount)
	defer runtime.KeepAlive(sums)
	x, y, ok := w.sumColumns(&pointMatrix{width: bucketCount / w.laneCount, rowLengths: w.rowLengths, buckets: w.buckets})
	if !ok {
		return nil, false
	}
	w.storeEntries(sums, x, y)
	w.elements.releaseTo(usedElementCount)
	for lane, bucket := range &w.buckets.laneBuckets {
		references[bucket%bucketsPerWindow*bucketWindowCount+bucket/bucketsPerWindow] = makeReference(&sums[lane])
	}
	return w.sumWeightedBuckets(references)
}

// assignBucketLanes makes each bucket a column, sets w.rowLengths, adds fillers and
// adds their weighted logarithms to logarithm. It returns false if fillers run out.
func (w *workspace[E]) assignBucketLanes(logarithm *words) bool {
	defer w.values.releaseTo(w.values.used)
	l, f, weights := w.buckets, w.getFillers(), w.values.allocate(fillerCount)[:0]
	l.sortBuckets()
	w.rowLengths = w.rowLengths[:0]
	for length := bucketCount / w.laneCount; length > 0; length-- {
		firstLane := (length - 1) * w.laneCount
		w.extendRows(max(1, int(l.lengths[l.laneBuckets[firstLane]])), length)
		for lane := firstLane; lane < firstLane+w.laneCount; lane++ {
			bucket := uint32(l.laneBuckets[lane])
			l.laneOffsets[lane] = bucket/bucketsPerWindow*maxBucketLength*bucketsPerWindow + bucket%bucketsPerWindow
			for row := int(l.lengths[bucket]); row < len(w.rowLengths); row++ {
				if len(weights) == fillerCount {
					return false
				}
				l.members[int(l.laneOffsets[lane])+row*bucketsPerWindow] = uint16(2 * (len(l.points) + len(weights)))
				weights = append(weights, computeBucketWeight(bucket))
			}
		}
	}
	l.points = append(l.points, f.points[:len(weights)]...)
	w.scalar.order.mul(weights, weights, f.logarithms[:])
	for i := range weights {
		groupOrder.add(logarithm, logarithm, &weights[i])
	}
	return true
}

// sortBuckets fills laneBuckets with a counting sort.
func (l *bucketLists) sortBuckets() {
	var offsets [maxBucketLength + 1]uint16
	for _, length := range &l.lengths {
		offsets[length]++
	}
	end := uint16(bucketCount)
	for length := range offsets {
		end -= offsets[length]
		offsets[length] = end
	}
	for bucket, length := range &l.lengths {
		l.laneBuckets[offsets[length]] = uint16(bucket)
		offsets[length]++
	}
}

// computeBucketWeight returns the bucket's digit times 256^window.
func computeBucketWeight(bucket uint32) (weight words) {
	digit := uint64(bucket%bucketsPerWindow*2 + 1)
	shift := bucket / bucketsPerWindow * bucketWindowBits
	weight[shift/64], weight[shift/64+1] = digit<<(shift%64), digit>>(64-shift%64)
	return weight
}

// sumWeightedBuckets returns the sum of (2i + 1) * bucket i for each window.
// references is ordered by i first and by window second.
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
