package p256

import "runtime"

const scalarBits = 256

// A tableLayout describes a table of multiples of one point P.
//
// A scalar is written with signed odd digits of windowBits bits. Window i of the
// table holds the positive odd multiples of 2^(i*windowBits*passCount) * P. With
// one pass, a scalar multiple of P is the sum of one entry per window. With more
// passes the table is smaller, and windowBits doublings separate the passes.
type tableLayout struct {
	windowBits int
	passCount  int
}

func (l tableLayout) countDigits() int        { return (scalarBits + l.windowBits - 1) / l.windowBits }
func (l tableLayout) countWindows() int       { return l.countDigits() / l.passCount }
func (l tableLayout) countWindowEntries() int { return 1 << (l.windowBits - 1) }
func (l tableLayout) countBytes() int         { return l.countWindows() * l.countWindowEntries() * entryBytes }

// A table is immutable once built. Its entries may be mapped memory that is
// valid only while the table is reachable.
type table struct {
	tableLayout
	entries []entry
	tier    int // index in tiers, for a verification table
}

func (t *table) getWindow(index int) []entry {
	return t.entries[index*t.countWindowEntries():][:t.countWindowEntries()]
}

// computePowers returns, in order, 2^(run*spacing + i) * point for run < runCount and i < runLength, which is at most spacing.
func computePowers(b *backend[words], point *entry, runCount, runLength, spacing int) []entry {
	count := runCount * runLength
	w := b.acquireWorkspace()
	defer w.release()
	current := w.convertToXYZZ([]words{point[0]}, []words{point[1]})
	all := w.convertToXYZZ(w.elements.allocate(count), w.elements.allocate(count))
	for i := range count {
		if i > 0 && i%runLength == 0 {
			for range spacing - runLength {
				w.doublePoints(&current)
			}
		}
		all.x[i], all.y[i], all.zz[i], all.zzz[i] = current.x[0], current.y[0], current.zz[0], current.zzz[0]
		w.doublePoints(&current)
	}
	powers := make([]entry, count)
	if !w.normalizePoints(powers, &all) {
		panic("p256: doubling a point of odd order gave the point at infinity")
	}
	return powers
}

// buildTable doubles the filled part of every window in each step, using
// (2j + 1 + 2*filled) * B = (2j + 1) * B + 2*filled * B.
func (b *backend[E]) buildTable(point *entry, layout tableLayout) *table {
	const additionsPerInversion = 1024
	t := &table{tableLayout: layout}
	t.allocateEntries()
	windowCount := layout.countWindows()
	powers := computePowers(b.scalar, point, windowCount, layout.windowBits, layout.windowBits*layout.passCount)
	for i := range windowCount {
		t.getWindow(i)[0] = powers[i*layout.windowBits]
	}
	w := b.acquireWorkspace()
	defer w.release()
	for step := range layout.windowBits - 1 {
		filled := 1 << step
		locateInput := func(addition int) int { return addition>>step*layout.countWindowEntries() + addition&(filled-1) }
		for first := 0; first < windowCount*filled; first += additionsPerInversion {
			count := min(additionsPerInversion, windowCount*filled-first)
			laneCount := b.countElements(count) * b.laneCount
			references := w.references.allocate(2 * laneCount)
			for lane := range laneCount {
				addition := first + min(lane, count-1)
				references[lane] = makeReference(&t.entries[locateInput(addition)])
				references[laneCount+lane] = makeReference(&powers[addition>>step*layout.windowBits+step+1])
			}
			for lane, sum := range w.addDistinctPairs(references)[:count] {
				t.entries[locateInput(first+lane)+filled] = sum
			}
			w.reset()
		}
	}
	runtime.KeepAlive(powers)
	return t
}

// addDistinctPairs adds the second half of references to the first half.
func (w *workspace[E]) addDistinctPairs(references []reference) []entry {
	width := len(references) / 2 / w.laneCount
	matrix := pointMatrix{width: width, references: references}
	x, y := w.elements.allocate(2*width), w.elements.allocate(2*width)
	w.fetchPoints(x[:width], y[:width], &matrix, 0)
	w.strips = w.strips[:0]
	w.appendStrips(strip{target: 0, source: width, length: width, position: width})
	if !w.addStrips(x, y, &matrix) {
		panic("p256: distinct small multiples of a point have the same x coordinate")
	}
	sums := w.entries.allocate(len(references) / 2)
	w.storeEntries(sums, x[:width], y[:width])
	return sums
}
