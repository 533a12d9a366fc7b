package bgp

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp/bfd"
)

const (
	defaultConnectRetry    = 30 * time.Second
	minDefaultSendHoldTime = 8 * time.Minute
)

// PeerConfig describes one neighbour.
type PeerConfig struct {
	// Name identifies the peer in the log. The default is Address.
	Name string
	// Address is host:port. A host name is resolved again at each retry.
	Address string
	ASN     uint32
	// LocalAddress, if set, is the source of outbound connections and the required destination of inbound ones.
	LocalAddress netip.Addr
	// RouterID, if set, must match the peer's OPEN. It distinguishes peers that
	// share an IP address and ASN.
	RouterID netip.Addr
	// Passive disables outbound connections.
	Passive bool
	// RestartDeadline is until when a Passive peer is dialled all the same, unless it has had a session or its port is 0.
	// A peer that retains the routes of a restarted speaker may wait for that speaker to connect.
	RestartDeadline time.Time
	// HoldTime is at least 3 s, or zero to disable keepalives.
	HoldTime time.Duration
	// RequiresKeepalives refuses a peer that offers a hold time of zero (RFC 4271 section 4.2).
	RequiresKeepalives bool
	// SendHoldTime defaults to the larger of 8 minutes and twice HoldTime.
	SendHoldTime time.Duration
	// ConnectRetry limits the backoff between attempts. The default is 30 s.
	ConnectRetry time.Duration
	// MD5Password enables TCP-MD5 (RFC 2385).
	MD5Password string
	// Role is the local speaker's role towards an external peer. A peer that announces a role that
	// does not match is refused, and so is one that announces none if RequireRole is set.
	Role        Role
	RequireRole bool
	// GTSMHops, unless zero, sends with TTL 255 and drops packets from more than this many hops
	// away (RFC 5082). A directly connected peer is 1 hop away.
	GTSMHops uint8
	// BFDInterval, unless zero, enables single-hop BFD (RFC 5881) with this packet interval. The
	// peer detects a failure after BFDMultiplier intervals; the default is 3.
	BFDInterval   time.Duration
	BFDMultiplier uint8
	// IsShutDown starts the peer as after Peer.Shutdown(ShutdownText).
	IsShutDown   bool
	ShutdownText string
}

// Check returns an error for settings that AddPeer would refuse, apart from the address.
func (c *PeerConfig) Check() error {
	switch {
	case c.ASN == 0:
		return errors.New("ASN must not be 0")
	case c.HoldTime != 0 && (c.HoldTime < minHoldTime || c.HoldTime > maxHoldTime):
		return fmt.Errorf("hold time %v must be 0 or between %v and %v", c.HoldTime, minHoldTime, maxHoldTime)
	case c.SendHoldTime < 0 || c.ConnectRetry < 0:
		return fmt.Errorf("send hold time %v and connect retry %v must not be negative", c.SendHoldTime, c.ConnectRetry)
	case len(c.MD5Password) > unix.TCP_MD5SIG_MAXKEYLEN:
		return fmt.Errorf("TCP-MD5 password is longer than %d bytes", unix.TCP_MD5SIG_MAXKEYLEN)
	}
	return cmp.Or(c.checkLocalAddress(), bfd.CheckInterval(cmp.Or(c.BFDInterval, bfd.MinInterval)), CheckShutdownText(c.ShutdownText))
}

// GetLiteralAddress returns the address by which a listener knows the peer, or the zero Addr if Address has a host name.
func (c *PeerConfig) GetLiteralAddress() netip.Addr {
	endpoint, _ := netip.ParseAddrPort(c.Address)
	return canonicalizeAddress(endpoint.Addr())
}

// CheckSharedAddress returns an error unless one listener can serve both c and other at address.
func (c *PeerConfig) CheckSharedAddress(other *PeerConfig, address netip.Addr) error {
	switch {
	case c.MD5Password != other.MD5Password:
		return fmt.Errorf("peers at %v have different TCP-MD5 passwords, but a listener has one per address", address)
	case c.GTSMHops != other.GTSMHops:
		return fmt.Errorf("peers at %v have different GTSM settings, but a listener has one per address", address)
	}
	return nil
}

func (c *PeerConfig) checkLocalAddress() error {
	local := c.LocalAddress.Unmap()
	endpoint, _ := netip.ParseAddrPort(c.Address) // It is zero for a host name.
	remote := endpoint.Addr().Unmap()
	switch {
	case !local.IsValid():
	case !local.IsGlobalUnicast() && !local.IsLinkLocalUnicast() && !local.IsLoopback():
		return fmt.Errorf("local_address %v is not a unicast address", local)
	case remote.IsValid() && remote.Is4() != local.Is4():
		return fmt.Errorf("local_address %v and peer address %v have different address families", local, remote)
	case local.Zone() != "" && local.Zone() != remote.Zone(), local.Is6() && local.IsLinkLocalUnicast() && remote.Zone() == "":
		return fmt.Errorf("local_address %v requires a link-local peer address with the zone of its interface", local)
	}
	return nil
}

func (c *PeerConfig) applyDefaults(localASN uint32) {
	if c.ASN == localASN {
		c.Role = RoleNone
	}
	c.HoldTime = time.Duration(roundUpToSeconds(c.HoldTime)) * time.Second
	c.SendHoldTime = cmp.Or(c.SendHoldTime, max(minDefaultSendHoldTime, 2*c.HoldTime))
	c.ConnectRetry = cmp.Or(c.ConnectRetry, defaultConnectRetry)
}
