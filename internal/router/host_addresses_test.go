package router

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
)

func TestDefaultNextHopOfTheOtherFamilyFollowsRenumbering(t *testing.T) {
	session := policy.Session{Interface: 2, LocalAddress: netip.MustParseAddr("10.0.1.1")}
	for _, step := range []struct{ assigned, expected string }{
		{"10.0.1.1", "::ffff:10.0.1.1"},
		{"10.0.1.1 2001:db8:2::1", "2001:db8:2::1"},
		{"10.0.1.1 2001:db8:2::1 2001:db8:1::1", "2001:db8:2::1"},
		{"10.0.1.1 2001:db8:1::1", "2001:db8:1::1"},
		{"10.0.1.1", "2001:db8:1::1"},
		{"", "2001:db8:1::1"},
		{"10.0.1.1 2001:db8:1::1 2001:db8:2::1", "2001:db8:2::1"},
	} {
		addresses := hostAddresses{}
		for text := range strings.FieldsSeq(step.assigned) {
			addresses[2] = append(addresses[2], netip.MustParseAddr(text))
		}
		addresses.updateSession(&session, session.LocalAddress)
		require.Equal(t, step.expected, session.DefaultNextHops[bgp.IPv6].String(), step.assigned)
	}
}

func TestAddedAddressDoesNotReplaceTheRouterIDAsNextHop(t *testing.T) {
	session := policy.Session{Interface: 2, LocalAddress: netip.MustParseAddr("2001:db8::1")}
	routerID := netip.MustParseAddr("192.0.2.1")
	hostAddresses{2: {session.LocalAddress}}.updateSession(&session, routerID)
	hostAddresses{2: {session.LocalAddress, netip.MustParseAddr("10.9.9.1")}}.updateSession(&session, routerID)
	require.Equal(t, routerID, session.DefaultNextHops[bgp.IPv4])
}
