// Command asmgen generates the sixteen-lane and two-lane SHA-256 (FIPS 180-4) of package shabatch.
package main

import (
	"math/big"
	"slices"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorBytes = 64
	laneBytes   = 1024

	// Truth tables for VPTERNLOGD.
	parityTable   = 0x96
	choiceTable   = 0xca
	majorityTable = 0xe8
)

type vectors = []reg.Register

func main() {
	x86.ConstraintExpr("!purego")
	initialState := declareConstants("initialState", 8, func(i int) int { return computeRootFraction(i, 2) })
	roundConstants := declareConstants("roundConstants", 64, func(i int) int { return computeRootFraction(i, 3) })
	byteSwap := declareConstants("byteSwap", 16, func(i int) int { return 0x00010203 + i%4*0x04040404 })
	evenOddIndexes := declareConstants("evenOddIndexes", 32, func(i int) int { return i%16*2 + i/16 })
	lowHighIndexes := declareConstants("lowHighIndexes", 32, func(i int) int { return i/2 + i%2*16 })

	x86.TEXT("compressLanes", 0, "func(digests *[16][32]byte, padded *[16][1024]byte, blockCounts *[16]uint32)")
	x86.Pragma("noescape")
	x86.Doc("compressLanes hashes the first blockCounts[i] blocks of each padded[i].")
	state, remaining := x86.AllocLocal(8*vectorBytes), x86.AllocLocal(vectorBytes)
	x86.VMOVDQU32(copyVector(loadPointer("blockCounts")), remaining)
	for i := range 8 {
		word := x86.ZMM()
		x86.VPBROADCASTD(initialState.Offset(4*i), word)
		x86.VMOVDQU32(word, state.Offset(i*vectorBytes))
	}
	padded := loadPointer("padded")

	x86.Label("block")
	schedule := transposeWords(loadVectors(padded, 16, laneBytes), evenOddIndexes, func(i int) (int, int, int) {
		return i % 8 * 2, i%8*2 + 1, i / 8
	})
	for _, word := range schedule {
		x86.VPSHUFB(byteSwap, word, word)
	}
	working := loadVectors(state, 8, vectorBytes)
	for round := range 64 {
		x86.Commentf("Round %d", round)
		if round >= 16 {
			extendSchedule(schedule, round)
		}
		working = emitRound(working, schedule[round%16], roundConstants.Offset(4*round))
	}
	x86.Comment("Update the lanes that had a block left")
	counts := copyVector(remaining)
	minusOne := copyVector(remaining)
	active := x86.K()
	x86.VPTERNLOGD(operand.U8(0xff), minusOne, minusOne, minusOne)
	x86.VPTESTMD(counts, counts, active)
	for i, word := range loadVectors(state, 8, vectorBytes) {
		x86.VPADDD(working[i], word, active, word)
		x86.VMOVDQU32(word, state.Offset(i*vectorBytes))
	}
	x86.VPADDD(minusOne, counts, active, counts)
	x86.VMOVDQU32(counts, remaining)
	x86.ADDQ(operand.U8(64), padded.Base)
	x86.VPTESTMD(counts, counts, active)
	x86.KORTESTW(active, active)
	x86.JNZ(operand.LabelRef("block"))

	digests := loadPointer("digests")
	pairs := transposeWords(loadVectors(state, 8, vectorBytes), lowHighIndexes, func(i int) (int, int, int) {
		return i / 2, i/2 + 4, i % 2
	})
	for i, pair := range pairs {
		x86.VPSHUFB(byteSwap, pair, pair)
		x86.VMOVDQU32(pair, digests.Offset(i*vectorBytes))
	}
	x86.VZEROUPPER()
	x86.RET()
	emitPair(roundConstants, byteSwap)
	emitFeatureQuery()
	x86.Generate()
}

// computeRootFraction returns the first 32 fractional bits of a root of the
// prime with the given index.
func computeRootFraction(primeIndex int, degree int64) int {
	prime := big.NewInt(1)
	for found := 0; found <= primeIndex; {
		if prime.Add(prime, big.NewInt(1)).ProbablyPrime(0) {
			found++
		}
	}
	scaled := prime.Lsh(prime, uint(32*degree))
	root := int64(0)
	for bit := int64(1) << 40; bit > 0; bit >>= 1 {
		if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
			root |= bit
		}
	}
	return int(uint32(root))
}

func declareConstants(name string, count int, computeValue func(i int) int) operand.Mem {
	address := x86.GLOBL(name, x86.RODATA|x86.NOPTR)
	for i := range count {
		x86.DATA(4*i, operand.U32(computeValue(i)))
	}
	return address
}

func loadPointer(parameter string) operand.Mem {
	return operand.Mem{Base: x86.Load(x86.Param(parameter), x86.GP64())}
}

func copyVector(source operand.Op) reg.Register {
	result := x86.ZMM()
	x86.VMOVDQU32(source, result)
	return result
}

func loadVectors(address operand.Mem, count, stride int) vectors {
	result := make(vectors, count)
	for i := range result {
		result[i] = copyVector(address.Offset(i * stride))
	}
	return result
}

// transposeWords applies log2(len(input)) stages of two-input permutations.
// selectInputs names the inputs and the index vector of output i.
func transposeWords(input vectors, indexes operand.Mem, selectInputs func(i int) (first, second, indexVector int)) vectors {
	for stride := 1; stride < len(input); stride *= 2 {
		output := make(vectors, len(input))
		for i := range output {
			first, second, indexVector := selectInputs(i)
			output[i] = copyVector(indexes.Offset(indexVector * vectorBytes))
			x86.VPERMI2D(input[second], input[first], output[i])
		}
		input = output
	}
	return input
}

// combineBits returns a bitwise function of x, y and z. It overwrites x.
func combineBits(truthTable uint8, x, y, z reg.Register) reg.Register {
	x86.VPTERNLOGD(operand.U8(truthTable), z, y, x)
	return x
}

// computeSigma returns the XOR of two rotations of x and a third shift or rotation.
func computeSigma(x reg.Register, last func(...operand.Op), counts ...uint8) reg.Register {
	terms := vectors{x86.ZMM(), x86.ZMM(), x86.ZMM()}
	x86.VPRORD(operand.U8(counts[0]), x, terms[0])
	x86.VPRORD(operand.U8(counts[1]), x, terms[1])
	last(operand.U8(counts[2]), x, terms[2])
	return combineBits(parityTable, terms[0], terms[1], terms[2])
}

func extendSchedule(schedule vectors, round int) {
	word := schedule[round%16]
	x86.VPADDD(computeSigma(schedule[(round-15)%16], x86.VPSRLD, 7, 18, 3), word, word)
	x86.VPADDD(schedule[(round-7)%16], word, word)
	x86.VPADDD(computeSigma(schedule[(round-2)%16], x86.VPSRLD, 17, 19, 10), word, word)
}

// emitRound returns the working variables a to h after one round.
func emitRound(working vectors, word reg.Register, constant operand.Mem) vectors {
	a := working[0]
	b := working[1]
	c := working[2]
	d := working[3]
	e := working[4]
	f := working[5]
	g := working[6]
	h := working[7]
	x86.VPADDD_BCST(constant, h, h)
	x86.VPADDD(word, h, h)
	x86.VPADDD(combineBits(choiceTable, copyVector(e), f, g), h, h)
	x86.VPADDD(computeSigma(e, x86.VPRORD, 6, 11, 25), h, h)
	x86.VPADDD(h, d, d)
	t2 := combineBits(majorityTable, copyVector(a), b, c)
	x86.VPADDD(computeSigma(a, x86.VPRORD, 2, 13, 22), t2, t2)
	x86.VPADDD(t2, h, h)
	return slices.Concat(vectors{h}, working[:7])
}
