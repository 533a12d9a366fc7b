package api

// Probe asks every router whether it still depends on a key. It is one wave of a drain gate.
type Probe struct {
	Key KeyID `json:"key"`
	// Wave identifies this wave. A CA never reuses a value, even after a restore.
	Wave uint64 `json:"wave"`
	// PreviousWave is the wave that all required routers answered with zero, or 0 for a first wave.
	PreviousWave uint64 `json:"previous_wave,omitempty"`
}

// ProbeAnswer is a router's latest answer to a Probe. Before each zero answer the router processes
// the BGP input that it has received and waits until its peers have consumed its output.
// It answers the same wave again when RouteCount changes.
type ProbeAnswer struct {
	Key  KeyID  `json:"key"`
	Wave uint64 `json:"wave"`
	// RouteCount counts received routes, and advertisements of the key's owner, that depend on Key.
	RouteCount int `json:"route_count,omitempty"`
	// Quiescent means that the router answered PreviousWave with zero and has not seen Key since.
	Quiescent bool `json:"quiescent,omitempty"`
}

// RouterReport is a signing router's complete soft state. A later report replaces an earlier one.
type RouterReport struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	// Incarnation is random per process start. Sequence orders the reports of one incarnation.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Position is that of the view that the router has completely applied to its tables.
	Position Position `json:"position"`
	Fresh    bool     `json:"fresh"`
	// DegradedASNs lists networks whose keys in that view are older than Position.
	DegradedASNs []uint32      `json:"degraded_asns,omitempty"`
	Answers      []ProbeAnswer `json:"answers,omitempty"`
}

// Holdout is a router that keeps a gate closed.
type Holdout struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	Reason string `json:"reason"`
}

// EnrolledRouter is one entry of a member's roster of signing routers.
type EnrolledRouter struct {
	ASN  uint32 `json:"asn"`
	Name string `json:"name"`
	// Reporting is false for a router that is a standard RTR client.
	Reporting bool `json:"reporting"`
}
