package router

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/bgp"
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
