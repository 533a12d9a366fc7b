package api

import (
	"time"

	"pathseal.example/pathseal/internal/node/identity"
)

// Paths for the renewal, listing and revocation of TLS certificates.
const (
	// PathTLSRenewal takes an identity.RenewalRequest from any client, and returns a RenewalAnswer.
	// An active CA answers at once, and a replica queues the request for that CA.
	PathTLSRenewal = "/v1/tls-renewal"
	// PathTLSRenewalQueue is served by each replica: a CA GETs its queued identity.RenewalRequests, and PUTs their RenewalAnswers.
	PathTLSRenewalQueue = "/v1/tls-renewal-queue"
	// PathTLSCertificates is served by an active CA: GET its network's TLSCertificates.
	PathTLSCertificates = "/v1/tls-certificates"
	// PathTLSRevocations is served by an active CA: POST a TLSRevocation.
	PathTLSRevocations = "/v1/tls-revocations"
)

// RenewalAnswer has neither ChainPEM nor Error while the request is queued.
type RenewalAnswer struct {
	ChainPEM []byte `json:"chain_pem,omitempty"`
	// Error is why the certificate was not renewed.
	Error string `json:"error,omitempty"`
	// RequestSignature names the request in a CA's answer to a replica.
	RequestSignature []byte `json:"request_signature,omitempty"`
}

// IsPending reports whether the request has not been answered yet.
func (a RenewalAnswer) IsPending() bool { return a.ChainPEM == nil && a.Error == "" }

// The values of TLSCertificate.State.
const (
	TLSValid    = "valid"
	TLSExpiring = "expiring"
	TLSExpired  = "expired"
	TLSRevoked  = "revoked"
)

// RoleAuthority is the role of the TLSCertificate of the network's own TLS authority.
const RoleAuthority identity.Role = "authority"

// TLSCertificate is the latest certificate for one key.
type TLSCertificate struct {
	identity.Identity
	// Key is the hexadecimal SHA-256 of the SubjectPublicKeyInfo.
	Key       string    `json:"key,omitempty"`
	State     string    `json:"state"`
	ExpiresAt time.Time `json:"expires_at"`
	// RenewalDueAt is zero if the certificate is not renewed.
	RenewalDueAt time.Time `json:"renewal_due_at,omitzero"`
}

// TLSRevocation revokes every certificate that has been issued so far for one identity of the CA's network.
type TLSRevocation struct {
	Role identity.Role `json:"role"`
	Name string        `json:"name"`
}

// TLSRevocationResult follows the repository's acknowledgement.
type TLSRevocationResult struct {
	// IsRecorded means that the CA knows of a certificate for the identity.
	IsRecorded bool `json:"is_recorded"`
}
