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
}

// ListProviderSessions returns the sessions among peers whose ASN an ASPA must list. A transparent route server is not on
// any path, and a peer that an operator has shut down gets no routes.
func ListProviderSessions(router string, customer uint32, peers []Peer) (sessions []ProviderSession) {
	for _, peer := range peers {
		if peer.Role == "provider" && !peer.RouteServer && !peer.ShutDown {
			sessions = append(sessions, ProviderSession{router, customer, peer.ASN, peer.Name, peer.AdvertisedCount})
		}
	}
	return sessions
}
