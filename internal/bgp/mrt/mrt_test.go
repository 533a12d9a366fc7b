package mrt

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	gobgpmrt "github.com/osrg/gobgp/v3/pkg/packet/mrt"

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

func TestReadUpdatesSelectsShortestPathAndRefusesTruncation(t *testing.T) {
	data := encodeExample()
	updates, err := ReadUpdates(bytes.NewReader(data))
	if err != nil || len(updates) != len(examplePrefixes) {
		t.Fatalf("%d updates, error %v", len(updates), err)
	}
	for family, prefix := range examplePrefixes {
		var update bgp.Update
		if err := bgp.ParseUpdate(updates[family], UpdateEncoding, &update); err != nil || update.Announced[family][0].Netip() != prefix ||
			update.NextHop[family] != prefix.Addr().Next() || bgp.ASPathLength(update.Attributes.ASPath) != 1 {
			t.Errorf("update for %s = %+v, error %v", prefix, update, err)
		}
	}
	if _, err := ReadUpdates(bytes.NewReader(data[:len(data)-1])); err == nil {
		t.Error("a truncated dump was accepted")
	}
}

func FuzzReadUpdates(f *testing.F) {
	f.Add(encodeExample())
	f.Fuzz(func(t *testing.T, data []byte) {
		updates, _ := ReadUpdates(bytes.NewReader(data))
		for _, body := range updates {
			if err := bgp.ParseUpdate(body, UpdateEncoding, &bgp.Update{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}
