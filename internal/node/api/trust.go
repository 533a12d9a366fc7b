package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Paths for the federation's trust material and for the replacement of CA keys.
const (
	// PathTrust is served by the repository: GET Trust, which is public; a CA PUTs additions.
	PathTrust = "/v1/trust"
	// PathSuccessorAnchors, followed by SKI.cer, is the public certificate of a later trust anchor key.
	PathSuccessorAnchors = "/ta/"
	// PathCAKeys is served by the repository: GET the caller's CAKeys, or PUT its CARolloverRecord.
	PathCAKeys = "/v1/ca-keys"
	// PathMemberRollovers is served by the repository: the trust anchor GETs the members' unfinished CARolloverRecords.
	PathMemberRollovers = "/v1/member-rollovers"
	// PathMemberObjects, followed by an ASN, is served by the repository: the trust anchor GETs that member's objects by URI.
	PathMemberObjects = "/v1/member-objects/"
	// PathMemberEnrolments, followed by an ASN, is served by the repository: the federation's operators GET the enrolment,
	// a model.SKI, of each certificate that the trust anchor publishes for that member.
	PathMemberEnrolments = "/v1/member-enrolments/"
	// PathFederationClients is served by each replica: a federation operator GETs its identity.FederationClients.
	PathFederationClients = "/v1/federation-clients"
	// PathCARollover is served by a CA: GET its latest CARollover, or POST a CARolloverRequest.
	PathCARollover = "/v1/ca-rollover"
)

// HeaderTrustHash is the response header that holds the Trust.Hash that belongs to a repository read.
const HeaderTrustHash = "Pathseal-Trust-Hash"

// Succession is the wire form of rpki.Succession.
type Succession struct {
	Previous    []byte `json:"previous"`
	Endorsement []byte `json:"endorsement"`
	Next        []byte `json:"next"`
}

// Trust is what nodes need to follow the federation's roots. Each part carries its own signatures.
type Trust struct {
	// Hash changes whenever another field does.
	Hash string `json:"hash,omitempty"`
	// TrustAnchor is the federation's first trust anchor certificate, and Successions its replacements in order.
	TrustAnchor []byte       `json:"trust_anchor,omitempty"`
	Successions []Succession `json:"successions,omitempty"`
	// TLSUpdate is the argument of identity.Credentials.ApplyTrustUpdate.
	TLSUpdate []byte `json:"tls_update,omitempty"`
}

// The phases of a CARollover, in order.
const (
	CAPhasePrepare    = "prepare"    // the new key publishes an empty manifest
	CAPhaseCertify    = "certify"    // the trust anchor publishes a certificate for the new key
	CAPhaseStage      = "stage"      // the staging period of RFC 6489
	CAPhaseSwitch     = "switch"     // the new key reissues every certificate and ROA
	CAPhaseDistribute = "distribute" // trust anchor only: both locators work until an operator finishes
	CAPhaseRevoke     = "revoke"     // the old key is revoked and its manifest withdrawn
	CAPhaseDone       = "done"
)

// CARolloverRequest starts the replacement of a CA's own key, or changes the one in progress.
type CARolloverRequest struct {
	// StagingSeconds, if set, replaces the staging period.
	StagingSeconds *float64 `json:"staging_seconds,omitempty"`
	// Finish ends CAPhaseDistribute.
	Finish bool `json:"finish,omitempty"`
	// Justification is only for a member's CA.
	Justification
}

// CARollover is one replacement of a CA's own key. Phase is empty if the CA has had none.
type CARollover struct {
	ASN            uint32    `json:"asn"`
	Phase          string    `json:"phase"`
	OldSKI         model.SKI `json:"old_ski,omitzero"`
	NewSKI         model.SKI `json:"new_ski,omitzero"`
	Actor          string    `json:"actor,omitempty"`
	StartedAt      time.Time `json:"started_at,omitzero"`
	PhaseStartedAt time.Time `json:"phase_started_at,omitzero"`
	StagingSeconds float64   `json:"staging_seconds"`
	// Reason and SuspectedAt are the first reason and the earliest suspicion of the requests. The ledger gets them when OldSKI ends.
	Reason      string    `json:"reason,omitempty"`
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
	// WaitingFor says what ends the phase. Only a CA's response has it.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// IsInProgress reports whether the rollover has started and not finished.
func (r CARollover) IsInProgress() bool { return r.Phase != "" && r.Phase != CAPhaseDone }

// CARolloverRecord is a CARollover as the repository stores it. It holds no secret.
type CARolloverRecord struct {
	CARollover
	// Version increases with every write of a network's record.
	Version    uint64     `json:"version"`
	Succession Succession `json:"succession,omitzero"`
}

// CAKeys is a quorum-confirmed read of what the repository knows about one CA's own keys.
type CAKeys struct {
	Position model.Position   `json:"position"`
	Rollover CARolloverRecord `json:"rollover"`
	// Certificates holds the CA's unrevoked certificates in DER.
	Certificates [][]byte `json:"certificates"`
	// ManifestCount is the number of manifests in the CA's publication point.
	ManifestCount int    `json:"manifest_count"`
	TrustHash     string `json:"trust_hash"`
}
