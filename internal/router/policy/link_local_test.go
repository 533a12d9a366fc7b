package policy

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func TestIPv4LinkLocalNextHopOfAnotherLinkIsRoutedAndReflected(t *testing.T) {
	importer := Import{session: Session{Interface: 7, RemoteAddress: netip.MustParseAddr("169.254.0.2")}}
	importer.Role = RoleInternal
	for text, expectedInterface := range map[string]uint32{"169.254.9.2": 0, "169.254.0.2": 7, "fe80::2": 7} {
		address := netip.MustParseAddr(text)
		family := bgp.PrefixFrom(netip.PrefixFrom(address, 0)).Family
		var route Attributes
		route.NextHop = importer.SelectNextHop(family, address, netip.Addr{})
		require.Equal(t, expectedInterface, route.NextHop.Interface, text)
		require.Equal(t, expectedInterface == 0, new(Export).getUnchangedNextHop(&route, family) == address, text)
	}
}

func TestLinkLocalNextHopOfAnotherLinkDoesNotReplaceTheGlobalOne(t *testing.T) {
	for _, test := range []struct {
		role                         Role
		address, linkLocal, expected string
	}{
		{RoleInternal, "2001:db8::3", "fe80::3", "2001:db8::3"},
		{RoleInternal, "2001:db8::2", "fe80::2", "fe80::2"},
		{RoleInternal, "::", "fe80::3", "fe80::3"},
		{RoleProvider, "2001:db8::3", "fe80::3", "fe80::3"},
	} {
		importer := Import{session: Session{Interface: 7, RemoteAddress: netip.MustParseAddr("fe80::2")}}
		importer.Role = test.role
		nextHop := importer.SelectNextHop(bgp.IPv6, netip.MustParseAddr(test.address), netip.MustParseAddr(test.linkLocal))
		require.Equal(t, test.expected, netip.AddrFrom16(nextHop.Address).String(), "%+v", test)
	}
}

func TestRouteServerPassesOnTheGlobalNextHopOfALinkLocalSession(t *testing.T) {
	global, linkLocal := netip.MustParseAddr("2001:db8::2"), netip.MustParseAddr("fe80::2")
	client := Neighbor{Role: RolePeer, IsRouteServerClient: true}
	importer := Import{Neighbor: client, session: Session{Interface: 7, RemoteAddress: linkLocal}}
	var received, accepted Attributes
	received.NextHop = importer.SelectNextHop(bgp.IPv6, global, linkLocal)
	received.SetOtherNextHop(global, linkLocal)
	importer.Apply(Decision{}, &received, &accepted)
	require.Equal(t, linkLocal, accepted.NextHop.GetAddress())
	for session, expectedLinkLocal := range map[*Session]netip.Addr{
		{Interface: 7, RemoteAddress: netip.MustParseAddr("2001:db8::3")}: {},
		{Interface: 8, RemoteAddress: netip.MustParseAddr("fe80::3")}:     {},
		{Interface: 7, RemoteAddress: netip.MustParseAddr("fe80::3")}:     linkLocal,
	} {
		exporter, out := Export{Neighbor: client, session: *session}, Outgoing{}
		require.Equal(t, ReasonAccepted, exporter.Match(&accepted).Reason)
		exporter.Apply(Decision{}, &accepted, bgp.IPv6, &out)
		require.Equal(t, []netip.Addr{global, expectedLinkLocal}, []netip.Addr{out.NextHop, out.LinkLocalNextHop})
	}
	importer.settings.ClientAddresses = ClientAddresses{global: {64999}}
	require.Equal(t, ReasonForeignNextHop, importer.checkNextHops(&received.Header))
}
