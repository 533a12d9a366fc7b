package checker

import (
	"net/netip"
	"testing"
)

func TestSimilarPrefixesKeepTheirOwnIndexes(t *testing.T) {
	prefixes := []string{
		"0.0.0.0/0", "::/0", "::/128", "32.1.13.184/32", "2001:db8::/32", "2001:db8::/33", "32.1.13.184/31", "::ffff:32.1.13.184/128",
		"2001:db8::/64", "2001:db8:0:40::/64", "2001:db8::1/128", "2001:db8::/128",
	}
	indexes := newPrefixIndexes(0)
	for _, text := range prefixes {
		if other, exists := indexes.findIndexFrom(netip.MustParsePrefix(text), 0); exists {
			t.Errorf("%s has the index of %s", text, prefixes[other])
		}
		indexes.appendPrefix(netip.MustParsePrefix(text))
	}
	for expected, text := range prefixes {
		for start := range int32(len(prefixes)) + 2 {
			if index, exists := indexes.findIndexFrom(netip.MustParsePrefix(text), start); !exists || int(index) != expected {
				t.Errorf("%s from index %d: expected index %d, got %d", text, start, expected, index)
			}
		}
	}
}
