package router

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// A peer drops every retained route that has not been advertised again before End-of-RIB.
func TestRestartedRouterSendsWholeTableBeforeEndOfRIB(t *testing.T) {
	const routeCount = 4608 // several batches
	for name, isViewBehind := range map[string]bool{"current view": false, "view that lacks a key": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Hour)
			h.config.RestartTime = config.Duration(time.Hour)
			upstream, signed, legacy := h.startFabric()
			h.stop()
			for _, peer := range []*testPeer{upstream, signed, legacy} {
				peer.speaker.Close()
			}
			h.startRouter()
			if isViewBehind {
				h.lostKeys = []*testKey{h.originKey}
				h.publishKeys(h.upstreamKey, h.key)
			} else {
				h.publishKeys(h.originKey, h.upstreamKey, h.key)
			}
			upstream = h.connectPeer(upstreamASN, true)
			signed = h.connectPeer(signedASN, true)
			legacy = h.connectPeer(legacyASN, false)
			upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
			for _, peer := range []*testPeer{upstream, signed, legacy} {
				peer.send(bgp.AppendEndOfRIB(bgp.AppendEndOfRIB(nil, bgp.IPv4), bgp.IPv6))
			}
			if isViewBehind {
				h.waitForReceived(api.ReceivedCounts{Pending: routeCount})
				for _, peer := range []*testPeer{legacy, signed, upstream} {
					require.NoError(t, readField(peer, &peer.session).WaitOutputConsumed(t.Context()))
				}
				h.publishKeys(h.originKey, h.upstreamKey, h.key)
			}
			for _, peer := range []*testPeer{signed, legacy} {
				waitForValue(t, "End-of-RIB count", 2, func() int { return len(readField(peer, &peer.endOfRIBRouteCounts)) })
				if actual := readField(peer, &peer.endOfRIBRouteCounts)[0]; actual != routeCount {
					t.Errorf("AS%d had %d routes at End-of-RIB, expected %d", peer.asn, actual, routeCount)
				}
			}
		})
	}
}

func TestRestartedPeerGetsRecentChangesBeforeTheTable(t *testing.T) {
	const routeCount = 40_000
	h := newHarness(t, time.Hour)
	h.startSigningRouter([]*testKey{h.originKey, h.upstreamKey})
	upstream := h.connectPeer(upstreamASN, true)
	upstream.announceUnsigned(0, routeCount)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount})
	time.Sleep(time.Second) // All changes of a new session count as bulk.
	upstream.announceUnsigned(routeCount, routeCount+1)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount + 1})

	restarted := &testPeer{editCapabilities: func(capabilities *bgp.Capabilities) { capabilities.Restarting = true }}
	precedingRouteCount := -1
	restarted.handleMessage = func(message bgp.Message, encoding bgp.Encoding) error {
		previousCount, err := len(restarted.routes), restarted.applyStandardMessage(message, encoding)
		if _, isReceived := restarted.routes[makePrefix(routeCount)]; isReceived && precedingRouteCount < 0 {
			precedingRouteCount = previousCount
		}
		return err
	}
	h.startPeer(restarted, legacyASN, netip.MustParseAddr("10.0.0.9"))
	waitForValue(t, "End-of-RIB count", 2, func() int { return len(readField(restarted, &restarted.endOfRIBRouteCounts)) })
	require.Equal(t, routeCount+1, readField(restarted, &restarted.endOfRIBRouteCounts)[0])
	require.Less(t, readField(restarted, &precedingRouteCount), routeCount/2)
}

func TestPeerThatRetainsRoutesGetsEndOfRIBOnlyAfterTheCompleteTable(t *testing.T) {
	for name, keepsDataDirectory := range map[string]bool{"restart": true, "empty data directory": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Hour)
			h.config.RestartTime, h.config.ConnectRetry = config.Duration(30*time.Minute), config.Duration(100*time.Millisecond)
			h.config.Originate = []netip.Prefix{makePrefix(9).Netip()}
			if keepsDataDirectory {
				h.startRouter()
				h.stop()
			}
			h.startSigningRouter(nil)
			h.peerFeatures = bgp.FeatureRetainsRoutes
			retaining := h.connectPeer(signedASN, true)
			require.Equal(t, selectFamilies(true), readField(retaining, &retaining.session).Remote.ForwardingPreserved)
			retaining.sendEndOfRIB()
			h.peerFeatures = 0
			early := h.connectPeer(legacyASN, false)
			early.announceUnsigned(0, 1)
			early.sendEndOfRIB()

			// While a peer is missing, the router passes a route and its withdrawal on.
			h.waitForReceived(api.ReceivedCounts{Unsigned: 1})
			countRoutes := func() int {
				retaining.mutex.Lock()
				defer retaining.mutex.Unlock()
				return len(retaining.routes)
			}
			waitForValue(t, "route count", 2, countRoutes)
			early.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
			waitForValue(t, "route count", 1, countRoutes)

			late := h.connectPeer(upstreamASN, true)
			late.announceUnsigned(0, 2)
			late.sendEndOfRIB()
			waitForValue(t, "End-of-RIB count", 2, func() int { return len(readField(retaining, &retaining.endOfRIBRouteCounts)) })
			require.Equal(t, []int{3, 3}, readField(retaining, &retaining.endOfRIBRouteCounts))
		})
	}
}
