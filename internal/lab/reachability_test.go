package lab_test

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
)

// The test is not parallel, because it replaces lab.DefaultPorts.
func TestLabOnSeveralLoopbackAddressesHasEveryRoute(t *testing.T) {
	defaultPorts := lab.DefaultPorts
	lab.DefaultPorts = lab.PortRange{First: 2000, Last: 2019}
	m, err := lab.Init(t.Context(), t.TempDir(), lab.InitOptions{
		TopologyOptions: lab.TopologyOptions{TopologyDirectory: exampleTopology}, Cycle: time.Minute, Push: true,
	}, progress.New(io.Discard))
	lab.DefaultPorts = defaultPorts
	require.NoError(t, err)
	labtest.UpLab(t, m)
	status := getStatus(t, m.Directory)
	require.Equal(t, status.RouterCount, status.FullTableRouterCount)
}

func editPeers(t *testing.T, m *inventory.Inventory, routerName string, edit func(*router.PeerConfig)) {
	t.Helper()
	path := m.ResolvePath(m.FindNode("router:" + routerName).ConfigFile)
	settings, err := router.LoadConfig(path)
	require.NoError(t, err)
	for index := range settings.Peers {
		edit(&settings.Peers[index])
	}
	require.NoError(t, config.Write(path, settings))
}

func TestUpFailsWhenAReachablePrefixIsMissing(t *testing.T) {
	t.Parallel()
	m := labtest.InitLab(t, "--topology", exampleTopology)
	// A receiver rejects a next hop in 0.0.0.0/8.
	editPeers(t, m, "boden-1", func(peer *router.PeerConfig) { peer.NextHopIPv4 = netip.MustParseAddr("0.0.0.1") })
	expectFailure(t, 1, "reachable prefixes have a route", "lab", "up", m.Directory)
	expectNoProcess(t, m.Directory)
}

func TestUpDoesNotExpectFilteredOrWithdrawnPrefixes(t *testing.T) {
	t.Parallel()
	m := labtest.InitLab(t, "--topology", exampleTopology)
	editPeers(t, m, "boden-1", func(peer *router.PeerConfig) { peer.ExportAllow = []string{} })
	labtest.UpLab(t, m)
	network := m.FindNetwork(m.FindNode("router:umea-1").ASN)
	originations, err := m.ReadPrefixes(*network)
	require.NoError(t, err)
	for _, name := range []string{"umea-1", "umea-2"} {
		labtest.RunJSON(t, nil, "route", "withdraw", name, originations[0].Prefix.String(), "--lab", m.Directory)
	}
	var status lab.Status
	labtest.RunJSON(t, &status, "lab", "up", m.Directory)
	require.Zero(t, status.FullTableRouterCount)
}
