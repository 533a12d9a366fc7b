package transition

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"pathseal.example/pathseal/internal/model"
)

func TestRunsOfSimilarRoutesAreCompactAndRoundTrip(t *testing.T) {
	const routeCount = 10_000
	random := rand.New(rand.NewPCG(1, 2))
	var encoder Encoder
	var expectedRecords []Record
	route := Route{Hops: []Hop{{ASN: 1}}}
	for index := range routeCount {
		if random.IntN(50) == 0 {
			route = Route{
				Peer: []string{"", "r1", "r2"}[random.IntN(3)], State: model.RouteState(random.IntN(2)), Usable: random.IntN(2) == 0,
				Hops: []Hop{{ASN: 1 + random.Uint32N(2)*(pathSlotCount-1)}}, // Both paths share one slot.
			}
		}
		route.Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index)}), 24)
		for _, kind := range []Kind{KindRoute, KindBest} {
			if random.IntN(50) != 0 {
				encoder.AppendRoute(kind, &route, uint64(route.Hops[0].ASN))
				expectedRecords = append(expectedRecords, Record{Kind: kind, Route: route})
			}
		}
	}
	if encoder.Size() > 7*routeCount {
		t.Errorf("%d routes take %d bytes, expected at most 7 each", routeCount, encoder.Size())
	}
	reader := NewReader(bytes.NewReader(encoder.TakeChunks(nil)))
	for index, expected := range expectedRecords {
		if actual, err := reader.Next(); err != nil || !reflect.DeepEqual(*actual, expected) {
			t.Fatalf("record %d is %+v with error %v, expected %+v", index, actual, err, expected)
		}
	}
}
