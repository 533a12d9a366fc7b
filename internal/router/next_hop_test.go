package router

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func TestDefaultNextHops(t *testing.T) {
	for _, c := range []struct{ localAddress, interfaceAddresses, expected string }{
		{"192.0.2.2", "192.0.2.2 fe80::1 fd00::1 2001:db8::9 2001:db8::2", "[192.0.2.2 2001:db8::2]"},
		{"192.0.2.2", "192.0.2.2 fe80::1 fd00::1", "[192.0.2.2 fd00::1]"},
		{"192.0.2.2", "192.0.2.2 fe80::1 ::1", "[192.0.2.2 ::ffff:192.0.2.2]"},
		{"2001:db8::9", "2001:db8::2 2001:db8::9", "[192.0.2.1 2001:db8::9]"},
		{"fe80::1%eth0", "fe80::1 2001:db8::2", "[192.0.2.1 2001:db8::2]"},
	} {
		var addresses []netip.Addr
		for text := range strings.FieldsSeq(c.interfaceAddresses) {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		actual := selectDefaultNextHops(netip.MustParseAddr(c.localAddress), netip.MustParseAddr("192.0.2.1"), addresses)
		if fmt.Sprint(actual) != c.expected {
			t.Errorf("%+v: next hops = %v", c, actual)
		}
	}
}
