package lab

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/topology"
)

func TestDefaultPortsHoldMoreLinksThanOneAddress(t *testing.T) {
	shape, err := topology.Generate("small", 1, 100)
	require.NoError(t, err)
	for index := range 200 {
		shape.Routers = append(shape.Routers, topology.Router{Name: "mesh" + strconv.Itoa(index), ASN: shape.Networks[0].ASN})
	}
	p, err := newPlan(t.TempDir(), shape, InitOptions{Cycle: time.Minute})
	require.NoError(t, err)
	addresses := map[string]bool{}
	for _, connection := range p.inventory.Connections {
		addresses[connection.Listen] = true
	}
	require.Len(t, addresses, len(p.inventory.Connections))
	require.Greater(t, len(addresses), int(DefaultPorts.Last))
}

func TestProxiedSessionsBetweenHostsHaveGlobalNextHops(t *testing.T) {
	shape, err := topology.Generate("small", 1, 100)
	require.NoError(t, err)
	p, err := newPlan(t.TempDir(), shape, InitOptions{Cycle: time.Minute, Hosts: []string{"a.invalid", "b.invalid"}})
	require.NoError(t, err)
	checkedCount := 0
	for node, peers := range p.peers {
		for _, peer := range peers {
			if !peer.Passive && p.inventory.FindNode("router:"+peer.Name).Host != node.Host {
				require.True(t, peer.NextHopIPv4.IsGlobalUnicast() && peer.NextHopIPv6.IsGlobalUnicast(), "%s to %s", node.Name, peer.Name)
				checkedCount++
			}
		}
	}
	require.Positive(t, checkedCount)
}

func TestEarlierReleasesConfigurationLosesOnlyThePortsOfProxiedPeers(t *testing.T) {
	shape, err := topology.Generate("small", 1, 100)
	require.NoError(t, err)
	for _, isDirect := range []bool{false, true} {
		p, err := newPlan(t.TempDir(), shape, InitOptions{Cycle: time.Minute, Direct: isDirect})
		require.NoError(t, err)
		m := p.inventory
		dialer, listener := m.FindNode("router:"+m.Links[0].RouterA), m.FindNode("router:"+m.Links[0].RouterB)
		node := &inventory.Node{ID: listener.ID, Host: listener.Host, ConfigFile: "router.toml"}
		formatPeers := func(address string) string {
			return "[[peer]]\naddress = '" + address + "'\n[[peer]]\naddress = '192.0.2.1:179' # external\n"
		}
		address := GetDialAddress(listener.Host, dialer.ProtocolAddress)
		require.NoError(t, os.WriteFile(m.ResolvePath(node.ConfigFile), []byte(formatPeers(address)), 0o600))
		require.NoError(t, clearProxiedPeerPorts(m, node))
		if !isDirect {
			address = clearPort(address)
		}
		text, err := os.ReadFile(m.ResolvePath(node.ConfigFile))
		require.NoError(t, err)
		require.Equal(t, formatPeers(address), string(text))
	}
}
