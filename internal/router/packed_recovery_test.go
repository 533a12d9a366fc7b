package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestFirstSignerAnswersARequestForASetOfItsPreviousFilters(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat = model.FormatPacked
	_, downstream := h.startPackedFabric()
	h.originatePrefixes(0, 20, api.Origination{})
	downstream.waitForPacked(20, h.key)
	request := packed.Request{Set: downstream.getPackedRoutes()[makePrefix(0)].getHash(), Members: makeBitmap(0, 20)}
	downstream.mutex.Lock()
	clear(downstream.packedRoutes)
	downstream.mutex.Unlock()

	// The new filter changes no route, but gives the session other sets while the request is in transit.
	h.config.Peers[1].ExportDeny = []string{makePrefix(99).String()}
	require.NoError(t, h.reloadConfig())
	downstream.send(packed.AppendRequests(nil, []packed.Request{request}))
	downstream.waitForPacked(20, h.key)
}

func TestRetainedPackedRoutesNeedAnAnnouncementAndEndWithTheirKey(t *testing.T) {
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, originASN)
	upstream, downstream := h.startPackedFabric(newKey)
	set := makeSet(0, 30)
	upstream.sendAndWait(attestSet(set, h.originKey, h.upstreamKey).encode(true, 0))
	downstream.waitForPacked(30, h.originKey, h.upstreamKey, h.key)
	upstream.speaker.Close()
	upstream = h.connectPacked(upstreamASN)

	// The retained routes keep the set, so a reference suffices. A re-sign does not apply to them.
	rolled := attestSet(set, newKey, h.upstreamKey)
	upstream.sendAndWait(rolled.selectMembers(0, 10).encode(false, 0), rolled.selectMembers(10, 20).encode(false, 2))
	waitForValue(t, "requests", 1, func() int { return len(readField(&upstream.testPeer, &upstream.requests)) })
	require.Equal(t, makeBitmap(10, 20), upstream.requests[0].Members)
	require.Equal(t, api.ReceivedCounts{Valid: 30}, h.getReceived())
	require.Zero(t, readField(&downstream.testPeer, &downstream.withdrawalCount))

	h.publishKeys(newKey, h.upstreamKey, h.key)
	require.Equal(t, api.ReceivedCounts{Valid: 10, Invalid: 20}, h.getReceived())
	downstream.waitForPacked(10, newKey, h.upstreamKey, h.key)
	upstream.sendEndOfRIB()
	h.waitForReceived(api.ReceivedCounts{Valid: 10})
	h.requireMetrics("prefix_sets 1", "stored_signatures 2")
}
