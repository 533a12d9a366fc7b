package api

// PathASPAs, on a member's CA: GET returns []ASPA, and POST ASPAChange returns an ASPAResult.
const PathASPAs = "/v1/aspas"

// ASPA lists the providers of one of a member's AS numbers.
type ASPA struct {
	Customer uint32 `json:"customer"`
	// Providers is in ascending order. AS 0 alone means that there are none, and an empty list that there is no ASPA.
	Providers []uint32 `json:"providers"`
	Published bool     `json:"published"`
}

// The values of ASPAChange.Operation.
const (
	ASPASet      = "set"
	ASPAAdd      = "add"
	ASPARemove   = "remove"
	ASPAWithdraw = "withdraw"
)

// ASPAChange changes the providers of Customer, which defaults to the member's ASN.
type ASPAChange struct {
	Operation string   `json:"operation"`
	Customer  uint32   `json:"customer,omitempty"`
	Providers []uint32 `json:"providers,omitempty"`
	// Sessions adds those of routers that are not enrolled at the CA.
	Sessions []ProviderSession `json:"sessions,omitempty"`
	DryRun   bool              `json:"dry_run,omitempty"`
	// Force makes the change in spite of its risks.
	Force bool `json:"force,omitempty"`
}

// ASPAResult has the ASPA that results from an ASPAChange, whether or not that is Applied.
type ASPAResult struct {
	ASPA
	Applied bool `json:"applied"`
	// Risks names each session whose routes other networks would reject, and each router that has not answered.
	Risks []string `json:"risks"`
	// UncheckedRouters lists the external routers, whose sessions the CA cannot read.
	UncheckedRouters []string `json:"unchecked_routers,omitempty"`
}

// ProviderSession is a session of a router in the AS Customer with a provider.
type ProviderSession struct {
	Router          string `json:"router"`
	Customer        uint32 `json:"customer"`
	Provider        uint32 `json:"provider"`
	Peer            string `json:"peer"`
	AdvertisedCount int    `json:"advertised_count"`
	// AmbiguousSetting names the peer's setting because of which it may not need to be listed.
	AmbiguousSetting string `json:"ambiguous_setting,omitempty"`
}

// ListProviderSessions returns the sessions among peers that can give transit. A peer that an operator has shut down gets no routes.
func ListProviderSessions(router string, customer uint32, peers []Peer) (sessions []ProviderSession) {
	for _, peer := range peers {
		session := ProviderSession{Router: router, Customer: customer, Provider: peer.ASN, Peer: peer.Name, AdvertisedCount: peer.AdvertisedCount}
		switch isProvider := peer.Role == "provider"; {
		case peer.ShutDown, peer.ASN == customer, !isProvider && (!peer.SkipRoleCheck || peer.RouteServer || peer.RouteServerClient):
			continue
		case peer.RouteServer: // It is on no path if it only serves routes.
			session.AmbiguousSetting = "route_server"
		case !isProvider: // The other side may take the router for its customer, as in mutual transit.
			session.AmbiguousSetting = "skip_role_check"
		}
		sessions = append(sessions, session)
	}
	return sessions
}
