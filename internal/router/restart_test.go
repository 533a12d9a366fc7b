package router

import (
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
