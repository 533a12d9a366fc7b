package api

import (
	"time"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// Paths of a member's CA through which hosts join it.
const (
	PathJoinTokens         = "/v1/join-tokens"          // POST JoinTokenRequest returns JoinToken; GET returns []JoinToken
	PathJoinTokenRevoke    = "/v1/join-tokens/revoke"   // POST JoinTokenRevocation returns JoinToken
	PathJoin               = "/v1/join"                 // POST JoinRequest, without a client certificate, returns JoinResponse
	PathRouterEnrol        = "/v1/routers/enrol"        // POST RouterEnrolment
	PathRouterDecommission = "/v1/routers/decommission" // POST RouterEnrolment, of which only Name is read
)

// JoinTokenRequest asks for a token with which one host obtains the credentials of Role and Name.
type JoinTokenRequest struct {
	Role identity.Role `json:"role"`
	Name string        `json:"name"`
	// Addresses lists where that host reaches the member's CAs.
	Addresses []string        `json:"addresses"`
	Lifetime  config.Duration `json:"lifetime"`
	// RouterASN is the AS number for which a router signs, if that is an additional one.
	RouterASN uint32 `json:"router_asn,omitempty"`
	// Replace admits the name of an enrolled router.
	Replace bool `json:"replace,omitempty"`
}

// The values of JoinToken.State.
const (
	TokenUnused  = "unused"
	TokenUsed    = "used"
	TokenExpired = "expired"
	TokenRevoked = "revoked"
)

// JoinToken describes a token.
type JoinToken struct {
	// Token is the secret text. Only the answer to a JoinTokenRequest has it.
	Token     string            `json:"token,omitempty"`
	ID        string            `json:"id"`
	Holder    identity.Identity `json:"holder"`
	State     string            `json:"state"`
	CreatedBy string            `json:"created_by"`
	ExpiresAt time.Time         `json:"expires_at"`
	// UsedFrom is the IP address of the host that joined.
	UsedFrom string    `json:"used_from,omitempty"`
	UsedAt   time.Time `json:"used_at,omitzero"`
}

// JoinTokenRevocation ends an unused token.
type JoinTokenRevocation struct {
	ID string `json:"id"`
}

// JoinRequest uses a token. A repetition with the same key gets the same certificate.
type JoinRequest struct {
	Secret []byte `json:"secret"`
	// ExpiresAt is the token's. It explains the refusal of one that the CA has dropped.
	ExpiresAt time.Time `json:"expires_at"`
	// CertificateRequest is PKCS #10 in DER. Only its key is used.
	CertificateRequest []byte `json:"certificate_request"`
	// IsConfigKept means that the host keeps its configuration file, and takes only the credentials.
	IsConfigKept bool `json:"config_kept,omitempty"`
}

// JoinResponse has a host's credentials, and the settings that it shares with its CA.
type JoinResponse struct {
	CertificatePEM []byte          `json:"certificate_pem"`
	RootPEM        []byte          `json:"root_pem"`
	Cycle          config.Duration `json:"cycle"`
	// RouterASN and Caches are for a router.
	RouterASN uint32      `json:"router_asn,omitempty"`
	Caches    []JoinCache `json:"caches,omitempty"`
	// TAL and Repository are for a cache.
	TAL        []byte   `json:"tal,omitempty"`
	Repository []string `json:"repository,omitempty"`
}

// JoinCache is a [[cache]] table that a CA gives to the routers that join it.
type JoinCache struct {
	// Address is the cache's `listen`, as routers reach it.
	Address string `json:"address" toml:"address"`
	// Identity is the cache's TLS identity.
	Identity string `json:"identity,omitempty" toml:"identity,omitempty"`
}

// RouterEnrolment enrols a router without a change of the CA's file. Its fields are those of a [[router]] table.
type RouterEnrolment struct {
	Name        string `json:"name"`
	Address     string `json:"address,omitempty"`
	DialsCA     bool   `json:"dials_ca,omitempty"`
	ASN         uint32 `json:"asn,omitempty"`
	StandardRTR bool   `json:"standard_rtr,omitempty"`
	External    bool   `json:"external,omitempty"`
	// Position is as in RolloverRequest.
	Position *uint64 `json:"position,omitempty"`
}
