package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/egress"
)

// checkRequestLimit repeats request, which asks for one signed route, and counts the router's answers.
func (h *harness) checkRequestLimit(peer *testPeer, request []byte) {
	countSent := func() int {
		sentCount := 0
		for _, status := range getJSON[[]api.Peer](h, api.PathPeers) {
			sentCount += int(status.PrefixesSent)
		}
		return sentCount
	}
	initialCount, startTime := countSent(), time.Now()
	for range 200 {
		peer.send(request)
		require.NoError(h.t, readField(peer, &peer.session).WaitOutputConsumed(h.t.Context()))
	}
	sentCount := countSent()
	require.LessOrEqual(h.t, sentCount-initialCount, 1+int(time.Since(startTime)/egress.MinRequestInterval))
	peer.send(request)
	waitForValue(h.t, "whether the last request was answered", true, func() bool { return countSent() > sentCount })
}

func TestRepeatedUpdateRequestsCoalesce(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startCompactFabric()
	upstream.announceRoutes(0, 1, h.upstreamKey)
	waitForValue(t, "advertised routes", 1, func() int {
		downstream.mutex.Lock()
		defer downstream.mutex.Unlock()
		return len(downstream.paths)
	})
	h.checkRequestLimit(&downstream.testPeer, bgpsec.AppendUpdateRequests(nil, []bgp.Prefix{makePrefix(0)}))
}

func TestRepeatedMemberRequestsCoalesce(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat = model.FormatPacked
	upstream, downstream := h.startPackedFabric()
	h.originatePrefixes(0, 20, api.Origination{})
	upstream.waitForPacked(20, h.key) // checkRequestLimit counts the routes sent to all peers.
	downstream.waitForPacked(20, h.key)
	request := packed.Request{Set: downstream.getPackedRoutes()[makePrefix(0)].getHash(), Members: makeBitmap(0, 1)}
	h.checkRequestLimit(&downstream.testPeer, packed.AppendRequests(nil, []packed.Request{request}))
}
