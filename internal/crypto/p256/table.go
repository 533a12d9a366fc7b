package p256

import (
	"runtime"
	"slices"
)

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

// computePowers returns, for each point in order, 2^(run*spacing + i) * point for run < runCount and i < runLength, which is
// at most spacing. The result is memory of w.
func (w *workspace[E]) computePowers(points []entry, runCount, runLength, spacing int) []entry {
	count, width := runCount*runLength, w.countElements(len(points))
	laneCount := width * w.laneCount
	x, y := w.values.allocate(laneCount), w.values.allocate(laneCount)
	for lane := range laneCount {
		point := &points[min(lane, len(points)-1)]
		x[lane], y[lane] = point[0], point[1]
	}
	current := w.convertToXYZZ(w.loadValues(&w.field, x), w.loadValues(&w.field, y))
	all := w.convertToXYZZ(w.elements.allocate(count*width), w.elements.allocate(count*width))
	for i := range count {
		if i > 0 && i%runLength == 0 {
			for range spacing - runLength {
				w.doublePoints(&current)
			}
		}
		for j := range width {
			all.x[i*width+j], all.y[i*width+j], all.zz[i*width+j], all.zzz[i*width+j] = current.x[j], current.y[j], current.zz[j], current.zzz[j]
		}
		w.doublePoints(&current)
	}
	byExponent, powers := w.entries.allocate(count*laneCount), w.entries.allocate(count*len(points))
	if !w.normalizePoints(byExponent, &all) {
		panic("p256: doubling a point of odd order gave the point at infinity")
	}
	for i := range powers {
		powers[i] = byExponent[i%count*laneCount+i/count]
	}
	return powers
}

func (w *workspace[E]) computeTablePowers(points []entry, layout tableLayout) []entry {
	return w.computePowers(points, layout.countWindows(), layout.windowBits, layout.windowBits*layout.passCount)
}

func (b *backend[E]) buildTable(point *entry, layout tableLayout) *table {
	t := &table{tableLayout: layout}
	t.allocateEntries()
	w := b.scalar.acquireWorkspace()
	defer w.release()
	b.fillWindows(t.entries, w.computeTablePowers([]entry{*point}, layout), layout)
	return t
}

// buildTables is buildTable for several points, which share the lanes and the inversions.
func (b *backend[E]) buildTables(points []entry, layout tableLayout) (tables []*table) {
	w := b.acquireWorkspace()
	defer w.release()
	entryCount := layout.countBytes() / entryBytes
	all := w.entries.allocate(len(points) * entryCount)
	b.fillWindows(all, w.computeTablePowers(points, layout), layout)
	for entries := range slices.Chunk(all, entryCount) {
		tables = append(tables, &table{tableLayout: layout, entries: slices.Clone(entries)})
	}
	return tables
}

// fillWindows writes the entries of one or more tables. It doubles the filled part of every window in each step, using
// (2j + 1 + 2*filled) * B = (2j + 1) * B + 2*filled * B.
func (b *backend[E]) fillWindows(entries, powers []entry, layout tableLayout) {
	const additionsPerInversion = 1024
	windowCount := len(entries) / layout.countWindowEntries()
	for i := range windowCount {
		entries[i*layout.countWindowEntries()] = powers[i*layout.windowBits]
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
				references[lane] = makeReference(&entries[locateInput(addition)])
				references[laneCount+lane] = makeReference(&powers[addition>>step*layout.windowBits+step+1])
			}
			for lane, sum := range w.addDistinctPairs(references)[:count] {
				entries[locateInput(first+lane)+filled] = sum
			}
			w.reset()
		}
	}
	runtime.KeepAlive(powers)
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
