package p256

import (
	"encoding/binary"
	"math/bits"
)

// words is a 256-bit integer, least significant word first. The functions in
// this file run in constant time.
type words = [4]uint64

// A modulus is a 256-bit prime with its Montgomery constants for R = 2^256.
type modulus struct {
	value          words
	negatedInverse uint64 // -1/value mod 2^64
	r              words  // R mod value: 1 in Montgomery form
	rSquared       words  // R^2 mod value
}

var (
	// fieldPrime is p, the modulus of coordinates.
	fieldPrime = modulus{
		value:          words{0xffffffffffffffff, 0x00000000ffffffff, 0, 0xffffffff00000001},
		negatedInverse: 1,
		r:              words{1, 0xffffffff00000000, 0xffffffffffffffff, 0x00000000fffffffe},
		rSquared:       words{3, 0xfffffffbffffffff, 0xfffffffffffffffe, 0x00000004fffffffd},
	}
	// groupOrder is n, the modulus of scalars.
	groupOrder = modulus{
		value:          words{0xf3b9cac2fc632551, 0xbce6faada7179e84, 0xffffffffffffffff, 0xffffffff00000000},
		negatedInverse: 0xccd1c8aaee00bc4f,
		r:              words{0x0c46353d039cdaaf, 0x4319055258e8617b, 0, 0x00000000ffffffff},
		rSquared:       words{0x83244c95be79eea2, 0x4699799c49bd6fa6, 0x2845b2392b6bec59, 0x66e12d94f3d95620},
	}
)

// decodeWords sets z to the first 32 bytes of bigEndian.
func decodeWords(z *words, bigEndian []byte) {
	z[0] = binary.BigEndian.Uint64(bigEndian[24:32])
	z[1] = binary.BigEndian.Uint64(bigEndian[16:24])
	z[2] = binary.BigEndian.Uint64(bigEndian[8:16])
	z[3] = binary.BigEndian.Uint64(bigEndian[0:8])
}

// encodeWords writes x to the first 32 bytes of bigEndian.
func encodeWords(bigEndian []byte, x *words) {
	binary.BigEndian.PutUint64(bigEndian[24:32], x[0])
	binary.BigEndian.PutUint64(bigEndian[16:24], x[1])
	binary.BigEndian.PutUint64(bigEndian[8:16], x[2])
	binary.BigEndian.PutUint64(bigEndian[0:8], x[3])
}

func isZero(x *words) bool {
	return x[0]|x[1]|x[2]|x[3] == 0
}

func isLess(x, y *words) bool {
	_, borrow := bits.Sub64(x[0], y[0], 0)
	_, borrow = bits.Sub64(x[1], y[1], borrow)
	_, borrow = bits.Sub64(x[2], y[2], borrow)
	_, borrow = bits.Sub64(x[3], y[3], borrow)
	return borrow == 1
}

// isValidScalar reports whether 1 <= x < n.
func isValidScalar(x *words) bool {
	return !isZero(x) && isLess(x, &groupOrder.value)
}

// reduceCarry sets z = t mod m for a five-word t < 2m.
func (m *modulus) reduceCarry(z *words, t0, t1, t2, t3, t4 uint64) {
	d0, borrow := bits.Sub64(t0, m.value[0], 0)
	d1, borrow := bits.Sub64(t1, m.value[1], borrow)
	d2, borrow := bits.Sub64(t2, m.value[2], borrow)
	d3, borrow := bits.Sub64(t3, m.value[3], borrow)
	_, borrow = bits.Sub64(t4, 0, borrow)
	keep := -borrow
	z[0], z[1], z[2], z[3] = d0^(d0^t0)&keep, d1^(d1^t1)&keep, d2^(d2^t2)&keep, d3^(d3^t3)&keep
}

// reduce sets z = z mod m.
func (m *modulus) reduce(z *words) {
	m.reduceCarry(z, z[0], z[1], z[2], z[3], 0)
}

// add sets z = x + y mod m for x, y < m.
func (m *modulus) add(z, x, y *words) {
	t0, carry := bits.Add64(x[0], y[0], 0)
	t1, carry := bits.Add64(x[1], y[1], carry)
	t2, carry := bits.Add64(x[2], y[2], carry)
	t3, carry := bits.Add64(x[3], y[3], carry)
	m.reduceCarry(z, t0, t1, t2, t3, carry)
}

// sub sets z = x - y, plus m if that is negative.
func (m *modulus) sub(z, x, y *words) {
	t0, borrow := bits.Sub64(x[0], y[0], 0)
	t1, borrow := bits.Sub64(x[1], y[1], borrow)
	t2, borrow := bits.Sub64(x[2], y[2], borrow)
	t3, borrow := bits.Sub64(x[3], y[3], borrow)
	m0, m1, m2, m3 := m.value[0]&-borrow, m.value[1]&-borrow, m.value[2]&-borrow, m.value[3]&-borrow
	t0, carry := bits.Add64(t0, m0, 0)
	t1, carry = bits.Add64(t1, m1, carry)
	t2, carry = bits.Add64(t2, m2, carry)
	t3, _ = bits.Add64(t3, m3, carry)
	z[0], z[1], z[2], z[3] = t0, t1, t2, t3
}

// negateIf sets z = m - x if condition is 1 and z = x if it is 0.
func (m *modulus) negateIf(z, x *words, condition uint64) {
	x0, x1, x2, x3 := x[0], x[1], x[2], x[3]
	d0, borrow := bits.Sub64(m.value[0], x0, 0)
	d1, borrow := bits.Sub64(m.value[1], x1, borrow)
	d2, borrow := bits.Sub64(m.value[2], x2, borrow)
	d3, _ := bits.Sub64(m.value[3], x3, borrow)
	mask := -condition
	z[0], z[1], z[2], z[3] = x0^(x0^d0)&mask, x1^(x1^d1)&mask, x2^(x2^d2)&mask, x3^(x3^d3)&mask
}

// mul sets z = x*y/R mod m for x, y < m.
func (m *modulus) mul(z, x, y *words) {
	var t0, t1, t2, t3, t4 uint64
	for _, factor := range x {
		var productCarry, reductionCarry uint64
		t0, t1, t2, t3, t4, productCarry = accumulateRow(t0, t1, t2, t3, t4, factor, y)
		_, t0, t1, t2, t3, reductionCarry = accumulateRow(t0, t1, t2, t3, t4, t0*m.negatedInverse, &m.value)
		t4 = productCarry + reductionCarry
	}
	m.reduceCarry(z, t0, t1, t2, t3, t4)
}

// accumulateRow returns the six words of t + factor*y.
func accumulateRow(t0, t1, t2, t3, t4, factor uint64, y *words) (z0, z1, z2, z3, z4, carry uint64) {
	high0, low0 := bits.Mul64(factor, y[0])
	high1, low1 := bits.Mul64(factor, y[1])
	high2, low2 := bits.Mul64(factor, y[2])
	high3, low3 := bits.Mul64(factor, y[3])
	low1, carry = bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	high3, _ = bits.Add64(high3, 0, carry)
	z0, carry = bits.Add64(t0, low0, 0)
	z1, carry = bits.Add64(t1, low1, carry)
	z2, carry = bits.Add64(t2, low2, carry)
	z3, carry = bits.Add64(t3, low3, carry)
	z4, carry = bits.Add64(t4, high3, carry)
	return z0, z1, z2, z3, z4, carry
}
