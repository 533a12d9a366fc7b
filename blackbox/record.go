//go:build blackbox

// Package blackbox checks the promises from outside. It drives the pathseal binary through faults,
// records what BGP peers, RTR clients, RRDP clients and operators send and receive, and checks that
// record. It imports only the standard library, and reads no transition log, event log or audit.
package blackbox

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"
)

// span is the time from a request to its response, or the duration of a fault interval.
type span struct{ Start, End time.Time }

func (s span) contains(instant time.Time) bool {
	return !instant.Before(s.Start) && !instant.After(s.End)
}

// record is everything that the checker knows. Each list is in order of arrival.
type record struct {
	Cycle       time.Duration
	Topology    *topology
	Intervals   []faultInterval
	Updates     []update
	Injections  []injection
	Transfers   []transfer
	Reads       []repositoryRead
	Documents   []document
	Samples     []sample
	Rollovers   []rollover
	Checkpoints []checkpoint
	// FormatChanges are relative to each router's StartsPacked.
	FormatChanges []formatChange
	// Retirements maps the SKI of each key that the ledger has revoked on schedule to the time of that entry.
	Retirements map[string]time.Time
	// Only fault cases have the remaining lists.
	Claims      []claim
	Outcomes    []outcome
	SetRequests []setRequest
}

// recorder collects a record from many goroutines.
type recorder struct {
	mutex sync.Mutex
	record
}

func appendEntry[T any](r *recorder, list *[]T, entries ...T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, entries...)
}

// copyRecord returns the record so far. Entries are immutable, so the copy can share them.
func (r *recorder) copyRecord() record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.record
}

// faultInterval is one combination of faults and rollovers, and lasts until the lab has converged again.
type faultInterval struct {
	span
	Name string
	// Lossless means that no fault of the interval permits a route to change.
	Lossless bool
	// Reachable means that every router can reach a cache that can reach a quorum.
	Reachable bool
	// RestartedRouter restarts gracefully in a lossless interval, so its own sessions end.
	RestartedRouter string
}

// hop is one Secure_Path segment with its signature. The tags match "route show".
type hop struct {
	ASN       uint32 `json:"asn"`
	Count     uint8  `json:"count"`
	SKI       string `json:"ski"`
	Signature []byte `json:"signature"`
	// Members is the bitmap of a packed route's attestation.
	Members []byte `json:"members,omitempty"`
	// Leaf is set if Signature is a batch signature.
	Leaf *treeLeaf `json:"leaf,omitempty"`
	// Proof is how "route show" gives Leaf.
	Proof []byte `json:"proof,omitempty"`
}

func (h hop) String() string { return fmt.Sprintf("AS%d:%s", h.ASN, h.SKI) }

// observer identifies one recording BGP session.
type observer struct {
	Router string
	ASN    uint32
}

// update is an announcement, a withdrawal (no ASPath) or the end of a session (no Prefix).
type update struct {
	Time     time.Time
	Observer observer
	Prefix   netip.Prefix
	ASPath   []uint32
	Hops     []hop
	// LargeCommunities is the attribute's value in hexadecimal. The labs have only key communities.
	LargeCommunities string
	// Set is nil unless the route is packed.
	Set *prefixSet
}

// injection is a route that the checker sent to a prefix that nothing else announces.
type injection struct {
	Time   time.Time
	Prefix netip.Prefix
	// Mutation is empty for a route that is correctly signed by OriginSKI.
	Mutation  string
	OriginSKI string
	// Replaces means that a correctly signed route to Prefix preceded the forged one.
	Replaces bool
	IsPacked bool
	// IsLeaf means that the origin's attestation has a batch signature.
	IsLeaf bool
}

// keyChange is one Router Key PDU.
type keyChange struct {
	Announce bool
	// Key is the result of formatKey.
	Key string
}

// transfer is one RTR response that ended with End of Data.
type transfer struct {
	span
	Cache   string
	Reset   bool
	Changes []keyChange
	// ExpireInterval is that of End of Data.
	ExpireInterval time.Duration
	// OriginChange is the number of payloads for coveredPrefix that the response announces, less those that it withdraws.
	OriginChange   int
	PayloadChanges []payloadChange
}

// payloadChange is one IPv4 Prefix PDU with an origin from firstElement on.
type payloadChange struct {
	payload
	Announce bool
}

// repositoryRead is one RRDP notification file.
type repositoryRead struct {
	span
	Replica, Session string
	Serial           int
}

// document is an RRDP delta or snapshot, with the hash that its notification file stated, if one listed it.
type document struct {
	Replica, Hash string
	Serial        int
	Snapshot      bool
	Body          []byte
}

type viewStatus struct {
	State      string
	Serial     int
	AgeSeconds float64 `json:"age_seconds"`
	Fallbacks  []shownFallback
}

type shownFallback struct {
	Peer         string
	WholeSession bool `json:"whole_session"`
}

type shownRoute struct {
	Peer, State string
	Best        bool
	Hops        []hop
	PrefixSet   []netip.Prefix `json:"prefix_set,omitempty"`
}

type peerStatus struct {
	Name             string
	EstablishedCount int `json:"established_count"`
	Received         struct{ Invalid int }
}

// sample holds a router's answers to "view show", "route show" and "peer list", asked in that order.
type sample struct {
	span
	Router string
	View   viewStatus
	Prefix netip.Prefix
	Routes []shownRoute
	Peers  []peerStatus
	// CrashCount is the number of crash commands for the router that had started or ended at End.
	CrashCount int
}

// rollover is one "rollover start --wait".
type rollover struct {
	span
	Router, Phase  string
	Emergency      bool
	TimedOut       bool
	OldSKI         string    `json:"old_ski"`
	NewSKI         string    `json:"new_ski"`
	RevokedSKIs    []string  `json:"revoked_skis"`
	RequestedAt    time.Time `json:"requested_at"`
	PublishedAt    time.Time `json:"publication_acknowledged_at"`
	RevokedAt      time.Time `json:"revocation_acknowledged_at"`
	TotalSeconds   float64   `json:"total_seconds"`
	GateOverridden bool      `json:"overridden"`
}

func (r rollover) String() string {
	return fmt.Sprintf("the rollover of %s from %s to %s (emergency %t, phase %q, started %s)", r.Router, r.OldSKI, r.NewSKI, r.Emergency,
		r.Phase, formatTime(r.Start))
}

// checkpoint ends a fault interval. Error says why the lab did not converge.
type checkpoint struct {
	Time  time.Time
	Error string
	// DuringFault marks a checkpoint within a fault interval, at which only reachability is promised.
	DuringFault bool
}

// repeatUntilDone calls step, with interval between calls, until ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, step func()) {
	for ctx.Err() == nil {
		step()
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}
