package lab

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
