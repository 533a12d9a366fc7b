package bgp

import (
	"bytes"
	"math"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

var internalEncoding = Encoding{FourByteASN: true, Internal: true}

func parseHexUpdate(t *testing.T, encoding Encoding, attributes, nlri string) (update Update) {
	t.Helper()
	require.NoError(t, ParseUpdate(buildUpdateBody(t, attributes, nlri), encoding, &update))
	return update
}

func TestReflectionAttributesStayInsideTheAS(t *testing.T) {
	const attributes = hexMandatory + "800904 c0000209 800a08 0a000001 0a000002 c02304 0000fbf4"
	external := Attributes{ASPath: buildASPath(64500), OnlyToCustomer: 64500}
	internal := external
	internal.OriginatorID = 0xc0000209
	internal.ClusterList = []byte{10, 0, 0, 1, 10, 0, 0, 2}
	for encoding, expected := range map[Encoding]Attributes{internalEncoding: internal, signedEncoding: external} {
		require.Equal(t, expected, parseHexUpdate(t, encoding, attributes, hexNLRI).Attributes)
		stream, ok := AppendAnnouncements(nil, encoding, &internal, testNextHops[IPv4], makePrefixes(IPv4, 1))
		require.True(t, ok)
		transcodeStream(t, stream, internalEncoding, func(update *Update) { require.Equal(t, expected, update.Attributes) })
	}
}

func TestMalformedInternalAttributeWithdrawsOnlyOnIBGP(t *testing.T) {
	for _, attribute := range []string{"400500", "800903 c00002", "c00904 c0000209", "800a00", "800a05 0a00000100"} {
		require.Len(t, parseHexUpdate(t, internalEncoding, hexMandatory+attribute, hexNLRI).Withdrawn, 1, attribute)
		require.Len(t, parseHexUpdate(t, signedEncoding, hexMandatory+attribute, hexNLRI).Announced[IPv4], 1, attribute)
	}
}

func TestOTCWithASZeroStillRestrictsTheRoute(t *testing.T) {
	require.Equal(t, uint32(math.MaxUint32),
		parseHexUpdate(t, signedEncoding, hexMandatory+"c02304 00000000", hexNLRI).Attributes.OnlyToCustomer)
}

func TestEveryFormOfLinkLocalNextHopIsForwarded(t *testing.T) {
	global := testNextHops[IPv6]
	linkLocal := netip.MustParseAddr("fe80::1")
	const hexGlobal, hexLinkLocal = "20010db8000000000000000000000001", "fe800000000000000000000000000001"
	for attribute, expected := range map[string][2]netip.Addr{
		"16 000201 10" + hexGlobal:                                     {global, {}},
		"16 000201 10" + hexLinkLocal:                                  {linkLocal, linkLocal},
		"26 000201 20" + hexGlobal + hexLinkLocal:                      {global, linkLocal},
		"26 000201 20" + hexGlobal + hexGlobal:                         {global, {}},
		"26 000201 20" + hexLinkLocal + hexLinkLocal:                   {linkLocal, linkLocal},
		"26 000201 20 00000000000000000000000000000000" + hexLinkLocal: {linkLocal, linkLocal},
	} {
		checkNextHops := func(update *Update) {
			require.Equal(t, expected, [2]netip.Addr{update.NextHop[IPv6], update.Attributes.LinkLocalNextHop}, attribute)
		}
		update := parseHexUpdate(t, signedEncoding, "800e"+attribute+"00 00"+hexOrigin+hexASPath, "")
		checkNextHops(&update)
		stream, ok := AppendAnnouncements(nil, signedEncoding, &update.Attributes, update.NextHop[IPv6], update.Announced[IPv6])
		require.True(t, ok)
		transcodeStream(t, stream, signedEncoding, checkNextHops)
	}
}

func TestBGPsecPathAlwaysHasExtendedLength(t *testing.T) {
	encoded := AppendAttributes(nil, signedEncoding, &Attributes{BGPsecPath: []byte{7}}, netip.Addr{})
	require.True(t, bytes.HasSuffix(encoded, decodeHex(t, "9021 0001 07")), "%x", encoded)
}

func TestLongAttributesNeedExtendedMessages(t *testing.T) {
	attributes := Attributes{
		ASPath: buildASPath(64500), Transitive: appendAttribute(nil, flagsOptionalTransitive, attributeCommunities, make([]byte, 65000)),
	}
	for family := range Family(FamilyCount) {
		encoding := Encoding{FourByteASN: true}
		expected := makePrefixes(family, 500)
		_, ok := AppendAnnouncements(nil, encoding, &attributes, testNextHops[family], expected)
		require.False(t, ok)
		encoding.ExtendedMessages = true
		var update Update
		var actual []Prefix
		for stream, _ := AppendAnnouncements(nil, encoding, &attributes, testNextHops[family], expected); len(stream) > 0; {
			message, length, err := SplitMessage(stream)
			require.NoError(t, err)
			require.NoError(t, ParseUpdate(message.Body, encoding, &update))
			require.Equal(t, attributes, update.Attributes)
			actual = append(actual, update.Announced[family]...)
			stream = stream[length:]
		}
		require.Equal(t, expected, actual)
	}
}
