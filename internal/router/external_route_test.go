package router

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestDowngradeSendsBestExternalRouteInPlaceOfWithdrawal(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	upstream.announceRoutes(0, 2, h.upstreamKey)
	third.waitForRoutes(2, h.upstreamKey)
	border.announceRoutes(0, 2, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 4})

	upstream.announceUnsigned(0, 2)
	third.waitForRoutes(2, nil)
	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
	third.waitForRoutes(1, nil)
	third.waitForRoutes(0, nil)
	waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })
}

func TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	third.waitForRoutes(2, h.upstreamKey)

	border.announceRoutes(0, 2, h.originKey)
	third.waitForRoutes(2, nil)
	h.publishKeys(h.originKey, h.key)
	third.waitForRoutes(0, nil)
}

// configureReflectorClient adds a route reflector client and returns its router ID.
func (h *harness) configureReflectorClient() netip.Addr {
	clientID := netip.MustParseAddr("10.9.9.9")
	h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: SessionConfig{
		Name: "client", Address: "127.0.0.1:1", ASN: routerASN, RouterID: clientID, Role: RoleInternal, Passive: true,
	}})
	h.config.Peers[len(h.config.Peers)-1].RouteReflectorClient = true
	return clientID
}

func TestReflectorSendsItsClientsRouteInPlaceOfWithdrawal(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	clientID := h.configureReflectorClient()
	h.startFabric()
	reflector, third := h.connectTwoPeers(routerASN)
	client := h.connectWithRouterID(routerASN, clientID, true)
	client.announceRoutes(0, 2, h.originKey)
	third.waitForRoutes(2, h.originKey)
	reflector.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 4})

	client.announceStripped(0, 2, h.originKey)
	third.waitForRoutes(2, nil)
	third.waitForRoutes(0, nil)
}

// A cut-off iBGP peer needs a refresh timeout and a round trip to get the selected route unsigned.
func TestIBGPWithdrawalWaitsForTheFallbackOfACutOffPeer(t *testing.T) {
	t.Parallel()
	const cycle = model.Cycle(10 * time.Second)
	for name, test := range map[string]struct{ isClient, becomesUnsigned bool }{
		"eBGP route":                         {},
		"client route":                       {isClient: true},
		"client route that becomes unsigned": {isClient: true, becomesUnsigned: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Duration(cycle))
			h.configureTwoPeers(routerASN, RoleInternal)
			h.config.Peers[0].Role = RoleProvider
			clientID := h.configureReflectorClient()
			source, _, _ := h.startFabric()
			border, third := h.connectTwoPeers(routerASN)
			if test.isClient {
				source = h.connectWithRouterID(routerASN, clientID, true)
			}
			source.announceRoutes(0, 1, h.originKey, h.upstreamKey)
			third.waitForRoutes(1, h.upstreamKey)

			replacedAt := time.Now()
			if test.becomesUnsigned {
				border.announceRoutes(0, 1, h.originKey, h.originKey, h.upstreamKey)
				h.waitForReceived(api.ReceivedCounts{Valid: 2})
				source.announceStripped(0, 1, h.originKey, h.upstreamKey)
			} else {
				border.announceRoutes(0, 1, h.originKey)
			}
			waitForValue(t, "withdrawal count", 1, func() int { return readField(third, &third.withdrawalCount) })
			assert.Greater(t, time.Since(replacedAt), cycle.RefreshTimeout()+time.Second)
		})
	}
}
