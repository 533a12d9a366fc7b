// Package revocation owns the records that make a router key's revocation explicit and final: their merge order, their
// encoding, the log through which a node passes on changes only, and the signed batch in which replicas serve them.
// It contains no I/O and reads no clock.
package revocation

import (
	"bytes"
	"cmp"
	"crypto/sha1" //nolint:gosec // RFC 8209 defines the SKI with it.
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// CertificateLifetime is how long views keep a record whose certificate's expiry is unknown.
const CertificateLifetime = model.RouterCertificateLifetime

// Cause says why a key was revoked. A later version of a record can only have a higher one.
type Cause uint8

// The causes. Routers treat every one but CauseScheduled as an emergency.
const (
	CauseUnknown Cause = iota
	CauseScheduled
	CauseMember // the enrolment that certified the key has ended
	CauseEmergency
	CauseFederation
)

// Record states that one router key is revoked. It is immutable, and its times are whole milliseconds in UTC.
type Record struct {
	model.KeyID
	// PublicKey is an uncompressed P-256 point, or zero if no replica had the certificate at the revocation.
	PublicKey [65]byte
	Cause     Cause
	// RevokedAt is when the repository took the key out of the views.
	RevokedAt time.Time
	// ExpiresAt is the expiry of the key's certificate, after which views drop the record.
	ExpiresAt time.Time
	// Justification is set if a replica has admitted a Request for the key. Only replicas hold it.
	Justification *Justification
}

// Justification is what the ledger needs to know about a Request.
type Justification struct {
	IsByFederation bool
	Actor, Reason  string
	RequestedAt    time.Time
	// SuspectedAt is the earliest of any request for the key, or zero.
	SuspectedAt time.Time
	// Proof holds the SignedRequest, or is empty. It has no part in the merge order.
	Proof string
}

// IsRetired reports whether the revocation was scheduled, and no emergency on the key's router has followed it.
func (r *Record) IsRetired() bool { return r.Cause == CauseScheduled }

// HasPublicKey reports whether PublicKey is known.
func (r *Record) HasPublicKey() bool { return r.PublicKey[0] != 0 }

// IsExpired reports whether the key's certificate is invalid at now.
func (r *Record) IsExpired(now time.Time) bool { return now.After(r.ExpiresAt) }

// Merge returns the least version that includes r and other, which concern the same key. It is r itself if other adds
// nothing. Merge is commutative, associative and idempotent, so nodes agree whatever the order of arrival.
func (r *Record) Merge(other *Record) *Record {
	merged := *r
	if bytes.Compare(other.PublicKey[:], r.PublicKey[:]) > 0 {
		merged.PublicKey = other.PublicKey
	}
	merged.Cause = max(r.Cause, other.Cause)
	merged.RevokedAt = clock.SelectEarlier(r.RevokedAt, other.RevokedAt)
	merged.ExpiresAt = clock.SelectLater(r.ExpiresAt, other.ExpiresAt)
	merged.Justification = mergeJustifications(r.Justification, other.Justification)
	if merged == *r {
		return r
	}
	return &merged
}

// Intersect returns what a replica that has r can sign of another replica's version of the same key: the greatest version that
// both include, with the public key of claimed if that has the SKI.
func (r *Record) Intersect(claimed *Record) *Record {
	common := *claimed
	if sha1.Sum(claimed.PublicKey[:]) != claimed.SKI && claimed.PublicKey != r.PublicKey { //nolint:gosec // See the import.
		common.PublicKey = [65]byte{}
	}
	common.Cause = min(r.Cause, claimed.Cause)
	common.RevokedAt = clock.SelectLater(r.RevokedAt, claimed.RevokedAt)
	common.ExpiresAt = clock.SelectEarlier(r.ExpiresAt, claimed.ExpiresAt)
	if !r.includesJustification(claimed) {
		common.Justification = nil
	}
	return &common
}

func (r *Record) includesJustification(other *Record) bool {
	return mergeJustifications(r.Justification, other.Justification) == r.Justification
}

// mergeJustifications selects the federation's request, or else the earlier one. It returns current if other adds nothing.
func mergeJustifications(current, other *Justification) *Justification {
	if current == nil || other == nil {
		return cmp.Or(current, other)
	}
	order := cmp.Or(other.RequestedAt.Compare(current.RequestedAt), cmp.Compare(other.Actor, current.Actor),
		cmp.Compare(current.Reason, other.Reason))
	merged := *current
	if other.IsByFederation && !current.IsByFederation || other.IsByFederation == current.IsByFederation && order < 0 {
		merged = *other
	}
	merged.SuspectedAt = clock.SelectEarliestSet(current.SuspectedAt, other.SuspectedAt)
	if merged == *current {
		return current
	}
	return &merged
}

// TruncateTime returns instant as a Record holds it.
func TruncateTime(instant time.Time) time.Time { return decodeTime(encodeTime(instant)) }
