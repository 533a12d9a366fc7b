package policy

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
)

// This file has the rules of a route server (RFC 7947) for the routes that it passes from one client to another.

// The functions of a control community, as in the second field of the large form SERVER:FUNCTION:CLIENT.
const (
	functionNone         = -1
	functionRefuse       = 0
	functionAnnounce     = 1
	functionPrependOnce  = 101
	functionPrependThree = 103
	// The standard form of a prepend is 65501:CLIENT to 65503:CLIENT.
	standardPrependOffset = 65400
	// allClients is the third field of a community that applies to every client.
	allClients = 0
)

// ClientAddresses holds the ASNs of a route server's clients by their addresses.
type ClientAddresses map[netip.Addr][]uint32

// isForeignNextHop reports whether address belongs to clients in other ASes only (RFC 7948 section 4.8).
func (i *Import) isForeignNextHop(address netip.Addr) bool {
	asns := i.settings.ClientAddresses[address]
	return len(asns) > 0 && !slices.Contains(asns, i.ASN)
}

// isTransparent reports whether a route with header passes from one client to another.
func (e *Export) isTransparent(header *Header) bool {
	return e.IsRouteServerClient && header.Flags&FlagFromRouteServerClient != 0
}

// parseControlCommunity returns the function and the client of a standard or large community.
func parseControlCommunity(value []byte, serverASN uint32) (function int, clientASN uint32) {
	order := binary.BigEndian
	if len(value) == largeCommunitySize {
		function, clientASN = int(order.Uint32(value[4:])), order.Uint32(value[8:])
		if order.Uint32(value) != serverASN || function > functionAnnounce && !isPrependFunction(function) {
			return functionNone, 0
		}
		return function, clientASN
	}
	first, clientASN := uint32(order.Uint16(value)), uint32(order.Uint16(value[2:]))
	switch {
	case first == 0 && clientASN == serverASN:
		return functionRefuse, allClients
	case first == 0:
		return functionRefuse, clientASN
	case first == serverASN:
		return functionAnnounce, clientASN
	case isPrependFunction(int(first) - standardPrependOffset):
		return int(first) - standardPrependOffset, clientASN
	}
	return functionNone, 0
}

func isPrependFunction(function int) bool {
	return function >= functionPrependOnce && function <= functionPrependThree
}

// clientControl is what the control communities of a route say about one client. Its low bits hold the prepend count.
type clientControl uint8

const (
	controlPrependMask clientControl = 3
	controlPresent     clientControl = 2 << iota
	controlRefusesAll
	controlRefusesClient
	controlAnnouncesToClient
)

func (e *Export) readControlCommunities(transitive []byte) (control clientControl) {
	if len(transitive) == 0 {
		return control
	}
	for _, size := range [...]int{standardCommunitySize, largeCommunitySize} {
		for values := bgp.GetCommunityValues(transitive, size); len(values) >= size; values = values[size:] {
			function, clientASN := parseControlCommunity(values[:size], e.LocalASN)
			if function == functionNone {
				continue
			}
			control |= controlPresent
			switch {
			case clientASN != e.ASN && (clientASN != allClients || function == functionAnnounce):
			case function == functionAnnounce:
				control |= controlAnnouncesToClient
			case function == functionRefuse && clientASN == allClients:
				control |= controlRefusesAll
			case function == functionRefuse:
				control |= controlRefusesClient
			default:
				control = max(control, control&^controlPrependMask|clientControl(function-functionPrependOnce+1))
			}
		}
	}
	return control
}

// permitsTransparent applies the control communities. A link-local next hop is of use only on its link.
func (e *Export) permitsTransparent(route *Attributes) bool {
	control := e.readControlCommunities(route.Transitive)
	return control&controlRefusesClient == 0 && control&(controlRefusesAll|controlAnnouncesToClient) != controlRefusesAll &&
		(route.NextHop.Interface == e.session.Interface || !route.getTransparentNextHop().IsLinkLocalUnicast())
}

// getTransparentNextHop returns the next hop that other clients get: the global one, even if the router uses the link-local one.
func (h *Header) getTransparentNextHop() netip.Addr {
	if address, _ := h.GetNextHops(); address.IsGlobalUnicast() && !address.Is4In6() {
		return address
	}
	return h.NextHop.GetAddress()
}

// getTransparentLinkLocal returns the link-local address that accompanies the global next hop of another client's route, if any.
// Two clients with link-local sessions on one link may share no global prefix.
func (e *Export) getTransparentLinkLocal(route *Header, nextHop netip.Addr) netip.Addr {
	if route.OtherNextHop == nextHop.As16() && route.NextHop.Interface == e.session.Interface && e.session.RemoteAddress.IsLinkLocalUnicast() {
		return route.NextHop.GetAddress()
	}
	return netip.Addr{}
}

// applyControlCommunities returns the transitive attributes without the control communities, and the prepends that those ask for.
// The standard form SERVER:CLIENT stays on a route that goes to all clients anyway, where it can only be information.
func (e *Export) applyControlCommunities(transitive []byte) (remaining []byte, prependCount uint8) {
	control := e.readControlCommunities(transitive)
	if control == 0 {
		return transitive, 0
	}
	isControl := func(value []byte) bool {
		function, _ := parseControlCommunity(value, e.LocalASN)
		return function != functionNone && (function != functionAnnounce || control&controlRefusesAll != 0 || len(value) == largeCommunitySize)
	}
	transitive = removeCommunities(transitive, standardCommunitySize, isControl)
	return removeCommunities(transitive, largeCommunitySize, isControl), uint8(control & controlPrependMask)
}
