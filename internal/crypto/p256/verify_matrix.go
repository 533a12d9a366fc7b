package p256

import (
	"crypto/ecdh"
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"
)

// maxTermCount is the digit count of the narrowest one-pass table, rounded up for packed rows.
const maxTermCount = 64 + 7

// padding lets keys with different tables share an element without masks. A lane
// that lacks d terms adds points[:d] and subtracts their logarithm from u1.
type padding struct {
	points     []entry             // 2^i * H for an arbitrary H = h*G
	logarithms [maxTermCount]words // (2^d - 1) * h
}

var getPadding = sync.OnceValue(func() *padding {
	seed := sha256.Sum256([]byte("pathseal p256 padding point"))
	key, err := ecdh.P256().NewPrivateKey(seed[:])
	if err != nil {
		panic("p256: invalid padding scalar: " + err.Error())
	}
	point := decodePoint(key.PublicKey().Bytes())
	p := &padding{points: slices.Clone(newPortableBackend().acquireWorkspace().computePowers([]entry{point}, maxTermCount, 1, 1))}
	var power words
	decodeWords(&power, seed[:])
	for d := 1; d < maxTermCount; d++ {
		groupOrder.add(&p.logarithms[d], &p.logarithms[d-1], &power)
		groupOrder.add(&power, &power, &power)
	}
	return p
})

// buildMatrix returns a matrix whose columns sum to u1*G + u2*Q. It overwrites
// u1. It returns false if it recorded exceptional lanes.
func (w *workspace[E]) buildMatrix(jobs []verifyJob, generator *table, u1, u2 []words) (pointMatrix, bool) {
	firstCompact := len(jobs)
	for firstCompact > 0 && jobs[firstCompact-1].table.tier == compactTier {
		firstCompact--
	}
	products := w.entries.allocate(len(jobs) - firstCompact)
	if len(products) > 0 && !w.multiplyCompact(products, jobs[firstCompact:], u2[firstCompact:]) {
		for i := range w.exceptionalLanes {
			w.exceptionalLanes[i] += firstCompact
		}
		return pointMatrix{}, false
	}

	stride := len(u1)
	generatorRowCount := generator.countDigits()
	packedRowCount := w.countPackedRows(len(jobs))
	extraRowCount := -(generatorRowCount + jobs[0].termCount) & (packedRowCount - 1)
	references := w.references.allocate((generatorRowCount + jobs[0].termCount + extraRowCount) * stride)
	for first := 0; first < stride; first += w.laneCount {
		termCount := jobs[first].termCount + extraRowCount
		keyRows := references[generatorRowCount*stride+first:]
		for i := range w.recodeInputs {
			t := getLaneJob(jobs, first+i).table
			prepareRecoding(&w.recodeInputs[i], &u2[first+i], makeReference(&t.entries[0]), t.windowBits)
		}
		w.recode(keyRows, stride, termCount, w.recodeInputs)
		for i := range w.recodeInputs {
			lane := first + i
			job := getLaneJob(jobs, lane)
			if job.table.tier == compactTier {
				keyRows[i] = makeReference(&products[min(lane, len(jobs)-1)-firstCompact])
			}
			if missingCount := termCount - job.termCount; missingCount > 0 {
				padding := getPadding()
				for j := range missingCount {
					keyRows[(job.termCount+j)*stride+i] = makeReference(&padding.points[j])
				}
				groupOrder.sub(&u1[lane], &u1[lane], &padding.logarithms[missingCount])
			}
			prepareRecoding(&w.recodeInputs[i], &u1[lane], makeReference(&generator.entries[0]), generator.windowBits)
		}
		w.recode(references[first:], stride, generatorRowCount, w.recodeInputs)
	}

	width := stride / w.laneCount
	w.rowLengths = w.rowLengths[:0]
	for length := width; length > 0; length-- {
		w.extendRows(generatorRowCount+jobs[(length-1)*w.laneCount].termCount+extraRowCount, length)
	}
	matrix := pointMatrix{width: width, rowLengths: w.rowLengths, references: references}
	w.packRows(&matrix, references, packedRowCount)
	return matrix, true
}

// extendRows appends length to w.rowLengths until there are rowCount rows.
func (w *workspace[E]) extendRows(rowCount, length int) {
	for len(w.rowLengths) < rowCount {
		w.rowLengths = append(w.rowLengths, length)
	}
}

// multiplyCompact sets products[i] = scalars[i] * Q for jobs with compact
// tables. It returns false if it recorded exceptional lanes. If one element has
// a lane for every window of every job, the windows are summed side by side.
func (w *workspace[E]) multiplyCompact(products []entry, jobs []verifyJob, scalars []words) bool {
	windowCount := tiers[compactTier].countWindows()
	if len(jobs)*windowCount > w.laneCount {
		return w.sumPasses(products, jobs, scalars, 1)
	}
	parts := w.entries.allocate(len(jobs) * windowCount)
	if !w.sumPasses(parts, jobs, scalars, windowCount) {
		panic("p256: a sum within one window, whose multipliers are small, is exceptional")
	}
	defer w.elements.releaseTo(w.elements.used)
	references := w.references.allocate(w.laneCount)
	sum := w.convertToXYZZ(w.elements.allocate(1), w.elements.allocate(1))
	for window := range windowCount {
		for lane := range references {
			references[lane] = makeReference(&parts[min(lane, len(jobs)-1)*windowCount+window])
		}
		w.addReferenced(&sum, references, window == 0)
	}
	return w.normalizePoints(products, &sum)
}

// sumPasses applies Horner's rule over the passes of compact tables. Each job has
// partCount lanes, a power of two, and as many sums, among which its windows are
// divided. It returns false if it recorded exceptional lanes.
func (w *workspace[E]) sumPasses(sums []entry, jobs []verifyJob, scalars []words, partCount int) bool {
	defer w.elements.releaseTo(w.elements.used)
	layout := tiers[compactTier].tableLayout
	width := w.countElements(len(sums))
	laneScalars := w.values.allocate(width * w.laneCount)
	partShift := bits.TrailingZeros(uint(partCount))
	for lane := range laneScalars {
		laneScalars[lane] = scalars[min(lane>>partShift, len(jobs)-1)]
	}
	digits := w.computeDigits(laneScalars, layout)
	references := w.references.allocate(len(laneScalars))
	sum := w.convertToXYZZ(w.elements.allocate(width), w.elements.allocate(width))
	for pass := layout.passCount - 1; ; pass-- {
		for firstWindow := 0; firstWindow < layout.countWindows(); firstWindow += partCount {
			for lane := range references {
				window := firstWindow + lane&(partCount-1)
				digit := digits[(window*layout.passCount+pass)*len(references)+lane]
				entries := getLaneJob(jobs, lane>>partShift).table.getWindow(window)
				references[lane] = makeReference(&entries[getEntryIndex(digit, entries)]) + digit&1
			}
			w.addReferenced(&sum, references, pass == layout.passCount-1 && firstWindow == 0)
		}
		if pass == 0 {
			return w.normalizePoints(sums, &sum)
		}
		for range layout.windowBits {
			w.doublePoints(&sum)
		}
	}
}

// addReferenced adds one referenced point per lane to sum. If isFirst, sum is fresh from convertToXYZZ and takes the points.
func (w *workspace[E]) addReferenced(sum *xyzzPoints[E], references []reference, isFirst bool) {
	if isFirst {
		w.gather(sum.x, sum.y, references)
		return
	}
	defer w.elements.releaseTo(w.elements.used)
	x, y := w.elements.allocate(len(sum.x)), w.elements.allocate(len(sum.x))
	w.gather(x, y, references)
	w.addMixed(sum, x, y)
}
