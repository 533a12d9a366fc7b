package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// avx2Instructions works on four lanes of nine 29-bit limbs. A limb of a product sums
// at most 18 terms below 2^58 and a carry, so it stays below 2^63. AVX2 has no 64-bit
// arithmetic shift, so no limb is negative when it is shifted.
type avx2Instructions struct {
	*vectorGenerator
	// p = -1 + 2^9*2^87 + 2^18*2^174 + limb7*2^203 + limb8*2^232
	limb7, limb8 reg.Register
}

func generateAVX2() {
	makeVariadic := func(instruction func(second, first, result operand.Op)) func(...operand.Op) {
		return func(operands ...operand.Op) { instruction(operands[0], operands[1], operands[2]) }
	}
	g := &vectorGenerator{
		suffix: "AVX2", laneCount: 4, limbBits: 29, limbCount: 9, secretEntryCount: 64, streamCounts: []int{1},
		newVector: x86.YMM, move: func(operands ...operand.Op) { x86.VMOVDQU(operands[0], operands[1]) },
		and: makeVariadic(x86.VPAND), or: makeVariadic(x86.VPOR), xor: makeVariadic(x86.VPXOR), shiftCarry: x86.VPSRLQ,
	}
	g.instructionSet = &avx2Instructions{vectorGenerator: g}
	g.generateKernels()
}

func (g *avx2Instructions) accumulateProduct(t vectors, x operand.Op, y reg.Register) {
	accumulate(&t[0], g.compute(x86.VPMULUDQ, x, y))
}

// multiplyElements reduces after each row, so that nine limbs are live at a time.
func (g *avx2Instructions) multiplyElements(factors [][2]operand.Mem, cancelLowLimb func(t vectors)) []vectors {
	x := factors[0][0]
	y := factors[0][1]
	t := make(vectors, 2*g.limbCount)
	for i := range g.limbCount {
		x86.Commentf("t += x*y[%d]", i)
		factor := g.copyVector(g.locateVector(y, i))
		first := 0
		if x == y { // A square has each cross product twice.
			g.accumulateProduct(t[i:], factor, factor)
			first = i + 1
			if first < g.limbCount {
				x86.VPADDQ(factor, factor, factor)
			}
		}
		for j := first; j < g.limbCount; j++ {
			g.accumulateProduct(t[j:], g.locateVector(x, j), factor)
		}
		cancelLowLimb(t)
		t = t[1:]
	}
	t[g.limbCount-1] = g.compute(g.xor, g.limbMask, g.limbMask)
	return []vectors{t}
}

func (g *avx2Instructions) loadPrimeTerms() {
	g.limb7, g.limb8 = g.broadcastConstant(1<<29-1<<21), g.broadcastConstant(1<<24-1)
}

func (g *avx2Instructions) cancelLowLimb(t vectors) {
	x86.Comment("t = (t + (t mod 2^29)*p) / 2^29")
	accumulate(&t[1], g.shiftRight(t[0], g.limbBits))
	m := t[0]
	g.and(g.limbMask, m, m)
	accumulate(&t[3], g.shiftLeft(m, 9))
	accumulate(&t[6], g.shiftLeft(m, 18))
	g.accumulateProduct(t[7:], g.limb7, m)
	g.accumulateProduct(t[8:], g.limb8, m)
}

// reducePartially first adds 128p, written with limbs of at least 2^31 - 5. The
// input's limbs are above -3 * 2^29, so each then exceeds 2^28. It then replaces
// q*2^256 by q*(2^256 - p). As q < 2^8, no limb loses more than 2^26, and the
// result is below 2^256 + 2^238.
func (g *avx2Instructions) reducePartially(t vectors) {
	x86.Comment("t += 128p")
	multiple := g.splitPrimeMultiple(128)
	for i := range t {
		if i+1 < len(t) {
			multiple[i], multiple[i+1] = multiple[i]+4<<g.limbBits, multiple[i+1]-4
		}
		accumulate(&t[i], g.broadcastConstant(multiple[i]))
	}
	x86.Comment("t -= floor(t / 2^256) * p")
	accumulate(&t[8], g.shiftRight(t[7], g.limbBits))
	g.and(g.limbMask, t[7], t[7])
	q := g.shiftRight(t[8], 24)
	g.and(g.limb8, t[8], t[8])
	x86.VPADDQ(q, t[0], t[0])
	x86.VPSUBQ(g.shiftLeft(q, 9), t[3], t[3])
	x86.VPSUBQ(g.shiftLeft(q, 18), t[6], t[6])
	x86.VPADDQ(g.shiftLeft(q, 21), t[7], t[7])
}

// transposeWords loads the first wordCount words of one record per lane.
func (g *avx2Instructions) transposeWords(records []operand.Mem, wordCount int) (words vectors) {
	x86.Comment("Transpose records to lanes")
	for offset := 0; offset < 8*wordCount; offset += 16 {
		pairs := []reg.VecVirtual{x86.YMM(), x86.YMM()}
		for lane, pair := range pairs {
			x86.VBROADCASTI128(records[lane].Offset(offset), pair)
			x86.VINSERTI128(operand.U8(1), records[lane+2].Offset(offset), pair, pair)
		}
		words = append(words, g.compute(x86.VPUNPCKLQDQ, pairs[1], pairs[0]), g.compute(x86.VPUNPCKHQDQ, pairs[1], pairs[0]))
	}
	return words
}

func (g *avx2Instructions) loadRecords(records []operand.Mem) vectors {
	return g.transposeWords(records, 8)
}

func (g *avx2Instructions) loadWords(records operand.Mem) vectors {
	return g.transposeWords(g.locateRecords(records, 32), 4)
}

func (g *avx2Instructions) storeWords(records operand.Mem, words vectors) {
	x86.Comment("Transpose lanes to records")
	for i := 0; i < len(words); i += 2 {
		for lane, unpack := range []func(...operand.Op){x86.VPUNPCKLQDQ, x86.VPUNPCKHQDQ} {
			pair := x86.YMM()
			unpack(words[i+1], words[i], pair)
			x86.VMOVDQU(pair.AsX(), records.Offset(32*lane+8*i))
			x86.VEXTRACTI128(operand.U8(1), pair, records.Offset(32*(lane+2)+8*i))
		}
	}
}

// newSelector looks up eight values per permutation, and chooses among the
// results with a tree of blends on the higher bits of the index.
func (g *avx2Instructions) newSelector(indexes reg.Register) func(row operand.Mem) reg.Register {
	var masks vectors
	for bit := 3; 1<<bit < g.secretEntryCount; bit++ {
		masks = append(masks, g.compute(x86.VPSLLD, operand.U8(31-bit), indexes))
	}
	var selectValue func(row operand.Mem, depth int) reg.Register
	selectValue = func(row operand.Mem, depth int) reg.Register {
		if depth == 0 {
			return g.compute(x86.VPERMD, row, indexes)
		}
		low, high := selectValue(row, depth-1), selectValue(g.locateVector(row, 1<<(depth-1)), depth-1)
		x86.VBLENDVPS(masks[depth-1], high, low, low)
		return low
	}
	return func(row operand.Mem) reg.Register { return selectValue(row, len(masks)) }
}
