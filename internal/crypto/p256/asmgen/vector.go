package main

import (
	"crypto/elliptic"
	"fmt"
	"math/big"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// vectors is a multi-limb or multi-word integer in each lane.
type vectors = []reg.Register

// A vectorGenerator emits the kernels of one vector backend.
//
// An element holds one value per 64-bit lane as limbCount vectors. Its Montgomery
// radix is 2^(limbBits*limbCount) = S * 2^256, so it holds S times the four-word
// form mod p. S is 16 for IFMA and 32 for AVX2.
//
// Bounds. In memory every limb is below 2^limbBits. Values are only partly reduced:
// a gathered coordinate is below S*p, a loaded value and the result of a kernel that
// adds or subtracts are below 3p, and a product is below x*y/(S * 2^256) + p. A
// product therefore fits unless both factors are gathered.
type vectorGenerator struct {
	instructionSet
	suffix                         string
	laneCount, limbBits, limbCount int
	// secretEntryCount is the length of a window of the signing table.
	secretEntryCount int
	// streamCounts lists the elements per iteration of each loop in a field kernel.
	streamCounts       []int
	newVector          func() reg.VecVirtual
	move, and, or, xor func(...operand.Op)
	// shiftCarry is an arithmetic shift if limbs in registers can be negative.
	shiftCarry func(...operand.Op)

	// limbMask holds 2^limbBits - 1 in the function being generated.
	limbMask reg.Register
}

// An instructionSet emits the steps that differ between the vector backends.
type instructionSet interface {
	// accumulateProduct adds x*y to the limbs t, of which a nil one is zero.
	accumulateProduct(t vectors, x operand.Op, y reg.Register)
	// multiplyElements returns the unnormalized Montgomery product of each pair of factors.
	multiplyElements(factors [][2]operand.Mem, cancelLowLimb func(t vectors)) []vectors
	// loadPrimeTerms loads the constants of cancelLowLimb and reducePartially.
	loadPrimeTerms()
	// cancelLowLimb adds (t mod 2^limbBits) * p to t and carries t[0] into t[1].
	cancelLowLimb(t vectors)
	// reducePartially brings a sum or difference of up to four elements into [0, 3p).
	reducePartially(t vectors)
	// loadRecords transposes one record of eight words per lane: result[i] holds word i of each.
	loadRecords(records []operand.Mem) vectors
	// loadWords transposes consecutive records of four words, and storeWords is its inverse.
	loadWords(records operand.Mem) vectors
	storeWords(records operand.Mem, words vectors)
	// newSelector returns a function that looks up each 32-bit lane of indexes in a
	// row of secretEntryCount 32-bit values. It loads the whole row without a mask:
	// indexes controls only operations between registers.
	newSelector(indexes reg.Register) func(row operand.Mem) reg.Register
}

func (g *vectorGenerator) generateKernels() {
	for _, kernel := range fieldKernels {
		g.generateFieldKernel(kernel)
	}
	g.generateGenericMul()
	g.generateLoad()
	g.generateStore()
	g.generateRecode()
	g.generateGather()
	g.generateSelect()
}

func (g *vectorGenerator) countVectorBytes() int  { return 8 * g.laneCount }
func (g *vectorGenerator) countElementBytes() int { return g.limbCount * g.countVectorBytes() }

// countSpareBits returns log2(S).
func (g *vectorGenerator) countSpareBits() int { return g.limbCount*g.limbBits - 256 }

func (g *vectorGenerator) formatElementType() string {
	return fmt.Sprintf("[%d][%d]uint64", g.limbCount, g.laneCount)
}

// splitPrimeMultiple returns the limbs of factor*p. The last takes all remaining bits.
func (g *vectorGenerator) splitPrimeMultiple(factor int64) (limbs []uint64) {
	multiple := new(big.Int).Mul(elliptic.P256().Params().P, big.NewInt(factor))
	limb := new(big.Int)
	for range g.limbCount - 1 {
		multiple.DivMod(multiple, big.NewInt(1<<g.limbBits), limb)
		limbs = append(limbs, limb.Uint64())
	}
	return append(limbs, multiple.Uint64())
}

// compute emits a three-operand instruction into a new register.
func (g *vectorGenerator) compute(instruction func(...operand.Op), second, first operand.Op) reg.Register {
	result := g.newVector()
	instruction(second, first, result)
	return result
}

func (g *vectorGenerator) shiftLeft(x reg.Register, bitCount int) reg.Register {
	return g.compute(x86.VPSLLQ, operand.U8(bitCount), x)
}

func (g *vectorGenerator) shiftRight(x reg.Register, bitCount int) reg.Register {
	return g.compute(x86.VPSRLQ, operand.U8(bitCount), x)
}

// accumulate adds x to *limb. If *limb is nil, it takes over the register x.
func accumulate(limb *reg.Register, x reg.Register) {
	if *limb == nil {
		*limb = x
	} else {
		x86.VPADDQ(x, *limb, *limb)
	}
}

var wordConstants = map[uint64]operand.Mem{}

func (g *vectorGenerator) broadcastConstant(value uint64) reg.Register {
	if _, found := wordConstants[value]; !found {
		wordConstants[value] = declareConstants(fmt.Sprintf("constant%x", value), value)
	}
	result := g.newVector()
	x86.VPBROADCASTQ(wordConstants[value], result)
	return result
}

func (g *vectorGenerator) copyVector(source operand.Op) reg.Register {
	result := g.newVector()
	g.move(source, result)
	return result
}

func (g *vectorGenerator) locateVector(address operand.Mem, index int) operand.Mem {
	return address.Offset(index * g.countVectorBytes())
}

func (g *vectorGenerator) loadVectors(address operand.Mem, count int) vectors {
	result := make(vectors, count)
	for i := range result {
		result[i] = g.copyVector(g.locateVector(address, i))
	}
	return result
}

func (g *vectorGenerator) storeVectors(address operand.Mem, values vectors) {
	for i, value := range values {
		g.move(value, g.locateVector(address, i))
	}
}

func emitVectorReturn() {
	x86.VZEROUPPER()
	x86.RET()
}

func (g *vectorGenerator) loadLimbMask() {
	g.limbMask = g.broadcastConstant(1<<g.limbBits - 1)
}

func (g *vectorGenerator) generateFieldKernel(kernel fieldKernel) {
	kernel.declare(g.suffix, g.formatElementType())
	g.loadLimbMask()
	g.loadPrimeTerms()
	g.emitKernelLoops(kernel, g.cancelLowLimb)
}

func (g *vectorGenerator) emitKernelLoops(kernel fieldKernel, cancelLowLimb func(t vectors)) {
	pointers := map[string]operand.Mem{}
	for _, parameter := range kernel.parameters {
		pointers[parameter] = loadBase(parameter)
	}
	remaining := loadLength("z")
	for _, streamCount := range g.streamCounts {
		emitLoop(fmt.Sprintf("elements%d", streamCount), remaining, streamCount, func() {
			g.emitStreams(kernel, cancelLowLimb, streamCount, func(parameter string, stream int) operand.Mem {
				return pointers[parameter].Offset(stream * g.countElementBytes())
			})
			for _, parameter := range kernel.parameters {
				advancePointer(pointers[parameter], streamCount*g.countElementBytes())
			}
		})
	}
	emitVectorReturn()
}

// emitStreams interleaves streamCount elements, so that their dependency chains overlap.
func (g *vectorGenerator) emitStreams(
	kernel fieldKernel, cancelLowLimb func(t vectors), streamCount int, locate func(string, int) operand.Mem,
) {
	streams := make([]vectors, streamCount)
	if kernel.factors == nil {
		for s := range streams {
			streams[s] = g.loadVectors(locate("x", s), g.limbCount)
		}
	} else {
		factors := make([][2]operand.Mem, streamCount)
		for s := range factors {
			factors[s] = [2]operand.Mem{locate(kernel.factors[0], s), locate(kernel.factors[1], s)}
		}
		streams = g.multiplyElements(factors, cancelLowLimb)
	}
	for s, t := range streams {
		apply := func(instruction func(...operand.Op), parameters []string) {
			for _, parameter := range parameters {
				for i, limb := range t {
					instruction(g.locateVector(locate(parameter, s), i), limb, limb)
				}
			}
		}
		apply(x86.VPADDQ, kernel.addends)
		apply(x86.VPSUBQ, kernel.subtrahends)
		if kernel.addends != nil || kernel.subtrahends != nil {
			g.reducePartially(t)
		}
	}
	g.propagateCarries(streams...)
	for s, t := range streams {
		g.storeVectors(locate("z", s), t)
	}
}

// propagateCarries brings every limb but the last into [0, 2^limbBits).
func (g *vectorGenerator) propagateCarries(streams ...vectors) {
	x86.Comment("Propagate carries")
	for i := range g.limbCount - 1 {
		for _, t := range streams {
			accumulate(&t[i+1], g.compute(g.shiftCarry, operand.U8(g.limbBits), t[i]))
			g.and(g.limbMask, t[i], t[i])
		}
	}
}
