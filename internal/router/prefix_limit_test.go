package router

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

func TestReloadBelowTheReceivedCountClosesTheSession(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 5)
	legacy.waitForRoutes(5, nil)
	session := readField(upstream, &upstream.session)

	h.config.Peers[0].MaxPrefixes = 5
	require.NoError(t, h.reloadConfig())
	upstream.announceUnsigned(0, 1, 0xc0, 8, 4, 0, 1, 0, 2)
	waitForValue(t, "the communities of a changed route", 1, func() int { return len(legacy.getRoute(0).communities) })
	require.Equal(t, 1, getJSON[[]api.Peer](h, api.PathPeers)[0].EstablishedCount)

	h.config.Peers[0].MaxPrefixes = 4
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(0, nil)
	<-session.Done()
}

func TestPrefixLimitAppliesToRoutesThatAreVerifiedAfterTheConnectionHasEnded(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].MaxPrefixes = 999
	h.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.Markers = false }
	upstream, _, _ := h.startFabric()
	upstream.announceRoutes(0, 1000, h.originKey, h.upstreamKey)
	require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
	upstream.speaker.Close()
	waitForValue(t, "the limit as the last error", true, func() bool {
		return strings.Contains(getJSON[[]api.Peer](h, api.PathPeers)[0].LastError, "max_prefixes")
	})
	h.waitForReceived(api.ReceivedCounts{})
}
