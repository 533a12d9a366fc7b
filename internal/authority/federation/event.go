package federation

import (
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// The kinds that only the federation's log has. Each comment names the event's Data. The fold also applies
// ledger.KindMemberCertified with a certification, KindCAKeyReplaced, KindMemberRevoked, KindOriginsEnded, KindReplacementOrdered,
// KindGatesExempted and KindKeyRevokedByFederation. An event's OccurredAt is the time of its decision, and its EnrolmentSKI limits it
// to that enrolment.
const (
	kindPrefixesSet ledger.Kind = "member_prefixes_set" // []netip.Prefix
	kindASNsSet     ledger.Kind = "member_asns_set"     // []uint32
	kindRenewed     ledger.Kind = "member_renewed"      // Validity
	// kindExcluded orders a revocation after an enrolment that the log does not have yet.
	kindExcluded ledger.Kind = "member_excluded"
	// kindTLSKeySet revokes every other TLS authority of the member, or this one if its enrolment is not the current one.
	kindTLSKeySet         ledger.Kind = "member_tls_key_set"         // TLSKey
	kindTLSKeysRevoked    ledger.Kind = "member_tls_keys_revoked"    // []TLSKey
	kindEndedKeyDescribed ledger.Kind = "ended_ca_key_described"     // EndedKey
	kindOriginsSet        ledger.Kind = "origins_set"                // Origins
	kindOriginsImported   ledger.Kind = "origins_imported"           // none
	kindNodeCertified     ledger.Kind = "node_certified"             // identity.CertificateRecord
	kindAnchorSucceeded   ledger.Kind = "trust_anchor_key_succeeded" // api.Succession
)

// certification is the Data of a ledger.KindMemberCertified. A further key of an enrolment has only Key.
type certification struct {
	Key      Key            `json:"key"`
	Prefixes []netip.Prefix `json:"prefixes,omitempty"`
	ASNs     []uint32       `json:"asns,omitempty"`
	Validity Validity       `json:"validity,omitzero"`
}

func newEvent(entry ledger.Entry, data any) authority.Event {
	encoded, _ := json.Marshal(data) // The types of this package always encode.
	return authority.Event{Entry: entry, Data: encoded}
}

// decodeData reports whether event has a T. The fold ignores an event that does not.
func decodeData[T any](event *authority.Event) (data T, isValid bool) {
	err := json.Unmarshal(event.Data, &data)
	return data, err == nil
}

// GetSubject implements authority.Fold. An event that only revokes, or only adds to a set, has none.
func (Fold) GetSubject(event authority.Event) string {
	var part string
	switch event.Kind {
	case ledger.KindMemberCertified:
		part = "keys"
		if certified, _ := decodeData[certification](&event); len(certified.ASNs) > 0 {
			part = "admission"
		}
	case ledger.KindCAKeyReplaced:
		part = "keys"
	case kindExcluded:
		part = "admission"
	case kindPrefixesSet, kindASNsSet, kindOriginsSet:
		part = string(event.Kind)
	default:
		return ""
	}
	return formatSubject(event.Member, part)
}

func formatSubject(asn uint32, part string) string { return fmt.Sprintf("member/%d/%s", asn, part) }

// NewSuccessorCertification returns the event that certifies key beside the member's current CA key.
func NewSuccessorCertification(asn uint32, enrolmentSKI model.SKI, key Key, now time.Time) authority.Event {
	entry := ledger.Entry{Kind: ledger.KindMemberCertified, Member: asn, EnrolmentSKI: enrolmentSKI, SKI: key.SKI, OccurredAt: now}
	return newEvent(entry, certification{Key: key})
}

// NewKeyReplacement returns the event that ends the CA key ski, unless the member has no other.
func NewKeyReplacement(asn uint32, ski model.SKI, now time.Time) authority.Event {
	return authority.Event{Entry: ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: asn, SKI: ski, OccurredAt: now}}
}

// NewOriginsChange returns the event that replaces Member.Origins and clears Member.Departed.
func NewOriginsChange(asn uint32, member Member, origins Origins) authority.Event {
	return newEvent(ledger.Entry{Kind: kindOriginsSet, Member: asn, EnrolmentSKI: member.Departed.SKI}, origins)
}

// NewOriginsImport returns the event that sets State.AreOriginsImported.
func NewOriginsImport() authority.Event {
	return authority.Event{Entry: ledger.Entry{Kind: kindOriginsImported}}
}

// NewRenewal returns the event that extends the certificates of the member's current enrolment to validity.
func NewRenewal(asn uint32, member Member, validity Validity, now time.Time) authority.Event {
	return newEvent(ledger.Entry{Kind: kindRenewed, Member: asn, EnrolmentSKI: member.Enrolment.SKI, OccurredAt: now}, validity)
}

// ListNodeEvents returns the events for those of records that s lacks.
func (s State) ListNodeEvents(records []identity.CertificateRecord, now time.Time) (events []authority.Event) {
	for _, record := range s.Nodes.ListMissing(records, now) {
		events = append(events, newEvent(ledger.Entry{Kind: kindNodeCertified, OccurredAt: now}, record))
	}
	return events
}

// ListSuccessionEvents returns the events for those of successions that s lacks.
func (s State) ListSuccessionEvents(successions ...api.Succession) (events []authority.Event) {
	for _, succession := range successions {
		if !s.hasSuccession(succession) {
			events = append(events, newEvent(ledger.Entry{Kind: kindAnchorSucceeded}, succession))
		}
	}
	return events
}

// ListLedgerEvents returns the events for what recorded has ended, ordered or exempted and s has not. An earlier release writes only
// to the ledger, and so do an operator and a trust anchor whose key store is unavailable.
func (s State) ListLedgerEvents(recorded *ledger.State) (events []authority.Event) {
	addEvent := func(entry ledger.Entry) { events = append(events, authority.Event{Entry: entry}) }
	for _, order := range recorded.ListOrders() {
		if request := order.Request; !slices.Contains(s.OrderIDs, order.ID) {
			addEvent(ledger.Entry{
				Kind: ledger.KindReplacementOrdered, ID: order.ID, Members: order.Members, ExpiresAt: order.Deadline, Imported: true,
				OccurredAt: request.At, Actor: request.Actor, Reason: request.Reason, SuspectedAt: request.SuspectedAt,
			})
		}
	}
	for _, router := range recorded.ListRouters(0) {
		if exemption := router.Exemption; exemption.At.After(s.Members[router.Member].ExemptedAt[router.Name]) {
			addEvent(ledger.Entry{
				Kind: ledger.KindGatesExempted, Member: router.Member, Router: router.Name, ExpiresAt: router.ExemptUntil, Imported: true,
				OccurredAt: exemption.At, Actor: exemption.Actor, Reason: exemption.Reason,
			})
		}
	}
	for _, known := range recorded.ListMembers() {
		member := s.Members[known.ASN]
		for _, ski := range known.RevokedEnrolments {
			if !member.IsEnrolmentEnded(ski) {
				addEvent(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: known.ASN, EnrolmentSKI: ski})
			}
		}
		for _, ski := range known.EndedCAKeys {
			if member.findEndedKey(ski) < 0 && !member.isOnlyKey(ski) {
				addEvent(ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: known.ASN, SKI: ski})
			}
		}
	}
	return events
}

// ListKeyRevocations returns the events, without their Proof, for the router keys that the federation has revoked in recorded but not in s.
func (s State) ListKeyRevocations(recorded *ledger.State) (events []authority.Event) {
	entries, _ := recorded.ListEntries(ledger.Query{Kinds: []ledger.Kind{ledger.KindKeyRevokedByFederation}}, math.MaxInt)
	for _, entry := range entries {
		if entry.Member != 0 && !slices.Contains(s.Members[entry.Member].RevokedRouterKeys, entry.SKI) {
			events = append(events, authority.Event{Entry: ledger.Entry{
				Kind: entry.Kind, Member: entry.Member, Router: entry.Router, ASN: entry.ASN, SKI: entry.SKI, Imported: true,
				Actor: entry.Actor, Reason: entry.Reason, OccurredAt: entry.GetEventTime(), SuspectedAt: entry.SuspectedAt,
			}})
		}
	}
	return events
}
