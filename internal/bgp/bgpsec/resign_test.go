package bgpsec

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

type resignCase struct {
	prefix bgp.Prefix
	// path has only what a re-sign carries: the changed SKIs and signatures, and the BaseTag.
	path         Path
	hints        []p256.Hint
	changedCount int
	startsGroup  bool
}

func collectResigns(body []byte) (routes []resignCase, err error) {
	err = ParseResigns(body, func(route *Resign) {
		path := Path{make([]Hop, route.HopCount), make([]p256.Signature, route.HopCount)}
		var hints []p256.Hint
		for hop := range route.ChangedCount {
			if hint := route.GetHint(hop); hint != nil {
				hints = append(hints, *hint)
			}
			path.Hops[hop].SKI = route.GetSKI(hop)
			path.Signatures[hop] = *route.GetSignature(hop)
		}
		if route.ChangedCount < route.HopCount {
			copy(path.Signatures[route.ChangedCount][:], route.BaseTag[:])
		}
		routes = append(routes, resignCase{route.Prefix, path, hints, route.ChangedCount, route.StartsGroup})
	})
	return routes, err
}

// splitExtensions returns the bodies of extension messages, each of which must fit in encoding.
func splitExtensions(t *testing.T, stream []byte, encoding bgp.Encoding) (bodies [][]byte) {
	for len(stream) > 0 {
		message, length, err := bgp.SplitMessage(stream)
		require.NoError(t, err)
		require.True(t, length > 0 && length <= encoding.GetMaxMessageLength(), "message length %d", length)
		bodies = append(bodies, message.Body[4:])
		stream = stream[length:]
	}
	return bodies
}

func checkResignRoundTrip(t *testing.T, routes []resignCase, encoding bgp.Encoding) {
	encoder := ResignEncoder{SendsHints: len(routes) > 0 && routes[0].hints != nil}
	var stream []byte
	for _, route := range routes {
		stream = encoder.AppendRoute(stream, encoding, route.prefix, route.path, route.hints, route.changedCount, !route.startsGroup)
	}
	var decoded []resignCase
	for _, body := range splitExtensions(t, encoder.Finish(stream), encoding) {
		parsed, err := collectResigns(body)
		require.NoError(t, err)
		decoded = append(decoded, parsed...)
	}
	require.Len(t, decoded, len(routes))
	for index, route := range decoded {
		route.startsGroup = routes[index].startsGroup
		require.Equal(t, routes[index], route)
	}
}

func drawResigns(random *rand.Rand, groupCount int) (routes []resignCase) {
	for range groupCount {
		hops := make([]Hop, 1+random.IntN(MaxHops))
		family := random.IntN(bgp.FamilyCount)
		changedCount := 1 + random.IntN(len(hops))
		for hop := range changedCount {
			hops[hop].SKI[19] = byte(random.Uint32())
		}
		for position := range 1 + random.IntN(8) {
			signatures := make([]p256.Signature, len(hops))
			for hop := range min(changedCount+1, len(hops)) {
				signatures[hop][3] = byte(random.Uint32())
			}
			address := []netip.Addr{netip.MustParseAddr("255.254.253.251"), netip.MustParseAddr("ffff:1:2:3:4:5:6:ffff")}[family]
			prefix := bgp.PrefixFrom(netip.PrefixFrom(address, random.IntN(address.BitLen()+1)))
			routes = append(routes, resignCase{prefix, Path{hops, signatures}, nil, changedCount, position == 0})
		}
	}
	return routes
}

func TestResignsSurviveEncodingAcrossMessageBoundaries(t *testing.T) {
	routes := drawResigns(rand.New(rand.NewPCG(1, 0)), 500)
	checkResignRoundTrip(t, routes, bgp.Encoding{})
	for index := range routes {
		routes[index].hints = slices.Repeat([]p256.Hint{{byte(index)}}, routes[index].changedCount)
	}
	checkResignRoundTrip(t, routes, bgp.Encoding{ExtendedMessages: true})
}

func buildResignBody(header []byte, nlri ...byte) []byte {
	changedCount := int(header[2])
	return slices.Concat([]byte{0}, header, make([]byte, changedCount*skiLength), nlri, make([]byte, 4+changedCount*signatureLength))
}

func TestMalformedResignsAreRefused(t *testing.T) {
	valid := buildResignBody([]byte{0, 2, 1, 0, 1}, 8, 10)
	_, err := collectResigns(valid)
	require.NoError(t, err)
	for length := 2; length < len(valid); length++ {
		_, err := collectResigns(valid[:length])
		assert.Error(t, err, "truncated to %d bytes", length)
	}
	for name, body := range map[string][]byte{
		"no flags":               nil,
		"unknown flag":           {4},
		"unknown family":         buildResignBody([]byte{2, 2, 1, 0, 1}, 8, 10),
		"no changed hop":         buildResignBody([]byte{0, 2, 0, 0, 1}, 8, 10),
		"more changes than hops": buildResignBody([]byte{0, 1, 2, 0, 1}, 8, 10),
		"too many hops":          buildResignBody([]byte{0, MaxHops + 1, 1, 0, 1}, 8, 10),
		"no routes":              buildResignBody([]byte{0, 2, 1, 0, 0})[:1+resignHeaderLength+skiLength],
		"missing route":          buildResignBody([]byte{0, 2, 1, 0, 2}, 8, 10),
		"prefix of 33 bits":      buildResignBody([]byte{0, 2, 1, 0, 1}, 33, 10, 0, 0, 0, 0),
	} {
		_, err := collectResigns(body)
		assert.Error(t, err, name)
	}
}

func FuzzParseResigns(f *testing.F) {
	f.Add(buildResignBody([]byte{0, 2, 1, 0, 1}, 8, 10))
	f.Add(slices.Concat([]byte{flagHints}, buildResignBody([]byte{1, 2, 2, 0, 1}, 72, 1, 2, 3, 4, 5, 6, 7, 8, 9)[1:],
		make([]byte, 2*hintLength)))
	f.Fuzz(func(t *testing.T, body []byte) {
		if routes, err := collectResigns(body); err == nil {
			checkResignRoundTrip(t, routes, bgp.Encoding{ExtendedMessages: true})
		}
	})
}

func FuzzParseUpdateRequest(f *testing.F) {
	f.Add(slices.Repeat([]byte{0, 8, 10, 1, 16, 0x20, 0x01}, 300))
	f.Fuzz(func(t *testing.T, body []byte) {
		prefixes, _ := ParseUpdateRequest(body)
		var decoded []bgp.Prefix
		for _, body := range splitExtensions(t, AppendUpdateRequests(nil, prefixes), bgp.Encoding{}) {
			parsed, err := ParseUpdateRequest(body)
			require.NoError(t, err)
			decoded = append(decoded, parsed...)
		}
		require.Equal(t, prefixes, decoded)
	})
}
