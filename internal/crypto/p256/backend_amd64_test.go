//go:build !purego

package p256

import (
	"math/big"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	checkBackendArithmetic(t, findBackend[avx2Element](t, "amd64-avx2").scalar)
}

func TestIFMAArithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[ifmaElement](t, "avx512-ifma"))
}

func TestAVX2Arithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[avx2Element](t, "amd64-avx2"))
}

func checkPartlyReducedZero[E comparable](t *testing.T, b *backend[E]) {
	w := b.acquireWorkspace()
	x := w.loadValues(&w.field, generateBoundaryValues(newRandom(1), bigPrime, b.laneCount))
	w.sub(x, x, x)
	require.NotZero(t, x[0], "x - x must be a nonzero multiple of p")
	require.False(t, w.invertAll(&w.field, x, &fieldPrime.r))
	w.recordZeroLanes(x, 0, 1)
	require.Len(t, w.exceptionalLanes, b.laneCount)
}

func TestPartlyReducedZeroIsDetected(t *testing.T) {
	checkPartlyReducedZero(t, findBackend[avx2Element](t, "amd64-avx2"))
	checkPartlyReducedZero(t, findBackend[ifmaElement](t, "avx512-ifma"))
}

func TestVectorSigningErasesScratch(t *testing.T) {
	checkScratchIsErased(t, newAVX2Backend(findBackend[avx2Element](t, "amd64-avx2").scalar))
	checkScratchIsErased(t, newIFMABackend(findBackend[ifmaElement](t, "avx512-ifma").scalar))
}

func TestVectorKernelsOnExtremeLimbs(t *testing.T) {
	checkExtremeLimbs(t, findBackend[avx2Element](t, "amd64-avx2"), 29)
	checkExtremeLimbs(t, findBackend[ifmaElement](t, "avx512-ifma"), 52)
}

// checkExtremeLimbs sets limbs directly and reads them without store, so that
// every carry pattern occurs. It checks the values and bounds of the results.
func checkExtremeLimbs[E any](t *testing.T, b *backend[E], limbBits uint) {
	random := newRandom(3)
	radixBits := limbBits * uint(len(getLimbs(new(E)))/b.laneCount)
	generateElement := func(bitCount uint) []E {
		x := make([]E, 1)
		limbs := getLimbs(&x[0])
		isSaturated := random.IntN(4) == 0
		for i := range limbs {
			bit := []uint{0, 9, 18, 21, 24, 36, 44, 48, limbBits - 1, limbBits}[random.IntN(10)]
			limbs[i] = (1<<bit - random.Uint64N(2)) & (1<<limbBits - 1)
			if isSaturated && random.IntN(8) != 0 {
				limbs[i] = 1<<limbBits - 1
			}
			if i >= len(limbs)-b.laneCount {
				limbs[i] &= 1<<(limbBits+bitCount-radixBits) - 1
			}
		}
		return x
	}
	getLane := func(x []E, lane int) *big.Int {
		value := new(big.Int)
		limbs := getLimbs(&x[0])
		for i := len(limbs) - b.laneCount + lane; i >= 0; i -= b.laneCount {
			if limbs[i]>>limbBits != 0 {
				t.Fatalf("%s: limb %x exceeds %d bits", b.name, limbs[i], limbBits)
			}
			value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limbs[i]))
		}
		return value
	}
	shiftLeft := func(x *big.Int, bitCount uint) *big.Int { return new(big.Int).Lsh(x, bitCount) }
	add := func(x, y *big.Int) *big.Int { return new(big.Int).Add(x, y) }
	for range 3000 {
		x := generateElement(radixBits)
		y := generateElement(258)
		a := generateElement(radixBits)
		z := make([]E, 7)
		stored := make([]words, b.laneCount)
		b.add(z[:1], x, a)
		b.sub(z[1:2], x, a)
		b.field.mul(z[2:3], x, y)
		b.square(z[3:4], y)
		b.mulSub(z[4:5], x, y, a)
		b.squareSub(z[5:6], y, a, x)
		b.order.mul(z[6:], x, y)
		b.field.store(stored, x)
		for lane := range b.laneCount {
			x, y, a := getLane(x, lane), getLane(y, lane), getLane(a, lane)
			product, square := new(big.Int).Mul(x, y), new(big.Int).Mul(y, y)
			for kernel, c := range map[string]struct{ left, right, modulus *big.Int }{
				"add":       {getLane(z, lane), add(x, a), bigPrime},
				"sub":       {add(getLane(z[1:], lane), a), x, bigPrime},
				"mul":       {shiftLeft(getLane(z[2:], lane), radixBits), product, bigPrime},
				"square":    {shiftLeft(getLane(z[3:], lane), radixBits), square, bigPrime},
				"mulSub":    {shiftLeft(add(getLane(z[4:], lane), a), radixBits), product, bigPrime},
				"squareSub": {shiftLeft(add(getLane(z[5:], lane), add(a, add(x, x))), radixBits), square, bigPrime},
				"order.mul": {shiftLeft(getLane(z[6:], lane), radixBits), product, bigOrder},
				"store":     {shiftLeft(convertToBig(stored[lane]), radixBits-256), x, bigPrime},
			} {
				if difference := new(big.Int).Sub(c.left, c.right); difference.Mod(difference, c.modulus).Sign() != 0 {
					t.Fatalf("%s: %s is wrong for x = %x, y = %x, a = %x", b.name, kernel, x, y, a)
				}
			}
			for _, index := range []int{0, 1, 4, 5} {
				if getLane(z[index:], lane).Cmp(add(bigPrime, add(bigPrime, bigPrime))) >= 0 {
					t.Fatalf("%s: result %d is not below 3p for x = %x, y = %x, a = %x", b.name, index, x, y, a)
				}
			}
			if !isLess(&stored[lane], &fieldPrime.value) {
				t.Fatalf("%s: store of %x is not fully reduced", b.name, x)
			}
		}
	}
}

// avo may allocate registers 16 to 31, and the assembler then emits AVX-512 encodings.
func TestAVX2KernelsUseNoAVX512Register(t *testing.T) {
	source, err := os.ReadFile("kernels_amd64.s")
	require.NoError(t, err)
	pattern := regexp.MustCompile(`\b([XY](1[6-9]|[23]\d)|[ZK]\d+)\b`)
	kernelCount := 0
	for kernel := range strings.SplitSeq(string(source), "\nTEXT ") {
		if name, _, _ := strings.Cut(kernel, "("); strings.HasSuffix(name, "AVX2") {
			require.Empty(t, pattern.FindString(kernel), name)
			kernelCount++
		}
	}
	require.NotZero(t, kernelCount)
}

func TestDivisionKernelsMatchPortable(t *testing.T) {
	random := newRandom(4)
	generateWord := func() int64 { // in [-2^60, 2^60]
		return []int64{0, 1, 1 << 60, 1<<60 - 1, random.Int64N(1 << 60)}[min(random.IntN(8), 4)] * (1 - 2*random.Int64N(2))
	}
	for range 20_000 {
		var x, y, m, actual, expected [5]int64
		for i := range x {
			x[i], y[i], m[i] = generateWord(), generateWord(), generateWord()
		}
		u := generateWord()
		v := generateWord()
		multiple := 2 * generateWord()
		zeta := random.Int64N(41) - 20
		combineLimbs(&actual, &x, &y, &m, u, v, multiple)
		combineLimbsPortable(&expected, &x, &y, &m, u, v, multiple)
		require.Equal(t, expected, actual)
		actual[0], actual[1], actual[2] = stepPacked(zeta, u|1, v)
		expected[0], expected[1], expected[2] = stepPackedPortable(zeta, u|1, v)
		require.Equal(t, expected, actual)
	}
}
