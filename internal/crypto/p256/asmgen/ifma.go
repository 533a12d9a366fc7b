package main

import (
	"fmt"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// An IFMA element holds eight values as five vectors of 52-bit limbs. Its
// Montgomery radix is 2^260, so it holds 16 times the four-word form mod p.
//
// Bounds. In memory every limb is below 2^52, because IFMA ignores higher bits.
// Values are only partly reduced: a gathered coordinate is below 16p, the result
// of a kernel that adds or subtracts is below 3p, and a product is below
// x*y/2^260 + p. A product therefore fits unless both factors are gathered.
const (
	limbBits     = 52
	limbCount    = 5
	vectorBytes  = 64
	elementBytes = limbCount * vectorBytes
	elementType  = "[5][8]uint64"
)

// vectors is a multi-limb or multi-word integer in each of eight lanes.
type vectors = []reg.Register

type ifmaGenerator struct {
	constants map[uint64]operand.Mem
	// limbMask holds 2^52 - 1 in the function being generated.
	limbMask reg.Register
	// permutations holds the even, odd, low and high index vectors.
	permutations operand.Mem
}

func generateIFMA() {
	g := &ifmaGenerator{constants: map[uint64]operand.Mem{}}
	g.permutations = declareConstants("permutations",
		0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15,
		0, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15)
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

// compute emits a three-operand instruction into a new register.
func compute(instruction func(...operand.Op), second, first operand.Op) reg.Register {
	result := x86.ZMM()
	instruction(second, first, result)
	return result
}

func (g *ifmaGenerator) broadcastConstant(value uint64) reg.Register {
	if _, found := g.constants[value]; !found {
		g.constants[value] = declareConstants(fmt.Sprintf("constant%x", value), value)
	}
	return broadcastWord(g.constants[value])
}

func broadcastWord(source operand.Op) reg.Register {
	result := x86.ZMM()
	x86.VPBROADCASTQ(source, result)
	return result
}

func copyVector(source operand.Op) reg.Register {
	result := x86.ZMM()
	x86.VMOVDQU64(source, result)
	return result
}

func (g *ifmaGenerator) newZeroVectors(count int) vectors {
	result := make(vectors, count)
	for i := range result {
		result[i] = compute(x86.VPXORQ, g.limbMask, g.limbMask)
	}
	return result
}

func loadVectors(address operand.Mem, count int) vectors {
	result := make(vectors, count)
	for i := range result {
		result[i] = copyVector(address.Offset(i * vectorBytes))
	}
	return result
}

func storeVectors(address operand.Mem, values vectors) {
	for i, value := range values {
		x86.VMOVDQU64(value, address.Offset(i*vectorBytes))
	}
}

func emitVectorReturn() {
	x86.VZEROUPPER()
	x86.RET()
}

func (g *ifmaGenerator) loadLimbMask() {
	g.limbMask = g.broadcastConstant(1<<limbBits - 1)
}

// generateFieldKernel processes two elements per iteration, so that the
// dependency chain of one reduction overlaps the other's.
func (g *ifmaGenerator) generateFieldKernel(kernel fieldKernel) {
	kernel.declare("IFMA", elementType)
	g.loadLimbMask()
	pointers := map[string]operand.Mem{}
	for _, parameter := range kernel.parameters {
		pointers[parameter] = loadBase(parameter)
	}
	terms := primeTerms{g.broadcastConstant(1), g.broadcastConstant(1 << 44), g.broadcastConstant(1 << 36), g.broadcastConstant(1<<48 - 1<<16)}
	remaining := loadLength("z")
	for _, streamCount := range []int{2, 1} {
		emitLoop(fmt.Sprintf("elements%d", streamCount), remaining, streamCount, func() {
			g.emitFieldStreams(kernel, terms, streamCount, func(parameter string, stream int) operand.Mem {
				return pointers[parameter].Offset(stream * elementBytes)
			})
			for _, parameter := range kernel.parameters {
				advancePointer(pointers[parameter], streamCount*elementBytes)
			}
		})
	}
	emitVectorReturn()
}

func (g *ifmaGenerator) emitFieldStreams(kernel fieldKernel, terms primeTerms, streamCount int, locate func(string, int) operand.Mem) {
	streams := make([]vectors, streamCount)
	for s := range streams {
		x := loadVectors(locate("x", s), limbCount)
		switch {
		case kernel.factors == nil:
			streams[s] = x
		case kernel.factors[1] == "x":
			streams[s] = g.squareLimbs(x)
		default:
			streams[s] = g.multiplyLimbs(x, locate("y", s), vectorBytes, copyVector)
		}
	}
	for len(streams[0]) > limbCount {
		for s, t := range streams {
			streams[s] = g.cancelLowLimb(t, terms)
		}
	}
	for s, t := range streams {
		accumulate := func(instruction func(...operand.Op), parameters []string) {
			for _, parameter := range parameters {
				for i, limb := range t {
					instruction(locate(parameter, s).Offset(i*vectorBytes), limb, limb)
				}
			}
		}
		accumulate(x86.VPADDQ, kernel.addends)
		accumulate(x86.VPSUBQ, kernel.subtrahends)
		if kernel.addends != nil || kernel.subtrahends != nil {
			reducePartially(t, terms)
		}
	}
	g.propagateCarries(streams...)
	for s, t := range streams {
		storeVectors(locate("z", s), t)
	}
}

// multiplyLimbs returns the ten unnormalized limbs of x*y. It reads limb i of y
// by applying load to the address y + i*stride.
func (g *ifmaGenerator) multiplyLimbs(x vectors, y operand.Mem, stride int, load func(operand.Op) reg.Register) vectors {
	x86.Comment("Schoolbook product")
	t := g.newZeroVectors(2 * limbCount)
	for i := range limbCount {
		factor := load(y.Offset(i * stride))
		for j, limb := range x {
			x86.VPMADD52LUQ(factor, limb, t[i+j])
		}
		for j, limb := range x {
			x86.VPMADD52HUQ(factor, limb, t[i+j+1])
		}
	}
	return t
}

func accumulateProduct(t vectors, x, y reg.Register) {
	x86.VPMADD52LUQ(x, y, t[0])
	x86.VPMADD52HUQ(x, y, t[1])
}

func (g *ifmaGenerator) squareLimbs(x vectors) vectors {
	x86.Comment("Square: doubled cross products plus the diagonal")
	t := g.newZeroVectors(2 * limbCount)
	for i := range x {
		for j := i + 1; j < limbCount; j++ {
			accumulateProduct(t[i+j:], x[i], x[j])
		}
	}
	for _, limb := range t[1 : len(t)-1] {
		x86.VPADDQ(limb, limb, limb)
	}
	for i, limb := range x {
		accumulateProduct(t[2*i:], limb, limb)
	}
	return t
}

// primeTerms holds p = -one + limb1*2^52 + limb3*2^156 + limb4*2^208.
type primeTerms struct{ one, limb1, limb3, limb4 reg.Register }

// cancelLowLimb returns (t + m*p) / 2^52 for m = t mod 2^52. Two of the high
// halves are shifts, which run on the ports that cannot multiply.
func (g *ifmaGenerator) cancelLowLimb(t vectors, terms primeTerms) vectors {
	x86.Comment("t = (t + (t mod 2^52)*p) / 2^52")
	x86.VPMADD52LUQ(terms.limb1, t[0], t[1])
	x86.VPADDQ(compute(x86.VPSRLQ, operand.U8(limbBits), t[0]), t[1], t[1])
	m := compute(x86.VPANDQ, g.limbMask, t[0])
	x86.VPADDQ(compute(x86.VPSRLQ, operand.U8(limbBits-44), m), t[2], t[2])
	x86.VPMADD52LUQ(terms.limb3, t[0], t[3])
	accumulateProduct(t[4:], terms.limb4, t[0])
	x86.VPADDQ(compute(x86.VPSRLQ, operand.U8(limbBits-36), m), t[4], t[4])
	return t[1:]
}

// reducePartially subtracts q*p for q = floor(t[4] / 2^48) - 1. Limbs are signed
// and below 2^58 in magnitude, so the result is within 2^235 of [2^256, 2^257].
func reducePartially(t vectors, terms primeTerms) {
	x86.Comment("t -= (floor(t / 2^256) - 1) * p")
	q := compute(x86.VPSUBQ, terms.one, compute(x86.VPSRAQ, operand.U8(48), t[4]))
	x86.VPADDQ(q, t[0], t[0])
	x86.VPSUBQ(compute(x86.VPSLLQ, operand.U8(44), q), t[1], t[1])
	x86.VPSUBQ(compute(x86.VPSLLQ, operand.U8(36), q), t[3], t[3])
	x86.VPSUBQ(compute(x86.VPSLLQ, operand.U8(48), q), t[4], t[4])
	x86.VPADDQ(compute(x86.VPSLLQ, operand.U8(16), q), t[4], t[4])
}

// propagateCarries brings the low four signed limbs into [0, 2^52).
func (g *ifmaGenerator) propagateCarries(streams ...vectors) {
	x86.Comment("Propagate carries")
	for i := range limbCount - 1 {
		for _, t := range streams {
			x86.VPADDQ(compute(x86.VPSRAQ, operand.U8(limbBits), t[i]), t[i+1], t[i+1])
			x86.VPANDQ(g.limbMask, t[i], t[i])
		}
	}
}
