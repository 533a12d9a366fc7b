package api

import "pathseal.example/pathseal/internal/model"

// ViewStatus describes the view that a router validates against.
type ViewStatus struct {
	// State is fresh, stale or expired. A router without a view reports expired.
	State      string        `json:"state"`
	Epoch      uint64        `json:"epoch"`
	Serial     uint64        `json:"serial"`
	AgeSeconds float64       `json:"age_seconds"`
	KeyCount   int           `json:"key_count"`
	ROACount   int           `json:"roa_count"`
	Caches     []CacheStatus `json:"caches,omitempty"`
	// Digest is equal for views with the same keys, retired keys and ROAs. Only PathView returns it.
	Digest string `json:"digest,omitempty"`
	// ROASources describes the [[roa_source]] sessions. ROACount does not include their payloads.
	ROASources []CacheStatus `json:"roa_sources,omitempty"`
	// Fallbacks lists what the router has asked its peers to send unsigned.
	Fallbacks []Fallback `json:"fallbacks,omitempty"`
}

// CacheStatus describes one of a router's RTR sessions.
type CacheStatus struct {
	Address   string `json:"address"`
	Connected bool   `json:"connected"`
	Selected  bool   `json:"selected"`
	LastError string `json:"last_error,omitempty"`
	// ROAOnly means that the cache cannot become the view. ROACount then counts its unexpired payloads.
	ROAOnly  bool `json:"roa_only,omitempty"`
	ROACount int  `json:"roa_count,omitempty"`
}

// Values of Fallback.Reason.
const (
	FallbackKeyUnavailable = "key_unavailable"  // the router cannot get a view that decides on the key
	FallbackDrainStalled   = "drain_stalled"    // the peer does not replace its routes under a retiring key
	FallbackKeyRetired     = "key_retired"      // the peer still supplies routes under a key that a scheduled rollover revoked
	FallbackPeerKeyRevoked = "peer_key_revoked" // the peer signs with a key of its own that the view does not hold
)

// Fallback says that a router needs a peer's routes under Key without signatures.
type Fallback struct {
	Peer   string      `json:"peer"`
	Key    model.KeyID `json:"key"`
	Reason string      `json:"reason"`
	// WholeSession means that the peer cannot be asked per key, so all of its routes are unsigned.
	WholeSession bool `json:"whole_session,omitempty"`
}
