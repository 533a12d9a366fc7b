package api

import "net/netip"

// PathPrefixRemovals is served by the repository: the trust anchor GETs the NextSerial of each
// PrefixRemoval that no longer invalidates the ROA of any other prefix.
const PathPrefixRemovals = "/v1/prefix-removals"

// PrefixRemoval announces that the trust anchor will replace a member's certificate with one that lacks
// Prefixes. It applies while the certificate CurrentSerial is published. Serials are decimal.
type PrefixRemoval struct {
	CurrentSerial string         `json:"current_serial"`
	NextSerial    string         `json:"next_serial"`
	Prefixes      []netip.Prefix `json:"prefixes"`
}

// AnchorRecordVersion is the format version of an AnchorRecord.
const AnchorRecordVersion = 1

// AnchorRecord is the part of the trust anchor's MemberRecord that replicas read.
type AnchorRecord struct {
	Version int `json:"version"`
	// Removals is keyed by the member's ASN.
	Removals map[uint32]PrefixRemoval `json:"removals,omitempty"`
}
