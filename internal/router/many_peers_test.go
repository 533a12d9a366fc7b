package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
)

// With this many sessions, bulk changes reach the senders through their common log.
func TestBulkChangesReachEachOfManyPeers(t *testing.T) {
	const peerCount, firstASN, routeCount = 36, 65000, 9000
	h := newHarness(t, time.Minute)
	for number := range uint32(peerCount) {
		h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: SessionConfig{
			Name: fmt.Sprint(number), Address: "127.0.0.1:1", ASN: firstASN + number, Role: []string{RoleCustomer, RolePeer}[number%2],
			Passive: true,
		}})
	}
	h.config.Peers[2].Role = RoleProvider
	customer, _, provider := h.startFabric()
	var peers []*testPeer
	for number := range uint32(peerCount) {
		peers = append(peers, h.connectPeer(firstASN+number, false))
	}
	waitForTables := func(fullCount, customerCount int) {
		t.Helper()
		for number, peer := range peers {
			peer.waitForRoutes([]int{fullCount, customerCount}[number%2], nil)
		}
	}
	provider.announceUnsigned(0, routeCount)
	customer.announceUnsigned(routeCount-1000, routeCount+500)
	waitForTables(routeCount+500, 1500)
	for _, step := range []struct {
		closed    *testPeer
		fullCount int
	}{{customer, routeCount}, {provider, 0}} {
		readField(step.closed, &step.closed.session).Close(&bgp.Notification{Code: bgp.CodeCease})
		waitForTables(step.fullCount, 0)
	}
}

func TestSecondRestartDropsRoutesRetainedSinceFirst(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime = config.Duration(30 * time.Minute)
	upstream, _, legacy := h.startFabric()
	for step, routeCount := range []int{10, 4} {
		upstream.announceUnsigned(0, routeCount)
		session := readField(upstream, &upstream.session)
		require.NoError(t, session.WaitOutputConsumed(t.Context()))
		legacy.waitForRoutes(10, nil)
		session.Close(nil)
		upstream.waitForSession(step + 2)
	}
	legacy.waitForRoutes(4, nil)
	waitForValue(t, "route retained", true, func() bool { return h.getRoutes(0)[0].Retained })
}
