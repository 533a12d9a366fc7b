package router

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func TestOriginStateCommunityFromAnotherASDoesNotReachInternalPeers(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: SessionConfig{Address: "127.0.0.1:1", ASN: routerASN, Passive: true}})
	upstream, _, _ := h.startFabric()
	internal := h.connectPeer(routerASN, false)
	const routeTarget, originState = "\x00\x02\xfb\xf6\x00\x00\x00\x07", "\x43\x00\x00\x00\x00\x00\x00\x00"
	for number, transitive := range []string{"\xc0\x10\x10" + routeTarget + originState, "\xc0\x10\x08" + originState} {
		attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, upstreamASN, 1), Transitive: []byte(transitive)}
		// The encoding for an external peer would omit the community.
		encoding := bgp.Encoding{FourByteASN: true, Internal: true}
		nextHop := netip.MustParseAddr("192.0.2.9")
		message, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, nextHop, []bgp.Prefix{makePrefix(number)})
		require.Contains(t, string(message), originState)
		upstream.send(message)
	}
	internal.waitForRoutes(2, nil)
	require.Equal(t, []string{"0x0002fbf600000007"}, internal.getRoute(0).communities)
	require.Empty(t, internal.getRoute(1).communities)
}

func TestOnlyToCustomerKeepsItsPartialBit(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role = RoleProvider
	upstream, signed, legacy := h.startFabric()
	upstream.announceUnsigned(0, 1, 0xe0, 35, 4, 0, 0, 0, 7)
	upstream.announceUnsigned(1, 2, 0xc0, 35, 4, 0, 0, 0, 7)
	for _, customer := range []*testPeer{signed, legacy} {
		customer.waitForRoutes(2, nil)
		require.Contains(t, customer.getRoute(0).message, "\xe0\x23\x04\x00\x00\x00\x07")
		require.Contains(t, customer.getRoute(1).message, "\xc0\x23\x04\x00\x00\x00\x07")
	}
}

func TestRouteRefreshResendsTheDefaultRoute(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[2].DefaultOriginate = true
	_, _, legacy := h.startFabric()
	legacy.waitForRoutes(2, nil)
	legacy.mutex.Lock()
	clear(legacy.routes)
	legacy.mutex.Unlock()
	legacy.send(bgp.AppendMessage(nil, bgp.TypeRouteRefresh, []byte{0, 1, 0, 1}))
	waitForValue(t, "whether the default route was resent", true, func() bool {
		legacy.mutex.Lock()
		defer legacy.mutex.Unlock()
		return legacy.routes[bgp.Prefix{}].asPath != nil
	})
}
