package api

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Paths of the router's management API.
const (
	PathRouterStatus = "/v1/status"         // GET RouterStatus
	PathRouteSummary = "/v1/routes/summary" // GET RouteSummary
	PathRoutes       = "/v1/routes"         // GET ?prefix=P (exact) or ?address=A (longest match): RouteDetail
	PathOriginate    = "/v1/originate"      // POST []Origination; in effect until the router restarts
	PathPeers        = "/v1/peers"          // GET []Peer
	PathView         = "/v1/view"           // GET ViewStatus
	PathSigningKey   = "/v1/signing-key"    // GET SigningKeyStatus; POST KeyActivation returns SigningKeyStatus
	PathTable        = "/v1/table"          // GET a table dump as transition records
	PathTableMRT     = "/v1/table.mrt"      // GET the usable routes as MRT; POST a dump to import returns ReceivedCounts
	PathRecordAll    = "/v1/record-all"     // POST: record transitions of unsampled prefixes from now on
	PathReload       = "/v1/reload"         // POST: reload the configuration file
)

// RouterStatus is a constant-time summary of a router.
type RouterStatus struct {
	Name   string `json:"name"`
	ASN    uint32 `json:"asn"`
	BGPsec bool   `json:"bgpsec"`
	// SigningSKI is zero while the router does not sign.
	SigningSKI model.SKI `json:"signing_ski,omitzero"`
	PeerCount  int       `json:"peer_count"`
	// SynchronizedPeerCount counts established sessions that have received End-of-RIB
	// and await no upgrade to BGPsec.
	SynchronizedPeerCount int `json:"synchronized_peer_count"`
	// QueuedCount counts prefixes that are queued for output to all peers.
	QueuedCount int `json:"queued_count"`
	// LastChangeAt is when a route last changed, re-signs included. LastResignAt is when
	// a route whose signatures alone had changed was last verified.
	LastChangeAt time.Time `json:"last_change_at,omitzero"`
	LastResignAt time.Time `json:"last_resign_at,omitzero"`
	// LastSignatureLoss is the prefix that Counters.SignatureLosses has counted last.
	LastSignatureLoss netip.Prefix   `json:"last_signature_loss,omitzero"`
	Routes            RouteSummary   `json:"routes"`
	View              ViewStatus     `json:"view"`
	Counters          RouterCounters `json:"counters"`
}

// RouterCounters are totals since the process started.
type RouterCounters struct {
	UpdatesReceived uint64 `json:"updates_received"`
	// ResignsReceived counts UPDATEs that changed only signatures; ResignSegments counts their signatures.
	ResignsReceived uint64 `json:"resigns_received"`
	ResignSegments  uint64 `json:"resign_segments"`
	Verifications   uint64 `json:"verifications"`
	Signatures      uint64 `json:"signatures"`
	BestChanges     uint64 `json:"best_changes"`
	// SignatureLosses counts the changes of a selected route from a signed to an unsigned one.
	SignatureLosses uint64 `json:"signature_losses"`
}

// RouteSummary counts routes by state.
type RouteSummary struct {
	Best     BestCounts     `json:"best"`
	Received ReceivedCounts `json:"received"`
}

// BestCounts counts selected routes.
type BestCounts struct {
	Valid    int `json:"valid"`
	Stale    int `json:"stale"`
	Retired  int `json:"retired"`
	Unsigned int `json:"unsigned"`
	Local    int `json:"local"`
}

// Sum returns the number of reachable prefixes.
func (c BestCounts) Sum() int { return c.Valid + c.Stale + c.Retired + c.Unsigned + c.Local }

// ReceivedCounts counts routes in Adj-RIB-In.
type ReceivedCounts struct {
	Valid    int `json:"valid"`
	Stale    int `json:"stale"`
	Retired  int `json:"retired"`
	Unsigned int `json:"unsigned"`
	Pending  int `json:"pending"`
	// Invalid includes routes with an invalid origin; Filtered counts those that import policy rejects.
	Invalid  int `json:"invalid"`
	Filtered int `json:"filtered"`
}

// RouteDetail lists every route to one prefix, the best first. Routes is empty for an unknown prefix.
type RouteDetail struct {
	Prefix netip.Prefix `json:"prefix"`
	Routes []Route      `json:"routes"`
}

// Route is one received or originated route.
type Route struct {
	// Peer is the name of the peer that sent the route, or empty for a local route.
	Peer string `json:"peer"`
	Best bool   `json:"best"`
	// State is valid, stale, unsigned, pending, invalid, filtered or local.
	State string `json:"state"`
	// Reason says why the route takes no part in selection.
	Reason string `json:"reason,omitempty"`
	// CustomersOnly is the export class of a route that providers and peers do not get.
	CustomersOnly bool `json:"customers_only,omitempty"`
	Blackhole     bool `json:"blackhole,omitempty"`
	// OriginState is valid, invalid or not-found (RFC 6811).
	OriginState string `json:"origin_state"`
	// ASPAState is valid, invalid or unknown.
	ASPAState   string     `json:"aspa_state"`
	Retained    bool       `json:"retained,omitempty"`
	NextHop     netip.Addr `json:"next_hop,omitzero"`
	LocalPref   uint32     `json:"local_pref"`
	ASPath      []uint32   `json:"as_path"`
	Communities []string   `json:"communities,omitempty"`
	Hops        []RouteHop `json:"hops"`
	// SignatureFormat is empty for a route without signatures. PrefixSet is the set of a packed route, in order.
	SignatureFormat model.SignatureFormat `json:"signature_format,omitempty"`
	PrefixSet       []netip.Prefix        `json:"prefix_set,omitempty"`
}

// RouteHop explains one network on a path, the nearest first.
type RouteHop struct {
	ASN uint32 `json:"asn"`
	// Count is how many times the ASN stands in the path.
	Count int       `json:"count"`
	SKI   model.SKI `json:"ski,omitzero"`
	// Signature is the hop's DER-encoded signature, if the route is signed.
	Signature []byte `json:"signature,omitempty"`
	// Members is the 32-octet bitmap of the hop's attestation, if the route is packed.
	Members []byte `json:"members,omitempty"`
	// Proof leads from the attestation to the root that Signature signs, if the hop has used a batch signature.
	Proof []byte `json:"proof,omitempty"`
	// Result is verified, bad-signature, not-attested, unknown-key, withdrawn-key or unsigned.
	Result string `json:"result"`
}

// Origination announces or withdraws a prefix of the router's own network.
type Origination struct {
	Prefix   netip.Prefix `json:"prefix"`
	Withdraw bool         `json:"withdraw,omitempty"`
	// PrependCount is the number of extra copies of the router's ASN.
	PrependCount uint8 `json:"prepend_count,omitempty"`
}

// Peer is the state of one BGP neighbour.
type Peer struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	ASN     uint32 `json:"asn"`
	// Role is customer, peer, provider or internal.
	Role             string         `json:"role"`
	RouteServer      bool           `json:"route_server,omitempty"`
	State            string         `json:"state"`
	BGPsec           bool           `json:"bgpsec"`
	EstablishedAt    time.Time      `json:"established_at,omitzero"`
	EstablishedCount int            `json:"established_count"`
	LastError        string         `json:"last_error,omitempty"`
	Received         ReceivedCounts `json:"received"`
	AdvertisedCount  int            `json:"advertised_count"`
	QueuedCount      int            `json:"queued_count"`
	UpdatesReceived  uint64         `json:"updates_received"`
	PrefixesSent     uint64         `json:"prefixes_sent"`
	// Packed means that the peer takes packed routes. UnconvertibleCount counts those that a BGPsec peer without it has unsigned.
	Packed             bool `json:"packed"`
	UnconvertibleCount int  `json:"unconvertible_count,omitempty"`
	// RouteServerClient and SkipRoleCheck are the settings of those names.
	RouteServerClient bool `json:"route_server_client,omitempty"`
	SkipRoleCheck     bool `json:"skip_role_check,omitempty"`
	// MaxPrefixes is the setting max_prefixes, or zero for no limit.
	MaxPrefixes uint32 `json:"max_prefixes,omitempty"`
	// ShutDown and Draining are set by a PeerCommand.
	ShutDown bool `json:"shut_down,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// BFDState is down, init, up or unavailable, or empty without BFD.
	BFDState string `json:"bfd_state,omitempty"`
}
