package scenarios

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestSigningRouterRefusesAPeerWithoutHoldTimer(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false)
	restart := star.crashNode("router:l")
	star.editConfig("router:l", "\nhold_time = ", "\nhold_time = '0s' # ")
	restart()
	logPath := filepath.Join(filepath.Dir(star.ResolvePath(star.FindNode("router:b").ConfigFile)), "daemon.log")
	testutil.WaitUntil(t, starTimeout, "b names the cause", func() bool {
		status, _ := star.fetchStatus("l")
		require.Zero(t, status.Routes.Best.Sum())
		return bytes.Contains(testutil.Must(os.ReadFile(logPath)), []byte("peer offers hold time 0"))
	})
}

// relaySession runs relay for each direction of each connection of a BGP session.
func (s *starLab) relaySession(source, destination string, relay func(output, input net.Conn)) {
	index := slices.IndexFunc(s.Connections, func(connection inventory.Connection) bool {
		return connection.Source == source && connection.Destination == destination
	})
	require.GreaterOrEqual(s.t, index, 0)
	listener, err := host.Listen(s.t.Context(), "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = listener.Close() })
	s.editConfig(source, s.Connections[index].Listen, listener.Addr().String())
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := host.Dial(s.t.Context(), new(net.Dialer), s.Connections[index].Listen)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			go relay(outbound, inbound)
			go relay(inbound, outbound)
		}
	}()
}

// relayMessages copies the BGP messages for which isRelayed is true.
func relayMessages(output, input net.Conn, isRelayed func(messageType bgp.MessageType, body []byte) bool) {
	defer func() { _ = output.Close() }()
	for {
		messageType, body, err := readBGPMessage(input)
		if err != nil {
			return
		}
		if isRelayed(messageType, body) {
			_, _ = output.Write(encodeBGPMessage(messageType, body)) // The other direction notices a closed connection.
		}
	}
}

func TestRouteRefreshEndsTheDrainOfAPeerThatHasNotResigned(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := initStar(t, false)
	var isFaulty atomic.Bool
	// From when isFaulty is set until a ROUTE-REFRESH, the connection loses its UPDATEs and the messages of negotiated features.
	star.relaySession("router:a", "router:b", func(output, input net.Conn) {
		relayMessages(output, input, func(messageType bgp.MessageType, body []byte) bool {
			if messageType == bgp.TypeRouteRefresh && bytes.Equal(body, bgp.AppendRouteRefresh(nil, bgp.IPv4)[bgp.HeaderLength:]) {
				isFaulty.Store(false)
			}
			isFeature := messageType == bgp.TypeRouteRefresh && bgp.ExtensionSubtype(body[2]) >= bgp.SubtypeMissingKeys
			return !isFaulty.Load() || messageType != bgp.TypeUpdate && !isFeature
		})
	})
	labtest.UpLab(t, star.Inventory)
	star.watchRoutes("b", "c", "l")
	isFaulty.Store(true)
	assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
	star.waitForSignedRoutes()
}
