//go:build interop

package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func TestRoutesOfARestartedPeerStayWhileItsTableArrives(t *testing.T) {
	t.Parallel()
	const restartTime, routeCount = 2 * time.Second, 60
	router := newWorkspace(t).addHost("router")
	peerHost := router.connectHost(router.addHost("peer"), 1)
	observerHost := router.connectHost(router.addHost("observer"), 2)
	router.startRouter("10.0.0.1", "restart_time = '"+restartTime.String()+"'\n"+
		formatPeer("peer", "198.19.1.2", 64501, "role = 'customer'")+formatPeer("observer", "198.19.2.2", 64502, "role = 'customer'"))
	formatPrefix := func(index int) string { return fmt.Sprintf("198.18.%d.0/24", 100+index) }
	gracefulRestart := []byte{64, 6, 0, byte(restartTime / time.Second), 0, 1, 1, 0x80}
	peer := peerHost.dialRouter("198.19.1.1", 64501, gracefulRestart...)
	observer := observerHost.dialRouter("198.19.2.1", 64502)
	for index := range routeCount {
		peer.announceRoute(formatPrefix(index), "198.19.1.2", bgp.Attributes{})
	}
	waitForValue(router.workspace, "the observer's route count", routeCount, func() int { return len(observer.copyRoutes()) })

	require.NoError(t, peer.connection.Close())
	peer = peerHost.dialRouter("198.19.1.1", 64501, gracefulRestart...)
	for index := range routeCount - 1 {
		peer.announceRoute(formatPrefix(index), "198.19.1.2", bgp.Attributes{})
		time.Sleep(restartTime / 20)
		require.Len(t, observer.copyRoutes(), routeCount, "after %d routes", index+1)
	}
	observer.waitForRoute(formatPrefix(routeCount-1), "") // The table has stalled.
}

func TestRestartedRouterAdvertisesWithoutAShutDownOrDeadPeer(t *testing.T) {
	// A wait for one of them would last half of restart_time, which exceeds convergenceTimeout.
	r := startBorderRouter(t, "restart_time = '10m'\n")
	r.runCommand(nil, "peer shutdown router backup")
	r.stopProcess()
	r.startProcess(r.name, r.binary, "router", "run", "--config", r.writeRouterConfig("10.0.0.1", r.settings))
	primary := r.primary.dialRouter("198.19.1.1", 64501)
	customer := r.customer.dialRouter("198.19.3.1", 64503)
	primary.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	customer.waitForRoute(remotePrefix, "64501")
}
