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
