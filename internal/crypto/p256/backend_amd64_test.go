//go:build !purego

package p256

import (
	"math/big"
	"slices"
	"testing"
)

func findBackend[E any](t *testing.T, name string) *backend[E] {
	for _, e := range getEngines() {
		if e.getName() == name {
			return e.(*backend[E])
		}
	}
	t.Skipf("this processor does not support the %s backend", name)
	return nil
}

func TestADXArithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[words](t, "amd64-adx"))
}

func TestIFMAArithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[ifmaElement](t, "avx512-ifma"))
}

func TestPartlyReducedZeroIsDetected(t *testing.T) {
	w := findBackend[ifmaElement](t, "avx512-ifma").acquireWorkspace()
	x := w.loadValues(&w.field, generateBoundaryValues(newRandom(1), bigPrime, 8))
	w.sub(x, x, x)
	if x[0] == (ifmaElement{}) {
		t.Fatal("x - x has zero limbs, expected a nonzero multiple of p")
	}
	if w.invertAll(&w.field, x, &fieldPrime.r) {
		t.Error("invertAll accepted a multiple of p")
	}
	if w.recordZeroLanes(x, 0, 1); len(w.exceptionalLanes) != 8 {
		t.Errorf("zero lanes = %v, expected all 8", w.exceptionalLanes)
	}
}

func TestIFMALimbsFit52Bits(t *testing.T) {
	w := findBackend[ifmaElement](t, "avx512-ifma").acquireWorkspace()
	random := newRandom(2)
	generateExtremeLimbs := func() []ifmaElement {
		var x ifmaElement
		for i := range 5 * 8 {
			x[i/8][i%8] = (random.Uint64N(3) - 1) & (1<<52 - 1)
		}
		return []ifmaElement{x}
	}
	for range 5000 {
		x, y, z := generateExtremeLimbs(), generateExtremeLimbs(), make([]ifmaElement, 5)
		w.sub(z[:1], x, y)
		w.add(z[1:2], x, y)
		w.mulSub(z[2:3], x, z, y)
		w.squareSub(z[3:4], z, x, y)
		w.field.mul(z[4:], x, z)
		for operation, result := range z {
			for i := range 5 * 8 {
				if limb := result[i/8][i%8]; limb>>52 != 0 || i/8 == 4 && limb>>50 != 0 {
					t.Fatalf("operation %d on %x, %x: limb %d = %x exceeds its bound", operation, x, y, i/8, limb)
				}
			}
		}
	}
}

func TestIFMASigningErasesScratch(t *testing.T) {
	checkScratchIsErased(t, newIFMABackend(findBackend[ifmaElement](t, "avx512-ifma").scalar))
}

// Limbs are set directly and read without store, so that every carry pattern occurs.
func TestIFMAKernelsOnExtremeLimbs(t *testing.T) {
	b, random := findBackend[ifmaElement](t, "avx512-ifma"), newRandom(3)
	generateElement := func(topLimbBits int) []ifmaElement {
		var x ifmaElement
		for i := range 5 * 8 {
			x[i/8][i%8] = []uint64{0, 1, 1<<52 - 1, 1 << 51, 1<<48 - 1, 1 << 48, 1<<44 - 1, 1 << 36}[random.IntN(8)]
		}
		for lane := range 8 {
			x[4][lane] &= 1<<topLimbBits - 1
		}
		return []ifmaElement{x}
	}
	getLane := func(x []ifmaElement, lane int) *big.Int {
		value := new(big.Int)
		for _, limb := range slices.Backward(x[0][:]) {
			value.Lsh(value, 52).Add(value, new(big.Int).SetUint64(limb[lane]))
		}
		return value
	}
	shiftLeft := func(x *big.Int, bitCount uint) *big.Int { return new(big.Int).Lsh(x, bitCount) }
	add := func(x, y *big.Int) *big.Int { return new(big.Int).Add(x, y) }
	for range 2000 {
		x, y, a, z, stored := generateElement(52), generateElement(50), generateElement(52), make([]ifmaElement, 7), make([]words, 8)
		b.add(z[:1], x, a)
		b.sub(z[1:2], x, a)
		b.field.mul(z[2:3], x, y)
		b.square(z[3:4], y)
		b.mulSub(z[4:5], x, y, a)
		b.squareSub(z[5:6], y, a, x)
		b.order.mul(z[6:], x, y)
		b.field.store(stored, x)
		for lane := range 8 {
			x, y, a := getLane(x, lane), getLane(y, lane), getLane(a, lane)
			product, square := new(big.Int).Mul(x, y), new(big.Int).Mul(y, y)
			for kernel, c := range map[string]struct{ left, right, modulus *big.Int }{
				"add":       {getLane(z, lane), add(x, a), bigPrime},
				"sub":       {add(getLane(z[1:], lane), a), x, bigPrime},
				"mul":       {shiftLeft(getLane(z[2:], lane), 260), product, bigPrime},
				"square":    {shiftLeft(getLane(z[3:], lane), 260), square, bigPrime},
				"mulSub":    {shiftLeft(add(getLane(z[4:], lane), a), 260), product, bigPrime},
				"squareSub": {shiftLeft(add(getLane(z[5:], lane), add(a, add(x, x))), 260), square, bigPrime},
				"order.mul": {shiftLeft(getLane(z[6:], lane), 260), product, bigOrder},
				"store":     {shiftLeft(convertToBig(stored[lane]), 4), x, bigPrime},
			} {
				if difference := new(big.Int).Sub(c.left, c.right); difference.Mod(difference, c.modulus).Sign() != 0 {
					t.Fatalf("%s is wrong for x = %x, y = %x, a = %x", kernel, x, y, a)
				}
			}
			if !isLess(&stored[lane], &fieldPrime.value) {
				t.Fatalf("store of %x is not fully reduced", x)
			}
		}
	}
}
