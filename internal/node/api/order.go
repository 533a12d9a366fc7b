package api

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
)

// Paths of the federation-wide emergency.
const (
	PathOrders        = "/v1/orders"          // trust anchor: POST OrderRequest returns OrderProgress
	PathOrderProgress = "/v1/orders/progress" // replica: POST OrderQuery returns OrderProgress
	PathCAPresence    = "/v1/orders/presence" // replica: GET CAPresence
)

// OrderRequest orders every router key in use replaced.
type OrderRequest struct {
	// ID makes a repetition return the order that the request has started.
	ID string `json:"id"`
	// Members is empty for the whole federation.
	Members []uint32 `json:"members,omitempty"`
	// DurationSeconds runs from the request to the deadline. 0 selects three cycles.
	DurationSeconds float64 `json:"duration_seconds,omitempty"`
	DryRun          bool    `json:"dry_run,omitempty"`
	Justification
}

// OrderQuery selects the order with ID, or else the latest one.
type OrderQuery struct {
	ID string `json:"id,omitempty"`
	// IsDraft selects an order of Members that is made now, and has no deadline.
	IsDraft bool     `json:"draft,omitempty"`
	Members []uint32 `json:"members,omitempty"`
}

// Values of MemberProgress.State.
const (
	MemberWaiting   = "waiting"   // its CA has not started
	MemberReplacing = "replacing" // its CA has started, and keys are left
	MemberPurging   = "purging"   // its keys are revoked, and its CA has yet to record that the routers have confirmed that
	MemberDone      = "done"
)

// Values of MemberProgress.ManualCause.
const (
	ManualStoppedCA      = "stopped_ca"
	ManualPreviousCA     = "previous_release_ca"
	ManualExternalRouter = "external_router"
)

// OrderProgress is the state of an order. Its ID is empty if the ledger has no such order, and in a dry run.
type OrderProgress struct {
	ledger.Order
	// Time is the repository's clock at the read.
	Time time.Time `json:"time"`
	// SigningStopsAt is when Pathseal routers stop signing with the keys that are left.
	SigningStopsAt time.Time `json:"signing_stops_at,omitzero"`
	// IsRepeated means that the request has found this order in progress, and has started none.
	IsRepeated bool `json:"repeated,omitempty"`
	KeyCounts
	Progress []MemberProgress `json:"progress"`
	// EarlierUnfinished, in the answer to a query without an ID, has the earlier orders in which a member is not done.
	EarlierUnfinished []OrderProgress `json:"earlier_unfinished,omitempty"`
}

// KeyCounts counts the keys that an order covers.
type KeyCounts struct {
	KeyCount int `json:"key_count"`
	// RemainingKeyCount counts those that are not revoked, and OverdueKeyCount those that were revoked only at the deadline.
	RemainingKeyCount int `json:"remaining_key_count"`
	OverdueKeyCount   int `json:"overdue_key_count"`
}

// MemberProgress is the part of one member that had a key at the order.
type MemberProgress struct {
	ASN         uint32 `json:"asn"`
	State       string `json:"state"`
	RouterCount int    `json:"router_count"`
	KeyCounts
	// RevokedSeconds runs from the order to the member's last revocation. It is 0 while a key is left.
	RevokedSeconds float64 `json:"revoked_seconds,omitempty"`
	// ManualCause says why the member must act by hand. ExternalRouters names its external routers that have a key left.
	ManualCause     string   `json:"manual_cause,omitempty"`
	ExternalRouters []string `json:"external_routers,omitempty"`
	// IsCAUnknown means that its CA has either stopped, or follows a replica that does not answer or has just started.
	IsCAUnknown bool `json:"ca_unknown,omitempty"`
}

// ListManualMembers returns the members that must act by hand.
func (p *OrderProgress) ListManualMembers() (members []MemberProgress) {
	for _, member := range p.Progress {
		if member.ManualCause != "" {
			members = append(members, member)
		}
	}
	return members
}

// CountUnknownCAs counts the members with IsCAUnknown.
func (p *OrderProgress) CountUnknownCAs() (count int) {
	for _, member := range p.Progress {
		if member.IsCAUnknown {
			count++
		}
	}
	return count
}

// AreMembersDone is IsFinished, except that it also waits for the purge of a stopped CA.
func (p *OrderProgress) AreMembersDone() bool {
	return !slices.ContainsFunc(p.Progress, func(member MemberProgress) bool { return member.State != MemberDone })
}

// IsFinished reports whether no key is left, and no CA that may be running waits for a purge.
func (p *OrderProgress) IsFinished() bool {
	return !slices.ContainsFunc(p.Progress, func(member MemberProgress) bool {
		return member.RemainingKeyCount > 0 || member.State == MemberPurging && member.ManualCause != ManualStoppedCA
	})
}

// CAPresence is what one replica knows of the members' CAs.
type CAPresence struct {
	// ASNs lists the members of which a CA follows the ledger at this replica.
	ASNs []uint32 `json:"asns,omitempty"`
	// CoveredReplicas names the replicas at which no other CA can be waiting: this one, unless it has just started,
	// and for the leader those that have been unreachable for so long that their CAs have moved.
	CoveredReplicas []string `json:"covered_replicas,omitempty"`
	// ExternalRouters is set by the leader, for each member with a router that cannot report, if its CA has listed them.
	ExternalRouters map[uint32][]string `json:"external_routers,omitempty"`
}
