// Command asmgen generates the amd64 assembly of package p256. It emits field
// arithmetic and table lookups only: the curve formulas are Go code in p256.
// The contract of each kernel is documented on p256's backend type.
package main

import (
	"strings"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A fieldKernel is an element-wise operation modulo p. It starts from x*y, x*x
// or x, then adds and subtracts further parameters, and writes z.
type fieldKernel struct {
	name        string
	formula     string
	parameters  []string
	factors     []string
	addends     []string
	subtrahends []string
}

var fieldKernels = []fieldKernel{
	{"mul", "x*y", []string{"z", "x", "y"}, []string{"x", "y"}, nil, nil},
	{"square", "x*x", []string{"z", "x"}, []string{"x", "x"}, nil, nil},
	{"add", "x + y", []string{"z", "x", "y"}, nil, []string{"y"}, nil},
	{"sub", "x - y", []string{"z", "x", "y"}, nil, nil, []string{"y"}},
	{"mulSub", "x*y - a", []string{"z", "x", "y", "a"}, []string{"x", "y"}, nil, []string{"a"}},
	{"squareSub", "x*x - a - 2b", []string{"z", "x", "a", "b"}, []string{"x", "x"}, nil, []string{"a", "b", "b"}},
}

func main() {
	x86.ConstraintExpr("!purego")
	generateADX()
	generateAVX2()
	generateIFMA()
	generateDivision()
	generatePrefetch()
	x86.Generate()
}

func declareFunction(name, signature, doc string) {
	x86.TEXT(name, x86.NOSPLIT, signature)
	x86.Pragma("noescape")
	x86.Doc(name + " " + doc)
}

func (k fieldKernel) declare(suffix, elementType string) {
	declareFunction(k.name+suffix, "func("+strings.Join(k.parameters, ", ")+" []"+elementType+")", "sets z = "+k.formula+" mod p.")
}

// loadBase returns the address of the first element of a slice parameter.
func loadBase(parameter string) operand.Mem {
	return operand.Mem{Base: x86.Load(x86.Param(parameter).Base(), x86.GP64())}
}

// loadPointer returns the address that a pointer parameter holds.
func loadPointer(parameter string) operand.Mem {
	return operand.Mem{Base: x86.Load(x86.Param(parameter), x86.GP64())}
}

func loadLength(parameter string) reg.Register {
	return x86.Load(x86.Param(parameter).Len(), x86.GP64())
}

func advancePointer(pointer operand.Mem, byteCount int) {
	x86.ADDQ(operand.U32(byteCount), pointer.Base)
}

// emitLoop repeats body while remaining >= step, subtracting step each time.
func emitLoop(label string, remaining reg.Register, step int, body func()) {
	x86.CMPQ(remaining, operand.U8(step))
	x86.JB(operand.LabelRef(label + "_done"))
	x86.Label(label)
	body()
	x86.SUBQ(operand.U8(step), remaining)
	x86.CMPQ(remaining, operand.U8(step))
	x86.JAE(operand.LabelRef(label))
	x86.Label(label + "_done")
}

// declareConstants emits a read-only array of 64-bit values.
func declareConstants(name string, values ...uint64) operand.Mem {
	address := x86.GLOBL(name, x86.RODATA|x86.NOPTR)
	for i, value := range values {
		x86.DATA(8*i, operand.U64(value))
	}
	return address
}

func generatePrefetch() {
	declareFunction("prefetchEntries", "func(references []uintptr)", "starts loading the referenced table entries into the cache.")
	references := loadBase("references")
	emitLoop("entry", loadLength("references"), 1, func() {
		x86.PREFETCHT1(operand.Mem{Base: copyWord(references)})
		advancePointer(references, 8)
	})
	x86.RET()
}
