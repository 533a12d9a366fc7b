package fib

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestRouteWithForeignOptionsDiffersUntilItIsWrittenAgain(t *testing.T) {
	h := createTestHost(t)
	for _, test := range []struct{ prefix, nextHop, source string }{
		{"192.0.2.0/24", "10.0.1.2", "10.0.1.1/24"}, {"2001:db8:9::/48", "2001:db8:1::2", "2001:db8:1::1/64"},
	} {
		expected := routeRequest{gateway: h.findGateway(test.nextHop)}
		isInstalled := func() (isFound bool) {
			require.NoError(t, dumpOwnRoutes(unix.RT_TABLE_MAIN, func(routes []kernelRoute) bool {
				for _, route := range routes {
					isFound = isFound || expected.matches(&route)
				}
				return true
			}))
			return isFound
		}
		h.installRoute(test.prefix, test.nextHop)
		for _, route := range []netlink.Route{{MTU: 1300}, {Src: h.parseAddress(test.source).IP}} {
			route.Dst, route.Gw = h.parseAddress(test.prefix).IPNet, net.ParseIP(test.nextHop)
			route.Protocol, route.Priority = Protocol, Metric
			require.NoError(t, netlink.RouteReplace(&route))
			require.False(t, isInstalled(), route)
			h.installRoute(test.prefix, test.nextHop)
			require.True(t, isInstalled(), route)
		}
	}
}
