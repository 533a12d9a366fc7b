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
	for index, text := range prefixes {
		if other, exists := indexes.findIndex(netip.MustParsePrefix(text)); exists {
			t.Errorf("%s has the index of %s", text, prefixes[other])
		}
		indexes.setIndex(netip.MustParsePrefix(text), int32(index))
	}
	for expected, text := range prefixes {
		if index, exists := indexes.findIndex(netip.MustParsePrefix(text)); !exists || int(index) != expected {
			t.Errorf("%s: expected index %d, got %d", text, expected, index)
		}
	}
}
