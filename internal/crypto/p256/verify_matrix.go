package p256

import (
	"crypto/ecdh"
	"crypto/sha256"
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

// multiplyCompact sets products[i] = scalars[i] * Q for jobs with compact tables, by Horner's
// rule over the sums of the passes. It returns false if it recorded exceptional lanes.
func (w *workspace[E]) multiplyCompact(products []entry, jobs []verifyJob, scalars []words) bool {
	// maxJobCount keeps the operands of sumPasses in the L2 cache.
	const maxJobCount = 64
	layout := tiers[compactTier].tableLayout
	passSums := w.entries.allocate(len(jobs) * layout.passCount)
	for first := 0; first < len(jobs); first += maxJobCount {
		end := min(first+maxJobCount, len(jobs))
		if !w.sumPasses(passSums[first*layout.passCount:end*layout.passCount], jobs[first:end], scalars[first:end]) {
			for i, lane := range w.exceptionalLanes {
				w.exceptionalLanes[i] = first + lane/layout.passCount
			}
			return false
		}
	}
	defer w.elements.releaseTo(w.elements.used)
	width := w.countElements(len(jobs))
	references := w.references.allocate(width * w.laneCount)
	sum := w.convertToXYZZ(w.elements.allocate(width), w.elements.allocate(width))
	for pass := layout.passCount - 1; ; pass-- {
		for lane := range references {
			references[lane] = makeReference(&passSums[min(lane, len(jobs)-1)*layout.passCount+pass])
		}
		w.addReferenced(&sum, references, pass == layout.passCount-1)
		if pass == 0 {
			return w.normalizePoints(products, &sum)
		}
		for range layout.windowBits {
			w.doublePoints(&sum)
		}
	}
}

// sumPasses sets sums[job*passCount + pass] to the sum of that pass's entries from all windows of the job's compact table.
// It returns false if it recorded exceptional indexes of sums.
func (w *workspace[E]) sumPasses(sums []entry, jobs []verifyJob, scalars []words) bool {
	defer w.elements.releaseTo(w.elements.used)
	defer w.values.releaseTo(w.values.used)
	defer w.references.releaseTo(w.references.used)
	layout := tiers[compactTier].tableLayout
	laneScalars := w.values.allocate(w.countElements(len(jobs)) * w.laneCount)
	for lane := range laneScalars {
		laneScalars[lane] = scalars[min(lane, len(jobs)-1)]
	}
	digits := w.computeDigits(laneScalars, layout)
	windowCount, windowBytes := layout.countWindows(), reference(layout.countWindowEntries()*entryBytes)
	references := w.references.allocate(windowCount * len(sums))
	for index, job := range jobs {
		for window := range windowCount {
			base := makeReference(&job.table.entries[0]) + reference(window)*windowBytes
			for pass := range layout.passCount {
				digit := digits[(window*layout.passCount+pass)*len(laneScalars)+index]
				references[window*len(sums)+index*layout.passCount+pass] = base + digit&(windowBytes-1)
			}
		}
	}
	width := len(sums) / w.laneCount // Every laneCount divides passCount.
	w.rowLengths = w.rowLengths[:0]
	w.extendRows(windowCount, width)
	x, y, ok := w.sumColumns(&pointMatrix{width: width, rowLengths: w.rowLengths, references: references})
	if ok {
		w.storeEntries(sums, x, y)
	}
	return ok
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
