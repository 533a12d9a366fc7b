package p256

// This file implements constant-time modular division by the method of Bernstein
// and Yang, "Fast constant-time gcd computation and modular inversion" (2019).
// With delta starting at 1/2, 590 division steps suffice for 256-bit inputs.

import "math/bits"

const (
	stepsPerPack   = 20
	stepsPerRound  = 3 * stepsPerPack
	divisionRounds = 10
	signedLimbMask = 1<<stepsPerRound - 1
)

// signedLimbs is an integer in radix 2^60. Only the top limb may be negative.
type signedLimbs [5]int64

// A transition maps (f, g) to (u*f + v*g, q*f + r*g) / 2^steps.
// |u| + |v| and |q| + |r| are at most 2^steps.
type transition struct{ u, v, q, r int64 }

// divide sets z = numerator/x mod m, for numerator < m and 0 < x < m.
func (m *modulus) divide(z, numerator, x *words) {
	// Invariants: d*x = f*numerator and e*x = g*numerator mod m; -2m < d, e < m.
	prime := splitSigned(&m.value)
	f := prime
	g := splitSigned(x)
	d := signedLimbs{}
	e := splitSigned(numerator)
	zeta := int64(-1) // -(delta + 1/2)
	for range divisionRounds {
		var t transition
		zeta, t = computeTransition(zeta, f[0], g[0])
		t.applyExact(&f, &g, &prime, 0, 0)
		t.applyModular(&d, &e, &prime, int64(m.negatedInverse))
	}
	// Now g = 0 and f = 1 or -1, so the quotient is f*d.
	d.addIfNegative(&prime)
	sign := f[4] >> 63
	for i := range d {
		d[i] = (d[i] ^ sign) - sign
	}
	d.propagateCarries()
	d.addIfNegative(&prime)
	for i := range z {
		z[i] = uint64(d[i])>>(4*i) | uint64(d[i+1])<<(stepsPerRound-4*i)
	}
}

func splitSigned(x *words) signedLimbs {
	return signedLimbs{
		int64(x[0] & signedLimbMask),
		int64((x[0]>>60 | x[1]<<4) & signedLimbMask),
		int64((x[1]>>56 | x[2]<<8) & signedLimbMask),
		int64((x[2]>>52 | x[3]<<12) & signedLimbMask),
		int64(x[3] >> 48),
	}
}

func (x *signedLimbs) propagateCarries() {
	for i := range len(x) - 1 {
		x[i+1] += x[i] >> stepsPerRound
		x[i] &= signedLimbMask
	}
}

func (x *signedLimbs) addIfNegative(y *signedLimbs) {
	negative := x[4] >> 63
	for i := range x {
		x[i] += y[i] & negative
	}
	x.propagateCarries()
}

// computeTransition runs 60 division steps on the low 60 bits of f and g.
func computeTransition(zeta, f, g int64) (int64, transition) {
	total := transition{u: 1, r: 1}
	for range stepsPerRound / stepsPerPack {
		var t transition
		zeta, t = runPackedSteps(zeta, f, g)
		f, g = (t.u*f+t.v*g)>>stepsPerPack, (t.q*f+t.r*g)>>stepsPerPack
		total = transition{
			t.u*total.u + t.v*total.q, t.u*total.v + t.v*total.r,
			t.q*total.u + t.r*total.q, t.q*total.v + t.r*total.r,
		}
	}
	return zeta, total
}

// runPackedSteps runs 20 division steps. Each of f and g shares a word with its
// matrix row, as signed fields at bits 0, 21 and 42, so that one addition
// updates all three. Rows start scaled by 2^20 and are halved along with g.
func runPackedSteps(zeta, f, g int64) (int64, transition) {
	const scale = 1 << stepsPerPack
	zeta, f, g = stepPacked(zeta, f&(scale-1)+scale<<21, g&(scale-1)+scale<<42)
	// The low field is in (-2^20, 2^20) and matrix entries are in (-2^20, 2^20].
	const bias = scale + (scale-1)<<21
	f, g = f+bias, g+bias
	return zeta, transition{f>>21&(2*scale-1) - (scale - 1), f >> 42, g>>21&(2*scale-1) - (scale - 1), g >> 42}
}

// stepPackedPortable runs 20 division steps on whole words.
func stepPackedPortable(zeta, f, g int64) (nextZeta, nextF, nextG int64) {
	for range stepsPerPack {
		positiveDelta := zeta >> 63
		odd := -(g & 1)
		swap := positiveDelta & odd
		f, g = f^(f^g)&swap, ((g-swap)+(f^positiveDelta)&odd)>>1
		zeta = (zeta ^ swap) - 1
	}
	return zeta, f, g
}

// int128 is a two's complement accumulator.
type int128 struct{ high, low uint64 }

func (a int128) addProduct(x, y int64) int128 {
	high, low := bits.Mul64(uint64(x), uint64(y))
	low, carry := bits.Add64(a.low, low, 0)
	high, _ = bits.Add64(a.high, high, carry)
	return int128{high - uint64(x>>63&y+y>>63&x), low}
}

// shiftLimb returns a / 2^60 and a mod 2^60.
func (a int128) shiftLimb() (int128, int64) {
	return int128{uint64(int64(a.high) >> stepsPerRound), a.high<<(64-stepsPerRound) | a.low>>stepsPerRound}, int64(a.low & signedLimbMask)
}

// combineLimbsPortable sets z = (x*xFactor + y*yFactor + m*mFactor) / 2^60. z may be x or y.
func combineLimbsPortable(z, x, y, m *[5]int64, xFactor, yFactor, mFactor int64) {
	var sum int128
	for i := range z {
		sum, z[max(i-1, 0)] = sum.addProduct(xFactor, x[i]).addProduct(yFactor, y[i]).addProduct(mFactor, m[i]).shiftLimb()
	}
	z[4] = int64(sum.low)
}

// applyExact applies t to x and y, and adds the multiples of prime that make the divisions by 2^60 exact.
func (t transition) applyExact(x, y, prime *signedLimbs, xMultiple, yMultiple int64) {
	previous := [5]int64(*x)
	first := (*[5]int64)(x)
	second := (*[5]int64)(y)
	combineLimbs(first, first, second, (*[5]int64)(prime), t.u, t.v, xMultiple)
	combineLimbs(second, &previous, second, (*[5]int64)(prime), t.q, t.r, yMultiple)
}

// applyModular applies t to d and e modulo prime. It adds prime to a negative
// input, which brings it into (-prime, prime), and then subtracts the multiple
// of prime below 2^60 that makes the division exact.
func (t transition) applyModular(d, e, prime *signedLimbs, negatedInverse int64) {
	dNegative, eNegative := d[4]>>63, e[4]>>63
	dMultiple, eMultiple := t.u&dNegative+t.v&eNegative, t.q&dNegative+t.r&eNegative
	dMultiple -= (dMultiple - negatedInverse*(t.u*d[0]+t.v*e[0])) & signedLimbMask
	eMultiple -= (eMultiple - negatedInverse*(t.q*d[0]+t.r*e[0])) & signedLimbMask
	t.applyExact(d, e, prime, dMultiple, eMultiple)
}
