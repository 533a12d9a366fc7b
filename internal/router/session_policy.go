package router

import (
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
)

var errBGPsecRequired = &bgp.Notification{
	Code: bgp.CodeCease, Subcode: bgp.CeaseConnectionRejected,
	Reason: "require_bgpsec is set, but the session did not negotiate BGPsec",
}

// relayOnlyFeatures are those with which a session that lacks the required BGPsec stays up, so that it can relay the missing view.
const relayOnlyFeatures = bgp.FeatureRelay | bgp.FeatureRelayOnly

// isRelayOnly reports whether session carries no routes, because one end requires BGPsec and one has no view yet.
func isRelayOnly(session *bgp.Session) bool {
	return (session.Local.Features | session.Remote.Features).Has(bgp.FeatureRequiresBGPsec) && session.Features.Has(relayOnlyFeatures) &&
		(session.Local.BGPsecSend == familySet{} || session.Remote.BGPsecSend == familySet{})
}

// checkBGPsecRequirement refuses a session that can receive no signed route (RFC 8205 section 7.1), unless it is for the relay only.
func (p *PeerConfig) checkBGPsecRequirement(session *bgp.Session) error {
	switch {
	case isRelayOnly(session) && session.Local.Features.Has(bgp.FeatureRequiresBGPsec) != p.RequireBGPsec:
		return ingress.ErrRenegotiation
	case p.RequireBGPsec && !slices.Contains(session.Encoding.BGPsec[:], true) && !isRelayOnly(session):
		return errBGPsecRequired
	}
	return nil
}

// CheckCapabilities implements bgp.CapabilityChecker, so that a peer without BGPsec is refused at its OPEN.
func (p *peer) CheckCapabilities(remote *bgp.Capabilities) error {
	mayRelay := p.offersRelay() && remote.Features.Has(relayOnlyFeatures)
	if p.fallback.requiresBGPsec.Load() && !slices.Contains(remote.BGPsecSend[:], true) && !mayRelay {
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
