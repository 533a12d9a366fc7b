// Package transition owns the format of a router's transition log and of its table dumps.
//
// A stream is a sequence of chunks: a 12-byte header (magic, format version, payload length,
// CRC-32C) and a payload of whole records. A process appends to the log of its predecessor,
// beginning with a KindStart record.
//
// Sampled prefixes (see IsSampled) are recorded from the start of the process, with signatures and
// with every re-sign. Other prefixes are recorded after a KindRecordAll record, without signatures,
// and their re-signs are only counted.
//
// The records of one prefix are in the order of its changes. A KindView, KindSession or KindSigningKey
// record precedes the route records that follow from it. A KindBest record's time is not later than
// the UPDATEs that it causes.
package transition

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Kind says which fields of a Record are set.
type Kind uint8

// The kinds of record.
const (
	KindStart      Kind = iota + 1 // Event.Router, ASN, BGPsec, Packed, SampleOneIn, Reason (in a dump: why the log failed); resets state
	KindRecordAll                  // unsampled prefixes are recorded from here on
	KindView                       // Event.Position, Attested, ReadAt, Fresh, AddedKeys, RemovedKeys
	KindSession                    // Event.Peer, ASN, Established, BGPsec, Relay, Retained, Reason
	KindSigningKey                 // Event.Key; its SKI is zero when the router stops signing
	KindKeyUsage                   // Event.Key, InUse: the first usable route with the key came or the last went
	KindResigns                    // Event.Peer, Count: re-signs of unsampled prefixes that stayed valid
	KindReload                     // the router begins to apply a changed configuration
	KindEnd                        // a table dump is complete, or the process stopped in order
	KindRoute                      // Route: a peer's latest route to a prefix changed
	KindBest                       // Route: the selected route changed, other than by a re-sign
	kindTime
	kindPath
	kindPeer
	kindRepeatedRoute // a KindRoute record that differs from the previous one only in prefix and signatures
	kindRepeatedBest  // a KindBest record that equals the previous one, for the prefix of the last route record
	// KindFallback: Event.Peer, Key, InUse. The unsigned fallback with Peer, which the unknown Key has caused, began (InUse) or ended.
	KindFallback
	kindSet     // defines the next slot of a packed route's prefix set, or with no content clears all slots
	kindMembers // holds the set slot and the bitmaps of the KindRoute record that follows
	kindRetired // says which states of the KindRoute or KindBest record that follows are model.RouteRetired, not model.RouteValid
	kindProofs  // holds the proofs of the KindRoute record that follows
	// KindBacklog: Event.Peer, QueuedAt, Pending. Peer has only now, or if Pending not yet, acknowledged the changes from QueuedAt.
	// It had acknowledged all earlier ones by the previous such record, or within seconds.
	KindBacklog
	// KindExternalUpdate: Event.Peer, QueuedAt, Prefixes. The router has queued further UPDATEs of the best external routes that Peer has,
	// because those have changed or Peer has confirmed their replacements.
	KindExternalUpdate
)

func (k Kind) hasEvent() bool {
	return k >= KindStart && k <= KindEnd || k == KindFallback || k == KindBacklog || k == KindExternalUpdate
}

// Cause is the input that led to a transition.
type Cause uint8

// The causes of a transition.
const (
	CauseUpdate         Cause = iota // an announcement or withdrawal; a looped path is a withdrawal
	CauseMalformed                   // treat-as-withdraw
	CauseSession                     // a session ended, or graceful restart stopped retaining the route
	CauseKeyRemoved                  // a key on the path left the view, or its retirement ended
	CauseKeyAdded                    // a key on the path entered the view
	CauseKeyMissing                  // a pending route's key is still unknown in a later view
	CauseOrigin                      // the ROAs or the ASPAs changed
	CausePolicy                      // the configuration was loaded or changed
	CauseLocal                       // an operator announced or withdrew the prefix
	CauseDump                        // a row of a table dump
	CauseNextHop                     // the next hop became resolvable or unresolvable
	CausePendingTimeout              // the predecessor of a pending route expired
)

// Hop is one network on a path. SKI is zero on an unsigned path, whose prepends are separate hops.
type Hop struct {
	ASN    uint32
	PCount uint8
	Flags  uint8
	SKI    model.SKI
}

// routeFields is the encoded form of a Route without its prefix and signatures.
type routeFields struct {
	states, flags    byte
	isSet            bool
	peerID, pathSlot uint64
}

// Route is the body of a KindRoute or KindBest record.
// A KindBest record directly follows the KindRoute record that caused it.
type Route struct {
	Prefix netip.Prefix
	// Peer is empty for a local route, and in a KindBest record whose State is model.RouteAbsent.
	Peer          string
	PreviousState model.RouteState
	State         model.RouteState
	Cause         Cause
	// SignaturesOnly means that the route equals the peer's previously usable one but for keys and signatures.
	SignaturesOnly bool
	// WasUsable and Usable say whether the peer had a usable route before and after.
	// A pending route is Usable while its verified predecessor stays in use.
	WasUsable bool
	Usable    bool
	// Retained marks a row of a table dump that graceful restart keeps.
	Retained bool
	// Hops is the path, the most recent hop first. If a KindRoute's State is model.RouteAbsent, it is the removed path.
	Hops []Hop
	// Signatures holds r||s for each hop. It is set in KindRoute records of sampled prefixes.
	Signatures [][64]byte
	// Set is the encoded prefix set of a packed route, and Members holds each hop's bitmap. They are set with Signatures.
	Set     []byte
	Members [][32]byte
	// Proofs is empty unless a hop's attestation is a leaf of a tree. It then has one element per hop, which is empty for the other hops.
	Proofs [][]byte
}

// ViewKey is a router key with its uncompressed public point.
type ViewKey struct {
	model.KeyID
	PublicKey []byte `json:"public_key"`
}

// Event is the body of the records that do not concern one prefix.
type Event struct {
	Router      string         `json:"router,omitempty"`
	Peer        string         `json:"peer,omitempty"`
	ASN         uint32         `json:"asn,omitempty"`
	BGPsec      bool           `json:"bgpsec,omitempty"`
	Packed      bool           `json:"packed,omitempty"` // the router's release has the packed format
	SampleOneIn uint32         `json:"sample_one_in,omitempty"`
	Position    model.Position `json:"position,omitzero"`
	Attested    bool           `json:"attested,omitempty"`
	ReadAt      time.Time      `json:"read_at,omitzero"`
	Fresh       bool           `json:"fresh,omitempty"`
	AddedKeys   []ViewKey      `json:"added_keys,omitempty"`
	RemovedKeys []model.KeyID  `json:"removed_keys,omitempty"`
	Established bool           `json:"established,omitempty"`
	Relay       bool           `json:"relay,omitempty"`
	// KeepsRetired means that routes under a retired key stay signed. Relay implies it.
	KeepsRetired bool           `json:"keeps_retired,omitempty"`
	Retained     bool           `json:"retained,omitempty"`
	Reason       string         `json:"reason,omitempty"`
	Key          model.KeyID    `json:"key,omitzero"`
	InUse        bool           `json:"in_use,omitempty"`
	Count        int            `json:"count,omitempty"`
	QueuedAt     time.Time      `json:"queued_at,omitzero"`
	Pending      bool           `json:"pending,omitempty"`
	Prefixes     []netip.Prefix `json:"prefixes,omitempty"`
}

// Record is one entry of a stream.
type Record struct {
	Kind  Kind
	Time  time.Time
	Route Route
	Event Event
}

// IsSampled reports whether the prefix whose address starts with the 64 bits high is among the
// one in sampleOneIn that all routers record in full.
func IsSampled(high uint64, sampleOneIn uint32) bool {
	hash := (high ^ high>>32) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
	return (hash>>32)*uint64(sampleOneIn)>>32 == 0
}
