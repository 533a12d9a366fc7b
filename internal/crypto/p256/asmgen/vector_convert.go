package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The kernels in this file work for either modulus M. These are the indexes of the
// elements of their constants parameter, which p256's newVectorRing fills.
const (
	modulusIndex          = iota
	complementIndex       // 2^256 - M
	scaledComplementIndex // S * (2^256 - M)
	negatedInverseIndex   // -1/M mod 2^64
)

// declareGeneric declares a kernel and returns the address of its constants.
func (g *vectorGenerator) declareGeneric(name, parameters, doc string) operand.Mem {
	declareFunction(name+g.suffix, "func("+parameters+", constants *[4]"+g.formatElementType()+")", doc)
	g.loadLimbMask()
	return loadPointer("constants")
}

// accumulateMultiple adds factor times a constant to t, which must hold the sum.
func (g *vectorGenerator) accumulateMultiple(t vectors, factor reg.Register, constants operand.Mem, index int) {
	for j := range g.limbCount {
		g.accumulateProduct(t[j:], g.locateVector(constants, index*g.limbCount+j), factor)
	}
}

// cancelLowBits adds the smallest multiple of M to t that clears the bits of mask in t[0].
func (g *vectorGenerator) cancelLowBits(t vectors, mask reg.Register, constants operand.Mem) {
	m := make(vectors, 1)
	g.accumulateProduct(m, g.locateVector(constants, negatedInverseIndex*g.limbCount), t[0])
	g.and(mask, m[0], m[0])
	g.accumulateMultiple(t, m[0], constants, modulusIndex)
}

func (g *vectorGenerator) generateGenericMul() {
	constants := g.declareGeneric("mulGeneric", "z, x, y []"+g.formatElementType(), "sets z = x*y for any modulus.")
	g.emitKernelLoops(fieldKernels[0], func(t vectors) {
		x86.Comment("Cancel the low limb with a multiple of the modulus")
		g.cancelLowBits(t, g.limbMask, constants)
		accumulate(&t[1], g.shiftRight(t[0], g.limbBits))
	})
}

// generateLoad replaces the multiple of 2^256 in S*x by that multiple of the
// complement, which is below 2^225. The result is below 2^256 + 2^230.
func (g *vectorGenerator) generateLoad() {
	constants := g.declareGeneric("load", "z []"+g.formatElementType()+", x [][4]uint64", "converts one value of x to each lane of z.")
	z, x := loadBase("z"), loadBase("x")
	emitLoop("element", loadLength("z"), 1, func() {
		words := g.loadWords(x)
		t := make(vectors, g.limbCount)
		for i := range t {
			t[i] = g.extractLimb(words, i)
		}
		top := t[len(t)-1]
		topBits := g.limbBits - g.countSpareBits()
		q := g.shiftRight(top, topBits)
		g.and(g.broadcastConstant(1<<topBits-1), top, top)
		g.accumulateMultiple(t, q, constants, complementIndex)
		g.propagateCarries(t)
		g.storeVectors(z, t)
		advancePointer(z, g.countElementBytes())
		advancePointer(x, 4*g.countVectorBytes())
	})
	emitVectorReturn()
}

// generateStore divides by S with one Montgomery step. The quotient v is below 2M,
// and v + 2^256 - M reaches 2^256 exactly if v >= M. Otherwise M is added back.
func (g *vectorGenerator) generateStore() {
	constants := g.declareGeneric("store", "z [][4]uint64, x []"+g.formatElementType(),
		"converts each lane of x to a fully reduced value of z.")
	z, x := loadBase("z"), loadBase("x")
	emitLoop("element", loadLength("x"), 1, func() {
		t := g.loadVectors(x, g.limbCount)
		g.cancelLowBits(t, g.broadcastConstant(1<<g.countSpareBits()-1), constants)
		for i, limb := range t {
			x86.VPADDQ(g.locateVector(constants, scaledComplementIndex*g.limbCount+i), limb, limb)
		}
		g.propagateCarries(t)
		isReduced := g.compute(g.xor, g.broadcastConstant(1), g.shiftRight(t[len(t)-1], g.limbBits))
		g.accumulateMultiple(t, g.shiftLeft(isReduced, g.countSpareBits()), constants, modulusIndex)
		g.propagateCarries(t)
		g.storeWords(z, g.joinLimbs(t))
		advancePointer(x, g.countElementBytes())
		advancePointer(z, 4*g.countVectorBytes())
	})
	emitVectorReturn()
}

// extractBits returns the 64 bits from position of the integer with partBits bits
// in each of parts. Only the low bitCount bits are complete.
func (g *vectorGenerator) extractBits(parts vectors, partBits, position, bitCount int) (result reg.Register) {
	for i, part := range parts {
		switch offset := i*partBits - position; {
		case offset >= bitCount || offset <= -partBits:
			continue
		case offset < 0:
			part = g.shiftRight(part, -offset)
		default:
			part = g.shiftLeft(part, offset)
		}
		accumulate(&result, part)
	}
	return result
}

// extractLimb returns one limb of S times a four-word value.
func (g *vectorGenerator) extractLimb(words vectors, index int) reg.Register {
	limb := g.extractBits(words, 64, index*g.limbBits-g.countSpareBits(), g.limbBits)
	if index < g.limbCount-1 {
		g.and(g.limbMask, limb, limb)
	}
	return limb
}

// joinLimbs returns the low four words of limbs / S.
func (g *vectorGenerator) joinLimbs(limbs vectors) vectors {
	x86.Comment("Join limbs into 64-bit words")
	words := make(vectors, 4)
	for i := range words {
		words[i] = g.extractBits(limbs, g.limbBits, 64*i+g.countSpareBits(), 64)
	}
	return words
}
