//go:build !purego

package p256

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// newAssemblyEngines returns the supported assembly backends, fastest first.
func newAssemblyEngines() []engine {
	if !cpu.X86.HasADX || !cpu.X86.HasBMI2 || !cpu.X86.HasAVX2 {
		return nil
	}
	adx := newADXBackend()
	engines := []engine{newAVX2Backend(adx)}
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512DQ || !cpu.X86.HasAVX512IFMA {
		return engines
	}
	return slices.Insert(engines, 0, engine(newIFMABackend(adx)))
}

// newADXBackend returns the one-lane backend that the vector backends use for serial work.
func newADXBackend() *backend[words] {
	b := newPortableBackend()
	b.name = "amd64-adx"
	b.minAffineLength = 80
	b.field.mul, b.order.mul = mulADX, mulOrderADX
	b.square = squareADX
	b.add = addADX
	b.sub = subADX
	b.mulSub = mulSubADX
	b.squareSub = squareSubADX
	return b
}

// A vector element holds one value per lane, limb by limb. asmgen/vector.go states its bounds.
type (
	avx2Element = [9][4]uint64 // 29-bit limbs
	ifmaElement = [5][8]uint64 // 52-bit limbs
)

func newAVX2Backend(scalar *backend[words]) *backend[avx2Element] {
	kernels := ringKernels[avx2Element]{laneCount: 4, limbBits: 29, mul: mulGenericAVX2, load: loadAVX2, store: storeAVX2}
	b := &backend[avx2Element]{
		name: "amd64-avx2", laneCount: kernels.laneCount, stripLength: 16, minAffineLength: 40, chainCount: 2, signingWindowBits: 7,
		scalar: scalar, field: kernels.newVectorRing(&scalar.field), order: kernels.newVectorRing(&scalar.order),
		square: squareAVX2, add: addAVX2, sub: subAVX2, mulSub: mulSubAVX2, squareSub: squareSubAVX2,
		recode: recodeAVX2, gather: gatherAVX2, arrangeSecret: transposeWindow,
		selectSecret: func(x, y []avx2Element, window []entry, digits []reference) {
			selectAVX2(x, y, (*[64]entry)(window), digits)
		},
	}
	b.field.mul = mulAVX2
	return b
}

func newIFMABackend(scalar *backend[words]) *backend[ifmaElement] {
	kernels := ringKernels[ifmaElement]{laneCount: 8, limbBits: 52, mul: mulGenericIFMA, load: loadIFMA, store: storeIFMA}
	b := &backend[ifmaElement]{
		name: "avx512-ifma", laneCount: kernels.laneCount, stripLength: 16, minAffineLength: 56, chainCount: 4, signingWindowBits: 8,
		scalar: scalar, field: kernels.newVectorRing(&scalar.field), order: kernels.newVectorRing(&scalar.order),
		square: squareIFMA, add: addIFMA, sub: subIFMA, mulSub: mulSubIFMA, squareSub: squareSubIFMA,
		recode: recodeIFMA, gather: gatherIFMA, arrangeSecret: transposeWindow,
		selectSecret: func(x, y []ifmaElement, window []entry, digits []reference) {
			selectIFMA(x, y, (*[128]entry)(window), digits)
		},
	}
	b.field.mul = mulIFMA
	return b
}

// ringKernels are the kernels of a vector backend that work for either modulus.
type ringKernels[E any] struct {
	laneCount, limbBits int
	mul                 func(z, x, y []E, constants *[4]E)
	load                func(z []E, x []words, constants *[4]E)
	store               func(z []words, x []E, constants *[4]E)
}

// newVectorRing computes the constants that asmgen/vector_convert.go lists.
func (k ringKernels[E]) newVectorRing(scalar *ring[words]) ring[E] {
	m := scalar.modulus
	constants := new([4]E)
	limbCount := len(getLimbs(&constants[0])) / k.laneCount
	scaledComplement := m.r
	for range limbCount*k.limbBits - 256 {
		m.add(&scaledComplement, &scaledComplement, &scaledComplement)
	}
	for i, value := range []words{m.value, m.r, scaledComplement, {m.negatedInverse}} {
		for bit := range 256 {
			for lane := range k.laneCount {
				getLimbs(&constants[i])[bit/k.limbBits*k.laneCount+lane] |= value[bit/64] >> (bit % 64) & 1 << (bit % k.limbBits)
			}
		}
	}
	return ring[E]{
		modulus: m,
		mul:     func(z, x, y []E) { k.mul(z, x, y, constants) },
		load:    func(z []E, x []words) { k.load(z, x[:k.laneCount*len(z)], constants) },
		store:   func(z []words, x []E) { k.store(z[:k.laneCount*len(x)], x, constants) },
		scalar:  scalar,
	}
}

// transposeWindow transposes window as a matrix of 32-bit values with one entry per row.
func transposeWindow(window []entry) {
	const columnCount = entryBytes / 4
	values := unsafe.Slice((*uint32)(unsafe.Pointer(&window[0])), columnCount*len(window))
	for i, value := range slices.Clone(values) {
		values[i%columnCount*len(window)+i/columnCount] = value
	}
}
