// Package federation owns the federation's state: the events of its log, the fold over them, and the rules that turn an
// operator's request into events. The trust anchor derives every member certificate from this state.
// It contains no I/O and reads no clock.
package federation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// State is immutable, and so is everything that it refers to. Its zero value is a federation without members.
// All its times are on the repository's clock.
type State struct {
	Members map[uint32]Member `json:"members,omitempty"`
	// Nodes describes the TLS certificates of the federation's own nodes and operators.
	Nodes identity.Inventory `json:"nodes,omitempty"`
	// Successions holds the replacements of the trust anchor's own key, in order.
	Successions []api.Succession `json:"successions,omitempty"`
	// OrderIDs identifies the federation-wide emergencies that the log has.
	OrderIDs []string `json:"order_ids,omitempty"`
	// AreOriginsImported means that Member.Origins accounts for the copies that an earlier release has published.
	AreOriginsImported bool `json:"are_origins_imported,omitempty"`
}

// Member is everything that the federation has decided about one ASN.
type Member struct {
	// Enrolment is the latest. It has only its SKI unless the member is certified.
	Enrolment Enrolment `json:"enrolment,omitzero"`
	// AdmittedAt is the latest enrolment, and RevokedAt the latest request for a revocation.
	AdmittedAt time.Time `json:"admitted_at,omitzero"`
	RevokedAt  time.Time `json:"revoked_at,omitzero"`
	// EndedKeys and the keys of EndedEnrolments can never be certified again.
	EndedKeys       []EndedKey       `json:"ended_keys,omitempty"`
	EndedEnrolments []EndedEnrolment `json:"ended_enrolments,omitempty"`
	// TLSKeys identifies the member's TLS authority. Only an earlier release can have left more than one.
	TLSKeys        []TLSKey        `json:"tls_keys,omitempty"`
	RevokedTLSKeys []RevokedTLSKey `json:"revoked_tls_keys,omitempty"`
	// RevokedRouterKeys lists the member's router keys that the federation has revoked.
	RevokedRouterKeys []model.SKI `json:"revoked_router_keys,omitempty"`
	// ExemptedAt holds, by router name, the time of the latest ledger.KindGatesExempted that the log has.
	ExemptedAt map[string]time.Time `json:"exempted_at,omitempty"`
	// Departed is the enrolment that ended last, until Origins has a copy of its ROAs.
	Departed    Enrolment    `json:"departed,omitzero"`
	Origins     Origins      `json:"origins,omitzero"`
	OriginsEnds []OriginsEnd `json:"origins_ends,omitempty"`
	// Requests holds the ID of each Request that has had an effect, which makes a copy of it harmless.
	Requests []Setting[string] `json:"requests,omitempty"`
}

// Enrolment is the content of a member's certificates.
type Enrolment struct {
	// SKI is that of the enrolment's first CA key.
	SKI model.SKI `json:"ski"`
	// Keys has the current CA key and, during a rollover (RFC 6489), its successor.
	Keys     Setting[[]Key]          `json:"keys"`
	Prefixes Setting[[]netip.Prefix] `json:"prefixes"`
	// ASNs includes the member's own.
	ASNs     Setting[[]uint32] `json:"asns"`
	Validity Validity          `json:"validity"`
	// TLSKeySetAt is the time of the decision that set Member.TLSKeys, or zero if an earlier release made it.
	TLSKeySetAt time.Time `json:"tls_key_set_at,omitzero"`
	// HasRequestedSerials means that a Request has made the latest change of a serial number in Keys.
	HasRequestedSerials bool `json:"has_requested_serials,omitempty"`
}

// Setting is a value with the time of the decision that set it.
type Setting[T any] struct {
	Value     T         `json:"value"`
	DecidedAt time.Time `json:"decided_at"`
}

// Validity is the validity period of a certificate.
type Validity struct {
	NotBefore time.Time `json:"not_before"`
	NotAfter  time.Time `json:"not_after"`
}

// Key is a certified CA key.
type Key struct {
	SKI model.SKI `json:"ski"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey []byte `json:"public_key"`
	// Label is rpki.CATemplate.KeyLabel.
	Label string `json:"label,omitempty"`
	// Serial is the serial number of the key's certificate. The fold replaces it whenever that certificate changes.
	Serial []byte `json:"serial,omitempty"`
}

// EndedKey is a revoked or replaced CA key. Only SKI is known of one that an earlier release has ended.
type EndedKey struct {
	SKI      model.SKI `json:"ski"`
	Serial   []byte    `json:"serial,omitempty"`
	NotAfter time.Time `json:"not_after,omitzero"`
	ASNs     []uint32  `json:"asns,omitempty"`
}

// EndedEnrolment is a revoked or replaced enrolment, with the earliest request for that.
type EndedEnrolment struct {
	SKI     model.SKI `json:"ski"`
	EndedAt time.Time `json:"ended_at,omitzero"`
}

// TLSKey is the SHA-256 of the SubjectPublicKeyInfo of a member's TLS authority.
type TLSKey []byte

// RevokedTLSKey is a TLS authority that no node may accept again.
type RevokedTLSKey struct {
	Key       TLSKey    `json:"key"`
	RevokedAt time.Time `json:"revoked_at"`
}

// Origins is the copy of a member's ROAs that the trust anchor publishes. Its zero value is no copy.
type Origins struct {
	// Payloads is opaque to the fold.
	Payloads []byte `json:"payloads,omitempty"`
	// Cause is api.RetainedOrigins.Cause.
	Cause string `json:"cause,omitempty"`
	// ManifestNumber is, in decimal, that of the manifest whose ROAs were copied, if that was about to expire.
	ManifestNumber string `json:"manifest_number,omitempty"`
}

// OriginsEnd names the publication whose ROAs are not copied again.
type OriginsEnd struct {
	EnrolmentSKI model.SKI `json:"enrolment_ski"`
	ManifestHash string    `json:"manifest_hash"`
	// ManifestNumber is in decimal.
	ManifestNumber string `json:"manifest_number"`
}

// ListASNs returns the sorted keys of Members.
func (s State) ListASNs() []uint32 { return slices.Sorted(maps.Keys(s.Members)) }

// IsSet reports whether the enrolment has a key.
func (e Enrolment) IsSet() bool { return len(e.Keys.Value) > 0 }

// HasKey reports whether the enrolment certifies the CA key ski.
func (e Enrolment) HasKey(ski model.SKI) bool {
	return slices.ContainsFunc(e.Keys.Value, func(key Key) bool { return key.SKI == ski })
}

// IsCertified reports whether the member has a current enrolment.
func (m Member) IsCertified() bool { return m.Enrolment.IsSet() }

// IsEnrolledAs reports whether enrolmentSKI names the current enrolment.
func (m Member) IsEnrolledAs(enrolmentSKI model.SKI) bool {
	return m.IsCertified() && m.Enrolment.SKI == enrolmentSKI
}

func (m Member) findEndedEnrolment(ski model.SKI) int {
	return slices.IndexFunc(m.EndedEnrolments, func(ended EndedEnrolment) bool { return ended.SKI == ski })
}

// IsEnrolmentEnded reports whether the enrolment ski is revoked or replaced.
func (m Member) IsEnrolmentEnded(ski model.SKI) bool { return m.findEndedEnrolment(ski) >= 0 }

// IsKeyEnded reports whether the CA key ski, of the enrolment enrolmentSKI, can never be certified again.
func (m Member) IsKeyEnded(ski, enrolmentSKI model.SKI) bool {
	return m.IsEnrolmentEnded(enrolmentSKI) || m.findEndedKey(ski) >= 0
}

func (m Member) findEndedKey(ski model.SKI) int {
	return slices.IndexFunc(m.EndedKeys, func(key EndedKey) bool { return key.SKI == ski })
}

func (m Member) isOnlyKey(ski model.SKI) bool {
	return len(m.Enrolment.Keys.Value) == 1 && m.Enrolment.HasKey(ski)
}

// HasTLSKey reports whether key is the member's TLS authority.
func (m Member) HasTLSKey(key TLSKey) bool { return slices.ContainsFunc(m.TLSKeys, key.isEqual) }

// IsTLSKeyRevoked reports whether key is a revoked TLS authority of the member.
func (m Member) IsTLSKeyRevoked(key TLSKey) bool {
	return slices.ContainsFunc(m.RevokedTLSKeys, func(revoked RevokedTLSKey) bool { return key.isEqual(revoked.Key) })
}

// CheckRenewal returns an error unless the holder of the TLS authority key may extend the membership at now.
// A member without a recorded TLS authority is from an earlier release.
func (m Member) CheckRenewal(key TLSKey, now time.Time) error {
	switch {
	case !m.IsCertified() || m.IsTLSKeyRevoked(key):
		return errors.New("the membership is revoked")
	case len(m.TLSKeys) > 0 && !m.HasTLSKey(key):
		return errors.New("the member has another TLS authority")
	case now.After(m.Enrolment.Validity.NotAfter):
		return fmt.Errorf("the membership expired at %s: it needs 'federation renew'", m.Enrolment.Validity.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func (k TLSKey) isEqual(other TLSKey) bool { return bytes.Equal(k, other) }

// HasRequest reports whether the Request id has had an effect.
func (m Member) HasRequest(id string) bool {
	return slices.ContainsFunc(m.Requests, func(request Setting[string]) bool { return request.Value == id })
}

const serialDecisionPrefix = "serial-"

// listDecisions returns the IDs of the member's requests, and names for the decisions that have none: a serial number changes with
// a renewal or a rollover, and a seed has only the certificates and the revocations.
func (m Member) listDecisions() (names []string) {
	for _, request := range m.Requests {
		names = append(names, request.Value)
	}
	for _, key := range m.Enrolment.Keys.Value {
		names = append(names, fmt.Sprintf("%s%x", serialDecisionPrefix, bytes.TrimLeft(key.Serial, "\x00")))
	}
	if !m.IsCertified() && m.RevokedAt.After(m.AdmittedAt) {
		names = append(names, "revoked-"+m.Enrolment.SKI.String())
	}
	return names
}

func (m Member) getLastDecisionTime() (latest time.Time) {
	enrolment := m.Enrolment
	for _, decidedAt := range []time.Time{
		m.AdmittedAt, m.RevokedAt, enrolment.Keys.DecidedAt, enrolment.Prefixes.DecidedAt, enrolment.ASNs.DecidedAt, enrolment.TLSKeySetAt,
	} {
		latest = clock.SelectLater(latest, decidedAt)
	}
	for _, request := range m.Requests {
		latest = clock.SelectLater(latest, request.DecidedAt)
	}
	return latest
}

// ListRevokedTLSKeys returns the members' revoked TLS authorities.
func (s State) ListRevokedTLSKeys() (keys []identity.RevokedMemberKey) {
	for _, asn := range s.ListASNs() {
		for _, revoked := range s.Members[asn].RevokedTLSKeys {
			keys = append(keys, identity.RevokedMemberKey{ASN: asn, Digest: revoked.Key, RevokedAt: revoked.RevokedAt})
		}
	}
	return keys
}

// DescribeMembers returns the current and the ended CA keys, sorted by ASN.
func (s State) DescribeMembers() []api.Member {
	members := []api.Member{}
	for _, asn := range s.ListASNs() {
		member := s.Members[asn]
		for _, key := range member.EndedKeys {
			described := api.Member{ASN: asn, ASNs: key.ASNs, SKI: key.SKI, ExpiresAt: key.NotAfter, Revoked: true}
			if len(key.ASNs) == 0 {
				described.ASNs = []uint32{asn}
			}
			members = append(members, described)
		}
		if enrolment := member.Enrolment; enrolment.IsSet() {
			members = append(members,
				api.Member{ASN: asn, ASNs: enrolment.ASNs.Value, SKI: enrolment.Keys.Value[0].SKI, ExpiresAt: enrolment.Validity.NotAfter})
		}
	}
	return members
}
