package checker

import (
	"bytes"
	"encoding/asn1"
	"encoding/hex"
	"math/big"
	"net/netip"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// The values are those of RFC 8208 appendix A.
func TestDigestsMatchRFC8208(t *testing.T) {
	const r = "efd48b2aacb6a8fd1140dd9cd45e81d69d2c877b56aaf991c34d0ea84eaf3716"
	hops := []transition.Hop{
		{ASN: 65536, PCount: 1},
		{ASN: 64496, PCount: 1, SKI: model.SKI(testutil.Must(hex.DecodeString("ab4d910f55cae71a215ef3cafe3acc45b5eec154")))},
	}
	for _, vector := range []struct{ prefix, originS, originDigest, lastDigest string }{
		{
			"192.0.2.0/24", "8e21f60e44c6066c8b8a95a3c09d3ad4379585a2d728eead07a17ed7aa055eca",
			"2133e5caa026be073d9c1b4efeb9b9779f20f8f5de29fa9840009f6047d08154", "014f24dae2a52190b0805c605db06354223e93ba411d3d82a3ec2636520c5f84",
		},
		{
			"2001:db8::/32", "e2a02c68fe53cb96934c781f5a14a2971979200c9156edf855058e8053f4acd3",
			"8a0cd3e98e551045821d804601d655fc521189df4db0287d84acfc77556d06c7", "4449ec708dec5c8500c2178c72fe4c79ffa93c953161012dee7eee0546af5fd0",
		},
	} {
		prefix := netip.MustParsePrefix(vector.prefix)
		signatures := [][64]byte{{}, [64]byte(testutil.Must(hex.DecodeString(r + vector.originS)))}
		origin := computeDigest(65536, hops[1:], signatures[1:], prefix)
		last := computeDigest(65537, hops, signatures, prefix)
		if hex.EncodeToString(origin[:]) != vector.originDigest || hex.EncodeToString(last[:]) != vector.lastDigest {
			t.Errorf("%s: digests are %x and %x; expected %s and %s", prefix, origin, last, vector.originDigest, vector.lastDigest)
		}
	}
}

func TestSignatureEncodingIsMinimal(t *testing.T) {
	for _, signature := range [][64]byte{{}, {0: 0x80, 32: 0x7f}, {1: 0x80, 34: 0x7f}, {31: 1, 63: 0xff}} {
		expected := testutil.Must(asn1.Marshal([]*big.Int{new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])}))
		if actual := encodeSignature(&signature); !bytes.Equal(actual, expected) {
			t.Errorf("encoding is %x; expected %x", actual, expected)
		}
	}
}
