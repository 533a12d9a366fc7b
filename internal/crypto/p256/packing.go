package p256

// A batch that fills at most half of one element puts several rows of its matrix
// side by side in each element, and adds the lanes of each column at the end.

import "math/bits"

// countPackedRows returns the number of rows of columnCount columns that share an element.
func (b *backend[E]) countPackedRows(columnCount int) int {
	return max(1, b.laneCount>>bits.Len(uint(columnCount-1)))
}

// packRows merges every packedRowCount rows of a one-element matrix, whose
// references or digits are cells. packedRowCount must divide the row count.
func (w *workspace[E]) packRows(matrix *pointMatrix, cells []reference, packedRowCount int) {
	if packedRowCount == 1 {
		return
	}
	columnCount := w.laneCount / packedRowCount
	for row := range matrix.rowLengths {
		for column := range columnCount {
			cells[row*columnCount+column] = cells[row*w.laneCount+column]
		}
	}
	matrix.packedColumnCount = columnCount
	matrix.rowLengths = matrix.rowLengths[:len(matrix.rowLengths)/packedRowCount]
	matrix.rowEntryCount *= packedRowCount
}

// foldLanes sets each lane of one element to the sum of the lanes that are congruent to it mod columnCount.
func (w *workspace[E]) foldLanes(sum *xyzzPoints[E], columnCount int) {
	other := w.convertToXYZZ(w.elements.allocate(1), w.elements.allocate(1))
	for distance := columnCount; distance < w.laneCount; distance *= 2 {
		for _, pair := range [...][2][]E{{other.x, sum.x}, {other.y, sum.y}, {other.zz, sum.zz}, {other.zzz, sum.zzz}} {
			swapped := getLimbs(&pair[0][0])
			for i, limb := range getLimbs(&pair[1][0]) {
				swapped[i^distance] = limb
			}
		}
		w.addPoints(sum, &other)
	}
}
