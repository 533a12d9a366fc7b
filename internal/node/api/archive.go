package api

import (
	"cmp"
	"math/big"
	"time"

	"pathseal.example/pathseal/internal/authority"
)

// Paths for the federation's caches, which hold a copy of the repository and return what a recovery has lost.
const (
	PathArchiveIndex = "/v1/archive/index" // POST ArchiveCursor returns ArchiveIndex
	PathArchivePoint = "/v1/archive/point" // POST ArchivedPoint returns the network's PointVersion afterwards
	PathArchiveTrust = "/v1/archive/trust" // POST Trust
)

// ArchiveCursor identifies an ArchiveIndex. Its zero value precedes all.
type ArchiveCursor struct {
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
}

// ArchiveIndex is a quorum-confirmed list of the networks whose log or CA key rollover has changed since a cursor.
type ArchiveIndex struct {
	Cursor ArchiveCursor `json:"cursor"`
	// IsComplete means that the cursor was not one of this history. Networks then lists all, each with its Point.
	IsComplete bool           `json:"complete,omitempty"`
	TrustHash  string         `json:"trust_hash"`
	Networks   []NetworkIndex `json:"networks"`
}

// NetworkIndex describes what the repository holds for one CA.
type NetworkIndex struct {
	// Log has no Enrolment, and Head is zero, if the network has no log.
	Log   authority.ID   `json:"log"`
	Head  authority.Hash `json:"head,omitzero"`
	Point PointVersion   `json:"point,omitzero"`
	// CommitAttestations, in a complete index, has a new attestation of each operator's commit that no signed commit follows.
	CommitAttestations map[authority.Hash][]byte `json:"commit_attestations,omitempty"`
	Rollover           AttestedRollover          `json:"rollover,omitzero"`
}

// AttestedRollover is a record with the signature of the replica that has listed it, without which a cache cannot return it.
type AttestedRollover struct {
	CARolloverRecord
	Attestation []byte `json:"attestation,omitempty"`
}

// PointVersion orders the versions of a network's publication point by their latest manifest. Its zero value precedes all.
type PointVersion struct {
	ThisUpdate time.Time `json:"this_update"`
	Number     *big.Int  `json:"number"`
}

// Compare returns -1, 0 or 1 as v is earlier than, equal to or later than other. A new enrolment starts its numbers again.
func (v PointVersion) Compare(other PointVersion) int {
	return cmp.Or(v.ThisUpdate.Compare(other.ThisUpdate), cmp.Or(v.Number, new(big.Int)).Cmp(cmp.Or(other.Number, new(big.Int))))
}

// ArchivedPoint is a holder's copy of a network's objects, by URI, and of its CA key rollover. Either may be empty.
type ArchivedPoint struct {
	ASN      uint32            `json:"asn"`
	Objects  map[string][]byte `json:"objects,omitempty"`
	Rollover AttestedRollover  `json:"rollover,omitzero"`
}
