package api

import "pathseal.example/pathseal/internal/model"

// Paths of the cache's management API.
const (
	PathCacheStatus  = "/v1/status"  // GET ValidationStatus
	PathCacheRefresh = "/v1/refresh" // POST: read the repository now; returns ValidationStatus once validated
)

// ValidationStatus describes the data that a cache serves.
type ValidationStatus struct {
	// State is fresh, stale or no-data.
	State string `json:"state"`
	model.Position
	AgeSeconds   float64             `json:"age_seconds"`
	KeyCount     int                 `json:"key_count"`
	ROACount     int                 `json:"roa_count"`
	ASPACount    int                 `json:"aspa_count"`
	SessionCount int                 `json:"session_count"`
	DegradedASNs []uint32            `json:"degraded_asns,omitempty"`
	Problems     []ValidationProblem `json:"problems,omitempty"`
}

// ValidationProblem is an object or a publication point that did not validate.
type ValidationProblem struct {
	URI string `json:"uri"`
	// Kind is object_rejected, ca_stale or ca_rejected.
	Kind   string `json:"kind"`
	Reason string `json:"reason"`
}
