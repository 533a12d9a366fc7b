package api

import (
	"encoding/binary"
	"iter"
	"time"
)

// Paths of the hosted CAs.
const (
	// PathMemberWatch, on a replica: POST MemberWatch returns MemberChanges.
	PathMemberWatch = "/v1/member-watch"
	// PathHostedMembers, on a hosting process: GET returns []HostedMember, and POST stores HostedFiles.
	// POST with "/ASN" appended returns HostedFiles, which has Version 0 for an unknown member.
	PathHostedMembers = "/v1/hosted-members"
)

// HostingOperatorName names the only operator that may read and store HostedFiles. The commands issue its credentials in memory,
// so they need the key of the TLS root.
const HostingOperatorName = "federation-command"

// HostedHolderPrefix starts the Lease.Holder of a hosted member's CA.
const HostedHolderPrefix = "hosted by "

// MemberVersions holds an ASN and a version, in big-endian order, for each of some members. The version is never 0.
// Its lower half is a hash of the head of the member's log, and its upper half one of the rest that its CA follows, except the ledger.
type MemberVersions []byte

const memberVersionBytes = 4 + 8

// AppendVersion returns v with one more member.
func (v MemberVersions) AppendVersion(asn uint32, version uint64) MemberVersions {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(v, asn), version)
}

// IterateVersions ignores an incomplete last element.
func (v MemberVersions) IterateVersions() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for rest := v; len(rest) >= memberVersionBytes; rest = rest[memberVersionBytes:] {
			if !yield(binary.BigEndian.Uint32(rest), binary.BigEndian.Uint64(rest[4:])) {
				return
			}
		}
	}
}

// MemberWatch is one long-poll in place of those of many members' CAs. It has the values of the last MemberChanges.
type MemberWatch struct {
	Versions       MemberVersions `json:"versions,omitempty"`
	LedgerPosition uint64         `json:"ledger_position"`
	TrustHash      string         `json:"trust_hash"`
	HostingLease   LeaseID        `json:"hosting_lease"`
	WaitSeconds    float64        `json:"wait_seconds,omitempty"`
}

// MemberChanges is the result of a quorum-confirmed read.
type MemberChanges struct {
	// Versions lists the watched members that have another version, or a later entry in the ledger.
	Versions       MemberVersions `json:"versions,omitempty"`
	LedgerPosition uint64         `json:"ledger_position"`
	TrustHash      string         `json:"trust_hash"`
	HostingLease   LeaseID        `json:"hosting_lease"`
	Time           time.Time      `json:"time"`
}

// Values of HostedMember.State, besides those of LeaseStatus.State.
const (
	HostedStopped  = "stopped"  // the process is the standby, or has not started this CA yet
	HostedRevoked  = "revoked"  // the federation has revoked the member
	HostedFailed   = "failed"   // the CA cannot start
	HostedReleased = "released" // the process has deleted the member's keys
)

// HostedMember is the state of one member at a hosting process.
type HostedMember struct {
	ASN uint32 `json:"asn"`
	// Version and ModifiedAt are those of the member's HostedFiles.
	Version    uint64    `json:"version"`
	ModifiedAt time.Time `json:"modified_at,omitzero"`
	State      string    `json:"state"`
	Ready      bool      `json:"ready"`
	// Alarms holds the codes of the CA's alarms.
	Alarms []string `json:"alarms,omitempty"`
	Error  string   `json:"error,omitempty"`
	// FileError says why no CA could start from this process's copy of the files. Another process then sends its own.
	FileError string `json:"file_error,omitempty"`
}

// HostedFiles is the authority directory of a hosted member. It replaces one with a lower Version.
type HostedFiles struct {
	ASN     uint32 `json:"asn"`
	Version uint64 `json:"version"`
	// ModifiedAt orders the changes that the member's CA has made within one Version.
	ModifiedAt time.Time `json:"modified_at,omitzero"`
	// Files is keyed by name, and has private keys. Without any, the member is released.
	Files map[string][]byte `json:"files,omitempty"`
}
