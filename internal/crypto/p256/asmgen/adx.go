package main

import (
	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// adxGenerator emits kernels on four 64-bit words. Every input and output is
// fully reduced, and no branch or address depends on an operand's value.
type adxGenerator struct {
	prime   operand.Mem
	power32 operand.Mem
}

func generateADX() {
	g := adxGenerator{
		prime:   declareConstants("primeWords", 1<<64-1, 1<<32-1, 0, 0xffffffff00000001),
		power32: declareConstants("power32", 1<<32),
	}
	for _, kernel := range fieldKernels {
		g.generateFieldKernel(kernel)
	}
	generateOrderMulADX()
}

// emitWordLoop stores the result of compute in each element of z. Slice bases
// are reloaded on use, because a multiplication needs most of the registers.
func emitWordLoop(compute func(locate func(parameter string) operand.Mem) []reg.Register) {
	offset := newZeroWord()
	locate := func(parameter string) operand.Mem {
		address := loadBase(parameter)
		x86.ADDQ(offset, address.Base)
		return address
	}
	emitLoop("element", loadLength("z"), 1, func() {
		result := compute(locate)
		z := locate("z")
		for i, word := range result {
			x86.MOVQ(word, z.Offset(8*i))
		}
		x86.ADDQ(operand.U8(32), offset)
	})
	x86.RET()
}

func (g adxGenerator) generateFieldKernel(kernel fieldKernel) {
	kernel.declare("ADX", "[4]uint64")
	emitWordLoop(func(locate func(string) operand.Mem) []reg.Register {
		var t []reg.Register
		if kernel.factors != nil {
			t = multiplyWords(locate(kernel.factors[0]), locate(kernel.factors[1]), g.cancelLowWord)
			t = reduceWordsOnce(t, g.prime)
		} else {
			x := locate("x")
			for i := range 4 {
				t = append(t, copyWord(x.Offset(8*i)))
			}
		}
		for _, parameter := range kernel.addends {
			carry := newZeroWord()
			emitCarryChain(x86.ADDQ, x86.ADCQ, locate(parameter), t)
			x86.ADCQ(operand.U8(0), carry)
			t = reduceWordsOnce(append(t, carry), g.prime)
		}
		for _, parameter := range kernel.subtrahends {
			g.subtractWords(t, locate(parameter))
		}
		return t
	})
}

func generateOrderMulADX() {
	order := declareConstants("orderWords", 0xf3b9cac2fc632551, 0xbce6faada7179e84, 1<<64-1, 0xffffffff00000000)
	negatedInverse := declareConstants("orderNegatedInverse", 0xccd1c8aaee00bc4f)
	declareFunction("mulOrderADX", "func(z, x, y [][4]uint64)", "sets z = x*y mod n.")
	emitWordLoop(func(locate func(string) operand.Mem) []reg.Register {
		return reduceWordsOnce(multiplyWords(locate("x"), locate("y"), func(t []reg.Register) {
			x86.MOVQ(t[0], reg.RDX)
			x86.IMULQ(negatedInverse, reg.RDX)
			accumulateRow(t, order)
		}), order)
	})
}

func newZeroWord() reg.Register {
	word := x86.GP64()
	x86.XORL(word.As32(), word.As32())
	return word
}

func copyWord(source operand.Op) reg.Register {
	word := x86.GP64()
	x86.MOVQ(source, word)
	return word
}

func emitCarryChain(first, next func(source, destination operand.Op), source operand.Mem, t []reg.Register) {
	first(source, t[0])
	for i := 1; i < 4; i++ {
		next(source.Offset(8*i), t[i])
	}
}

// multiplyWords returns the five words of the Montgomery product, which is
// below twice the modulus. cancelLowWord adds the multiple of the modulus that
// makes a six-word accumulator divisible by 2^64.
func multiplyWords(x, y operand.Mem, cancelLowWord func(t []reg.Register)) []reg.Register {
	t := []reg.Register{x86.GP64(), x86.GP64(), x86.GP64(), x86.GP64(), x86.GP64()}
	for i := range 4 {
		x86.Commentf("t = (t + x[%d]*y) / 2^64", i)
		x86.MOVQ(x.Offset(8*i), reg.RDX)
		t = append(t, newZeroWord()) // Also clears the carry flag.
		if i == 0 {
			x86.MULXQ(y, t[0], t[1])
			for j := 1; j < 4; j++ {
				low := x86.GP64()
				x86.MULXQ(y.Offset(8*j), low, t[j+1])
				x86.ADCQ(low, t[j])
			}
			x86.ADCQ(operand.U8(0), t[4])
		} else {
			accumulateRow(t, y)
		}
		cancelLowWord(t)
		t = t[1:]
	}
	return t
}

// accumulateRow adds RDX*y to the six words of t on two carry chains.
func accumulateRow(t []reg.Register, y operand.Mem) {
	low := newZeroWord()
	high := x86.GP64()
	for j := range 4 {
		x86.MULXQ(y.Offset(8*j), low, high)
		x86.ADCXQ(low, t[j])
		x86.ADOXQ(high, t[j+1])
	}
	x86.MOVQ(operand.U32(0), low)
	x86.ADCXQ(low, t[4])
	x86.ADOXQ(low, t[5])
	x86.ADCXQ(low, t[5])
}

// cancelLowWord adds t[0]*p = t[0] * (p[3]*2^192 + 2^96 - 1) to t.
func (g adxGenerator) cancelLowWord(t []reg.Register) {
	low, high := x86.GP64(), x86.GP64()
	x86.MOVQ(t[0], reg.RDX)
	x86.MULXQ(g.power32, low, high)
	x86.ADDQ(low, t[1])
	x86.ADCQ(high, t[2])
	x86.MULXQ(g.prime.Offset(24), low, high)
	x86.ADCQ(low, t[3])
	x86.ADCQ(high, t[4])
	x86.ADCQ(operand.U8(0), t[5])
}

// reduceWordsOnce maps a five-word t below twice the modulus to t mod modulus.
func reduceWordsOnce(t []reg.Register, modulus operand.Mem) []reg.Register {
	x86.Comment("Subtract the modulus unless that borrows")
	difference := []reg.Register{copyWord(t[0]), copyWord(t[1]), copyWord(t[2]), copyWord(t[3])}
	emitCarryChain(x86.SUBQ, x86.SBBQ, modulus, difference)
	x86.SBBQ(operand.U8(0), t[4])
	for i, word := range difference {
		x86.CMOVQCC(word, t[i])
	}
	return t[:4]
}

func (g adxGenerator) subtractWords(t []reg.Register, subtrahend operand.Mem) {
	x86.Comment("Subtract, and add p if that borrows")
	mask, word1 := x86.GP64(), x86.GP64()
	x86.XORL(mask.As32(), mask.As32())
	emitCarryChain(x86.SUBQ, x86.SBBQ, subtrahend, t)
	x86.SBBQ(operand.U8(0), mask)
	x86.MOVL(mask.As32(), word1.As32())
	word3 := copyWord(g.prime.Offset(24))
	x86.ANDQ(mask, word3)
	x86.ADDQ(mask, t[0])
	x86.ADCQ(word1, t[1])
	x86.ADCQ(operand.U8(0), t[2])
	x86.ADCQ(word3, t[3])
}
