package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Values of Key.State.
const (
	KeyPublishing = "publishing" // a standby whose certificate the repository has not acknowledged
	KeyStandby    = "standby"
	KeySwitching  = "switching" // the router has not confirmed its switch to the key
	KeyActive     = "active"
	KeyDraining   = "draining"
	KeyExposed    = "exposed"
	KeyRevoking   = "revoking" // the repository has not acknowledged the revocation: routers still accept the key
	KeyRevoked    = "revoked"
	KeyUnknown    = "unknown" // only in a KeyHistory: the CA no longer certifies the key and has no record of its revocation
)

// Key is a router key that a CA has certified.
type Key struct {
	model.KeyID
	Router    string    `json:"router"`
	State     string    `json:"state"`
	ExpiresAt time.Time `json:"expires_at"`
	// RevokedBy is the actor that requested the revocation.
	RevokedBy string `json:"revoked_by,omitempty"`
	KeyTimeline
}

// KeyTimeline holds the milestones of a key. A time is zero if it has not been reached or is unknown.
type KeyTimeline struct {
	PublishedAt time.Time `json:"published_at,omitzero"`
	ActivatedAt time.Time `json:"activated_at,omitzero"`
	// ActivationEstimated means that the activation time was lost, and ActivatedAt is the earliest possible one.
	ActivationEstimated bool `json:"activation_estimated,omitempty"`
	// RetiredAt ends the key's time in use: the switch to its successor or its revocation, whichever was first.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// ResumedAt is when the router first reported the key again after RetiredAt, because its disk was restored.
	ResumedAt time.Time `json:"resumed_at,omitzero"`
	// RevokedAt is when the repository acknowledged the revocation.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	// PreviousSKI is the key that was activated before this one. First means that there was none.
	PreviousSKI model.SKI `json:"previous_ski,omitzero"`
	First       bool      `json:"first,omitempty"`
}

// KeyHistory is every key and rollover that a CA knows of, the oldest first. It includes the
// current keys, unfinished rollovers and removed routers.
type KeyHistory struct {
	ASN                uint32       `json:"asn"`
	KeyLifetimeSeconds float64      `json:"key_lifetime_seconds"`
	Keys               []Key        `json:"keys"`
	Rollovers          []Rollover   `json:"rollovers"`
	Gaps               []HistoryGap `json:"gaps"`
}

// HistoryGap is a period in which keys or rollovers may be missing from a KeyHistory.
type HistoryGap struct {
	// Router is empty if the gap concerns every router.
	Router string `json:"router,omitempty"`
	// From is zero if the period has no known start.
	From   time.Time `json:"from,omitzero"`
	To     time.Time `json:"to"`
	Reason string    `json:"reason"`
}

// KeyEnrolment asks for the certification of an external router's next key (RFC 8635).
type KeyEnrolment struct {
	Router string `json:"router"`
	// Request is a PKCS #10 certification request, in PEM.
	Request string `json:"request"`
}

// MaxKeyRequestBytes bounds KeyEnrolment.Request.
const MaxKeyRequestBytes = 64 << 10

// EnrolledKey is the result of a KeyEnrolment.
type EnrolledKey struct {
	Key
	// Certificate is the router certificate, in PEM.
	Certificate string `json:"certificate"`
}

// SwitchConfirmation states that an external router signs with the key SKI.
type SwitchConfirmation struct {
	Router string    `json:"router"`
	SKI    model.SKI `json:"ski"`
}

// Values of KeyEvent.Type.
const (
	EventRolloverStarted         = "rollover_started"
	EventPublicationRequested    = "publication_requested" // logged before the request is sent
	EventPublicationAcknowledged = "publication_acknowledged"
	EventSigningSwitched         = "signing_switched"
	EventRevocationRequested     = "revocation_requested" // logged before the request is sent
	EventRevocationAcknowledged  = "revocation_acknowledged"
	EventGateOverridden          = "gate_overridden"
	EventRolloverFinished        = "rollover_finished"
	EventKeyRecovered            = "key_recovered"      // Key was learnt from the repository or the router
	EventRolloverRecovered       = "rollover_recovered" // Rollover was finished by another process of the CA
)

// KeyEventVersion is the format version of a line in the CA's event log.
const KeyEventVersion = 1

// KeyEvent is one JSON line of the CA's event log.
type KeyEvent struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	Type    string    `json:"type"`
	model.KeyID
	Router string `json:"router"`
	// Actor is the requesting identity, or "schedule" or "recovery".
	Actor string `json:"actor,omitempty"`
	// Emergency marks events of emergency rollovers and of manual revocations.
	Emergency bool `json:"emergency,omitempty"`
	// PublicKey (an uncompressed point) and CertificateSerial (hexadecimal) describe the certificate.
	PublicKey         []byte `json:"public_key,omitempty"`
	CertificateSerial string `json:"certificate_serial,omitempty"`
	// Position is a repository position at which an acknowledged change is in effect.
	Position model.Position `json:"position,omitzero"`
	Rollover *Rollover      `json:"rollover,omitempty"`
	// Key is the key after the event.
	Key *Key `json:"key,omitempty"`
}
