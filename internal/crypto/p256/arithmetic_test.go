package p256

import (
	"crypto/ecdh"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

// generateBoundaryValues returns values below m that are made of long runs of
// equal bits, which reach carries that uniform values never do.
func generateBoundaryValues(random *rand.Rand, m *big.Int, count int) []words {
	values := make([]words, count)
	for i := range values {
		x := big.NewInt(random.Int64N(5) - 2)
		for range random.IntN(5) {
			bit := []int{random.IntN(257), 32 * random.IntN(9), 52 * random.IntN(5), 48 + 52*random.IntN(5)}[random.IntN(4)]
			x.Add(x, new(big.Int).Lsh(big.NewInt(2*random.Int64N(2)-1), uint(bit)))
		}
		if random.IntN(8) == 0 {
			x = generateScalar(random)
		}
		values[i] = convertToWords(x.Mod(x, m))
	}
	return values
}

func newMontgomeryMultiplier(m *big.Int) func(x, y *big.Int) *big.Int {
	rInverse := new(big.Int).ModInverse(new(big.Int).Lsh(big.NewInt(1), 256), m)
	return func(x, y *big.Int) *big.Int {
		z := new(big.Int).Mul(x, y)
		return z.Mod(z.Mul(z, rInverse), m)
	}
}

// checkBackendArithmetic runs random programs on four registers, so that partly
// reduced results are inputs too, and compares every step with math/big.
func checkBackendArithmetic[E any](t *testing.T, b *backend[E]) {
	random := newRandom(1)
	count := 3 * b.laneCount
	mul := newMontgomeryMultiplier(bigPrime)
	w := b.acquireWorkspace()
	for range 20_000 / count {
		w.reset()
		var registers [4][]E
		for i := range registers {
			values := generateBoundaryValues(random, bigPrime, count)
			registers[i] = w.loadValues(&b.field, values)
			if random.IntN(2) == 0 && i == 0 { // One register may hold the largest representation.
				entries := w.entries.allocate(count)
				references := w.references.allocate(count)
				for lane := range values {
					entries[lane] = entry{{}, values[lane]}
					references[lane] = makeReference(&entries[lane])
					if !isZero(&values[lane]) && random.IntN(2) == 0 {
						fieldPrime.negateIf(&entries[lane][1], &values[lane], 1)
						references[lane]++
					}
				}
				b.gather(w.elements.allocate(3), registers[i], references)
			}
			if actual := w.storeValues(&b.field, registers[i]); !slices.Equal(actual, values) {
				t.Fatalf("loaded %x, stored %x", values, actual)
			}
		}
		for range 8 {
			operation, target := random.IntN(6), random.IntN(4)
			var inputs [4][]words
			for i := range inputs {
				inputs[i] = w.storeValues(&b.field, registers[i])
			}
			z, x, y, a, c := registers[target], registers[0], registers[1], registers[2], registers[3]
			[]func(){
				func() { b.field.mul(z, x, y) }, func() { b.square(z, y) }, func() { b.add(z, x, x) },
				func() { b.sub(z, y, x) }, func() { b.mulSub(z, x, y, a) }, func() { b.squareSub(z, y, c, x) },
			}[operation]()
			for lane, actual := range w.storeValues(&b.field, z) {
				x := convertToBig(inputs[0][lane])
				y := convertToBig(inputs[1][lane])
				a := convertToBig(inputs[2][lane])
				c := convertToBig(inputs[3][lane])
				sub := func(x, y *big.Int) *big.Int { return new(big.Int).Sub(x, y) }
				expected := []*big.Int{
					mul(x, y), mul(y, y), new(big.Int).Add(x, x), sub(y, x), sub(mul(x, y), a), sub(sub(sub(mul(y, y), c), x), x),
				}[operation]
				if actual != convertToWords(expected.Mod(expected, bigPrime)) {
					t.Fatalf("operation %d on %x, %x, %x, %x = %x, expected %x", operation, x, y, a, c, convertToBig(actual), expected)
				}
			}
		}
	}
	checkRing(t, w, &b.field)
	checkRing(t, w, &b.order)
}

func checkRing[E any](t *testing.T, w *workspace[E], r *ring[E]) {
	random := newRandom(2)
	m := convertToBig(r.value)
	x := generateBoundaryValues(random, m, 40_000)
	y := generateBoundaryValues(random, m, 40_000)
	mul := newMontgomeryMultiplier(m)
	product := w.loadValues(r, x)
	r.mul(product, product, w.loadValues(r, y))
	for i, actual := range w.storeValues(r, product) {
		if expected := convertToWords(mul(convertToBig(x[i]), convertToBig(y[i]))); actual != expected {
			t.Fatalf("%x * %x mod %x = %x, expected %x", x[i], y[i], m, actual, expected)
		}
	}
	elements := w.loadValues(r, x)
	if w.invertAll(r, elements, &r.r) || !slices.Equal(w.storeValues(r, elements), x) {
		t.Fatal("invertAll accepted or modified an input that contains zero")
	}
	x = slices.DeleteFunc(x, func(value words) bool { return isZero(&value) })[:37*w.laneCount]
	elements = w.loadValues(r, x)
	w.invertAll(r, elements, &words{1})
	for i, actual := range w.storeValues(r, elements) {
		if expected := convertToWords(new(big.Int).ModInverse(convertToBig(x[i]), m)); actual != expected {
			t.Fatalf("1/%x mod %x = %x, expected %x", x[i], m, actual, expected)
		}
	}
}

func TestPortableArithmetic(t *testing.T) { checkBackendArithmetic(t, newPortableBackend()) }

func TestConstants(t *testing.T) {
	for m, value := range map[*modulus]*big.Int{&fieldPrime: bigPrime, &groupOrder: bigOrder} {
		computePower := func(exponent int64) words {
			return convertToWords(new(big.Int).Exp(big.NewInt(2), big.NewInt(exponent), value))
		}
		if m.value != convertToWords(value) || m.r != computePower(256) || m.rSquared != computePower(512) || m.value[0]*m.negatedInverse+1 != 0 {
			t.Errorf("constants of modulus %x are inconsistent", value)
		}
	}
	if expected := convertToWords(new(big.Int).Sub(bigPrime, bigOrder)); primeMinusOrder != expected {
		t.Errorf("primeMinusOrder = %x, expected %x", primeMinusOrder, expected)
	}
}

func TestDivide(t *testing.T) {
	for _, m := range []*modulus{&fieldPrime, &groupOrder} {
		values := generateBoundaryValues(newRandom(3), convertToBig(m.value), 50_000)
		for i, x := range values[1:] {
			if isZero(&x) {
				continue
			}
			var quotient, product words
			m.divide(&quotient, &values[i], &x)
			m.mul(&product, &quotient, &x)
			m.mul(&product, &product, &m.rSquared)
			if product != values[i] || !isLess(&quotient, &m.value) {
				t.Fatalf("%x / %x mod %x = %x", values[i], x, m.value, quotient)
			}
		}
	}
}

// computeTerms returns the signed terms that recodeScalar splits k into.
func computeTerms(k *big.Int, windowBits int) []*big.Int {
	digits := newPortableBackend().acquireWorkspace().computeDigits([]words{convertToWords(k)}, tableLayout{windowBits, 1})
	terms := make([]*big.Int, len(digits))
	for i, digit := range digits {
		terms[i] = new(big.Int).Lsh(big.NewInt(int64(digit/entryBytes*2%(1<<windowBits)|1)*(1-2*int64(digit&1))), uint(i*windowBits))
	}
	return terms
}

func TestRecodedDigitsSumToScalar(t *testing.T) {
	for windowBits := 4; windowBits <= 16; windowBits++ {
		for _, k := range generateBoundaryValues(newRandom(4), bigOrder, 500) {
			sum := new(big.Int)
			for _, term := range computeTerms(convertToBig(k), windowBits) {
				sum.Add(sum, term)
			}
			if convertToWords(sum.Mod(sum, bigOrder)) != k {
				t.Fatalf("%d-bit digits of %x sum to %x", windowBits, k, sum)
			}
		}
	}
}

// multiplyGenerator returns the uncompressed encoding of k*G.
func multiplyGenerator(k *big.Int) []byte {
	return requireValue(ecdh.P256().NewPrivateKey(new(big.Int).Mod(k, bigOrder).FillBytes(make([]byte, 32)))).PublicKey().Bytes()
}

func TestTableEntries(t *testing.T) {
	runOnEngines(t, func(t *testing.T, e engine) {
		random := newRandom(5)
		for _, tier := range tiers {
			built := e.buildTable(&generatorPoint, tier.tableLayout)
			for window := range tier.countWindows() {
				for _, index := range []int{0, random.IntN(tier.countWindowEntries()), tier.countWindowEntries() - 1} {
					k := new(big.Int).Lsh(big.NewInt(int64(2*index+1)), uint(window*tier.windowBits*tier.passCount))
					if built.entries[window*built.countWindowEntries()+index] != decodePoint(multiplyGenerator(k)) {
						t.Fatalf("layout %+v: window %d, entry %d is not %x * G", tier.tableLayout, window, index, k)
					}
				}
			}
			runtime.KeepAlive(built)
		}
	})
}

func TestTablesBuiltTogetherEqualSingleOnes(t *testing.T) {
	random, layout := newRandom(6), tiers[compactTier].tableLayout
	var points []entry
	for len(points) < 17 {
		points = append(points, decodePoint(multiplyGenerator(generateScalar(random))))
	}
	runOnEngines(t, func(t *testing.T, e engine) {
		for count := 1; count <= len(points); count++ {
			tables := e.buildTables(points[:count], layout)
			for i := range count {
				if !slices.Equal(tables[i].entries, e.buildTable(&points[i], layout).entries) {
					t.Fatalf("table %d of %d differs from the result of buildTable", i, count)
				}
			}
		}
	})
}

// The packed fields have no spare bit, so every g is compared with unpacked division steps.
func TestPackedStepsDoNotOverflow(t *testing.T) {
	const scale = 1 << stepsPerPack
	for _, start := range []struct{ zeta, f int64 }{{-1, 1}, {-1, scale - 1}, {0, scale - 1}, {-600, 1}, {10, scale/2 + 1}, {600, scale - 1}} {
		for startG := range int64(scale) {
			zeta := start.zeta
			f := start.f
			g := startG
			expected := transition{u: 1, r: 1}
			for range stepsPerPack {
				if g&1 == 1 && zeta < 0 {
					zeta, f, g, expected = ^zeta, g, -f, transition{expected.q, expected.r, -expected.u, -expected.v}
				}
				odd := g & 1
				zeta, g = zeta-1, (g+odd*f)>>1
				expected = transition{2 * expected.u, 2 * expected.v, expected.q + odd*expected.u, expected.r + odd*expected.v}
			}
			if actualZeta, actual := runPackedSteps(start.zeta, start.f, startG); actualZeta != zeta || actual != expected {
				t.Fatalf("%+v, g = %d: result = %d, %+v, expected %d, %+v", start, startG, actualZeta, actual, zeta, expected)
			}
		}
	}
}
