package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Paths of the CA's management API.
const (
	PathRollovers   = "/v1/rollovers"    // GET []RolloverStatus; POST RolloverRequest returns Rollover; GET /ID returns Rollover
	PathKeys        = "/v1/keys"         // GET []Key
	PathKeyRevoke   = "/v1/keys/revoke"  // POST KeyRevocation returns Key after the repository's commit; the trust anchor revokes any key
	PathHistory     = "/v1/history"      // GET []KeyEvent
	PathConfigApply = "/v1/config/apply" // POST returns ConfigChanges
	PathFreeze      = "/v1/freeze"       // GET Freeze; POST Freeze returns Freeze
	PathKeyHistory  = "/v1/keys/history" // GET KeyHistory; ?router=NAME selects a router, ?limit=N the latest N keys and rollovers
	PathKeyEnrol    = "/v1/keys/enrol"   // POST KeyEnrolment returns EnrolledKey once the repository has acknowledged
	PathKeyConfirm  = "/v1/keys/confirm" // POST SwitchConfirmation returns Key
	PathMembers     = "/v1/members"      // trust anchor: GET []Member, as acknowledged by the repository
)

// QueryUnconfirmed makes PathKeys and PathKeyHistory answer although the CA cannot confirm its lease, so the result may be outdated.
const QueryUnconfirmed = "unconfirmed"

// QueryIncludeSKI names a revoked key that PathKeys also lists if only the ledger still has it.
const QueryIncludeSKI = "include_ski"

// KeyRevocation revokes one router key at once. Its ASN may be 0.
type KeyRevocation struct {
	model.KeyID
	Justification
}

// Freeze says whether the schedule is kept from starting rollovers.
type Freeze struct {
	Frozen bool `json:"frozen"`
	// Position, in a request, is as in RolloverRequest.
	Position *uint64 `json:"position,omitempty"`
	Reason   string  `json:"reason,omitempty"`
}

// Member is a member CA's certificate.
type Member struct {
	ASN       uint32    `json:"asn"`
	SKI       model.SKI `json:"ski"`
	ExpiresAt time.Time `json:"expires_at"`
	Revoked   bool      `json:"revoked,omitempty"`
	// ASNs lists every ASN that the member holds.
	ASNs []uint32 `json:"asns"`
	// RevocationPending means that the repository has not acknowledged the revocation yet.
	RevocationPending bool `json:"revocation_pending,omitempty"`
}

// ConfigChanges describes what a CA has changed to make its member's state equal to its configuration.
type ConfigChanges struct {
	Changes []string `json:"changes"`
}
