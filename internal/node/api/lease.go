package api

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"pathseal.example/pathseal/internal/node/identity"
)

// Paths of the lease. Only the CA process that holds a network's lease may write for that network.
const (
	// PathLease, on a replica: POST LeaseRequest returns LeaseResponse.
	// On a CA: GET LeaseStatus; POST takes the lease over and returns LeaseStatus.
	PathLease  = "/v1/lease"
	PathRecord = "/v1/record" // replica: PUT the caller's MemberRecord
)

// HeaderLease is the request header that holds, in JSON, the LeaseID under which a CA writes.
const HeaderLease = "Pathseal-Lease"

// LeaseID orders the leases of one network. The zero LeaseID precedes every granted one.
type LeaseID struct {
	// Epoch is the repository's epoch at the grant.
	Epoch   uint64 `json:"epoch"`
	Counter uint64 `json:"counter"`
}

// Compare returns -1, 0 or 1 as id is older than, equal to or newer than other.
func (id LeaseID) Compare(other LeaseID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Counter, other.Counter))
}

// Lease is the repository's statement that it has granted a LeaseID of network ASN to Holder.
// A replica signs it with its TLS identity; Chain is that identity's certificate chain.
type Lease struct {
	ASN uint32 `json:"asn"`
	LeaseID
	// Holder describes the CA process for operators: its name, host and API address.
	Holder    string   `json:"holder"`
	Signature []byte   `json:"signature,omitempty"`
	Chain     [][]byte `json:"chain,omitempty"`
}

func (l *Lease) encodeSignedBytes() []byte {
	message := binary.BigEndian.AppendUint32([]byte("pathseal lease v1"), l.ASN)
	message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, l.Epoch), l.Counter)
	return append(message, l.Holder...)
}

// Sign sets Signature and Chain from the credentials of a replica.
func (l *Lease) Sign(credentials *identity.Credentials) (err error) {
	l.Signature, l.Chain, err = credentials.Sign(l.encodeSignedBytes())
	return err
}

// Verify checks that a replica signed l for the network of credentials.
func (l *Lease) Verify(credentials *identity.Credentials) error {
	if asn := credentials.Identity().ASN; l.ASN != asn {
		return fmt.Errorf("lease is for AS%d, expected AS%d", l.ASN, asn)
	}
	signer, err := credentials.Verify(l.encodeSignedBytes(), l.Signature, l.Chain)
	if err != nil {
		return fmt.Errorf("lease: %w", err)
	}
	if !identity.AcceptRole(identity.FederationASN, identity.RoleRepo)(signer) {
		return fmt.Errorf("lease is signed by %s, expected a repository replica", signer)
	}
	return nil
}

// LeaseRequest acquires or renews the lease of the caller's network.
type LeaseRequest struct {
	// Token is a random number that identifies one attempt to acquire, and then to hold, the lease.
	Token  uint64 `json:"token"`
	Holder string `json:"holder"`
	// Proof is an RSA signature of EncodeProofInput by a CA key that the trust anchor certifies.
	Proof []byte `json:"proof"`
	// Previous is the last lease of the caller's data directory. Its successor is granted at once.
	Previous LeaseID `json:"previous,omitzero"`
	// ReplacedVersion, if it is the lease's current Version, takes the lease from its holder.
	ReplacedVersion uint64 `json:"replaced_version,omitempty"`
	// ReadsLogs is false for a CA of v0.3.0, which gets no lease once its network has a log.
	ReadsLogs bool `json:"reads_logs,omitempty"`
	// IsPeriodic means that nothing waits for the answer, so the replica may delay it to share a confirmed read.
	IsPeriodic bool `json:"periodic,omitempty"`
	// HostingLease, if it is the current lease of the hosting processes, takes a member's lease from another of them.
	HostingLease LeaseID `json:"hosting_lease,omitzero"`
}

// EncodeProofInput returns the message that Proof signs.
func (r *LeaseRequest) EncodeProofInput() []byte {
	return append(binary.BigEndian.AppendUint64([]byte("pathseal lease request v1"), r.Token), r.Holder...)
}

// LeaseResponse is a quorum-confirmed state of a network's lease.
type LeaseResponse struct {
	// Granted means that the request's Token holds Lease. Otherwise Lease has no signature.
	Granted bool  `json:"granted"`
	Lease   Lease `json:"lease"`
	// Predecessor is the lease that Lease replaced, or zero for the network's first.
	Predecessor LeaseID `json:"predecessor,omitzero"`
	// Version changes at each grant, and at the first renewal after a request that was not granted.
	// A lease has expired once its Version has been the same for the lease duration.
	Version uint64 `json:"version"`
	// CertificatesHash changes with PublicationPoint.Certificates.
	CertificatesHash string `json:"certificates_hash"`
	// TrustHash is the current Trust.Hash.
	TrustHash string `json:"trust_hash,omitempty"`
	// HasRenewalRequests means that the replica's PathTLSRenewalQueue has requests for the caller.
	HasRenewalRequests bool `json:"has_renewal_requests,omitempty"`
	// ReplicaCount is the number of the repository's replicas.
	ReplicaCount int `json:"replica_count,omitempty"`
	// SuccessorReplicas names those that have replaced another.
	SuccessorReplicas []string `json:"successor_replicas,omitempty"`
	// Epoch is the repository's. After a recovery it exceeds that of Lease until the next grant.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Values of LeaseStatus.State.
const (
	LeaseActive    = "active"    // the process held the lease at its last contact with the repository
	LeaseStandby   = "standby"   // another process held it
	LeaseAcquiring = "acquiring" // the repository has not answered since the process started
)

// LeaseStatus is what a CA process knows of its network's lease.
type LeaseStatus struct {
	// State is active, standby or acquiring.
	State string `json:"state"`
	LeaseID
	Holder string `json:"holder,omitempty"`
	// Error is why the last request to the repository failed. State may then be out of date.
	Error string `json:"error,omitempty"`
	// LedgerPosition is the latest position of the ledger that the process has read, or 0.
	LedgerPosition uint64 `json:"ledger_position"`
	// Repository lists the API address of each replica.
	Repository []string `json:"repository,omitempty"`
}

// MemberRecord is state that a CA keeps in the repository, and that only this CA can read.
type MemberRecord struct {
	// Sequence increases with each write under one lease, so that a delayed write has no effect.
	Sequence uint64 `json:"sequence"`
	Content  []byte `json:"content"`
}
