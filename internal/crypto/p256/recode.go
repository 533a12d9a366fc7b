package p256

// Scalars are written with signed odd digits of w bits. No digit is zero, so no
// term of a sum is the point at infinity.
//
// An odd k is the sum of (2*m[i] + 1 - 2^w) * 2^(w*i), where the m[i] are the
// w-bit digits of k>>1 and the last has its top bit set. An even k is written as
// -(n - k).

// A recodeInput describes one scalar to recode. asmgen depends on its layout.
type recodeInput = struct {
	oddScalar  words
	base       reference // the table's first entry, negated if the scalar was even
	windowBits int
	_          [2]uint64
}

// prepareRecoding fills input for k < n in constant time.
func prepareRecoding(input *recodeInput, k *words, base reference, windowBits int) {
	even := ^k[0] & 1
	groupOrder.negateIf(&input.oddScalar, k, even)
	input.base = base | reference(even)
	input.windowBits = windowBits
}

// recodePortable implements backend.recode for one lane.
func recodePortable(output []reference, stride, rowCount int, inputs []recodeInput) {
	k := &inputs[0].oddScalar
	base := inputs[0].base
	windowBits := inputs[0].windowBits
	m0, m1, m2, m3 := k[0]>>1|k[1]<<63, k[1]>>1|k[2]<<63, k[2]>>1|k[3]<<63, k[3]>>1
	right, left := uint(windowBits)&63, uint(64-windowBits)&63
	entryCount := reference(1) << (windowBits - 1)
	for row := range rowCount - 1 {
		negative := ^reference(int64(m0<<left) >> 63)
		index := (reference(m0) ^ negative) & (entryCount - 1)
		output[row*stride] = (base + index*entryBytes) ^ negative&1
		m0, m1, m2, m3 = m0>>right|m1<<left, m1>>right|m2<<left, m2>>right|m3<<left, m3>>right
		base += entryCount * entryBytes
	}
	output[(rowCount-1)*stride] = base + reference(m0)*entryBytes
}

// computeDigits returns one row per digit and one column per scalar. A digit is
// a reference into a one-pass table at address 0.
func (w *workspace[E]) computeDigits(scalars []words, layout tableLayout) []reference {
	digits := w.references.allocate(layout.countDigits() * len(scalars))
	inputs := w.recodeInputs
	for first := 0; first < len(scalars); first += w.laneCount {
		for i := range inputs {
			prepareRecoding(&inputs[i], &scalars[first+i], 0, layout.windowBits)
		}
		w.recode(digits[first:], len(scalars), layout.countDigits(), inputs)
	}
	clear(inputs)
	return digits
}

// getEntryIndex returns the index in window that a digit refers to.
func getEntryIndex(digit reference, window []entry) uint64 {
	return uint64(digit/entryBytes) & uint64(len(window)-1)
}
