// Package scenario owns scenario files: their format, their execution on a
// running lab, and the random scenarios of a soak. It applies faults from
// outside the daemons and records each in the lab's fault log for the audit.
//
// A scenario file is limited to MaxFileBytes and MaxEventCount events.
package scenario

import "net/netip"

// Limits of a scenario file.
const (
	MaxFileBytes  = 64 << 20
	MaxEventCount = 100_000
	MaxCycleCount = 1_000_000
)

// Values of Event.Type.
const (
	TypeScheduledRollover = "scheduled_rollover"
	TypeEmergencyRollover = "emergency_rollover"
	// TypeFederationEmergency orders every key replaced within three cycles.
	TypeFederationEmergency = "federation_emergency"
	TypeRouteChurn          = "route_churn"
	TypeCacheStaleness      = "cache_staleness"
	TypePartition           = "partition"
	TypeCrash               = "crash"
	TypePause               = "pause"
	TypeForgedUpdate        = "forged_update"
	TypeReplayedUpdate      = "replayed_update"
)

// EventTypes lists every value of Event.Type.
var EventTypes = []string{
	TypeScheduledRollover, TypeEmergencyRollover, TypeFederationEmergency, TypeRouteChurn, TypeCacheStaleness,
	TypePartition, TypeCrash, TypePause, TypeForgedUpdate, TypeReplayedUpdate,
}

// Values of Dependency.Phase. Only rollovers have the three in the middle.
const (
	PhaseStarted                 = "started"
	PhasePublicationAcknowledged = "publication_acknowledged"
	PhaseSigningSwitched         = "signing_switched"
	PhaseRevocationAcknowledged  = "revocation_acknowledged"
	PhaseFinished                = "finished"
)

var allPhases = []string{PhaseStarted, PhasePublicationAcknowledged, PhaseSigningSwitched, PhaseRevocationAcknowledged, PhaseFinished}

// Values of Event.Scope.
const (
	ScopeRepository  = "repository"
	ScopeCacheRouter = "cache_router"
	// ScopeView is ScopeCacheRouter and the relay.
	ScopeView = "view"
	ScopeAll  = "all"
)

// Values of Event.Disk.
const (
	DiskIntact   = "intact"
	DiskWiped    = "wiped"
	DiskRestored = "restored"
)

// Values of Event.Expected.
const (
	ExpectedRejected    = "rejected"
	ExpectedUnsigned    = "unsigned"
	ExpectedNoEffect    = "no_effect"
	ExpectedUnspecified = "unspecified"
)

// Scenario is a set of events. All times are in cycles from convergence.
type Scenario struct {
	Description string `json:"description,omitempty"`
	// CycleCount is the length of the run. Every event must start by then, and
	// every fault that is still in effect ends then.
	CycleCount float64 `json:"cycle_count"`
	// StopWhenIdle ends the run as soon as every event has finished.
	StopWhenIdle bool `json:"stop_when_idle,omitempty"`
	// NoRecovery leaves a repository that asks for "repo recover" down, which fails the run.
	NoRecovery bool         `json:"no_recovery,omitempty"`
	Prepending []Prepending `json:"prepending,omitempty"`
	Events     []Event      `json:"events"`

	// file is the name in error messages.
	file string
}

// Prepending adds PrependCount extra copies of ASN to the routes that it exports.
type Prepending struct {
	ASN          uint32 `json:"asn"`
	PrependCount uint8  `json:"prepend_count"`
}

// Event is one rollover, fault or series of route changes. Type determines
// which of the fields after it apply; docs/scenarios.md has the table.
type Event struct {
	ID    string      `json:"id,omitempty"`
	At    float64     `json:"at"`
	After *Dependency `json:"after,omitempty"`
	Type  string      `json:"type"`

	// Duration is nil for a fault that lasts until the end of the run.
	Duration *float64 `json:"duration,omitempty"`

	Router        string `json:"router,omitempty"`
	AllKeys       bool   `json:"all_keys,omitempty"`
	Quarantine    bool   `json:"quarantine,omitempty"`
	AllowFallback bool   `json:"allow_fallback,omitempty"`

	Updates []RouteUpdate `json:"updates,omitzero"`

	Caches []CacheName `json:"caches,omitempty"`
	MaxAge float64     `json:"max_age,omitempty"`

	Isolated []string `json:"isolated,omitempty"`
	Scope    string   `json:"scope,omitempty"`

	Node     string  `json:"node,omitempty"`
	Disk     string  `json:"disk,omitempty"`
	BackupAt float64 `json:"backup_at,omitempty"`

	Sender     string       `json:"sender,omitempty"`
	Receiver   string       `json:"receiver,omitempty"`
	Prefix     netip.Prefix `json:"prefix,omitzero"`
	Mutation   string       `json:"mutation,omitempty"`
	CapturedAt float64      `json:"captured_at,omitempty"`
	Expected   string       `json:"expected,omitempty"`

	// line is the event's line in the file, or 0.
	line int
}

func (e *Event) isRollover() bool {
	return e.Type == TypeScheduledRollover || e.Type == TypeEmergencyRollover
}

// Dependency delays an event until Delay cycles after Event has reached Phase.
type Dependency struct {
	Event string  `json:"event"`
	Phase string  `json:"phase"`
	Delay float64 `json:"delay,omitempty"`
	// OrFinished also accepts a rollover that finishes without reaching Phase.
	OrFinished bool `json:"or_finished,omitempty"`
}

// RouteUpdate is one row of a route_churn event. Its JSON form is
// [time, "announce" or "withdraw", prefix, origin ASN, extra prepends].
type RouteUpdate struct {
	Time         float64
	Withdraw     bool
	Prefix       netip.Prefix
	OriginASN    uint32
	PrependCount uint8
}

// CacheName is a cache's node ID without "cache:": an ASN or backup-INDEX. Its
// JSON form is a number or a string.
type CacheName string
