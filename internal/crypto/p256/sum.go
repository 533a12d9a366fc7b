package p256

// maxRoundAdditions bounds the point additions that share one inversion, so
// that their operands stay in the L2 cache.
const maxRoundAdditions = 3072

// prefetchDistance is the number of entries requested ahead of use.
const prefetchDistance = 128

// A pointMatrix names the table entries to be summed: one column per lane and
// one row per term. Positions in it are element indexes in row-major order.
type pointMatrix struct {
	width int // elements per row
	// rowLengths is the number of leading elements in use in each row. It never
	// increases, and its first value is width.
	rowLengths []int

	// packedColumnCount is nonzero if lane i holds terms of column i mod packedColumnCount.
	packedColumnCount int

	// A public matrix has one reference per lane and row.
	references []reference
	// prefetchRow and prefetchLane locate the first entry not yet prefetched.
	prefetchRow, prefetchLane int

	// A bucket matrix has one bucket per lane.
	buckets *bucketLists

	// A secret matrix has one digit per lane and row. Each row selects from the
	// next rowEntryCount entries of secretTable.
	digits        []reference
	secretTable   *table
	rowEntryCount int
}

// prefetchPoints requests the next count entries of a public matrix from memory.
func (w *workspace[E]) prefetchPoints(matrix *pointMatrix, count int) {
	for count > 0 && matrix.references != nil && matrix.prefetchRow < len(matrix.rowLengths) {
		row := matrix.references[matrix.prefetchRow*matrix.width*w.laneCount:][:matrix.rowLengths[matrix.prefetchRow]*w.laneCount]
		length := min(count, len(row)-matrix.prefetchLane)
		prefetchEntries(row[matrix.prefetchLane:][:length])
		count -= length
		matrix.prefetchLane += length
		if matrix.prefetchLane == len(row) {
			matrix.prefetchRow++
			matrix.prefetchLane = 0
		}
	}
}

// fetchPoints loads len(x) elements of matrix from position.
func (w *workspace[E]) fetchPoints(x, y []E, matrix *pointMatrix, position int) {
	for len(x) > 0 {
		length := min(len(x), w.stripLength)
		row := position / matrix.width
		if matrix.references == nil {
			length = min(length, (row+1)*matrix.width-position)
		}
		switch {
		case matrix.buckets != nil:
			references := w.stripReferences[:length*w.laneCount]
			matrix.buckets.loadReferences(references, row, (position-row*matrix.width)*w.laneCount)
			w.gather(x[:length], y[:length], references)
		case matrix.secretTable == nil:
			w.gather(x[:length], y[:length], matrix.references[position*w.laneCount:][:length*w.laneCount])
			w.prefetchPoints(matrix, length*w.laneCount)
		default:
			block := matrix.secretTable.entries[row*matrix.rowEntryCount&-w.countBlockEntries():][:w.countBlockEntries()]
			w.selectSecret(x[:length], y[:length], block, matrix.digits[position*w.laneCount:][:length*w.laneCount])
		}
		x = x[length:]
		y = y[length:]
		position += length
	}
}

// A strip is a run of affine additions: element target+i += element source+i.
type strip struct {
	target, source, length int
	// position is where in the matrix the source is fetched from, or
	// alreadyFetched if the source is an accumulator.
	position int
}

const alreadyFetched = -1

// appendStrips schedules a run of additions in strips of at most stripLength.
func (w *workspace[E]) appendStrips(run strip) {
	for run.length > 0 {
		length := min(run.length, w.stripLength)
		w.strips = append(w.strips, strip{run.target, run.source, length, run.position})
		run.target, run.source, run.length = run.target+length, run.source+length, run.length-length
		if run.position != alreadyFetched {
			run.position += length
		}
	}
}

// sumColumns returns the sum of each column of matrix in affine coordinates.
//
// The first rows become accumulators. Each round adds further rows to them, or
// adds them to each other once no rows remain, with affine formulas that share
// one inversion. When a round is too small to repay its inversion, the remaining
// terms are added with XYZZ formulas. The schedule depends only on the matrix's
// dimensions.
//
// An exceptional addition corrupts other lanes in the next shared inversion, so
// sumColumns then returns false and records its lane.
func (w *workspace[E]) sumColumns(matrix *pointMatrix) (x, y []E, ok bool) {
	width := matrix.width
	rowCount := len(matrix.rowLengths)
	fullRowCount := 1
	for fullRowCount < rowCount && matrix.rowLengths[fullRowCount] == width {
		fullRowCount++
	}
	accumulatorCount := max(1, min(fullRowCount, (rowCount+1)/2, maxRoundAdditions/(width*w.laneCount)))
	staging := accumulatorCount * width
	x, y = w.elements.allocate(2*staging), w.elements.allocate(2*staging)
	w.prefetchPoints(matrix, prefetchDistance)
	w.fetchPoints(x[:staging], y[:staging], matrix, 0)
	nextRow := accumulatorCount

	for {
		fetchCount := min(accumulatorCount, rowCount-nextRow)
		mergeCount := (accumulatorCount - fetchCount) / 2
		contiguousCount := max(0, min(fetchCount, fullRowCount-nextRow))
		w.strips = w.strips[:0]
		w.appendStrips(strip{0, staging, contiguousCount * width, nextRow * width})
		additionCount := (contiguousCount + mergeCount) * width
		for i := contiguousCount; i < fetchCount; i++ {
			w.appendStrips(strip{i * width, staging + i*width, matrix.rowLengths[nextRow+i], (nextRow + i) * width})
			additionCount += matrix.rowLengths[nextRow+i]
		}
		w.appendStrips(strip{fetchCount * width, (accumulatorCount - mergeCount) * width, mergeCount * width, alreadyFetched})
		// A round of short rows is still worthwhile if large merges follow it.
		if max(additionCount, accumulatorCount/2*width) < w.minAffineLength {
			break
		}
		nextRow += fetchCount
		accumulatorCount -= mergeCount
		if !w.addStrips(x, y, matrix) {
			return nil, nil, false
		}
	}

	if accumulatorCount == 1 && nextRow == rowCount && matrix.packedColumnCount == 0 {
		return x[:width], y[:width], true
	}
	return w.finishColumns(matrix, x[:accumulatorCount*width], y[:accumulatorCount*width], nextRow)
}

// finishColumns completes sumColumns with XYZZ formulas, from the accumulators
// (x, y) and the rows from nextRow. A narrow matrix keeps several sums at first,
// because the operations on one element depend on each other.
func (w *workspace[E]) finishColumns(matrix *pointMatrix, x, y []E, nextRow int) (_, _ []E, ok bool) {
	width, rowLengths := matrix.width, matrix.rowLengths
	length := min(len(x), max(1, w.chainCount/width)*width)
	if len(x) == width && nextRow < len(rowLengths) {
		length = rowLengths[nextRow] // The other columns are complete.
	}
	sum := w.convertToXYZZ(x[:length], y[:length])
	for first := max(length, width); first < len(x); first += length {
		end := min(first+length, len(x))
		w.addMixed(&sum, x[first:end], y[first:end])
	}
	rowX, rowY := w.elements.allocate(length), w.elements.allocate(length)
	for row := nextRow; row < len(rowLengths); {
		position := row * width
		count := 0
		for ; row < len(rowLengths) && count < length && count%width == 0; row++ {
			count += rowLengths[row]
		}
		w.fetchPoints(rowX[:count], rowY[:count], matrix, position)
		w.addMixed(&sum, rowX[:count], rowY[:count])
	}
	for length > width {
		kept := (length/width + 1) / 2 * width
		other := sum.sliceElements(kept, length)
		w.addPoints(&sum, &other)
		sum = sum.sliceElements(0, kept)
		length = kept
	}
	if matrix.packedColumnCount > 0 {
		w.foldLanes(&sum, matrix.packedColumnCount)
	}
	return x[:width], y[:width], w.convertToAffine(&sum)
}

// addStrips performs the affine additions in w.strips on the points (x, y), at
// five multiplications and one squaring each, and overwrites their sources. It
// returns false and records the lanes in which two points have the same x.
func (w *workspace[E]) addStrips(x, y []E, matrix *pointMatrix) bool {
	defer w.elements.releaseTo(w.elements.used)
	mul := w.field.mul
	products := fillSlice(w.elements.allocate(w.stripLength), &w.one)
	for _, s := range w.strips {
		dx, dy, product := x[s.source:][:s.length], y[s.source:][:s.length], products[:s.length]
		if s.position != alreadyFetched {
			w.fetchPoints(dx, dy, matrix, s.position)
		}
		w.sub(dx, dx, x[s.target:])
		w.sub(dy, dy, y[s.target:])
		mul(dy, dy, product) // dy times every earlier dx
		mul(product, product, dx)
	}
	if !w.invertAll(&w.field, products, &fieldPrime.rSquared) {
		for _, s := range w.strips {
			w.recordZeroLanes(x[s.source:][:s.length], s.target, matrix.width)
		}
		return false
	}
	scratch := w.elements.allocate(w.stripLength)
	for i := len(w.strips) - 1; i >= 0; i-- {
		s := w.strips[i]
		x1, y1, x3 := x[s.target:][:s.length], y[s.target:][:s.length], scratch[:s.length]
		// inverse is 1 / (dx times every earlier dx).
		dx, slope, inverse := x[s.source:][:s.length], y[s.source:][:s.length], products[:s.length]
		mul(slope, slope, inverse)
		mul(inverse, inverse, dx)
		w.squareSub(x3, slope, dx, x1) // slope^2 - x1 - x2
		w.sub(dx, x1, x3)
		w.mulSub(y1, slope, dx, y1)
		copy(x1, x3)
	}
	return true
}
