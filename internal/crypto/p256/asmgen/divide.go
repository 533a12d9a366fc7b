package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The kernels in this file are the two inner loops of p256's divide.go, which
// defines them. They use only baseline instructions and have no branch.
const (
	stepsPerPack   = 20
	signedLimbBits = 60
)

func generateDivision() {
	generatePackedSteps()
	generateCombineLimbs()
}

func generatePackedSteps() {
	declareFunction("stepPacked", "func(zeta, packedF, packedG int64) (nextZeta, nextF, nextG int64)", "implements stepPackedPortable.")
	load := func(parameter string) reg.Register { return x86.Load(x86.Param(parameter), x86.GP64()) }
	zeta, f, g := load("zeta"), load("packedF"), load("packedG")
	for range stepsPerPack {
		x86.Comment("g becomes g if even, g - f if odd with zeta < 0, and g + f otherwise")
		isNegative := copyWord(zeta)
		next := x86.GP64()
		difference := copyWord(g)
		swappedZeta := copyWord(zeta)
		x86.SHRQ(operand.U8(63), isNegative)
		x86.NOTQ(swappedZeta)
		x86.LEAQ(operand.Mem{Base: g}.Idx(f, 1), next)
		x86.SUBQ(f, difference)
		x86.TESTQ(operand.U32(1), g)
		x86.CMOVQEQ(g, next)
		x86.TESTQ(isNegative, g)
		x86.CMOVQNE(g, f)
		x86.CMOVQNE(difference, next)
		x86.CMOVQNE(swappedZeta, zeta)
		x86.SARQ(operand.U8(1), next)
		x86.DECQ(zeta)
		g = next
	}
	for i, result := range []reg.Register{zeta, f, g} {
		x86.Store(result, x86.ReturnIndex(i))
	}
	x86.RET()
}

func generateCombineLimbs() {
	declareFunction("combineLimbs", "func(z, x, y, m *[5]int64, xFactor, yFactor, mFactor int64)", "implements combineLimbsPortable.")
	var terms []operand.Mem
	var factors []reg.Register
	for _, parameter := range []string{"x", "y", "m"} {
		terms = append(terms, loadPointer(parameter))
		factors = append(factors, x86.Load(x86.Param(parameter+"Factor"), x86.GP64()))
	}
	z := loadPointer("z")
	mask := copyWord(operand.U64(1<<signedLimbBits - 1))
	low := newZeroWord()
	high := newZeroWord()
	for i := range 5 {
		for j, term := range terms {
			x86.MOVQ(term.Offset(8*i), reg.RAX)
			x86.IMULQ(factors[j])
			x86.ADDQ(reg.RAX, low)
			x86.ADCQ(reg.RDX, high)
		}
		if i > 0 {
			limb := copyWord(low)
			x86.ANDQ(mask, limb)
			x86.MOVQ(limb, z.Offset(8*(i-1)))
		}
		shifted := copyWord(high)
		x86.SHLQ(operand.U8(64-signedLimbBits), shifted)
		x86.SHRQ(operand.U8(signedLimbBits), low)
		x86.ORQ(shifted, low)
		x86.SARQ(operand.U8(signedLimbBits), high)
	}
	x86.MOVQ(low, z.Offset(32))
	x86.RET()
}
