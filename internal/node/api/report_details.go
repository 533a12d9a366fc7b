package api

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Limits of RouterDetails. A full StalledPeers may lack entries. MaxReportedPeerCount bounds the sum of the three lists of peers.
const (
	MaxStalledPeerCount       = 32
	MaxReportedPeerNameLength = 64
	MaxReportedPeerCount      = 2048
)

// RouterDetails is the part of a RouterReport that travels as JSON. A router or cache of release 0.3 omits the fields that it lacks.
type RouterDetails struct {
	// PeerIDs lists the ComputeReporterID of the peers with which the router has a BGPsec session, and 0 for those without one.
	PeerIDs []uint64 `json:"peer_ids,omitempty"`
	// RelayFlags has a byte for each of them, which is 1 if the router has only relay sessions with that peer.
	RelayFlags []byte `json:"relay_flags,omitempty"`
	// RetainedPeerIDs lists the peers whose routes the router retains from an ended BGPsec session.
	RetainedPeerIDs []uint64 `json:"retained_peer_ids,omitempty"`
	// FormerPeerIDs lists the peers whose BGPsec session has ended within the longer of model.Cycle.SessionLinger and SessionLinger.
	FormerPeerIDs []uint64 `json:"former_peer_ids,omitempty"`
	// TimedOutPeerIDs lists those of them whose session ended by the hold timer, BFD or the loss of the link.
	TimedOutPeerIDs []uint64 `json:"timed_out_peer_ids,omitempty"`
	// HasPendingSessions means that the router has just started to offer BGPsec, and that a configured peer may yet answer that.
	HasPendingSessions bool `json:"has_pending_sessions,omitempty"`
	// MayHaveForgottenSessions adds that it has found no record of the sessions of an earlier process.
	MayHaveForgottenSessions bool `json:"may_have_forgotten_sessions,omitempty"`
	// SessionLinger is the router's hold time plus its restart time, if that exceeds model.Cycle.SessionLinger.
	SessionLinger time.Duration `json:"session_linger_ns,omitempty"`
	// SigningSKI is the key with which the router signs, or zero. StartedAt is the start of its process.
	SigningSKI model.SKI `json:"signing_ski,omitzero"`
	StartedAt  time.Time `json:"started_at,omitzero"`
	// HasStandardView means that the router has only standard caches, so the position of its reports says nothing of its keys.
	HasStandardView bool `json:"has_standard_view,omitempty"`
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
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(make([]byte, 0, 64), asn), name...))
	return binary.BigEndian.Uint64(digest[:])
}
