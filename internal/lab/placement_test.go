package lab

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/topology"
)

func TestNorrlandOnSixteenHosts(t *testing.T) {
	shape, err := topology.Generate("norrland", 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	// The whole lab needs more ports than this range has, but no single host does.
	options := InitOptions{Cycle: time.Minute, Ports: PortRange{First: 20000, Last: 30000}}
	for index := range 16 {
		options.Hosts = append(options.Hosts, fmt.Sprintf("host-%d.example", index))
	}
	p, err := newPlan(t.TempDir(), shape, options)
	if err != nil {
		t.Fatal(err)
	}
	isUsed := map[[2]string]bool{}
	checkPort := func(host, address string) {
		_, port, _ := net.SplitHostPort(address)
		if port != "" && isUsed[[2]string{host, port}] {
			t.Errorf("port %s of %s is allocated twice", port, host)
		}
		isUsed[[2]string{host, port}] = true
	}
	for _, connection := range p.inventory.Connections {
		checkPort(p.inventory.FindNode(connection.Source).Host, connection.Listen)
	}
	routeCounts := map[string]int{}
	networkCounts := map[uint32]int{}
	totalCount := 0
	maxNetworkCount := 0
	for _, node := range p.inventory.Nodes {
		checkPort(node.Host, node.APIAddress)
		checkPort(node.Host, node.ProtocolAddress)
		routeCounts[node.Host] += node.SignedRouteEstimate
		networkCounts[node.ASN] += node.SignedRouteEstimate
		maxNetworkCount = max(maxNetworkCount, networkCounts[node.ASN])
		totalCount += node.SignedRouteEstimate
	}
	// A network is not divided among hosts.
	for host, count := range routeCounts {
		if limit := max(totalCount/len(options.Hosts)*5/4, maxNetworkCount); count == 0 || count > limit {
			t.Errorf("%s has an estimated %d signed routes, expected 1 to %d", host, count, limit)
		}
	}
}

func TestFederationHostsRunOnlyTheFederation(t *testing.T) {
	shape, err := topology.Generate("small", 1, 100)
	require.NoError(t, err)
	options := InitOptions{Cycle: time.Minute, Hosts: []string{"a.example", "b.example"}, FederationHosts: []string{"c.example", "d.example"}}
	require.NoError(t, options.validateSettings())
	p, err := newPlan(t.TempDir(), shape, options)
	require.NoError(t, err)
	for _, node := range p.inventory.Nodes {
		require.Equal(t, node.ASN == 0, slices.Contains(options.FederationHosts, node.Host), node.ID)
		require.Equal(t, node.Host, p.inventory.Supervisors[node.SupervisorIndex].Host)
	}
	require.Len(t, p.inventory.ListHosts(), 4)
	options.FederationHosts = []string{"c", "d", "e", "f", "g", "h", "i"}
	require.NoError(t, options.validateSettings())
	p, err = newPlan(t.TempDir(), shape, options)
	require.NoError(t, err)
	for index, node := range slices.Concat(p.replicas, p.backups) {
		require.Equal(t, options.FederationHosts[index], node.Host, node.ID)
	}
	options.FederationHosts = []string{"a.example"}
	require.ErrorContains(t, options.validateSettings(), "twice")
}
