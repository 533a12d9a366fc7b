package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
)

// RecoverPublicKeys returns up to two keys under which signature verifies for digest (SEC 1 section 4.1.6).
// It omits those for which R has the x coordinate r + n, which a signer meets with a probability below 2^-128.
//
//nolint:staticcheck // The standard library has no other point addition, and all inputs are public.
func RecoverPublicKeys(digest [32]byte, signature *Signature) (keys []*ecdsa.PublicKey) {
	curve := elliptic.P256()
	order := curve.Params().N
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	if r.Sign() == 0 || s.Sign() == 0 || r.Cmp(order) >= 0 || s.Cmp(order) >= 0 {
		return nil
	}
	inverse := new(big.Int).ModInverse(r, order)
	divideByR := func(value *big.Int) []byte {
		quotient := new(big.Int).Mul(value, inverse)
		return quotient.Mod(quotient, order).Bytes()
	}
	// The key is (s*R - digest*G) / r.
	baseX, baseY := curve.ScalarBaseMult(divideByR(new(big.Int).Neg(new(big.Int).SetBytes(digest[:]))))
	for _, parityTag := range []byte{2, 3} {
		x, y := elliptic.UnmarshalCompressed(curve, append([]byte{parityTag}, signature[:32]...))
		if x == nil {
			return nil
		}
		x, y = curve.ScalarMult(x, y, divideByR(s))
		x, y = curve.Add(x, y, baseX, baseY)
		point := [65]byte{4}
		x.FillBytes(point[1:33])
		y.FillBytes(point[33:])
		if key, err := ecdsa.ParseUncompressedPublicKey(curve, point[:]); err == nil { // It fails for the point at infinity.
			keys = append(keys, key)
		}
	}
	return keys
}
