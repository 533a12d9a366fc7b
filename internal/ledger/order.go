package ledger

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// Limits of a KindReplacementOrdered.
const (
	MaxOrderDuration    = 7 * 24 * time.Hour
	MaxOrderMemberCount = 1024
	MaxOrderIDBytes     = 32
)

// Order is a federation-wide emergency: every router key that precedes it must be replaced by Deadline.
// It lists no keys, so its size and its cost for one member do not depend on the size of the federation.
type Order struct {
	ID       string    `json:"id"`
	Request  Decision  `json:"request"`
	Deadline time.Time `json:"deadline"`
	// Members is sorted. It is empty if the order concerns every member.
	Members []uint32 `json:"members,omitempty"`
	// Imported means that a recovery has restored the order at a later position.
	Imported bool `json:"imported,omitempty"`
}

// GetStart returns when the emergency's hour began.
func (o *Order) GetStart() time.Time {
	return clock.SelectEarliestSet(o.Request.SuspectedAt, o.Request.At)
}

// IncludesMember reports whether the order concerns member.
func (o *Order) IncludesMember(member uint32) bool { return includesMember(o.Members, member) }

func includesMember(members []uint32, member uint32) bool {
	_, isListed := slices.BinarySearch(members, member)
	return isListed || len(members) == 0
}

// FormatEmergencyID returns the ID of the one emergency that carries out the order for a router, whichever CA process starts it.
func (o *Order) FormatEmergencyID(router string) string { return o.ID + "-" + router }

// HasEmergency reports whether id is a result of FormatEmergencyID.
func (o *Order) HasEmergency(id string) bool { return strings.HasPrefix(id, o.ID+"-") }

// IsOrdered reports whether the ID of e is a result of FormatEmergencyID.
func (e *Emergency) IsOrdered() bool { return strings.HasSuffix(e.ID, "-"+e.Router) }

func validateOrder(entry *Entry) *Refusal {
	switch {
	case entry.Kind != KindReplacementOrdered && len(entry.Members) > 0:
		return newRefusal(CodeInvalid, "an entry of kind %s has no field members", entry.Kind)
	case entry.Kind != KindReplacementOrdered:
	case entry.Member != 0 || len(entry.Members) > MaxOrderMemberCount || !slices.IsSorted(entry.Members):
		return newRefusal(CodeInvalid, "an order needs member 0, and at most %d members in ascending order", MaxOrderMemberCount)
	case len(entry.ID) > MaxOrderIDBytes || strings.ContainsAny(entry.ID, "-/"):
		return newRefusal(CodeInvalid, "the id of an order must be at most %d bytes without - and /", MaxOrderIDBytes)
	case !entry.ExpiresAt.After(entry.GetEventTime()) || entry.ExpiresAt.After(entry.GetEventTime().Add(MaxOrderDuration)):
		return newRefusal(CodeInvalid, "an order needs an expires_at within the next %d days", MaxOrderDuration/(24*time.Hour))
	}
	return nil
}

func (e *editor) applyOrder(entry *Entry) {
	e.orders = append(slices.Clip(e.orders), Order{entry.ID, newDecision(entry), entry.ExpiresAt, entry.Members, entry.Imported})
}

// ListOrders returns the orders by position.
func (s *State) ListOrders() []Order { return s.orders }

// CoversKey reports whether key, which may be revoked, precedes order.
func (s *State) CoversKey(order *Order, key *Key) bool {
	switch {
	case key.Position == 0 || !order.IncludesMember(key.Member):
		return false
	case !order.Imported && key.Position < order.Request.Position:
		return true
	}
	// A recovery moves restored entries, and the publication of each key that it has lost, to later positions and times.
	// So does a CA that is cut off; the repository then records when the key was certified.
	issuedAt := key.getIssueTime()
	isPublishedLate := key.CertifiedAt.Before(order.Request.At) && key.PublishedAt.After(order.Request.At)
	if !order.Imported && !key.Imported && !isPublishedLate && !issuedAt.Before(computeEpochStart(order.Request.Position)) {
		return false
	}
	// The emergency's request and the certificate are on the same CA's clock. The certificate has only whole seconds.
	emergency, isRequested := s.GetEmergency(key.Member, order.FormatEmergencyID(key.Router))
	isReplacement := isRequested && !issuedAt.Before(emergency.Request.At.Truncate(time.Second))
	return !issuedAt.IsZero() && !issuedAt.After(order.Request.At) && !isReplacement
}

// getIssueTime returns the earlier of CertifiedAt and the time that the certificate implies, or zero if both are unknown.
func (k *Key) getIssueTime() time.Time {
	if k.ExpiresAt.IsZero() {
		return k.CertifiedAt
	}
	return clock.SelectEarliestSet(k.CertifiedAt, k.ExpiresAt.Add(-model.RouterCertificateLifetime))
}

// computeEpochStart returns the time of the last recovery before position. It is in 1970 if there was none. See State.BeginEpoch.
func computeEpochStart(position uint64) time.Time {
	return time.UnixMilli(int64(position / positionsPerEpoch))
}

// ListOrderedKeys returns the keys of member that order covers and that were valid at its request.
func (s *State) ListOrderedKeys(order *Order, member uint32) (keys []Key) {
	if !order.IncludesMember(member) {
		return nil
	}
	for key := range s.iterateMemberKeys(member, order.Request.At) {
		wasValid := key.IsPublished()
		if key.IsRevoked() {
			wasValid = !clock.SelectLater(key.Revocation.At, key.WithdrawnAt).Before(order.Request.At) && !key.PublishedAt.IsZero() &&
				(order.Imported || key.Revocation.Position > order.Request.Position)
		}
		if wasValid && key.ExpiresAt.After(order.Request.At) && s.CoversKey(order, &key) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(left, right Key) int { return cmp.Compare(left.Position, right.Position) })
	return keys
}

// PendingOrder is an order with the keys that it covers and that are not revoked yet.
type PendingOrder struct {
	Order
	Keys []Key `json:"keys"`
}

// ListPendingOrders returns those that isSelected accepts and that have a key left, of member or, for 0, of any member.
func (s *State) ListPendingOrders(member uint32, isSelected func(*Order) bool) (pending []PendingOrder) {
	for _, order := range s.orders {
		if !isSelected(&order) {
			continue
		}
		keys := s.ListUnarchivedKeys(func(key *Key) bool {
			return (member == 0 || key.Member == member) && key.IsPublished() && !key.IsRevoked() && key.ExpiresAt.After(order.Request.At) &&
				s.CoversKey(&order, key)
		})
		if len(keys) > 0 {
			pending = append(pending, PendingOrder{order, keys})
		}
	}
	return pending
}

// DescribeRevocation returns the entry with which the leader revokes key at the deadline.
func (o *Order) DescribeRevocation(key *Key) Entry {
	return Entry{
		Kind: KindKeyRevoked, Cause: CauseEmergency, Member: key.Member, Router: key.Router, ASN: key.ASN, SKI: key.SKI,
		Actor: o.Request.Actor, Reason: o.Request.Reason, SuspectedAt: o.GetStart(),
	}
}
