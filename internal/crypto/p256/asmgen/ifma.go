package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifmaInstructions works on eight lanes of five 52-bit limbs. IFMA ignores the
// higher bits of its factors. Limbs in registers are signed.
type ifmaInstructions struct {
	*vectorGenerator
	// permutations holds the even, odd, low and high index vectors.
	permutations operand.Mem
	// p = -one + limb1*2^52 + limb3*2^156 + limb4*2^208
	one, limb1, limb3, limb4 reg.Register
}

func generateIFMA() {
	g := &vectorGenerator{
		suffix: "IFMA", laneCount: 8, limbBits: 52, limbCount: 5, secretEntryCount: 128, streamCounts: []int{2, 1},
		newVector: x86.ZMM, move: x86.VMOVDQU64, and: x86.VPANDQ, or: x86.VPORQ, xor: x86.VPXORQ, shiftCarry: x86.VPSRAQ,
	}
	g.instructionSet = &ifmaInstructions{vectorGenerator: g, permutations: declareConstants("permutations",
		0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15,
		0, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15)}
	g.generateKernels()
}

// accumulateHalf adds the half of x*y that instruction computes to *limb, which is zero if nil.
func (g *ifmaInstructions) accumulateHalf(instruction func(...operand.Op), limb *reg.Register, x operand.Op, y reg.Register) {
	if *limb == nil {
		*limb = g.compute(g.xor, g.limbMask, g.limbMask)
	}
	instruction(x, y, *limb)
}

func (g *ifmaInstructions) accumulateProduct(t vectors, x operand.Op, y reg.Register) {
	g.accumulateHalf(x86.VPMADD52LUQ, &t[0], x, y)
	if len(t) > 1 {
		g.accumulateHalf(x86.VPMADD52HUQ, &t[1], x, y)
	}
}

func (g *ifmaInstructions) multiplyElements(factors [][2]operand.Mem, cancelLowLimb func(t vectors)) []vectors {
	streams := make([]vectors, len(factors))
	for s, pair := range factors {
		if x := g.loadVectors(pair[0], g.limbCount); pair[0] == pair[1] {
			streams[s] = g.squareLimbs(x)
		} else {
			streams[s] = g.multiplyLimbs(x, pair[1])
		}
	}
	for range g.limbCount {
		for s, t := range streams {
			cancelLowLimb(t)
			streams[s] = t[1:]
		}
	}
	return streams
}

func (g *ifmaInstructions) multiplyLimbs(x vectors, y operand.Mem) vectors {
	x86.Comment("Schoolbook product")
	t := make(vectors, 2*len(x))
	for i := range x {
		factor := g.copyVector(g.locateVector(y, i))
		for j, limb := range x {
			g.accumulateHalf(x86.VPMADD52LUQ, &t[i+j], factor, limb)
		}
		for j, limb := range x {
			g.accumulateHalf(x86.VPMADD52HUQ, &t[i+j+1], factor, limb)
		}
	}
	return t
}

func (g *ifmaInstructions) squareLimbs(x vectors) vectors {
	x86.Comment("Square: doubled cross products plus the diagonal")
	t := make(vectors, 2*len(x))
	for i := range x {
		for j := i + 1; j < len(x); j++ {
			g.accumulateProduct(t[i+j:], x[i], x[j])
		}
	}
	for _, limb := range t[1 : len(t)-1] {
		x86.VPADDQ(limb, limb, limb)
	}
	for i, limb := range x {
		g.accumulateProduct(t[2*i:], limb, limb)
	}
	return t
}

func (g *ifmaInstructions) loadPrimeTerms() {
	g.one = g.broadcastConstant(1)
	g.limb1 = g.broadcastConstant(1 << 44)
	g.limb3 = g.broadcastConstant(1 << 36)
	g.limb4 = g.broadcastConstant(1<<48 - 1<<16)
}

// cancelLowLimb computes two of the high halves by shifts, which run on the ports that cannot multiply.
func (g *ifmaInstructions) cancelLowLimb(t vectors) {
	x86.Comment("t = (t + (t mod 2^52)*p) / 2^52")
	x86.VPMADD52LUQ(g.limb1, t[0], t[1])
	accumulate(&t[1], g.shiftRight(t[0], g.limbBits))
	m := g.compute(g.and, g.limbMask, t[0])
	accumulate(&t[2], g.shiftRight(m, g.limbBits-44))
	x86.VPMADD52LUQ(g.limb3, t[0], t[3])
	g.accumulateProduct(t[4:], g.limb4, t[0])
	accumulate(&t[4], g.shiftRight(m, g.limbBits-36))
}

// reducePartially subtracts q*p for q = floor(t[4] / 2^48) - 1. Limbs are signed
// and below 2^58 in magnitude, so the result is within 2^235 of [2^256, 2^257].
func (g *ifmaInstructions) reducePartially(t vectors) {
	x86.Comment("t -= (floor(t / 2^256) - 1) * p")
	q := g.compute(x86.VPSUBQ, g.one, g.compute(x86.VPSRAQ, operand.U8(48), t[4]))
	x86.VPADDQ(q, t[0], t[0])
	x86.VPSUBQ(g.shiftLeft(q, 44), t[1], t[1])
	x86.VPSUBQ(g.shiftLeft(q, 36), t[3], t[3])
	x86.VPSUBQ(g.shiftLeft(q, 48), t[4], t[4])
	x86.VPADDQ(g.shiftLeft(q, 16), t[4], t[4])
}

func (g *ifmaInstructions) permutePair(first, second, indexes reg.Register) reg.Register {
	result := g.copyVector(first)
	x86.VPERMT2Q(second, indexes, result)
	return result
}

// deinterleave transposes eight consecutive records of len(input) words.
func (g *ifmaInstructions) deinterleave(input vectors) vectors {
	x86.Comment("Transpose records to lanes")
	evenOddIndexes := g.loadVectors(g.permutations, 2)
	for stride := 1; stride < len(input); stride *= 2 {
		var output vectors
		for _, indexes := range evenOddIndexes {
			for i := 0; i < len(input); i += 2 {
				output = append(output, g.permutePair(input[i], input[i+1], indexes))
			}
		}
		input = output
	}
	return input
}

func (g *ifmaInstructions) loadRecords(records []operand.Mem) vectors {
	var input vectors
	for _, record := range records {
		input = append(input, g.copyVector(record))
	}
	return g.deinterleave(input)
}

func (g *ifmaInstructions) loadWords(records operand.Mem) vectors {
	return g.deinterleave(g.loadVectors(records, 4))
}

func (g *ifmaInstructions) storeWords(records operand.Mem, words vectors) {
	x86.Comment("Transpose lanes to records")
	low, high := g.copyVector(g.locateVector(g.permutations, 2)), g.copyVector(g.locateVector(g.permutations, 3))
	for range 2 {
		words = vectors{
			g.permutePair(words[0], words[2], low), g.permutePair(words[0], words[2], high),
			g.permutePair(words[1], words[3], low), g.permutePair(words[1], words[3], high),
		}
	}
	g.storeVectors(records, words)
}

// newSelector looks up 32 values per permutation. A lane of the result holds its
// index until the permutation of its group replaces it.
func (g *ifmaInstructions) newSelector(indexes reg.Register) func(row operand.Mem) reg.Register {
	groups := g.compute(x86.VPSRLD, operand.U8(5), indexes)
	masks := make(vectors, g.secretEntryCount/32)
	for group := range masks {
		masks[group] = x86.K()
		x86.VPCMPEQD(g.broadcastConstant(uint64(group<<32|group)), groups, masks[group])
	}
	return func(row operand.Mem) reg.Register {
		result := g.copyVector(indexes)
		for group, mask := range masks {
			values := g.loadVectors(g.locateVector(row, 2*group), 2)
			x86.VPERMI2D(values[1], values[0], mask, result)
		}
		return result
	}
}
