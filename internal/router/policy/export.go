package policy

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// Export is the immutable policy for the routes that one session advertises. The caller keeps a
// route from the peer that sent it.
type Export struct {
	Neighbor
	settings       ExportSettings
	session        Session
	nextHops       [bgp.FamilyCount]netip.Addr
	forbiddenFlags Flags
}

// Outgoing holds what an UPDATE carries besides its prefixes and path.
type Outgoing struct {
	bgp.Attributes
	NextHop netip.Addr
	// PCount is the number of copies of its ASN that the router adds to the path: 0 over iBGP, and between a route server's clients.
	PCount uint8
	// NeighborPrependCount is the number of further copies of the path's first ASN, if the route is sent unsigned.
	NeighborPrependCount uint8
	// IsOversized means that an attribute has no space for a community that the policy adds, so that the route must not be sent.
	IsOversized bool
}

// Equal reports whether other gives the same result for every route.
func (e *Export) Equal(other *Export) bool {
	return e.HasSamePrefixFilters(other) && e.settings.Chain.equal(other.settings.Chain) && e.isEqualExceptFilters(other)
}

func (e *Export) isEqualExceptFilters(other *Export) bool {
	left, right := *e, *other
	left.settings.Filter, left.settings.Chain = right.settings.Filter, right.settings.Chain
	return reflect.DeepEqual(left, right)
}

// HasSamePrefixFilters reports whether other tells the prefixes of a route apart in the same way.
func (e *Export) HasSamePrefixFilters(other *Export) bool {
	return e.OriginatesDefault() == other.OriginatesDefault() && e.settings.Filter.equal(other.settings.Filter) &&
		(!e.HasPrefixRules() && !other.HasPrefixRules() || e.settings.Chain.equal(other.settings.Chain))
}

// HasPrefixRules reports whether the accepted prefixes of one route can have different decisions.
func (e *Export) HasPrefixRules() bool {
	return slices.ContainsFunc(e.settings.Chain.rules, (*rule).dependsOnPrefix)
}

func (r *rule) dependsOnPrefix() bool { return r.hasOriginState || r.prefixList != nil }

// UsesOriginState reports whether Decide reads its originState.
func (e *Export) UsesOriginState() bool { return e.settings.Chain.usesOriginState }

// OriginatesDefault reports whether the peer gets the router's own default routes in place of the table's.
func (e *Export) OriginatesDefault() bool { return e.settings.OriginatesDefault }

// Describe returns the text of a reason that Decide has returned.
func (e *Export) Describe(reason Reason) string { return e.settings.Chain.describe(reason) }

// PermitsHeader applies the export class, the well-known communities and the rules of route
// reflection. No policy can export a route that it refuses.
func (e *Export) PermitsHeader(header *Header) bool {
	if e.isTransparent(header) { // NO_EXPORT is meant for the clients (RFC 7947 section 2.2.4).
		return header.Flags&FlagNoAdvertise == 0
	}
	return header.Flags&e.forbiddenFlags == 0
}

// Match runs the checks and conditions that do not depend on the prefix.
func (e *Export) Match(route *Attributes) Match {
	switch {
	case !e.PermitsHeader(&route.Header), e.isTransparent(&route.Header) && !e.permitsTransparent(route):
		return Match{Reason: ReasonExportClass}
	case e.Role != RoleInternal && route.ContainsASN(e.ASN):
		return Match{Reason: ReasonASPathLoop}
	case e.isReflected(route) && route.OriginatorID == convertID(e.session.RemoteID):
		return Match{Reason: ReasonReflectionLoop}
	}
	return Match{rules: e.settings.Chain.matchRules(route), isMistakenForOwn: e.isMistakenForOwn(route)}
}

// isMistakenForOwn reports whether an imported route with an empty path goes to an iBGP peer that does not know
// communityUnsignedOrigin. That peer could sign the route as its network's own. The routes of default_originate match too.
func (e *Export) isMistakenForOwn(route *Attributes) bool {
	return e.Role == RoleInternal && e.session.Implementation != ImplementationPathseal && len(route.ASPath)+len(route.Hops) == 0 &&
		route.Flags&FlagCustomersOnly != 0 && (!e.isReflected(route) || route.Flags&flagFromPathseal != 0)
}

func (e *Export) isReflected(route *Attributes) bool {
	return e.Role == RoleInternal && route.Flags&flagsInternal != 0
}

// Decide returns the result for one prefix of a route.
func (e *Export) Decide(match Match, prefix bgp.Prefix, originState roa.State) Decision {
	switch {
	case match.Reason != ReasonAccepted:
		return Decision{Reason: match.Reason}
	case prefix.Bits == 0 && e.settings.OriginatesDefault:
		return Decision{Reason: ReasonDefaultOriginated}
	case !e.settings.Filter.permits(prefix):
		return Decision{Reason: ReasonPrefixFilter}
	}
	return e.settings.Chain.decideRoute(match, prefix, originState)
}

// Apply sets out to the attributes with which route is advertised. out.Transitive aliases that of
// route unless communities are edited; the memory of out.ClusterList is reused.
func (e *Export) Apply(decision Decision, route *Attributes, family bgp.Family, out *Outgoing) {
	header, transitive := route.Header, route.Transitive
	prependCount, neighborPrependCount, isOversized := 0, uint8(0), false
	isTransparent := e.isTransparent(&header)
	if isTransparent {
		transitive, neighborPrependCount = e.applyControlCommunities(transitive)
	} else if e.Role != RoleInternal {
		header.Flags &^= FlagMED
	}
	if route.Flags&FlagLocal != 0 {
		prependCount = int(route.PathLength)
	}
	nextHop := e.nextHops[family]
	if isTransparent && route.Flags&FlagBlackhole == 0 {
		nextHop = route.getTransparentNextHop()
	} else if e.isReflected(route) {
		nextHop = e.getUnchangedNextHop(route, family)
	}
	for rule := range e.settings.Chain.selectRules(decision.rules) {
		rule.apply(&header, &transitive, &isOversized)
		prependCount += int(rule.prependCount)
		switch address := rule.nextHop.address; {
		case rule.nextHop.keyword == nextHopSelf:
			nextHop = e.nextHops[family]
		case rule.nextHop.keyword == nextHopUnchanged:
			nextHop = e.getUnchangedNextHop(route, family)
		case address.IsValid() && address.Is4() == (family == bgp.IPv4):
			nextHop = address
		}
	}
	if decision.addsNoExport {
		communityNoExport.addTo(&transitive, &isOversized)
	}
	if e.session.IsDraining {
		communityGracefulShutdown.addTo(&transitive, &isOversized)
		header.LocalPref = 0
	}
	*out = Outgoing{NextHop: nextHop, IsOversized: isOversized, Attributes: bgp.Attributes{
		Origin: header.Origin, HasMED: header.Flags&FlagMED != 0, MED: header.MED, Transitive: transitive,
		OnlyToCustomer: header.OnlyToCustomer, ClusterList: out.ClusterList[:0], KeepsNonTransitive: isTransparent,
		IsOnlyToCustomerPartial: header.OnlyToCustomer != 0 && header.Flags&FlagPartialOnlyToCustomer != 0,
	}}
	if family == bgp.IPv6 && nextHop == e.session.DefaultNextHops[family] && !nextHop.Is4In6() {
		out.LinkLocalNextHop = e.session.LinkLocalAddress
	} else if family == bgp.IPv6 && isTransparent && route.OtherNextHop != [16]byte{} {
		out.LinkLocalNextHop = e.getTransparentLinkLocal(&route.Header, nextHop)
	}
	if e.Role == RoleInternal {
		e.addInternalAttributes(route, header.LocalPref, out)
		return
	}
	out.PCount, out.NeighborPrependCount = e.getPCount(route, prependCount), neighborPrependCount
	if out.OnlyToCustomer == 0 && e.Role != RoleProvider && !e.IsRouteServer && !e.SkipsRoleCheck {
		out.OnlyToCustomer = e.LocalASN
	}
}

// getUnchangedNextHop returns the router's own address where the route's next hop means nothing to the peer.
func (e *Export) getUnchangedNextHop(route *Attributes, family bgp.Family) netip.Addr {
	address := route.NextHop.GetAddress()
	remote := e.session.RemoteAddress
	isRouted := address.IsGlobalUnicast() || address.Is4() && address.IsLinkLocalUnicast() && route.NextHop.Interface == 0
	if (isRouted || address.IsLoopback() && remote.IsLoopback()) && address.Unmap() != remote {
		return address
	}
	return e.nextHops[family]
}

func (e *Export) addInternalAttributes(route *Attributes, localPref uint32, out *Outgoing) {
	out.HasLocalPref = true
	out.LocalPref = localPref
	if e.isReflected(route) {
		out.OriginatorID = route.OriginatorID
		out.ClusterList = append(binary.BigEndian.AppendUint32(out.ClusterList, convertID(e.ClusterID)), route.ClusterList...)
	}
	// Without these marks, an iBGP peer takes a route with an empty path for one of the network's own prefixes.
	isPathseal := e.session.Implementation == ImplementationPathseal
	hasEmptyPath := len(route.ASPath)+len(route.Hops) == 0
	if isPathseal && hasEmptyPath && getPathState(route) == pathStateUnsigned {
		communityUnsignedOrigin.addTo(&out.Transitive, &out.IsOversized)
	}
	if (isPathseal || hasEmptyPath) && route.Flags&FlagCustomersOnly != 0 && out.OnlyToCustomer == 0 {
		out.OnlyToCustomer = e.LocalASN
	}
}
