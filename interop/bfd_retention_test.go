//go:build interop

package interop

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
)

const bfdFlagIndependent = 0x08

// startBFDResponder answers each BFD packet to 198.19.1.2 with flags and the next state, until stop is called.
func (h *host) startBFDResponder(flags byte) (stop func()) {
	defer h.enterNamespace()()
	connection := testutil.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(198, 19, 1, 2), Port: 3784}))
	require.NoError(h.t, testutil.Must(connection.SyscallConn()).Control(func(descriptor uintptr) {
		require.NoError(h.t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, 255))
	}))
	var responding sync.WaitGroup
	responding.Go(func() {
		const stateInit, stateUp, flagPoll, multiplier = 2, 3, 0x20, 10
		for packet := make([]byte, 24); ; {
			_, source, err := connection.ReadFromUDP(packet)
			if err != nil {
				return
			}
			state := byte(stateUp)
			if packet[1]>>6 < stateInit {
				state = stateInit
			}
			packet[1] = state<<6 | packet[1]&flagPoll>>1 | flags
			packet[2] = multiplier
			copy(packet[8:], packet[4:8])
			copy(packet[4:], []byte{0, 0, 0, 1})
			_, _ = connection.WriteToUDP(packet, &net.UDPAddr{IP: source.IP, Port: 3784})
		}
	})
	stop = func() {
		_ = connection.Close()
		responding.Wait()
	}
	context.AfterFunc(h.t.Context(), stop)
	return stop
}

// startRestartablePeer returns a peer with BFD and graceful restart, whose route the observer has received.
func startRestartablePeer(t *testing.T) (router *host, peer, observer *mockPeer) {
	t.Parallel()
	router = newWorkspace(t).addHost("router")
	peerHost := router.connectHost(router.addHost("peer"), 1)
	observerHost := router.connectHost(router.addHost("observer"), 2)
	router.startRouter("10.0.0.1", formatPeer("peer", "198.19.1.2", 64501, "role = 'customer'\nbfd = true\nbfd_interval = '100ms'")+
		formatPeer("observer", "198.19.2.2", 64502, "role = 'customer'"))
	gracefulRestart := []byte{64, 6, 0, 120, 0, 1, 1, 0x80}
	peer = peerHost.dialRouter("198.19.1.1", 64501, gracefulRestart...)
	observer = observerHost.dialRouter("198.19.2.1", 64502)
	peer.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	observer.waitForRoute(remotePrefix, "64501")
	return router, peer, observer
}

func (p *mockPeer) requireRouteStays(prefix string) {
	testutil.RequireNever(p.t, 1500*time.Millisecond, 20*time.Millisecond, "a lost route", func() bool { return p.getRoute(prefix) == "" })
}

func TestPathFailureEndsGracefulRestart(t *testing.T) {
	for name, flags := range map[string]byte{"independent BFD": bfdFlagIndependent, "BFD that outlived the session": 0} {
		t.Run(name, func(t *testing.T) {
			router, peer, observer := startRestartablePeer(t)
			stopBFD := peer.startBFDResponder(flags)
			router.waitForPeerState("peer", "established up")
			require.NoError(t, peer.connection.Close())
			if flags == 0 {
				observer.requireRouteStays(remotePrefix)
			}
			stopBFD()
			observer.waitForRoute(remotePrefix, "")
		})
	}
	t.Run("link", func(t *testing.T) {
		_, peer, observer := startRestartablePeer(t)
		require.NoError(t, peer.connection.Close())
		observer.requireRouteStays(remotePrefix)
		peer.runIP("link set dev router down")
		observer.waitForRoute(remotePrefix, "")
	})
}

func TestPeerShutdownEndsGracefulRestart(t *testing.T) {
	router, peer, observer := startRestartablePeer(t)
	require.NoError(t, peer.connection.Close())
	observer.requireRouteStays(remotePrefix)
	router.runCommand(nil, "peer shutdown router peer")
	observer.waitForRoute(remotePrefix, "")
}

func TestBFDThatStopsWithThePeersControlPlaneKeepsGracefulRestart(t *testing.T) {
	router, peer, observer := startRestartablePeer(t)
	stopBFD := peer.startBFDResponder(0)
	router.waitForPeerState("peer", "established up")
	stopBFD()
	require.NoError(t, peer.connection.Close())
	waitForValue(router.workspace, "the BFD state", "down", func() string { return router.fetchPeer("peer").BFDState })
	observer.requireRouteStays(remotePrefix)
}

func TestBFDThatDoesNotComeUpRaisesAnAlarm(t *testing.T) {
	router, peer, _ := startRestartablePeer(t)
	router.waitForAlarm("bfd_down", `"peer"`)
	peer.startBFDResponder(0)
	router.waitForAlarm("bfd_down", "")
}
