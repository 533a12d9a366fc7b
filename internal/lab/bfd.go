package lab

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
)

// BFD runs between the two addresses of a session, on a fixed port. So each end of a lab's session sees a loopback address
// of its own as the peer, at which a proxy relays BFD too. A session between two hosts has a proxy on each.

// The detection time exceeds the routers' default, because a supervisor relays the packets on a busy host.
const (
	bfdInterval   = 400 * time.Millisecond
	bfdMultiplier = 4
)

// addBFD follows addSessions.
func (p *plan) addBFD() error {
	m := p.inventory
	m.BFD = true
	isUsed := map[string]bool{}
	drawAddress := func() string {
		address := DrawLoopbackHost()
		for isUsed[address] {
			address = DrawLoopbackHost()
		}
		isUsed[address] = true
		return address
	}
	var inbound []inventory.Connection
	for index := range m.Connections {
		connection := &m.Connections[index]
		if connection.Kind != inventory.KindBGP {
			continue
		}
		dialer, listener := m.FindNode(connection.Source), m.FindNode(connection.Destination)
		_, port, _ := net.SplitHostPort(connection.Listen)
		listenIP := drawAddress()
		connection.Listen = net.JoinHostPort(listenIP, port)
		connection.BFD = &inventory.BFDRelay{Listen: net.JoinHostPort(listenIP, inventory.BFDPort)}
		last := connection
		if dialer.Host != listener.Host {
			address := p.ports.allocateAddress(listener.Host)
			connection.Target = GetDialAddress(dialer.Host, address)
			connection.BFD.Target = connection.Target
			inbound = append(inbound, inventory.Connection{
				Source: listener.ID, Destination: listener.ID, Kind: inventory.KindInbound, Listen: GetListenAddress(address),
				Target: GetDialAddress(listener.Host, listener.ProtocolAddress), BFD: &inventory.BFDRelay{Listen: GetListenAddress(address)},
			})
			last = &inbound[len(inbound)-1]
		}
		targetIP, _, _ := net.SplitHostPort(last.Target)
		last.SourceIP = drawAddress()
		last.BFD.Source, last.BFD.Target = net.JoinHostPort(last.SourceIP, inventory.BFDPort), net.JoinHostPort(targetIP, inventory.BFDPort)
		p.enableBFD(dialer, listener, connection.Listen)
		p.enableBFD(listener, dialer, net.JoinHostPort(last.SourceIP, "0"))
	}
	m.Connections = append(m.Connections, inbound...)
	return p.ports.checkCapacity()
}

// enableBFD changes the session of local with remote, which local then sees at address.
func (p *plan) enableBFD(local, remote *inventory.Node, address string) {
	peers := p.peers[local]
	peer := &peers[slices.IndexFunc(peers, func(peer router.PeerConfig) bool { return peer.Name == remote.Name })]
	peer.Address = address
	peer.BFD, peer.BFDInterval, peer.BFDMultiplier = true, config.Duration(bfdInterval), bfdMultiplier
	// A peer refuses a loopback address as the next hop.
	peer.NextHopIPv4, peer.NextHopIPv6 = netip.MustParseAddr(local.RouterID), netip.MustParseAddr("2001:db8::"+local.RouterID)
}
