package router

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

var loadRouteCount = flag.Int("routes", 30000, "table size of the tests under load")

func TestRevocationAppliesWhileResignIsQueued(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, legacy := h.startFabric()
	count := *loadRouteCount
	newKey := newTestKey(t, routerASN)
	upstream.announceRoutes(0, count, h.upstreamKey)
	upstream.announceRoutes(count, count+1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(count+1, h.key)
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	resume := signed.pauseReading()
	h.deliverKey(newKey)
	h.publishKeys(h.upstreamKey, h.key, newKey)
	legacy.waitForRoutes(count, nil)
	if queued := getJSON[[]api.Peer](h, api.PathPeers)[1].QueuedCount; queued < count-1024 {
		t.Errorf("%d prefixes are queued: the re-sign has run ahead of the peer", queued)
	}
	resume()
	signed.waitForRoutes(count, newKey)
}

func TestLoadDropsNoSession(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.HoldTime = new(config.Duration(9 * time.Second))
	upstream, signed, _ := h.startFabric()
	startTime := time.Now()
	key := h.key
	upstream.announceRoutes(0, *loadRouteCount, h.originKey, h.upstreamKey)
	signed.waitForRoutes(*loadRouteCount, key)
	unreadDump, err := h.operator.Stream(t.Context(), http.MethodGet, h.config.APIListen+api.PathTable, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, unreadDump.Close()) }()
	for ; key == h.key || time.Since(startTime) < 12*time.Second; time.Sleep(time.Second) {
		previous := key
		key = newTestKey(t, routerASN)
		h.publishKeys(h.originKey, h.upstreamKey, previous, key)
		h.deliverKey(key)
		signed.waitForRoutes(*loadRouteCount, key)
	}
	for _, peer := range getJSON[[]api.Peer](h, api.PathPeers) {
		if peer.EstablishedCount != 1 || peer.EstablishedAt.IsZero() {
			t.Errorf("peer = %+v, expected its first session", peer)
		}
	}
}

func TestPeerThatNeverReadsIsClosed(t *testing.T) {
	for name, holdTime := range map[string]time.Duration{"keepalives": 9 * time.Second, "hold time 0": 0} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Minute)
			h.config.HoldTime = new(config.Duration(holdTime))
			h.config.SendHoldTime = config.Duration(10 * time.Second)
			upstream, signed, legacy := h.startFabric()
			signed.pauseReading()
			upstream.announceRoutes(0, 10000, h.upstreamKey)
			legacy.waitForRoutes(10000, nil)
			upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
			legacy.waitForRoutes(9999, nil)
			waitForValue(t, "session closed", true, func() bool { return getJSON[[]api.Peer](h, api.PathPeers)[1].EstablishedAt.IsZero() })
			peers := getJSON[[]api.Peer](h, api.PathPeers)
			if peers[1].PrefixesSent >= 10000 || peers[0].EstablishedAt.IsZero() || peers[2].EstablishedCount != 1 {
				t.Errorf("peers = %+v", peers)
			}
		})
	}
}

func TestFloodOfBadRoutesBlocksNoOtherPeer(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, legacy := h.startFabric()
	flood := upstream.encodePaths(1000,
		append(signPaths(0, 1000, h.originKey, h.upstreamKey), signPaths(0, 1000, newTestKey(t, upstreamASN))...))
	upstream.startFlood(flood)
	for number := range 50 {
		signed.announceUnsigned(number, number+1)
		legacy.waitForRoutes(number+1, nil)
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
	}
	if status := h.getStatus(); status.Routes.Best.Sum() != 50 || status.Counters.Verifications == 0 {
		t.Errorf("status = %+v", status)
	}
}

func TestRetainedRoutesExpireAndLoseRevokedKeys(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.RestartTime = config.Duration(10 * time.Second)
	upstream, _, legacy := h.startFabric()
	upstream.announceRoutes(0, 2, h.upstreamKey)
	upstream.announceRoutes(2, 3, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(3, nil)
	upstream.speaker.Close()
	waitForValue(t, "route retained", true, func() bool { return h.getRoutes(0)[0].Retained })
	h.publishKeys(h.upstreamKey, h.key)
	legacy.waitForRoutes(2, nil)
	legacy.waitForRoutes(0, nil)
	h.waitForReceived(api.ReceivedCounts{})
}

// Re-signs are verified and signed in the background. The last update to each prefix must still win.
func TestOvertakingKeepsOrderPerPrefix(t *testing.T) {
	const prefixCount = 600
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	versions := [][]bgpsec.Path{signPaths(0, prefixCount, h.upstreamKey)}
	for range 6 {
		versions = append(versions, signPaths(0, prefixCount, h.originKey, h.upstreamKey))
	}
	random := rand.New(rand.NewPCG(1, 0))
	expectedLengths := make([]int, prefixCount)
	for round := range 30 {
		var messages []byte
		for range 5 * prefixCount {
			number, version := random.IntN(prefixCount), random.IntN(len(versions)+1)
			expectedLengths[number] = 0
			if version == len(versions) {
				messages = bgp.AppendWithdrawals(messages, []bgp.Prefix{makePrefix(number)})
			} else {
				messages = append(messages, upstream.encodePaths(number, versions[version][number:number+1])...)
				expectedLengths[number] = len(versions[version][number].Hops) + 1
			}
		}
		upstream.send(messages)
		require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
		waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })
		require.NoError(t, readField(signed, &signed.session).WaitInputConsumed(t.Context()))
		for number, expected := range expectedLengths {
			if actual := len(signed.getRoute(number).asPath); actual != expected {
				t.Fatalf("round %d: prefix %d has a path of %d networks, expected %d", round, number, actual, expected)
			}
		}
	}
}
