package api

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Limits of RouterDetails. A full StalledPeers may lack entries.
const (
	MaxStalledPeerCount       = 32
	MaxReportedPeerNameLength = 64
	MaxReportedPeerCount      = 2048
)

// RouterDetails is the part of a RouterReport that routers, caches and replicas of release 0.2 do not carry.
type RouterDetails struct {
	// NoFallback is why the unsigned fallback cannot keep the router's routes, or empty if it can.
	// It is CauseRejectsUnsigned or CausePeerWithoutFallback, and NoFallbackPeer names the first such peer.
	NoFallback     string `json:"no_fallback,omitempty"`
	NoFallbackPeer string `json:"no_fallback_peer,omitempty"`
	// MatchesPathState means that a policy rule tells signed from unsigned routes, so that any later rule, on any router, may too.
	MatchesPathState bool `json:"matches_path_state,omitempty"`
	// PeerIDs lists the ComputeReporterID of the peers with which the router has a BGPsec session, and 0 for those without one.
	PeerIDs []uint64 `json:"peer_ids,omitempty"`
	// HoldTime is the longest hold time of the router's BGPsec sessions.
	HoldTime time.Duration `json:"hold_time_ns,omitempty"`
	// SentCount rises while the router sends a backlog to a peer that was sent a probed key.
	SentCount uint64 `json:"sent_count,omitempty"`
	// SlowestPeer has the longest such backlog, of QueuedCount prefixes.
	SlowestPeer string `json:"slowest_peer,omitempty"`
	QueuedCount int    `json:"queued_count,omitempty"`
	// StalledPeers has one peer for each probed key whose routes the router takes unsigned, because the peer does not re-sign.
	StalledPeers []StalledPeer `json:"stalled_peers,omitempty"`
	// RoutesPerSecond is the best rate at which the router's routes were replaced in a large drain, or zero.
	RoutesPerSecond int `json:"routes_per_second,omitempty"`
}

// StalledPeer is a peer that has not replaced its routes under Key.
type StalledPeer struct {
	Key  model.KeyID `json:"key"`
	Peer string      `json:"peer"`
}

// ComputeReporterID returns the number by which a router names itself to its BGP peers, from its TLS identity.
func ComputeReporterID(asn uint32, name string) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, asn), name...))
	return binary.BigEndian.Uint64(digest[:])
}
