package bgp

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var communityEncoding = Encoding{FourByteASN: true, KeyCommunities: true}

// transferAttributes returns nil if the attributes do not fit in a message.
func transferAttributes(t testing.TB, attributes Attributes, sender, receiver Encoding) *Attributes {
	message, fits := AppendAnnouncements(nil, sender, &attributes, netip.MustParseAddr("192.0.2.1"), makePrefixes(IPv4, 1))
	if !fits {
		return nil
	}
	var update Update
	require.NoError(t, ParseUpdate(message[HeaderLength:], receiver, &update))
	require.NoError(t, update.Malformed)
	return &update.Attributes
}

func TestPathKeysCrossALegacyRouterAsAbbreviatedLargeCommunities(t *testing.T) {
	record := append([]byte{0, 0, 0xfb, 0xf4, 0, 0, 1, 2}, bytes.Repeat([]byte{9}, 16)...)
	sent := Attributes{ASPath: buildASPath(1), PathKeys: slices.Concat(record, record),
		Transitive: mustReplaceCommunities(nil, largeCommunitySize, []byte{0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3})}
	legacy := Encoding{FourByteASN: true}
	forwarded := transferAttributes(t, sent, communityEncoding, legacy)
	assert.Equal(t, []string{"1:2:3", "4288205000:64500:258"}, GetCommunities(forwarded.Transitive))

	received := transferAttributes(t, *forwarded, legacy, communityEncoding)
	assert.Equal(t, sent.Transitive, received.Transitive)
	assert.Equal(t, append(record[:8:8], make([]byte, 16)...), received.PathKeys)

	pathseal := Encoding{FourByteASN: true, KeyCommunities: true, PathKeys: true}
	assert.Equal(t, sent.Transitive, transferAttributes(t, sent, pathseal, legacy).Transitive)
	forwarded.PathKeys = record
	assert.Equal(t, record, transferAttributes(t, *forwarded, pathseal, pathseal).PathKeys, "the attribute takes precedence")
}

// FuzzKeyCommunities checks that no list of large communities withdraws a route, or loses another community on its way.
func FuzzKeyCommunities(f *testing.F) {
	keyCommunity := GetCommunityValues(addKeyCommunities(nil, bytes.Repeat([]byte{7}, PathKeyLength)), largeCommunitySize)
	for _, count := range []int{0, 1, MaxPathKeyCount + 1} {
		f.Add(append(bytes.Repeat(keyCommunity, count), make([]byte, largeCommunitySize)...))
	}
	f.Fuzz(func(t *testing.T, communities []byte) {
		communities = communities[:min(len(communities), MaxMessageLength)/largeCommunitySize*largeCommunitySize]
		sent := Attributes{ASPath: buildASPath(1), Transitive: mustReplaceCommunities(nil, largeCommunitySize, communities)}
		others := slices.Concat(slices.DeleteFunc(slices.Collect(slices.Chunk(communities, largeCommunitySize)), isKeyCommunity)...)
		received := transferAttributes(t, sent, communityEncoding, communityEncoding)
		for hopCount := 0; received != nil && hopCount < 2; hopCount++ {
			require.True(t, bytes.Equal(others, GetCommunityValues(received.Transitive, largeCommunitySize)))
			require.Equal(t, len(others) < len(communities), len(received.PathKeys) > 0)
			require.Zero(t, len(received.PathKeys)%PathKeyLength)
			require.LessOrEqual(t, len(received.PathKeys), MaxPathKeyCount*PathKeyLength)
			received = transferAttributes(t, *received, communityEncoding, communityEncoding)
		}
	})
}

func TestKeyCommunitiesDoNotBringARouteNearAnotherRoutersLimits(t *testing.T) {
	pathKeys := slices.Concat(bytes.Repeat([]byte{1}, PathKeyLength), bytes.Repeat([]byte{2}, PathKeyLength))
	countKeys := func(attributes Attributes, encoding Encoding) int {
		attributes.PathKeys = pathKeys
		return len(transferAttributes(t, attributes, encoding, encoding).PathKeys) / PathKeyLength
	}
	withCommunities := func(count int) Attributes {
		transitive := mustReplaceCommunities(nil, 8, make([]byte, 8*10))
		return Attributes{ASPath: buildASPath(1), Transitive: mustReplaceCommunities(transitive, 4, make([]byte, 4*(count-10)))}
	}
	assert.Equal(t, 2, countKeys(withCommunities(62), communityEncoding))
	assert.Zero(t, countKeys(withCommunities(63), communityEncoding))

	extended := communityEncoding
	extended.ExtendedMessages = true // The peer's own peers may lack them.
	assert.Zero(t, countKeys(Attributes{ASPath: bytes.Repeat(AppendPrepended(nil, nil, 1, 250), 4)}, extended))
}

func mustReplaceCommunities(transitive []byte, size int, values []byte) []byte {
	result, ok := ReplaceCommunityValues(transitive, size, values)
	if !ok {
		panic("values do not fit in an attribute")
	}
	return result
}

func TestReplaceCommunityValuesRefusesWhatItCannotEncode(t *testing.T) {
	full := mustReplaceCommunities(nil, 4, make([]byte, 65532))
	require.Len(t, GetCommunityValues(full, 4), 65532)
	for _, test := range []struct{ transitive, values []byte }{{full, make([]byte, 65536)}, {full[:100], make([]byte, 4)}} {
		result, ok := ReplaceCommunityValues(test.transitive, 4, test.values)
		require.False(t, ok)
		require.Equal(t, test.transitive, result)
	}
}
