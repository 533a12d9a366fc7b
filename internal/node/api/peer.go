package api

import "net/netip"

// Paths of the router's management API for one peer.
const (
	PathPeerCommand = "/v1/peers/command" // POST PeerCommand
	PathPeerRoutes  = "/v1/peers/routes"  // GET ?peer=NAME&kind=KIND[&within=PREFIX]: one PeerRoute per line, sorted by prefix
)

// Values of PeerCommand.Action.
const (
	PeerActionShutdown = "shutdown"
	PeerActionDrain    = "drain"
	PeerActionEnable   = "enable"
	PeerActionReset    = "reset"
)

// PeerCommand changes the administrative state of a peer.
type PeerCommand struct {
	Peer   string `json:"peer"`
	Action string `json:"action"`
	// Message is sent to the peer with a shutdown or reset (RFC 9003).
	Message string `json:"message,omitempty"`
}

// PathRouteSearch lists usable routes like PathPeerRoutes: GET ?as_path=&as_path_contains=&community=&path_state=&best=true&within=.
const PathRouteSearch = "/v1/routes/search"

// The kinds of PathPeerRoutes.
const (
	PeerRoutesReceived   = "received"
	PeerRoutesRejected   = "rejected"
	PeerRoutesAdvertised = "advertised"
)

// PeerRoute is a route with the attributes that it has on the session: before the import policy, or after the export policy.
type PeerRoute struct {
	Prefix netip.Prefix `json:"prefix"`
	// State is as in Route. Reason says why a received route takes no part in selection.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Peer is set only by PathRouteSearch.
	Peer           string     `json:"peer,omitempty"`
	Best           bool       `json:"best"`
	NextHop        netip.Addr `json:"next_hop"`
	ASPath         []uint32   `json:"as_path"`
	MED            *uint32    `json:"med,omitempty"`
	LocalPref      *uint32    `json:"local_pref,omitempty"`
	OnlyToCustomer uint32     `json:"only_to_customer,omitempty"`
	Communities    []string   `json:"communities,omitempty"`
}
