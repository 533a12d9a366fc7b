package router

import (
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/policy"
)

var errBGPsecRequired = &bgp.Notification{
	Code: bgp.CodeCease, Subcode: bgp.CeaseConnectionRejected,
	Reason: "require_bgpsec is set, but the session did not negotiate BGPsec",
}

// checkBGPsecRequirement refuses a session that can receive no signed route (RFC 8205 section 7.1).
func (p *PeerConfig) checkBGPsecRequirement(session *bgp.Session) error {
	if p.RequireBGPsec && !slices.Contains(session.Encoding.BGPsec[:], true) {
		return errBGPsecRequired
	}
	return nil
}

// CheckCapabilities implements bgp.CapabilityChecker, so that a peer without BGPsec is refused at its OPEN.
func (p *peer) CheckCapabilities(remote *bgp.Capabilities) error {
	if p.fallback.requiresBGPsec.Load() && !slices.Contains(remote.BGPsecSend[:], true) {
		return errBGPsecRequired
	}
	return nil
}

// describeSession makes system calls, so it is called once per session and outside transactions.
// If the kernel does not answer, the session counts as multihop and its local address is the next hop.
func describeSession(session *bgp.Session, routerID netip.Addr, monitor *fib.Monitor) policy.Session {
	described := policy.Session{
		RemoteID: session.RemoteID, LocalAddress: session.LocalAddress, RemoteAddress: session.RemoteAddress,
	}
	if session.Remote.Features.Has(bgp.FeatureExportClass) {
		described.Implementation = policy.ImplementationPathseal
	}
	described.Interface = session.InterfaceIndex
	if described.Interface == 0 {
		described.Interface, described.UsesDefaultRoute = findPathToPeer(session.RemoteAddress, monitor)
	}
	addresses, _ := listHostAddresses()
	if addresses.isPeerLocal(&described) {
		described.Interface = 0
	}
	addresses.updateSession(&described, routerID)
	return described
}

// findPathToPeer returns the interface on whose link the peer is, or zero if a router is between.
func findPathToPeer(address netip.Addr, monitor *fib.Monitor) (interfaceIndex uint32, usesDefaultRoute bool) {
	routes, err := netlink.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	if err != nil || len(routes) == 0 {
		return 0, false
	}
	route := &routes[0]
	if route.Protocol == fib.Protocol && monitor != nil { // The route may be from the peer's previous session.
		return monitor.FindPathToPeer(address)
	}
	if length, _ := route.Dst.Mask.Size(); length == 0 || route.Gw != nil || route.Via != nil {
		return 0, length == 0
	}
	return uint32(route.LinkIndex), false
}
