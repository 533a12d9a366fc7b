package p256

import (
	"bytes"
	"encoding/hex"
	"math/big"
	"strings"
	"testing"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// FuzzParseDER compares ParseDER with the parser that crypto/ecdsa uses.
func FuzzParseDER(f *testing.F) {
	for _, seed := range []string{
		"", "3000", "3003020101", "30050201010200",
		"3006020101020101",     // minimal
		"300602010102010100",   // trailing byte
		"300702010102010100",   // trailing byte in the sequence
		"308106020101020101",   // long-form length
		"30800201010201010000", // indefinite length
		"300702020001020101",   // redundant zero
		"3006020180020101",     // negative
		"3006020501020101",     // integer exceeds the sequence
		"3106020101020101",     // wrong tag
		"3026022101" + strings.Repeat("00", 32) + "020101", // 257 bits
	} {
		f.Add(requireValue(hex.DecodeString(seed)))
	}
	values := generateBoundaryValues(newRandom(1), bigOrder, 100)
	for i := range values[1:] {
		signature := makeSignature(convertToBig(values[i]), convertToBig(values[i+1]))
		f.Add(signature.AppendDER(nil))
	}
	f.Fuzz(func(t *testing.T, der []byte) {
		var sequence cryptobyte.String
		input := cryptobyte.String(der)
		r := new(big.Int)
		s := new(big.Int)
		isValid := input.ReadASN1(&sequence, asn1.SEQUENCE) && input.Empty() &&
			sequence.ReadASN1Integer(r) && sequence.ReadASN1Integer(s) && sequence.Empty() &&
			r.Sign() >= 0 && s.Sign() >= 0 && r.BitLen() <= 256 && s.BitLen() <= 256
		actual, expected := Signature{0: 1, 32: 1}, Signature{}
		if isValid {
			expected = makeSignature(r, s)
		}
		if ParseDER(der, &actual) != isValid || actual != expected {
			t.Fatalf("ParseDER(%x) wrote %x, expected %x and result %t", der, actual, expected, isValid)
		}
		if encoded := actual.AppendDER([]byte{9})[1:]; isValid && !bytes.Equal(encoded, der) {
			t.Fatalf("AppendDER = %x, expected %x", encoded, der)
		}
	})
}
