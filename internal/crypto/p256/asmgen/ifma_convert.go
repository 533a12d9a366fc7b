package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The kernels in this file work for either modulus. These are the byte offsets
// of the rows of their constants parameter, which p256's newIFMARing fills.
const (
	modulusOffset        = 0
	loadFactorOffset     = 40
	storeFactorOffset    = 80
	negatedInverseOffset = 120
	constantsParameter   = "constants *[4][5]uint64"
)

// reduceGeneric returns the normalized Montgomery reduction of a product.
func (g *ifmaGenerator) reduceGeneric(t vectors, constants operand.Mem) vectors {
	for range limbCount {
		x86.Comment("Cancel the low limb with a multiple of the modulus")
		m := g.newZeroVectors(1)[0]
		x86.VPMADD52LUQ_BCST(constants.Offset(negatedInverseOffset), t[0], m)
		for j := range limbCount {
			accumulateProduct(t[j:], m, broadcastWord(constants.Offset(modulusOffset+8*j)))
		}
		x86.VPADDQ(compute(x86.VPSRLQ, operand.U8(limbBits), t[0]), t[1], t[1])
		t = t[1:]
	}
	g.propagateCarries(t)
	return t
}

func (g *ifmaGenerator) generateGenericMul() {
	declareFunction("mulGenericIFMA", "func(z, x, y []"+elementType+", "+constantsParameter+")", "sets z = x*y for any modulus.")
	g.loadLimbMask()
	z, x, y, constants := loadBase("z"), loadBase("x"), loadBase("y"), loadPointer("constants")
	emitLoop("element", loadLength("z"), 1, func() {
		storeVectors(z, g.reduceGeneric(g.multiplyLimbs(loadVectors(x, limbCount), y, vectorBytes, copyVector), constants))
		for _, pointer := range []operand.Mem{z, x, y} {
			advancePointer(pointer, elementBytes)
		}
	})
	emitVectorReturn()
}

func (g *ifmaGenerator) generateLoad() {
	declareFunction("loadIFMA", "func(z []"+elementType+", x [][4]uint64, "+constantsParameter+")", "converts eight values of x to each element of z.")
	g.loadLimbMask()
	z, x, constants := loadBase("z"), loadBase("x"), loadPointer("constants")
	indexes := loadVectors(g.permutations, 2)
	emitLoop("element", loadLength("z"), 1, func() {
		limbs := g.splitWords(deinterleave(loadVectors(x, 4), indexes), 0)
		storeVectors(z, g.reduceGeneric(g.multiplyLimbs(limbs, constants.Offset(loadFactorOffset), 8, broadcastWord), constants))
		advancePointer(z, elementBytes)
		advancePointer(x, 4*vectorBytes)
	})
	emitVectorReturn()
}

// generateStore relies on the store factor being below 2^225: the product is
// then below twice the modulus, and one subtraction reduces it fully.
func (g *ifmaGenerator) generateStore() {
	declareFunction("storeIFMA", "func(z [][4]uint64, x []"+elementType+", "+constantsParameter+")", "converts each element of x to eight fully reduced values of z.")
	g.loadLimbMask()
	z, x, constants := loadBase("z"), loadBase("x"), loadPointer("constants")
	indexes := loadVectors(g.permutations.Offset(2*vectorBytes), 2)
	emitLoop("element", loadLength("x"), 1, func() {
		t := g.reduceGeneric(g.multiplyLimbs(loadVectors(x, limbCount), constants.Offset(storeFactorOffset), 8, broadcastWord), constants)
		x86.Comment("Subtract the modulus unless the difference is negative")
		difference := make(vectors, limbCount)
		for i := range difference {
			difference[i] = compute(x86.VPSUBQ_BCST, constants.Offset(modulusOffset+8*i), t[i])
		}
		g.propagateCarries(difference)
		negative := x86.K()
		x86.VPMOVQ2M(difference[limbCount-1], negative)
		for i := range difference {
			x86.VMOVDQA64(t[i], negative, difference[i])
		}
		storeVectors(z, interleave(joinLimbs(difference), indexes))
		advancePointer(x, elementBytes)
		advancePointer(z, 4*vectorBytes)
	})
	emitVectorReturn()
}

func permutePair(first, second, indexes reg.Register) reg.Register {
	result := copyVector(first)
	x86.VPERMT2Q(second, indexes, result)
	return result
}

// deinterleave transposes eight consecutive records of len(input) words, so
// that result[i] holds word i of every record.
func deinterleave(input, evenOddIndexes vectors) vectors {
	x86.Comment("Transpose records to lanes")
	for stride := 1; stride < len(input); stride *= 2 {
		var output vectors
		for _, indexes := range evenOddIndexes {
			for i := 0; i < len(input); i += 2 {
				output = append(output, permutePair(input[i], input[i+1], indexes))
			}
		}
		input = output
	}
	return input
}

// interleave is the inverse of deinterleave.
func interleave(input, lowHighIndexes vectors) vectors {
	x86.Comment("Transpose lanes to records")
	for stride := 1; stride < len(input); stride *= 2 {
		var output vectors
		for i := range len(input) / 2 {
			for _, indexes := range lowHighIndexes {
				output = append(output, permutePair(input[i], input[i+len(input)/2], indexes))
			}
		}
		input = output
	}
	return input
}

// splitWords returns the limbs of a four-word value times 2^shift, shift <= 4.
func (g *ifmaGenerator) splitWords(words vectors, shift int) vectors {
	x86.Comment("Split 64-bit words into 52-bit limbs")
	limbs := vectors{compute(x86.VPSLLQ, operand.U8(shift), words[0])}
	for i := 1; i < limbCount; i++ {
		bit := (i*limbBits - shift) % 64
		limb := compute(x86.VPSRLQ, operand.U8(bit), words[i-1])
		if i < len(words) {
			x86.VPORQ(compute(x86.VPSLLQ, operand.U8(64-bit), words[i]), limb, limb)
		}
		limbs = append(limbs, limb)
	}
	for _, limb := range limbs[:limbCount-1] {
		x86.VPANDQ(g.limbMask, limb, limb)
	}
	return limbs
}

func joinLimbs(limbs vectors) vectors {
	x86.Comment("Join 52-bit limbs into 64-bit words")
	words := make(vectors, 4)
	for i := range words {
		bit := i * (64 - limbBits)
		words[i] = compute(x86.VPORQ,
			compute(x86.VPSRLQ, operand.U8(bit), limbs[i]),
			compute(x86.VPSLLQ, operand.U8(limbBits-bit), limbs[i+1]))
	}
	return words
}
