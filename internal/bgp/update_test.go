package bgp

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	gobgp "github.com/osrg/gobgp/v3/pkg/packet/bgp"

	"github.com/stretchr/testify/require"
)

var (
	signedEncoding = Encoding{FourByteASN: true, BGPsec: bothFamilies}
	testNextHops   = [FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}
)

// Attributes and NLRI, in hexadecimal, for 198.51.100.0/24.
const (
	hexOrigin    = "400101 00"
	hexASPath    = "400206 0201 0000fbf4"
	hexNextHop   = "400304 c0000201"
	hexMandatory = hexOrigin + hexASPath + hexNextHop
	hexNLRI      = "18c63364"
	hexMPReach   = "800e0d 000101 04c0000201 00" + hexNLRI
	hexBGPsec    = "802102 0000"
)

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	require.NoError(t, err)
	return data
}

func buildUpdateBody(t testing.TB, attributes, nlri string) []byte {
	encoded := decodeHex(t, attributes)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, decodeHex(t, nlri))
}

func buildASPath(asns ...uint32) (path []byte) {
	for _, asn := range slices.Backward(asns) {
		path = AppendPrepended(nil, path, asn, 1)
	}
	return path
}

var errorHandlingCases = []struct{ name, attributes, nlri, expected string }{
	{"unsigned", hexMandatory, hexNLRI, "accept"},
	{"signed", hexMPReach + hexOrigin + hexBGPsec, "", "accept"},
	{"duplicate ORIGIN", hexMandatory + "400101 09", hexNLRI, "accept"},
	{"bad ATOMIC_AGGREGATE", hexMandatory + "400601 00", hexNLRI, "accept"},
	{"bad AGGREGATOR", hexMandatory + "c00702 0000", hexNLRI, "accept"},
	{"external LOCAL_PREF", hexMandatory + "400501 00", hexNLRI, "accept"},
	{"bad AS4_PATH", hexMandatory + "c01101 02", hexNLRI, "accept"},
	{"unknown non-transitive", hexMandatory + "80c801 00", hexNLRI, "accept"},
	{"AGGREGATOR with AS 0", hexMandatory + "c00708 00000000 c0000201", hexNLRI, "accept"},
	{"AGGREGATOR flags", hexMandatory + "400708 0000fbf4 c0000201", hexNLRI, "accept"},
	{"ATOMIC_AGGREGATE flags", hexMandatory + "c00600", hexNLRI, "accept"},
	{"bad OTC", hexMandatory + "c02303 00fbf4", hexNLRI, "withdraw"},
	{"bad NEXT_HOP", hexOrigin + hexASPath + "400300", hexNLRI, "withdraw"},
	{"bad extended communities", hexMandatory + "c01004 00000001", hexNLRI, "withdraw"},
	{"bad IPv6 extended communities", hexMandatory + "c01908 00000001 00000001", hexNLRI, "withdraw"},
	{"bad ORIGIN", "400101 03" + hexASPath + hexNextHop, hexNLRI, "withdraw"},
	{"ORIGIN flags", "c00101 00" + hexASPath + hexNextHop, hexNLRI, "withdraw"},
	{"no ORIGIN", hexASPath + hexNextHop, hexNLRI, "withdraw"},
	{"no AS_PATH", hexOrigin + hexNextHop, hexNLRI, "withdraw"},
	{"no NEXT_HOP", hexOrigin + hexASPath, hexNLRI, "withdraw"},
	{"segment overrun", hexOrigin + "400206 0202 0000fbf4" + hexNextHop, hexNLRI, "withdraw"},
	{"empty segment", hexOrigin + "400202 0200" + hexNextHop, hexNLRI, "withdraw"},
	{"confederation", hexOrigin + "400206 0301 0000fbf4" + hexNextHop, hexNLRI, "withdraw"},
	{"AS 0", hexOrigin + "400206 0201 00000000" + hexNextHop, hexNLRI, "withdraw"},
	{"bad MED", hexMandatory + "800401 00", hexNLRI, "withdraw"},
	{"empty communities", hexMandatory + "c00800", hexNLRI, "withdraw"},
	{"bad large communities", hexMandatory + "c02004 00000001", hexNLRI, "withdraw"},
	{"overrun with NLRI", hexMandatory + "c008ff 00", hexNLRI, "withdraw"},
	{"BGPsec_PATH overrun", hexMPReach + hexOrigin + "8021ff 00", "", "withdraw"},
	{"BGPsec_PATH flags", hexMPReach + hexOrigin + "c02102 0000", "", "withdraw"},
	{"empty BGPsec_PATH", hexMPReach + hexOrigin + "802100", "", "withdraw"},
	{"BGPsec_PATH with AS_PATH", hexMPReach + hexOrigin + hexASPath + hexBGPsec, "", "withdraw"},
	{"BGPsec_PATH with two prefixes", "800e0f 000101 04c0000201 00" + hexNLRI + "080a" + hexOrigin + hexBGPsec, "", "withdraw"},
	{"BGPsec_PATH without MP_REACH_NLRI", hexOrigin + hexNextHop + hexBGPsec, hexNLRI, "withdraw"},
	{"overrun that hides NLRI", hexOrigin + "8021ff 00" + hexMPReach, "", "reset"},
	{"duplicate MP_REACH_NLRI", hexMPReach + hexMPReach + hexMandatory, "", "reset"},
	{"next hop length", "800e0c 000101 03c00002 00" + hexNLRI + hexMandatory, "", "reset"},
	{"unknown well-known", hexMandatory + "40c800", hexNLRI, "reset"},
	{"prefix too long", hexMandatory, "21 c633640000", "reset"},
	{"truncated prefix", hexMandatory, "18c633", "reset"},
}

func TestErrorHandlingFollowsRFC7606(t *testing.T) {
	prefix := PrefixFrom(netip.MustParsePrefix("198.51.100.0/24"))
	var update Update
	for _, test := range errorHandlingCases {
		actual := "ignore"
		switch err := ParseUpdate(buildUpdateBody(t, test.attributes, test.nlri), signedEncoding, &update); {
		case findOutgoingNotification(err) != nil:
			actual = "reset"
		case update.Malformed != nil && len(update.Announced[IPv4]) == 0 && slices.Contains(update.Withdrawn, prefix):
			actual = "withdraw"
		case slices.Contains(update.Announced[IPv4], prefix) && update.Attributes.Transitive == nil && !update.Attributes.HasLocalPref:
			actual = "accept"
		}
		if actual != test.expected {
			t.Errorf("%s: result is %s, expected %s", test.name, actual, test.expected)
		}
	}
	body := buildUpdateBody(t, hexMPReach+hexOrigin+hexBGPsec, "")
	if err := ParseUpdate(body, Encoding{FourByteASN: true}, &update); err != nil || len(update.Withdrawn) != 1 {
		t.Errorf("BGPsec_PATH without negotiation: error %v, withdrawn %v", err, update.Withdrawn)
	}
}

func generatePrefixes(random *rand.Rand, family Family) []Prefix {
	prefixes := make([]Prefix, 1+random.IntN(1<<random.IntN(12)))
	for index := range prefixes {
		octets := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
		address, _ := netip.AddrFromSlice(octets[:4<<(2*family)])
		prefixes[index] = PrefixFrom(netip.PrefixFrom(address, random.IntN(address.BitLen()+1)))
	}
	return prefixes
}

// transcodeStream has GoBGP decode and encode each UPDATE of stream, and
// passes our decoding of its bytes to visit.
func transcodeStream(t *testing.T, stream []byte, encoding Encoding, visit func(*Update)) {
	t.Helper()
	var update Update
	for len(stream) > 0 {
		_, length, err := SplitMessage(stream)
		require.NoError(t, err)
		reference, err := gobgp.ParseBGPMessage(stream[:length])
		require.NoError(t, err)
		body, err := reference.Body.Serialize()
		require.NoError(t, err)
		require.NoError(t, ParseUpdate(body, encoding, &update))
		require.NoError(t, update.Malformed)
		var actual []string
		for _, prefix := range slices.Concat(update.Withdrawn, update.Announced[IPv4], update.Announced[IPv6]) {
			actual = append(actual, prefix.String())
		}
		if expected := listReferencePrefixes(reference.Body.(*gobgp.BGPUpdate)); !slices.Equal(actual, expected) {
			t.Fatalf("prefixes are %v, GoBGP decodes %v", actual, expected)
		}
		visit(&update)
		stream = stream[length:]
	}
}

func listReferencePrefixes(update *gobgp.BGPUpdate) (prefixes []string) {
	for _, prefix := range slices.Concat(update.WithdrawnRoutes, update.NLRI) {
		prefixes = append(prefixes, prefix.String())
	}
	for _, attribute := range update.PathAttributes {
		var values []gobgp.AddrPrefixInterface
		switch attribute := attribute.(type) {
		case *gobgp.PathAttributeMpReachNLRI:
			values = attribute.Value
		case *gobgp.PathAttributeMpUnreachNLRI:
			values = attribute.Value
		}
		for _, prefix := range values {
			prefixes = append(prefixes, prefix.String())
		}
	}
	return prefixes
}

func TestAnnouncementsAndWithdrawalsAgreeWithGoBGP(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	transitive := decodeHex(t, "400600 c00708 fa56ea00c0000209 c00804 fbf40001 c0200c 000000010000000200000003 e0c802 abcd")
	for range 500 {
		family := Family(random.IntN(FamilyCount))
		isInternal := random.IntN(2) == 0
		encoding := Encoding{FourByteASN: random.IntN(3) > 0, Internal: isInternal}
		asns := make([]uint32, 1+random.IntN(1<<random.IntN(10)))
		for index := range asns {
			asns[index] = 1 + random.Uint32N(100_000)
		}
		expected := Attributes{
			Origin: uint8(random.IntN(3)), HasMED: true, MED: random.Uint32(),
			HasLocalPref: isInternal, ASPath: buildASPath(asns...), Transitive: transitive,
		}
		prefixes := generatePrefixes(random, family)
		stream, _ := AppendAnnouncements(nil, encoding, &expected, testNextHops[family], prefixes)
		var actual []Prefix
		transcodeStream(t, stream, encoding, func(update *Update) {
			if !reflect.DeepEqual(update.Attributes, expected) || update.NextHop[family] != testNextHops[family] {
				t.Fatalf("%+v: attributes are %+v, expected %+v", encoding, update.Attributes, expected)
			}
			actual = append(actual, update.Announced[family]...)
		})
		if !slices.Equal(actual, prefixes) || !slices.Equal(AppendASNs(nil, expected.ASPath), asns) {
			t.Fatalf("announced %v, expected %v", actual, prefixes)
		}

		ipv4, ipv6 := generatePrefixes(random, IPv4), generatePrefixes(random, IPv6)
		actual = nil
		transcodeStream(t, AppendWithdrawals(nil, slices.Concat(ipv4[:1], ipv6, ipv4[1:])), encoding, func(update *Update) {
			actual = append(actual, update.Withdrawn...)
		})
		if !slices.Equal(actual, slices.Concat(ipv4, ipv6)) {
			t.Fatalf("withdrew %d prefixes, expected %d in order", len(actual), len(ipv4)+len(ipv6))
		}
	}
}

func TestEndOfRIB(t *testing.T) {
	var update Update
	for family := range Family(FamilyCount) {
		require.NoError(t, ParseUpdate(AppendEndOfRIB(nil, family)[HeaderLength:], signedEncoding, &update))
		if !update.EndOfRIB || update.EndOfRIBFamily != family {
			t.Errorf("End-of-RIB for %v decodes as %+v", family, update)
		}
	}
	require.NoError(t, ParseUpdate(buildUpdateBody(t, "800f03 000201"+hexMandatory, hexNLRI), signedEncoding, &update))
	if update.EndOfRIB {
		t.Error("an announcement with an empty MP_UNREACH_NLRI decodes as End-of-RIB")
	}
}

func TestUnencodableAnnouncementLeavesBufferUnchanged(t *testing.T) {
	oversize := Attributes{ASPath: AppendPrepended(nil, nil, 64500, 1020)}
	for name, test := range map[string]struct {
		attributes Attributes
		nextHop    Family
		prefixes   []Prefix
	}{
		"oversize IPv4":       {oversize, IPv4, makePrefixes(IPv4, 2)},
		"oversize IPv6":       {oversize, IPv6, makePrefixes(IPv6, 2)},
		"oversize signed":     {Attributes{BGPsecPath: make([]byte, 4060)}, IPv4, makePrefixes(IPv4, 1)},
		"two signed prefixes": {Attributes{BGPsecPath: []byte{0}}, IPv4, makePrefixes(IPv4, 2)},
		"IPv6 next hop":       {Attributes{}, IPv6, makePrefixes(IPv4, 1)},
	} {
		actual, ok := AppendAnnouncements([]byte("x"), signedEncoding, &test.attributes, testNextHops[test.nextHop], test.prefixes)
		if ok || string(actual) != "x" {
			t.Errorf("%s: returned %d bytes and %v", name, len(actual), ok)
		}
	}
}

func TestAS4PathIsMergedBehindTwoByteHops(t *testing.T) {
	const attributes = hexOrigin + hexNextHop + "400208 0203 fbf4 5ba0 fbf5"
	for extra, expected := range map[string][]uint32{
		"c0110a 0202 fa56ea00 0000fbf5":                                             {64500, 4200000000, 64501},
		"c01116 0301 0000fc00 0401 0000fc01 0202 fa56ea00 0000fbf5":                 {64500, 4200000000, 64501},
		"c0110a 0202 fa56ea00 0000fbf5 c00706 fbf4c0000201 c01208 00000000c0000201": {64500, 4200000000, 64501},
		"c01106 0301 0000fc00":                                                      {64500, asTrans, 64501},
		"c0110a 0202 fa56ea00 00000000":                                             {64500, asTrans, 64501},
		"c0110a 0502 fa56ea00 0000fbf5":                                             {64500, asTrans, 64501},
		"c0110c 0202 fa56ea00 0000fbf5 0300":                                        {64500, asTrans, 64501},
		"c01112 0204 00000001 00000002 00000003 00000004":                           {64500, asTrans, 64501},
		"c0110a 0202 fa56ea00 0000fbf5 c00706 fbf4c0000201 c01208 fa56ea00c0000201": {64500, asTrans, 64501},
	} {
		var update Update
		require.NoError(t, ParseUpdate(buildUpdateBody(t, attributes+extra, hexNLRI), Encoding{}, &update))
		if actual := AppendASNs(nil, update.Attributes.ASPath); !slices.Equal(actual, expected) {
			t.Errorf("%s: path is %v, expected %v", extra, actual, expected)
		}
	}
}

func TestASPathHelpers(t *testing.T) {
	set := decodeHex(t, "0102 00000007 00000008")
	path := AppendPrepended(nil, set, 64500, 300)
	first, hasFirst := GetFirstASN(path)
	_, hasOrigin := GetOriginASN(path)
	if !isValidASPath(path) || ASPathLength(path) != 301 || !hasFirst || first != 64500 || hasOrigin || !ASPathContains(path, 8) ||
		ASPathContains(path, 9) {
		t.Errorf("incorrect result for path %x", path)
	}
	if origin, ok := GetOriginASN(buildASPath(1, 2, 3)); !ok || origin != 3 {
		t.Errorf("origin is %d, expected 3", origin)
	}
}

func TestTransitiveAttributes(t *testing.T) {
	var update Update
	body := buildUpdateBody(t, hexMandatory+"c00808 fbf40001ffffff01 c01010 0002fbf400000001 4004fbf400000002 c0c801 07", hexNLRI)
	require.NoError(t, ParseUpdate(body, signedEncoding, &update))
	forwarded, _ := AppendAnnouncements(nil, signedEncoding, &update.Attributes, testNextHops[IPv4], update.Announced[IPv4])
	require.NoError(t, ParseUpdate(forwarded[HeaderLength:], signedEncoding, &update))
	transitive := update.Attributes.Transitive
	actual := GetCommunities(transitive)
	expected := []string{"64500:1", "65535:65281", "0x0002fbf400000001"}
	if !slices.Equal(actual, expected) {
		t.Errorf("communities are %v, expected %v", actual, expected)
	}
	if !bytes.HasSuffix(transitive, decodeHex(t, "e0c801 07")) {
		t.Errorf("transitive attributes are %x", transitive)
	}
}

func TestUpdatePathDoesNotAllocate(t *testing.T) {
	var update Update
	var stream []byte
	attributes := Attributes{ASPath: buildASPath(1, 2, 70000), Transitive: decodeHex(t, "c00804 fbf40001")}
	prefixes := makePrefixes(IPv6, 5)
	if count := testing.AllocsPerRun(100, func() {
		stream, _ = AppendAnnouncements(stream[:0], Encoding{}, &attributes, testNextHops[IPv6], prefixes)
		_ = ParseUpdate(stream[HeaderLength:], Encoding{}, &update)
	}); count != 0 || len(update.Announced[IPv6]) != len(prefixes) {
		t.Errorf("%v allocations per UPDATE, announced %v", count, update.Announced)
	}
}

// FuzzParseUpdate checks that every accepted announcement can be forwarded.
func FuzzParseUpdate(f *testing.F) {
	for _, test := range errorHandlingCases {
		f.Add(buildUpdateBody(f, test.attributes, test.nlri), true)
	}
	f.Add(buildUpdateBody(f, hexOrigin+hexNextHop+"400206 0202 fbf4 5ba0 c01106 0201 fa56ea00", hexNLRI), false)
	f.Add(buildUpdateBody(f, hexMandatory+"800904 c0000209 800a04 0a000001 c02304 0000fbf4", hexNLRI), true)
	f.Fuzz(func(t *testing.T, body []byte, isFourByte bool) {
		var expected, actual Update
		encoding := Encoding{FourByteASN: isFourByte, Internal: true, BGPsec: bothFamilies}
		if ParseUpdate(body, encoding, &expected) != nil {
			return
		}
		GetCommunities(expected.Attributes.Transitive)
		AppendAttributes(nil, Encoding{}, &expected.Attributes, netip.Addr{})
		encoding.FourByteASN = true
		for family, prefixes := range expected.Announced {
			stream, _ := AppendAnnouncements(nil, encoding, &expected.Attributes, expected.NextHop[family], prefixes[:min(1, len(prefixes))])
			if len(stream) > 0 {
				require.NoError(t, ParseUpdate(stream[HeaderLength:], encoding, &actual))
				if len(expected.Attributes.ASPath)+len(actual.Attributes.ASPath) == 0 {
					actual.Attributes.ASPath = expected.Attributes.ASPath
				}
				if Family(family) == IPv4 { // The IPv6 next hop is not sent with IPv4 prefixes.
					require.Zero(t, actual.Attributes.LinkLocalNextHop)
					actual.Attributes.LinkLocalNextHop = expected.Attributes.LinkLocalNextHop
				}
				if !reflect.DeepEqual(actual.Attributes, expected.Attributes) || !slices.Equal(actual.Announced[family], prefixes[:1]) {
					t.Fatalf("forwarded %+v, expected %+v", actual, expected)
				}
			}
		}
	})
}

func BenchmarkUpdate(b *testing.B) {
	attributes := Attributes{ASPath: buildASPath(1, 2, 3, 4, 5)}
	prefixes := makePrefixes(IPv4, 5)
	stream, _ := AppendAnnouncements(nil, signedEncoding, &attributes, testNextHops[IPv4], prefixes)
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			stream, _ = AppendAnnouncements(stream[:0], signedEncoding, &attributes, testNextHops[IPv4], prefixes)
		}
	})
	b.Run("parse", func(b *testing.B) {
		var update Update
		for b.Loop() {
			_ = ParseUpdate(stream[HeaderLength:], signedEncoding, &update)
		}
	})
}
