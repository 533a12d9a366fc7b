//go:build !purego

package p256

import "golang.org/x/sys/cpu"

// newAssemblyEngines returns the supported assembly backends, fastest first.
func newAssemblyEngines() []engine {
	if !cpu.X86.HasADX || !cpu.X86.HasBMI2 || !cpu.X86.HasAVX2 {
		return nil
	}
	adx := newADXBackend()
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512DQ || !cpu.X86.HasAVX512IFMA {
		return []engine{adx}
	}
	return []engine{newIFMABackend(adx), adx}
}

func newADXBackend() *backend[words] {
	b := newPortableBackend()
	b.name = "amd64-adx"
	b.minAffineLength = 80
	b.signingWindowBits = 6
	b.field.mul, b.order.mul = mulADX, mulOrderADX
	b.square, b.add, b.sub, b.mulSub, b.squareSub = squareADX, addADX, subADX, mulSubADX, squareSubADX
	b.selectSecret = selectAVX2
	return b
}

func selectAVX2(x, y []words, window []entry, digits []reference) {
	var point entry
	for i := range x {
		scanWindowAVX2(&point, window, getEntryIndex(digits[i], window))
		x[i] = point[0]
		fieldPrime.negateIf(&y[i], &point[1], uint64(digits[i]&1))
	}
}

// An ifmaElement is eight values as five vectors of 52-bit limbs.
// asmgen/ifma.go states its bounds.
type ifmaElement = [5][8]uint64

func newIFMABackend(scalar *backend[words]) *backend[ifmaElement] {
	b := &backend[ifmaElement]{
		name:              "avx512-ifma",
		laneCount:         8,
		stripLength:       16,
		minAffineLength:   56,
		signingWindowBits: 7,
		field:             newIFMARing(&scalar.field),
		order:             newIFMARing(&scalar.order),
		square:            squareIFMA,
		add:               addIFMA,
		sub:               subIFMA,
		mulSub:            mulSubIFMA,
		squareSub:         squareSubIFMA,
		recode:            recodeIFMA,
		gather:            gatherIFMA,
		selectSecret:      selectIFMA,
		arrangeSecret:     transposeEntries,
		scalar:            scalar,
	}
	b.field.mul = mulIFMA
	return b
}

func newIFMARing(scalar *ring[words]) ring[ifmaElement] {
	// A product divides by 2^260 and an element holds 16 times its value, so
	// loading multiplies by 2^264 and storing by 2^256.
	m := scalar.modulus
	var loadFactor words
	m.mul(&loadFactor, &m.rSquared, &words{1 << 8})
	constants := &[4][5]uint64{splitLimbs(&m.value), splitLimbs(&loadFactor), splitLimbs(&m.r), {m.negatedInverse}}
	return ring[ifmaElement]{
		modulus: m,
		mul:     func(z, x, y []ifmaElement) { mulGenericIFMA(z, x, y, constants) },
		load:    func(z []ifmaElement, x []words) { loadIFMA(z, x[:8*len(z)], constants) },
		store:   func(z []words, x []ifmaElement) { storeIFMA(z[:8*len(x)], x, constants) },
		scalar:  scalar,
	}
}

func splitLimbs(x *words) [5]uint64 {
	const mask = 1<<52 - 1
	return [5]uint64{x[0] & mask, (x[0]>>52 | x[1]<<12) & mask, (x[1]>>40 | x[2]<<24) & mask, (x[2]>>28 | x[3]<<36) & mask, x[3] >> 16}
}

// transposeEntries transposes each group of eight entries as an 8x8 word matrix.
func transposeEntries(entries []entry) {
	for ; len(entries) > 0; entries = entries[8:] {
		for i := range 8 {
			for j := range i {
				upper, lower := &entries[j][i/4][i%4], &entries[i][j/4][j%4]
				*upper, *lower = *lower, *upper
			}
		}
	}
}
