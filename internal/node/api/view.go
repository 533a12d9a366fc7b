package api

import "pathseal.example/pathseal/internal/model"

// ViewStatus describes the view that a router validates against.
type ViewStatus struct {
	// State is fresh, stale or expired. A router without a view reports expired.
	State      string  `json:"state"`
	Epoch      uint64  `json:"epoch"`
	Serial     uint64  `json:"serial"`
	AgeSeconds float64 `json:"age_seconds"`
	KeyCount   int     `json:"key_count"`
	ROACount   int     `json:"roa_count"`
	// ASPACount is the number of networks with an ASPA, in the view or in a ROA-only source.
	ASPACount int           `json:"aspa_count"`
	Caches    []CacheStatus `json:"caches,omitempty"`
	// Digest is equal for views with the same keys, retired keys and ROAs. Only PathView returns it.
	Digest string `json:"digest,omitempty"`
	// ROASources describes the [[roa_source]] sessions. ROACount does not include their payloads.
	ROASources []CacheStatus `json:"roa_sources,omitempty"`
	// Fallbacks lists the peers whose routes the router takes unsigned.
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
	// Identity is the cache's TLS identity, if the router knows it.
	Identity string `json:"identity,omitempty"`
	// Relay is set while the router also tries to reach the cache through a peer. Connected and LastError describe the direct session.
	Relay *RelayedSession `json:"relay,omitempty"`
}

// RelayedSession describes an RTR session through a BGP peer.
type RelayedSession struct {
	Peer      string `json:"peer"`
	Connected bool   `json:"connected"`
	LastError string `json:"last_error,omitempty"`
}

// FallbackKeyUnavailable is the Fallback.Reason of a router whose stale view lacks the key.
const FallbackKeyUnavailable = "key_unavailable"

// Fallback says that a router takes a peer's routes without signatures. Key is the unknown key that has caused that.
type Fallback struct {
	Peer   string      `json:"peer"`
	Key    model.KeyID `json:"key"`
	Reason string      `json:"reason"`
	// WholeSession means that all routes of the peer are unsigned. Only a router of release 0.3 can report false.
	WholeSession bool `json:"whole_session,omitempty"`
}
