package mrt

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	gobgpmrt "github.com/osrg/gobgp/v3/pkg/packet/mrt"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

var examplePrefixes = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}

func encodeExample() []byte {
	var encoder Encoder
	routerID := examplePrefixes[0].Addr()
	encoder.AppendPeerIndex(routerID, []Peer{{routerID, routerID, 1}, {routerID, examplePrefixes[1].Addr(), 70000}})
	for _, prefix := range examplePrefixes {
		encoder.BeginPrefix(bgp.PrefixFrom(prefix))
		encoder.AppendRoute(0, &bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, 1, 100)}, prefix.Addr().Next().As16())
		encoder.AppendRoute(1, &bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, 70000, 1)}, prefix.Addr().Next().As16())
	}
	return encoder.Buffer
}

func TestGoBGPReadsDump(t *testing.T) {
	var prefixes []netip.Prefix
	for data := encodeExample(); len(data) > 0; {
		var header gobgpmrt.MRTHeader
		if err := header.DecodeFromBytes(data); err != nil {
			t.Fatal(err)
		}
		message, err := gobgpmrt.ParseMRTBody(&header, data[headerSize:][:header.Len])
		if err != nil {
			t.Fatal(err)
		}
		if record, isRIB := message.Body.(*gobgpmrt.Rib); isRIB && len(record.Entries) == 2 && len(record.Entries[1].PathAttributes) == 3 {
			prefixes = append(prefixes, netip.MustParsePrefix(record.Prefix.String()))
		}
		data = data[headerSize+header.Len:]
	}
	if !slices.Equal(prefixes, examplePrefixes) {
		t.Errorf("prefixes = %v, expected %v", prefixes, examplePrefixes)
	}
}

func TestShortestPathIsSelected(t *testing.T) {
	dump, err := ReadDump(bytes.NewReader(encodeExample()), unusedASN)
	require.NoError(t, err)
	require.Equal(t, []string{"192.0.2.0/24 192.0.2.1 [70000]", "2001:db8::/32 2001:db8::1 [70000]"}, listRoutes(t, dump))
}
