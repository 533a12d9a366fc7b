package api

import "net/netip"

// PathROAs, on a member's CA: GET returns []ROA, and POST ROAChange returns the []ROA that it has added or removed.
const PathROAs = "/v1/roas"

// ROA is one payload of a member's state.
type ROA struct {
	Prefix    netip.Prefix `json:"prefix"`
	MaxLength int          `json:"max_length"`
	ASN       uint32       `json:"asn"`
	// Configured means that the CA's file lists the payload.
	Configured bool `json:"configured,omitempty"`
	// Uncovered means that the CA's certificate lacks the prefix, so that the payload is not published.
	Uncovered bool `json:"uncovered,omitempty"`
}

// ROASelector names payloads. For an addition, MaxLength defaults to the prefix's length and ASN to the member's.
// For a removal, each matches any value by default.
type ROASelector struct {
	Prefix    netip.Prefix `json:"prefix"`
	MaxLength int          `json:"max_length,omitempty"`
	ASN       *uint32      `json:"asn,omitempty"`
}

// ROAChange is applied as a whole or not at all.
type ROAChange struct {
	Add    []ROASelector `json:"add,omitempty"`
	Remove []ROASelector `json:"remove,omitempty"`
}

// MaxHostedROACount bounds the memory that one member's commands can take in a process that it shares.
const MaxHostedROACount = 65536

// GetMaxArrayLength lets one request to a hosted CA change all of its payloads.
func (ROAChange) GetMaxArrayLength() int { return MaxHostedROACount }
