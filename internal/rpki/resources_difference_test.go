package rpki

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSubtractAddressesReturnsTheFewestPrefixes(t *testing.T) {
	parseList := func(text string) (prefixes []netip.Prefix) {
		for field := range strings.FieldsSeq(text) {
			prefixes = append(prefixes, netip.MustParsePrefix(field))
		}
		return prefixes
	}
	for _, test := range []struct{ before, after, expected string }{
		{"10.0.0.0/8", "10.0.0.0/7", ""},
		{"0.0.0.0/0 ::/0", "", "0.0.0.0/0 ::/0"},
		{"10.0.0.0/22 2001:db8::/32", "10.0.1.0/24 2001:db8::/33", "10.0.0.0/24 10.0.2.0/23 2001:db8:8000::/33"},
		{"10.0.0.0/31 10.0.0.2/32 ::/127", "10.0.0.1/32 ::/128", "10.0.0.0/32 10.0.0.2/32 ::1/128"},
	} {
		assert.Equal(t, parseList(test.expected),
			NewResources(nil, parseList(test.before)).SubtractAddresses(NewResources(nil, parseList(test.after))))
	}
}
