package policy

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// Import is the immutable policy for the routes that one session receives.
type Import struct {
	Neighbor
	settings ImportSettings
	session  Session
}

// Equal reports whether other gives the same result for every route.
func (i *Import) Equal(other *Import) bool {
	return i.settings.Filter.equal(other.settings.Filter) && i.settings.Chain.equal(other.settings.Chain) && i.isEqualExceptFilters(other)
}

// Describe returns the text of a reason that Decide has returned.
func (i *Import) Describe(reason Reason) string { return i.settings.Chain.describe(reason) }

// GetSenderFlags returns the flags that every route received on the session must have.
func (i *Import) GetSenderFlags() Flags {
	if i.Role == RoleInternal && i.session.Implementation == ImplementationPathseal {
		return flagFromPathseal
	}
	return 0
}

// SelectNextHop returns the next hop of a received route. linkLocal is the second address of an
// IPv6 next hop (RFC 2545), if there is one.
func (i *Import) SelectNextHop(family bgp.Family, address, linkLocal netip.Addr) NextHop {
	session := &i.session
	isDirect := i.Role != RoleInternal && !i.settings.IsMultihop
	// Any other peer may pass on a link-local address of another link.
	prefersLinkLocal := session.RemoteAddress.IsLinkLocalUnicast() && (isDirect || linkLocal == session.RemoteAddress)
	if linkLocal.IsLinkLocalUnicast() && session.Interface != 0 && (address.IsUnspecified() || address.Is4In6() || prefersLinkLocal) {
		address = linkLocal
	}
	nextHop := NextHop{Address: address.As16(), Family: family}
	nextHop.UsesDefaultRoute = session.UsesDefaultRoute && address == session.RemoteAddress
	// RFC 4271 section 6.3 confines the next hops of a directly connected eBGP peer to the shared link.
	// On an IPv6 session, that link may have no IPv4 subnet, so the peer may give its identifier.
	isConfined := isDirect && (address != session.RemoteID || session.RemoteAddress.Is4())
	// An IGP may carry IPv4 link-local addresses of other links.
	if isConfined || address.IsLinkLocalUnicast() && (address.Is6() || address == session.RemoteAddress) {
		nextHop.Interface = session.Interface
	}
	return nextHop
}

// Match runs the checks and conditions that do not depend on the prefix.
func (i *Import) Match(received *Attributes) Match {
	match := Match{Reason: i.checkPath(received)}
	if match.Reason == ReasonAccepted && i.Role != RoleImported {
		match.Reason = i.checkNextHops(&received.Header)
	}
	if match.Reason == ReasonAccepted {
		match.rules = i.settings.Chain.matchRules(received)
		match.isBlackhole = i.settings.AcceptBlackhole && communityBlackhole.isIn(received.Transitive)
	}
	return match
}

func (i *Import) checkPath(received *Attributes) Reason {
	switch {
	case received.ContainsASN(i.LocalASN):
		return ReasonASPathLoop
	case i.settings.RequireBGPsec && !received.IsSigned():
		return ReasonUnsigned
	case i.Role == RoleInternal && received.OriginatorID == convertID(i.RouterID):
		return ReasonReflectionLoop
	case i.Role == RoleInternal && i.hasClusterLoop(received):
		return ReasonClusterLoop
	case i.Role == RoleInternal, i.Role == RoleImported:
		return ReasonAccepted
	case len(received.Hops) > 0 && received.Hops[0].ASN != i.ASN:
		return ReasonFirstASN
	case len(received.Hops) > 0 && received.Hops[0].PCount == 0 && !i.IsRouteServer:
		return ReasonZeroPCount
	case received.PathLength == 0, received.NeighborASN != i.ASN && !i.IsRouteServer:
		return ReasonFirstASN
	case received.OnlyToCustomer == 0, i.SkipsRoleCheck, i.IsRouteServer:
		return ReasonAccepted
	case i.Role == RoleCustomer, i.IsRouteServerClient, i.Role == RolePeer && received.OnlyToCustomer != i.ASN:
		return ReasonRouteLeak
	}
	return ReasonAccepted
}

func (i *Import) hasClusterLoop(received *Attributes) bool {
	for list := received.ClusterList; len(list) >= 4; list = list[4:] {
		if binary.BigEndian.Uint32(list) == convertID(i.ClusterID) {
			return true
		}
	}
	return false
}

// checkNextHops also checks the address that a route server passes on, if that is not the one that it uses.
func (i *Import) checkNextHops(received *Header) Reason {
	reason := i.checkNextHop(received.NextHop)
	if reason == ReasonAccepted && i.IsRouteServerClient && received.OtherNextHop != [16]byte{} {
		return i.checkNextHop(NextHop{Address: received.getTransparentNextHop().As16()})
	}
	return reason
}

// checkNextHop applies the checks of RFC 4271 section 6.3 that need no routing table.
func (i *Import) checkNextHop(nextHop NextHop) Reason {
	address := netip.AddrFrom16(nextHop.Address).Unmap()
	session := &i.session
	switch {
	case address == session.RemoteAddress:
		return ReasonAccepted
	case address == session.LocalAddress, slices.Contains(session.OwnAddresses, address):
		return ReasonOwnNextHop
	case i.isForeignNextHop(address):
		return ReasonForeignNextHop
	case address.Is4() && nextHop.Address[12] == 0:
		return ReasonInvalidNextHop
	case address.IsGlobalUnicast(), address.IsLinkLocalUnicast(), address.IsLoopback() && session.RemoteAddress.IsLoopback():
		return ReasonAccepted
	}
	return ReasonInvalidNextHop
}

func isUnicastPrefix(prefix bgp.Prefix) bool {
	if prefix.Family == bgp.IPv4 {
		return (prefix.High>>60 != 0xe || prefix.Bits < 4) && prefix.High>>56 != 127 && prefix.High>>32 != 0xffffffff &&
			(prefix.High>>48 != 169<<8|254 || prefix.Bits < 16)
	}
	return prefix.High>>56 != 0xff && (prefix.High>>54 != 0xfe80>>6 || prefix.Bits < 10) && (prefix.High != 0 || prefix.Low != 1)
}

// Decide returns the result for one prefix of a route, whose origin validation gave originState.
func (i *Import) Decide(match Match, prefix bgp.Prefix, originState roa.State) Decision {
	switch {
	case match.Reason != ReasonAccepted:
		return Decision{Reason: match.Reason}
	case !isUnicastPrefix(prefix):
		return Decision{Reason: ReasonInvalidPrefix}
	case match.isBlackhole:
		// A blackhole route is longer than prefix filters and ROAs permit, so the filter's address
		// space authorises it (RFC 7999 section 3.3).
		if !i.settings.Filter.covers(prefix) {
			return Decision{Reason: ReasonPrefixFilter}
		}
	case !i.settings.Filter.permits(prefix):
		return Decision{Reason: ReasonPrefixFilter}
	case originState == roa.Invalid && !i.settings.AcceptInvalidOrigins:
		return Decision{Reason: ReasonOriginInvalid}
	}
	return i.settings.Chain.decideRoute(match, prefix, originState)
}

// Apply sets accepted to the attributes after policy. Its slices alias those of received, except
// that edited communities are in a new Transitive; it never writes to either's slices.
// isOversized means that an attribute has no space for a community that the policy adds, so that accepted must not be used.
func (i *Import) Apply(decision Decision, received, accepted *Attributes) (isOversized bool) {
	*accepted = *received
	if accepted.NextHop.Interface != 0 { // The session may have moved to another interface since the route arrived.
		accepted.NextHop.Interface = cmp.Or(i.session.Interface, accepted.NextHop.Interface)
	}
	if communityUnsignedOrigin.isIn(accepted.Transitive) {
		accepted.Flags &^= FlagSignedOrigin
		accepted.Transitive = communityUnsignedOrigin.removeFrom(accepted.Transitive)
	}
	if i.Role != RoleInternal || accepted.Flags&FlagLocalPref == 0 {
		accepted.LocalPref = localPrefByRole[i.Role]
	}
	if i.Role == RoleInternal {
		i.classifyInternal(accepted)
	} else {
		i.classifyExternal(accepted)
	}
	if !decision.isBlackhole && i.Role != RoleInternal {
		// An iBGP peer with accept_blackhole could not tell that this route is not authorised.
		accepted.Transitive = communityBlackhole.removeFrom(accepted.Transitive)
	}
	if decision.isBlackhole && i.IsRouteServerClient { // The other clients discard the traffic.
		decision.isBlackhole = false
		communityNoExport.addTo(&accepted.Transitive, &isOversized)
	}
	for rule := range i.settings.Chain.selectRules(decision.rules) {
		rule.apply(&accepted.Header, &accepted.Transitive, &isOversized)
		if address := rule.nextHop.address; address.IsValid() && address.Is4() == (accepted.NextHop.Family == bgp.IPv4) {
			accepted.NextHop = NextHop{Address: address.As16(), Family: accepted.NextHop.Family}
			accepted.OtherNextHop = [16]byte{}
		}
		decision.isBlackhole = decision.isBlackhole || rule.nextHop.keyword == nextHopDiscard
	}
	if i.Role == RoleCustomer { // It follows the rules, which may remove the communities of the local AS.
		i.CustomerCommunity.addTo(&accepted.Transitive, &isOversized)
	}
	if decision.isBlackhole {
		accepted.NextHop, accepted.OtherNextHop = NextHop{}, [16]byte{}
		accepted.Flags |= FlagBlackhole
		communityNoExport.addTo(&accepted.Transitive, &isOversized)
	}
	if i.session.IsDraining {
		communityGracefulShutdown.addTo(&accepted.Transitive, &isOversized)
	}
	if len(accepted.Transitive) > 0 {
		applyWellKnownCommunities(accepted)
	}
	return isOversized
}

func (i *Import) classifyExternal(route *Attributes) {
	route.OriginatorID = 0
	route.ClusterList = nil
	if len(route.Transitive) > 0 {
		route.Transitive = removeCommunities(route.Transitive, extendedCommunitySize, isOriginStateCommunity)
	}
	if i.SkipsRoleCheck {
		route.OnlyToCustomer = 0
	}
	if i.IsRouteServerClient {
		route.Flags |= FlagFromRouteServerClient
	}
	if i.Role == RoleCustomer {
		return
	}
	route.Flags |= FlagCustomersOnly
	route.Transitive = i.CustomerCommunity.removeFrom(route.Transitive)
	if i.Role != RoleImported && !i.SkipsRoleCheck && !i.IsRouteServerClient {
		route.OnlyToCustomer = cmp.Or(route.OnlyToCustomer, i.ASN)
	}
}

func (i *Import) classifyInternal(route *Attributes) {
	route.OriginatorID = cmp.Or(route.OriginatorID, convertID(i.session.RemoteID))
	if i.IsReflectorClient {
		route.Flags |= FlagFromClient
	} else {
		route.Flags |= FlagFromNonClient
	}
	isUnrestricted := route.Flags&flagFromPathseal != 0 || len(route.ASPath)+len(route.Hops) == 0 ||
		i.CustomerCommunity.isIn(route.Transitive)
	if !isUnrestricted || route.OnlyToCustomer != 0 {
		route.Flags |= FlagCustomersOnly
	}
	if route.OnlyToCustomer == i.LocalASN && route.Flags&flagFromPathseal != 0 {
		route.OnlyToCustomer = 0
	}
}

func applyWellKnownCommunities(route *Attributes) {
	for values := bgp.GetCommunityValues(route.Transitive, standardCommunitySize); len(values) >= 4; values = values[4:] {
		switch Community(values[:4]) {
		case communityNoExport, communityNoExportSubconfed:
			route.Flags |= FlagNoExport
		case communityNoAdvertise:
			route.Flags |= FlagNoAdvertise
		case communityGracefulShutdown:
			route.LocalPref = 0
		}
	}
}
