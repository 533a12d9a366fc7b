package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// loadPrimeTimes16 returns the signed limbs of 16p.
func (g *ifmaGenerator) loadPrimeTimes16() vectors {
	var limbs vectors
	for _, limb := range []uint64{1<<64 - 16, 1 << 48, 0, 1 << 40, 1<<52 - 1<<20} {
		limbs = append(limbs, g.broadcastConstant(limb))
	}
	return limbs
}

// storePoint converts the eight words of a table entry to the elements at x and
// y and advances both. No point has y = 0, so 16p - 16y stays below 16p.
func (g *ifmaGenerator) storePoint(x, y operand.Mem, words, primeTimes16 vectors, negate reg.Register) {
	storeVectors(x, g.splitWords(words[:4], 4))
	limbs := g.splitWords(words[4:], 4)
	x86.Comment("Negate y in the selected lanes")
	for i, limb := range limbs {
		x86.VPSUBQ(limb, primeTimes16[i], negate, limb)
	}
	g.propagateCarries(limbs)
	storeVectors(y, limbs)
	advancePointer(x, elementBytes)
	advancePointer(y, elementBytes)
}

func (g *ifmaGenerator) generateGather() {
	declareFunction("gatherIFMA", "func(x, y []"+elementType+", references []uintptr)", "loads eight referenced points into each element of x and y.")
	g.loadLimbMask()
	x, y, references := loadBase("x"), loadBase("y"), loadBase("references")
	indexes, primeTimes16, one := loadVectors(g.permutations, 2), g.loadPrimeTimes16(), g.broadcastConstant(1)
	emitLoop("element", loadLength("x"), 1, func() {
		entries := make(vectors, 8)
		for lane := range entries {
			address := copyWord(references.Offset(8 * lane))
			x86.ANDQ(operand.I8(-2), address)
			entries[lane] = copyVector(operand.Mem{Base: address})
		}
		negate := x86.K()
		x86.VPTESTMQ(references, one, negate)
		g.storePoint(x, y, deinterleave(entries, indexes), primeTimes16, negate)
		advancePointer(references, vectorBytes)
	})
	emitVectorReturn()
}

// generateSelect emits the constant-time lookup. It loads the whole window
// without a mask; digits only control register-to-register permutations.
func (g *ifmaGenerator) generateSelect() {
	declareFunction("selectIFMA", "func(x, y []"+elementType+", window [][2][4]uint64, digits []uintptr)",
		"looks up secret digits in a window whose groups of eight entries are transposed.")
	g.loadLimbMask()
	x, y, digits := loadBase("x"), loadBase("y"), loadBase("digits")
	primeTimes16, one := g.loadPrimeTimes16(), g.broadcastConstant(1)
	indexMask := compute(x86.VPSUBQ, one, broadcastWord(loadLength("window")))
	emitLoop("element", loadLength("x"), 1, func() {
		digit, negate := copyVector(digits), x86.K()
		x86.VPTESTMQ(digit, one, negate)
		index := compute(x86.VPANDQ, indexMask, compute(x86.VPSRLQ, operand.U8(6), digit))
		group := compute(x86.VPSRLQ, operand.U8(3), index)
		words, window := g.newZeroVectors(8), loadBase("window")
		emitLoop("group", loadLength("window"), 8, func() {
			inGroup := x86.K()
			x86.VPTESTNMQ(group, group, inGroup)
			x86.VPSUBQ(one, group, group)
			for i, candidates := range loadVectors(window, 8) {
				x86.VPERMQ(candidates, index, inGroup, words[i])
			}
			advancePointer(window, 8*vectorBytes)
		})
		g.storePoint(x, y, words, primeTimes16, negate)
		advancePointer(digits, vectorBytes)
	})
	emitVectorReturn()
}

// generateRecode emits the eight-lane form of p256's recodePortable.
func (g *ifmaGenerator) generateRecode() {
	const inputType = "struct{oddScalar [4]uint64; base uintptr; windowBits int; _ [2]uint64}"
	declareFunction("recodeIFMA", "func(output []uintptr, stride, rowCount int, inputs []"+inputType+")", "converts eight scalars to references.")
	fields := deinterleave(loadVectors(loadBase("inputs"), 8), loadVectors(g.permutations, 2))
	m, base, windowBits := fields[:4], fields[4], fields[5]
	one, wordBits, remainingBits := g.broadcastConstant(1), g.broadcastConstant(64), g.broadcastConstant(256)
	shiftScalar := func(right reg.Register) {
		left := compute(x86.VPSUBQ, right, wordBits)
		for i, word := range m {
			x86.VPSRLVQ(right, word, word)
			if i+1 < len(m) {
				x86.VPORQ(compute(x86.VPSLLVQ, left, m[i+1]), word, word)
			}
		}
	}
	shiftScalar(one)
	entryCount := compute(x86.VPSLLVQ, compute(x86.VPSUBQ, one, windowBits), one)
	indexMask, windowBytes := compute(x86.VPSUBQ, one, entryCount), compute(x86.VPSLLQ, operand.U8(6), entryCount)
	output, stride := loadBase("output"), x86.Load(x86.Param("stride"), x86.GP64())
	emitLoop("row", x86.Load(x86.Param("rowCount"), x86.GP64()), 1, func() {
		x86.Comment("A digit other than the last is negative if its top bit is clear")
		notLast, negative := x86.K(), x86.K()
		x86.VPCMPGTQ(windowBits, remainingBits, notLast)
		x86.VPTESTNMQ(entryCount, m[0], notLast, negative)
		index := compute(x86.VPANDQ, indexMask, m[0])
		x86.VPXORQ(indexMask, index, negative, index)
		references := compute(x86.VPADDQ, compute(x86.VPSLLQ, operand.U8(6), index), base)
		x86.VPXORQ(one, references, negative, references)
		x86.VMOVDQU64(references, output)
		shiftScalar(windowBits)
		x86.VPSUBQ(windowBits, remainingBits, remainingBits)
		x86.VPADDQ(windowBytes, base, base)
		x86.LEAQ(output.Idx(stride, 8), output.Base)
	})
	emitVectorReturn()
}
