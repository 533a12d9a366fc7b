package policy

// Reason says why a route is not imported or not exported.
type Reason uint8

// The reasons. The values from reasonFirstRule to ReasonCount stand for the rules of a peer's policies.
const (
	ReasonAccepted Reason = iota
	ReasonOriginInvalid
	ReasonASPathLoop
	ReasonReflectionLoop
	ReasonFirstASN
	ReasonZeroPCount
	ReasonRouteLeak
	ReasonInvalidNextHop
	ReasonOwnNextHop
	ReasonInvalidPrefix
	ReasonUnsigned
	ReasonPrefixFilter
	ReasonExportClass
	ReasonDefaultOriginated
	ReasonClusterLoop
	ReasonForeignNextHop
	ReasonASPAInvalid

	reasonFirstRule Reason = 24
	// ReasonCount is above every Reason.
	ReasonCount = int(reasonFirstRule) + maxRuleCount
)

var reasonTexts = [reasonFirstRule]string{
	ReasonOriginInvalid:     "a ROA contradicts the origin AS or the prefix length",
	ReasonASPAInvalid:       "an ASPA contradicts the path: it is a route leak or has an invented adjacency",
	ReasonASPathLoop:        "AS path loop",
	ReasonReflectionLoop:    "ORIGINATOR_ID loop",
	ReasonClusterLoop:       "CLUSTER_LIST loop",
	ReasonFirstASN:          "the path does not start with the peer's ASN (a route server needs route_server = true)",
	ReasonZeroPCount:        "the peer's Secure_Path segment has pCount 0 (a route server needs route_server = true)",
	ReasonRouteLeak:         "route leak: the OTC attribute contradicts the peer's role",
	ReasonInvalidNextHop:    "the next hop is not a unicast host address",
	ReasonOwnNextHop:        "the next hop is an address of this router",
	ReasonForeignNextHop:    "the next hop is the address of a route server client in another AS",
	ReasonInvalidPrefix:     "the prefix is multicast, broadcast, loopback or link-local",
	ReasonUnsigned:          "the path is unsigned and require_bgpsec is set",
	ReasonPrefixFilter:      "the peer's prefix filter does not permit the prefix",
	ReasonExportClass:       "the route's export class, source or communities exclude the peer",
	ReasonDefaultOriginated: "default_originate replaces the route",
}

// IsLoop reports whether the route has passed through this router or its AS before, whatever the settings
// that a reload can change. Such a route is stored only for a BMP station.
func (r Reason) IsLoop() bool { return r == ReasonASPathLoop || r == ReasonReflectionLoop }

// IsAnyLoop is IsLoop, or a CLUSTER_LIST loop, which depends on a setting.
func (r Reason) IsAnyLoop() bool { return r.IsLoop() || r == ReasonClusterLoop }
