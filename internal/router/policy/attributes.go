// Package policy owns the decision of which routes a router accepts from a peer and advertises to
// it, and with which attributes. It uses no table, socket or clock.
//
// Both directions work in three steps, so that little is repeated for each prefix: Match reads a set
// of attributes, Decide combines the result with one prefix, and Apply builds the attributes for one
// Decision. No step reads a key identifier or a signature, so a re-sign needs none of them.
package policy

import (
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
)

// Flags are the boolean attributes of a route.
type Flags uint16

// The flags of received attributes.
const (
	// FlagMED and FlagLocalPref mean that the attribute is present.
	FlagMED Flags = 1 << iota
	FlagLocalPref
	// FlagSignedOrigin marks a route without hops that an iBGP peer with BGPsec originated.
	FlagSignedOrigin
	// FlagPartialOnlyToCustomer is the Partial bit of the received OTC attribute.
	FlagPartialOnlyToCustomer
	// flagFromPathseal records the sender's Implementation, which may be another by the time
	// that a route retained by graceful restart is imported again.
	flagFromPathseal
)

// The flags that an import or an origination adds.
const (
	// FlagNoExport and FlagNoAdvertise mirror the well-known communities.
	FlagNoExport Flags = 1 << (iota + 5)
	FlagNoAdvertise
	// FlagCustomersOnly is the export class of a route that must not reach a provider or a peer.
	FlagCustomersOnly
	// FlagLocal marks one of the router's own prefixes.
	FlagLocal
	// FlagFromClient and FlagFromNonClient mark the routes of the two kinds of iBGP peer (RFC 4456).
	FlagFromClient
	FlagFromNonClient
	// FlagBlackhole marks a route that discards its traffic. Its NextHop is zero.
	FlagBlackhole
	// FlagFromRouteServerClient marks a route that other clients get unchanged (RFC 7947).
	FlagFromRouteServerClient

	flagsInternal = FlagFromClient | FlagFromNonClient
)

// NextHop is a BGP next hop and the constraints on its resolution. The zero value needs no resolution.
type NextHop struct {
	// Address holds an IPv4 address in IPv4-mapped form.
	Address [16]byte
	// Interface, unless zero, is the index of the interface on whose link Address must be.
	Interface uint32
	// Family is that of the route.
	Family bgp.Family
	// UsesDefaultRoute permits resolution through a default route.
	UsesDefaultRoute bool
}

// GetAddress returns Address in the route's family.
func (n NextHop) GetAddress() netip.Addr {
	if n.Family == bgp.IPv4 {
		return netip.AddrFrom16(n.Address).Unmap()
	}
	return netip.AddrFrom16(n.Address)
}

// Header holds the fixed-size attributes of a route.
type Header struct {
	LocalPref   uint32
	MED         uint32
	NeighborASN uint32
	// OnlyToCustomer is the OTC attribute of RFC 9234, or zero.
	OnlyToCustomer uint32
	// OriginatorID is the attribute of RFC 4456, or zero. An import sets it on every iBGP route.
	OriginatorID uint32
	NextHop      NextHop
	// OtherNextHop is the address that NextHop is not, if the route has a global and a link-local one (RFC 2545). Otherwise it is zero.
	OtherNextHop [16]byte
	// PathLength is the AS path length. On a local route it is the prepend count.
	PathLength uint16
	Flags      Flags
	Origin     uint8
}

// SetOtherNextHop follows the selection of NextHop from the two addresses of an IPv6 next hop. linkLocal may be invalid.
func (h *Header) SetOtherNextHop(address, linkLocal netip.Addr) {
	switch {
	case h.NextHop.Family != bgp.IPv6 || !linkLocal.IsValid() || address == linkLocal:
	case h.NextHop.Address == linkLocal.As16():
		h.OtherNextHop = address.As16()
	default:
		h.OtherNextHop = linkLocal.As16()
	}
}

// GetNextHops returns the arguments of SetOtherNextHop. linkLocal is invalid if the next hop is a single address.
func (h *Header) GetNextHops() (address, linkLocal netip.Addr) {
	address, linkLocal = h.NextHop.GetAddress(), netip.AddrFrom16(h.OtherNextHop)
	switch {
	case h.OtherNextHop == [16]byte{}:
		return address, netip.Addr{}
	case linkLocal.Is4In6() || !linkLocal.IsLinkLocalUnicast():
		return linkLocal, address
	}
	return address, linkLocal
}

// Attributes is everything about a route but its prefix and signatures.
// A signed route has Hops and no ASPath.
type Attributes struct {
	Header
	Hops        []bgpsec.Hop
	ASPath      []byte
	Transitive  []byte
	ClusterList []byte
	// PathKeys, which only a route without Hops has, are the keys of the signatures that a router with a stale view has removed.
	PathKeys []model.KeyID
	// IsUnsigned is set for an export that counts as unsigned. A best external route over iBGP still has Hops.
	IsUnsigned bool
}

// NewLocalAttributes returns the attributes of one of the router's own prefixes.
func NewLocalAttributes(prependCount uint8) Attributes {
	return Attributes{Header: Header{LocalPref: localPrefLocal, PathLength: uint16(prependCount), Flags: FlagLocal}}
}

// NewDefaultAttributes returns the attributes of a route of default_originate, which is not one of the network's own prefixes.
func NewDefaultAttributes() Attributes {
	return Attributes{Header: Header{LocalPref: localPrefLocal, Flags: FlagCustomersOnly}}
}

// IsSigned reports whether the route is path-valid whenever it is usable.
func (a *Attributes) IsSigned() bool {
	return len(a.Hops) > 0 || a.Flags&FlagSignedOrigin != 0 && !communityUnsignedOrigin.isIn(a.Transitive)
}

// DerivePathFields sets NeighborASN and PathLength from the path. NeighborASN is ownASN for an
// empty path and 0 for one that starts with an AS_SET. A hop with pCount 0 does not count.
func (a *Attributes) DerivePathFields(ownASN uint32) {
	a.NeighborASN = ownASN
	a.PathLength = 0
	if len(a.ASPath) > 0 {
		a.NeighborASN, _ = bgp.GetFirstASN(a.ASPath)
		a.PathLength = uint16(bgp.ASPathLength(a.ASPath))
	}
	for index := len(a.Hops) - 1; index >= 0; index-- {
		if hop := &a.Hops[index]; hop.PCount > 0 {
			a.NeighborASN = hop.ASN
			a.PathLength += uint16(hop.PCount)
		}
	}
}

// GetOriginASN returns the last AS of the AS_PATH, reconstructed for a signed route, or 0 if
// that ends with an AS_SET. An empty path gives ownASN.
func (a *Attributes) GetOriginASN(ownASN uint32) uint32 {
	for index := len(a.Hops) - 1; index >= 0; index-- {
		if a.Hops[index].PCount > 0 {
			return a.Hops[index].ASN
		}
	}
	if len(a.ASPath) == 0 {
		return ownASN
	}
	asn, _ := bgp.GetOriginASN(a.ASPath)
	return asn
}

// ContainsASN reports whether asn is on the AS path, reconstructed for a signed route (RFC 8205 section 5).
func (a *Attributes) ContainsASN(asn uint32) bool {
	for index := range a.Hops {
		if a.Hops[index].ASN == asn && a.Hops[index].PCount > 0 {
			return true
		}
	}
	return bgp.ASPathContains(a.ASPath, asn)
}

// AppendASNs appends the AS path, reconstructed for a signed route, neighbour first.
func (a *Attributes) AppendASNs(dst []uint32) []uint32 {
	dst = slices.Grow(dst, int(a.PathLength))
	for index := range a.Hops {
		for range a.Hops[index].PCount {
			dst = append(dst, a.Hops[index].ASN)
		}
	}
	return bgp.AppendASNs(dst, a.ASPath)
}
