package api

// Paths of the trust anchor.
const (
	PathOrigins    = "/v1/origins"     // GET []RetainedOrigins
	PathOriginsEnd = "/v1/origins/end" // POST OriginsEnd returns the RetainedOrigins once the repository has withdrawn them
)

// Values of RetainedOrigins.Cause.
const (
	OriginsMemberRevoked = "member_revoked"
	OriginsExpiring      = "member_expiring" // its manifest or certificate has expired or is about to
	OriginsNotPublished  = "member_without_roas"
)

// RetainedOrigins describes the ROA payloads that the trust anchor publishes for one member.
type RetainedOrigins struct {
	ASN          uint32 `json:"asn"`
	Cause        string `json:"cause"`
	PayloadCount int    `json:"payload_count"`
}

// OriginsEnd asks the trust anchor to withdraw the payloads that it publishes for member ASN.
type OriginsEnd struct {
	ASN    uint32 `json:"asn"`
	Reason string `json:"reason,omitempty"`
}
