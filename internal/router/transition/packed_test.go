package transition

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestPackedRoutesKeepTheirSetsBeyondTheSlotCount(t *testing.T) {
	makeRoute := func(number int) Route {
		route := Route{
			Prefix: netip.MustParsePrefix("192.0.2.0/24"), Peer: "north", State: model.RouteValid,
			Hops: []Hop{{ASN: 64500}, {ASN: 64501}}, Signatures: [][64]byte{{1}, {2}},
		}
		if number%3 != 0 { // Every third route is not packed, and the others share sets in pairs.
			route.Set = binary.BigEndian.AppendUint32(nil, uint32(number/3))
			route.Members = [][32]byte{{byte(number)}, {31: 7}}
		}
		return route
	}
	const routeCount = 3*setSlotCount + 30
	var encoder Encoder
	for number := range routeCount {
		encoder.AppendRoute(KindRoute, new(makeRoute(number)), 1)
	}
	reader := NewReader(bytes.NewReader(encoder.TakeChunks(nil)))
	for number := range routeCount {
		record, err := reader.Next()
		require.NoError(t, err)
		require.Equal(t, makeRoute(number), record.Route)
	}
}
