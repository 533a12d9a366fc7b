package main

import (
	"fmt"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// locateRecords returns the addresses of one consecutive record per lane.
func (g *vectorGenerator) locateRecords(first operand.Mem, recordBytes int) (records []operand.Mem) {
	for lane := range g.laneCount {
		records = append(records, first.Offset(lane*recordBytes))
	}
	return records
}

// emitPointLoop converts the eight words of a table entry per lane to each element
// of x and y, and negates y in the lanes in which the parameter signs is odd.
//
// The complement of the limbs of S*y, plus S*p + 1, is S*p - S*y after the carry out
// of the last limb is dropped. No point has y = 0, so that stays below S*p.
func (g *vectorGenerator) emitPointLoop(signs string, loadEntries func(x, y, signs operand.Mem) vectors) {
	x, y, references := loadBase("x"), loadBase("y"), loadBase(signs)
	addend := g.splitPrimeMultiple(1 << g.countSpareBits())
	addend[0]++
	emitLoop("element", loadLength("x"), 1, func() {
		words := loadEntries(x, y, references)
		x86.Comment("Split x into limbs")
		for i := range g.limbCount {
			g.move(g.extractLimb(words[:4], i), g.locateVector(x, i))
		}
		x86.Comment("Split y into limbs and negate it in the selected lanes")
		isOdd := g.compute(g.and, references, g.broadcastConstant(1))
		mask := g.compute(x86.VPSUBQ, isOdd, g.shiftLeft(isOdd, g.limbBits))
		var carry reg.Register
		for i := range g.limbCount {
			limb := g.compute(g.xor, mask, g.extractLimb(words[4:], i))
			if addend[i] != 0 {
				accumulate(&limb, g.compute(g.and, mask, g.broadcastConstant(addend[i])))
			}
			if i > 0 {
				accumulate(&limb, carry)
			}
			if i < g.limbCount-1 {
				carry = g.shiftRight(limb, g.limbBits)
			}
			g.move(g.compute(g.and, g.limbMask, limb), g.locateVector(y, i))
		}
		advancePointer(x, g.countElementBytes())
		advancePointer(y, g.countElementBytes())
		advancePointer(references, g.countVectorBytes())
	})
	emitVectorReturn()
}

func (g *vectorGenerator) generateGather() {
	declareFunction("gather"+g.suffix, "func(x, y []"+g.formatElementType()+", references []uintptr)",
		"loads one referenced point into each lane of x and y.")
	g.loadLimbMask()
	g.emitPointLoop("references", func(_, _, references operand.Mem) vectors {
		entries := make([]operand.Mem, g.laneCount)
		for lane := range entries {
			entries[lane].Base = copyWord(references.Offset(8 * lane))
			x86.ANDQ(operand.I8(-2), entries[lane].Base)
		}
		return g.loadRecords(entries)
	})
}

// generateSelect emits the constant-time lookup. Row i of its window holds bytes 4i to
// 4i + 3 of every entry. It first leaves the words of the selected entries in x and y,
// for two elements at a time, and then converts them.
func (g *vectorGenerator) generateSelect() {
	declareFunction("select"+g.suffix,
		fmt.Sprintf("func(x, y []%s, window *[%d][2][4]uint64, digits []uintptr)", g.formatElementType(), g.secretEntryCount),
		"looks up secret digits in a transposed window.")
	x := loadBase("x")
	y := loadBase("y")
	window := loadPointer("window")
	digits := loadBase("digits")
	remaining := loadLength("x")
	for _, elementCount := range []int{2, 1} {
		emitLoop(fmt.Sprintf("elements%d", elementCount), remaining, elementCount, func() {
			x86.Comment("Each 128 bits hold two indexes of the first element and two of the last")
			indexes := g.copyVector(digits)
			x86.VSHUFPS(operand.U8(0b10_00_10_00), g.locateVector(digits, elementCount-1), indexes, indexes)
			x86.VPSRLD(operand.U8(6), indexes, indexes)
			g.and(g.broadcastConstant(uint64(g.secretEntryCount-1)*(1<<32+1)), indexes, indexes)
			selectValue := g.newSelector(indexes)
			rowBytes := 4 * g.secretEntryCount
			for word := range 8 {
				low, high := selectValue(window.Offset(2*word*rowBytes)), selectValue(window.Offset((2*word+1)*rowBytes))
				for element, unpack := range []func(...operand.Op){x86.VPUNPCKLDQ, x86.VPUNPCKHDQ}[:elementCount] {
					g.move(g.compute(unpack, high, low), g.locateVector([]operand.Mem{x, y}[word/4], element*g.limbCount+word%4))
				}
			}
			advancePointer(x, elementCount*g.countElementBytes())
			advancePointer(y, elementCount*g.countElementBytes())
			advancePointer(digits, elementCount*g.countVectorBytes())
		})
	}
	g.loadLimbMask()
	g.emitPointLoop("digits", func(x, y, _ operand.Mem) vectors { return append(g.loadVectors(x, 4), g.loadVectors(y, 4)...) })
}

// generateRecode emits the vector form of p256's recodePortable.
func (g *vectorGenerator) generateRecode() {
	const inputType = "struct{oddScalar [4]uint64; base uintptr; windowBits int; _ [2]uint64}"
	declareFunction("recode"+g.suffix, "func(output []uintptr, stride, rowCount int, inputs []"+inputType+")",
		"converts one scalar per lane to references.")
	fields := g.loadRecords(g.locateRecords(loadBase("inputs"), 64))
	m := fields[:4]
	base := fields[4]
	windowBits := fields[5]
	one := g.broadcastConstant(1)
	shiftScalar := func(right reg.Register) {
		left := g.compute(x86.VPSUBQ, right, g.broadcastConstant(64))
		for i, word := range m {
			x86.VPSRLVQ(right, word, word)
			if i+1 < len(m) {
				accumulate(&m[i], g.compute(x86.VPSLLVQ, left, m[i+1]))
			}
		}
	}
	shiftScalar(one)
	indexBits := g.compute(x86.VPSUBQ, one, windowBits)
	entryCount := g.compute(x86.VPSLLVQ, indexBits, one)
	indexMask := g.compute(x86.VPSUBQ, one, entryCount)
	windowBytes := g.shiftLeft(entryCount, 6)
	remainingBits := g.broadcastConstant(255)
	output := loadBase("output")
	stride := x86.Load(x86.Param("stride"), x86.GP64())
	emitLoop("row", x86.Load(x86.Param("rowCount"), x86.GP64()), 1, func() {
		x86.Comment("A digit is positive if it is the last or its top bit is set")
		x86.VPSUBQ(windowBits, remainingBits, remainingBits)
		isPositive := g.compute(g.and, one, g.compute(g.or, g.shiftRight(remainingBits, 63), g.compute(x86.VPSRLVQ, indexBits, m[0])))
		negativeMask := g.compute(x86.VPSUBQ, one, isPositive)
		index := g.compute(g.and, indexMask, g.compute(g.xor, negativeMask, m[0]))
		references := g.compute(x86.VPADDQ, g.shiftLeft(index, 6), base)
		g.move(g.compute(g.xor, g.compute(g.and, one, negativeMask), references), output)
		shiftScalar(windowBits)
		x86.VPADDQ(windowBytes, base, base)
		x86.LEAQ(output.Idx(stride, 8), output.Base)
	})
	emitVectorReturn()
}
