package policy

import (
	"cmp"
	"encoding/binary"
	"net/netip"
)

// Role is what a peer is to the router.
type Role uint8

// The roles. RoleImported is that of the routes of an MRT file.
const (
	RoleCustomer Role = iota + 1
	RolePeer
	RoleProvider
	RoleInternal
	RoleImported
)

const (
	localPrefImported = 50
	localPrefProvider = 100
	localPrefPeer     = 200
	localPrefCustomer = 300
	localPrefLocal    = 400
)

var localPrefByRole = [...]uint32{
	RoleCustomer: localPrefCustomer, RolePeer: localPrefPeer, RoleProvider: localPrefProvider,
	RoleInternal: localPrefProvider, RoleImported: localPrefImported,
}

// Implementation says how an iBGP peer conveys the export class of a route.
type Implementation uint8

const (
	// ImplementationOther marks its customers' routes with Neighbor.CustomerCommunity, if at all.
	ImplementationOther Implementation = iota
	// ImplementationPathseal sets OTC on exactly the routes that are for customers only. Where
	// RFC 9234 gives such a route no OTC, the value is the local ASN, and other peers do not get it.
	ImplementationPathseal
)

// Neighbor holds the settings that both directions use.
type Neighbor struct {
	LocalASN, ASN       uint32
	RouterID, ClusterID netip.Addr
	Role                Role
	IsRouteServer       bool
	IsReflectorClient   bool
	// IsRouteServerClient means that the router is the peer's route server. Role then applies only towards the router's other peers.
	IsRouteServerClient bool
	// SkipsRoleCheck turns off RFC 9234 on an eBGP session. The export class still applies.
	SkipsRoleCheck bool
	// CustomerCommunity marks the routes of customers within the AS. It may be empty.
	CustomerCommunity Community
}

// ImportSettings holds the settings for received routes.
type ImportSettings struct {
	Filter               Filter
	Chain                Chain
	RequireBGPsec        bool
	AcceptInvalidOrigins bool
	AcceptInvalidASPA    bool
	AcceptBlackhole      bool
	// IsMultihop permits next hops that are not on the link shared with an eBGP peer.
	IsMultihop bool
	// ClientAddresses is set for a route server's client.
	ClientAddresses ClientAddresses
}

// ExportSettings holds the settings for advertised routes.
type ExportSettings struct {
	Filter       Filter
	Chain        Chain
	PrependCount uint8
	// NextHops override the session's defaults, for each family.
	NextHops          [2]netip.Addr
	OriginatesDefault bool
}

// Peer is the immutable policy of a configured peer.
type Peer struct {
	Neighbor
	Import ImportSettings
	Export ExportSettings
}

// Session holds what is known of a peer only once a session is established.
type Session struct {
	RemoteID                    netip.Addr
	LocalAddress, RemoteAddress netip.Addr
	Implementation              Implementation
	// Interface is the index of the interface on whose link the peer is, or zero for a multihop session.
	Interface uint32
	// UsesDefaultRoute is true if only a default route leads to the peer.
	UsesDefaultRoute bool
	// OwnAddresses are the router's addresses besides LocalAddress, unless the peer runs on the same host.
	OwnAddresses []netip.Addr
	// InitialNextHops holds the first value of each of DefaultNextHops that was assigned to an interface.
	InitialNextHops [2]netip.Addr
	// DefaultNextHops holds the router's address for each family, and LinkLocalAddress that on Interface.
	DefaultNextHops  [2]netip.Addr
	LinkLocalAddress netip.Addr
	// IsDraining adds GRACEFUL_SHUTDOWN to the routes in both directions (RFC 8326).
	IsDraining bool
}

// Bind returns the policy for the two directions of a session.
func (p *Peer) Bind(session Session) (*Import, *Export) {
	export := &Export{Neighbor: p.Neighbor, settings: p.Export, session: session, forbiddenFlags: FlagNoAdvertise}
	export.session.OwnAddresses = nil // They affect no export, so a change needs no comparison of the table.
	for family := range export.nextHops {
		export.nextHops[family] = cmp.Or(p.Export.NextHops[family], session.DefaultNextHops[family])
	}
	switch {
	case p.Role == RoleCustomer:
		export.forbiddenFlags |= FlagNoExport
	case p.Role != RoleInternal:
		export.forbiddenFlags |= FlagNoExport | FlagCustomersOnly
	case !p.IsReflectorClient:
		export.forbiddenFlags |= FlagFromNonClient
	}
	return &Import{Neighbor: p.Neighbor, settings: p.Import, session: session}, export
}

// convertID returns a BGP identifier as a number, or zero for the zero Addr.
func convertID(id netip.Addr) uint32 {
	octets := id.As16()
	return binary.BigEndian.Uint32(octets[12:])
}
