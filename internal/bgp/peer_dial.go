package bgp

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

// getZone returns the zone of the peer's address or, if that has none, of the listening address.
func (p *Peer) getZone() string {
	_, zone, _ := strings.Cut(p.host, "%")
	return cmp.Or(zone, p.speaker.listenAddress.Zone())
}

// checkEndpoint returns an error unless the peer may connect to local through the interface with
// interfaceIndex. Several links can have the same link-local address.
func (p *Peer) checkEndpoint(local netip.Addr, interfaceIndex uint32) error {
	if expected := p.config.LocalAddress; expected.IsValid() && local != canonicalizeAddress(expected) {
		return fmt.Errorf("the peer connected to %v, expected the local address %v", local, expected)
	}
	if interfaceIndex == 0 {
		return nil
	}
	expected, err := resolveZone(p.getZone())
	if expected != 0 && expected != interfaceIndex {
		return fmt.Errorf("the peer connected through interface %d, expected %q", interfaceIndex, p.getZone())
	}
	return err
}

// resolveHost updates the addresses from which the peer may connect.
func (p *Peer) resolveHost() error {
	addresses, err := net.DefaultResolver.LookupNetIP(p.ctx, "ip", p.host)
	if err != nil {
		return err
	}
	for index, address := range addresses {
		addresses[index] = canonicalizeAddress(address)
	}
	return p.speaker.setPeerAddresses(p, addresses)
}

func (p *Peer) isPassive() bool {
	_, endedAt := p.getSessionTimes()
	hasNoListener := strings.HasSuffix(p.config.Address, ":0") || p.hasDialledOtherSpeaker.Load()
	return p.config.Passive && (!endedAt.IsZero() || time.Now().After(p.config.RestartDeadline) || hasNoListener)
}

// openConnection resolves the host and, unless the peer is passive, dials it.
func (p *Peer) openConnection(ctx context.Context) (*handshake, error) {
	err := p.resolveHost()
	if err != nil || p.isPassive() {
		return nil, err
	}
	interfaceIndex, err := resolveZone(p.getZone())
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: max(p.config.ConnectRetry, minHoldTime), KeepAlive: -1, Control: p.configureSocket}
	dialer.SetMultipathTCP(false)
	if local := cmp.Or(p.config.LocalAddress, p.speaker.listenAddress); !local.IsUnspecified() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(withInterface(local, interfaceIndex), 0))
	}
	destination := p.config.Address
	if endpoint, err := netip.ParseAddrPort(destination); err == nil {
		destination = netip.AddrPortFrom(withInterface(endpoint.Addr(), interfaceIndex), endpoint.Port()).String()
	}
	connection, err := host.Dial(ctx, &dialer, destination)
	if err != nil {
		return nil, err
	}
	return newHandshake(connection, false), nil
}

func (p *Peer) configureSocket(_, address string, socket syscall.RawConn) error {
	deferPortSelection(socket)
	endpoint, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	remote := canonicalizeAddress(endpoint.Addr())
	if p.config.GTSMHops != 0 {
		err = setTTLOptions(socket, remote, getMinTTL(p.config.GTSMHops))
	}
	if err != nil || p.config.MD5Password == "" {
		return err
	}
	return setMD5Password(socket, remote, p.config.MD5Password)
}
