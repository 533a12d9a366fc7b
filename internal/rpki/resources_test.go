package rpki

import (
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestResourcesEncodeCanonically(t *testing.T) {
	// The address example of RFC 3779 appendix B, without the SAFI and the IPv6 family.
	resources := NewResources([]uint32{5001, 3001, 135, 3000, 3001},
		parsePrefixes("10.3.0.0/16", "10.0.32.0/20", "10.0.64.0/24", "10.1.0.0/17", "10.1.128.0/17", "10.1.2.0/24", "10.2.48.0/20",
			"10.2.64.0/24"))
	for index, expected := range []string{
		"302c302a040200013024" + "0304040a0020" + "0304000a0040" + "0303000a01" + "300c0304040a02300304000a0240" + "0303000a03",
		"3016a0143012" + "02020087" + "300802020bb802020bb9" + "02021389",
	} {
		if actual := hex.EncodeToString(resources.encodeExtensions()[index].Value); actual != expected {
			t.Errorf("extension %d is %s; expected %s", index, actual, expected)
		}
	}
}

func TestResourcesMatchBitmapModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, base := range parsePrefixes("0.0.0.0/0", "255.255.255.0/24", "::/0", "2001:db8::/56", "2001:db8::/64",
		"ffff:ffff:ffff:ffff:ffff:ffff:ffff:ff00/120") {
		makePrefix := func(value, length int) netip.Prefix {
			octets := base.Addr().AsSlice()
			octets[base.Bits()/8] = byte(value)
			address, _ := netip.AddrFromSlice(octets)
			return netip.PrefixFrom(address, base.Bits()+length).Masked()
		}
		for range 100 {
			var prefixes []netip.Prefix
			var covered [256]bool
			for range 1 + random.IntN(30) {
				prefix := makePrefix(random.IntN(256), 2+random.IntN(7))
				prefixes = append(prefixes, prefix)
				for value := range covered {
					covered[value] = covered[value] || prefix.Overlaps(makePrefix(value, 8))
				}
			}
			resources := NewResources(nil, prefixes)
			var decoded Resources
			if err := decoded.parseIPExtension(resources.encodeExtensions()[0].Value); err != nil || !decoded.Equal(resources) {
				t.Fatalf("%v does not round-trip: %v", prefixes, err)
			}
			for value := range covered {
				if decoded.ContainsPrefix(makePrefix(value, 8)) != covered[value] ||
					decoded.ContainsPrefix(makePrefix(value, 7)) != (covered[value] && covered[value^1]) {
					t.Fatalf("%v disagrees with the model at %s", prefixes, makePrefix(value, 8))
				}
			}
		}
	}
}

func TestNonCanonicalResourcesAreRefused(t *testing.T) {
	for name, der := range map[string]string{
		"unsorted":     "3010300e0402000130080302000c0302000a",
		"adjacent":     "3010300e0402000130080302000a0302000b",
		"long address": "3010300e0402000130080306000a00000000",
		"family 3":     "300c300a0402000330040302000a",
	} {
		if new(Resources).parseIPExtension(testutil.Must(hex.DecodeString(der))) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
