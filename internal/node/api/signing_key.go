package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Paths of the router's key API.
const (
	PathSigningKeyStop = "/v1/signing-key/stop" // POST SigningKeyStop returns SigningKeyStatus
	PathKeyUsage       = "/v1/keys/usage"       // GET ?ski=SKI: KeyUsage
)

// KeyUsage describes one key at one router.
type KeyUsage struct {
	SKI model.SKI `json:"ski"`
	// ASNs lists the networks for which the router's view holds the key.
	ASNs []uint32 `json:"asns"`
	// Signing means that the router signs with the key.
	Signing bool `json:"signing"`
	// DependentRouteCount counts the usable received routes that have a hop signed with the key.
	DependentRouteCount int `json:"dependent_route_count"`
}

// KeyActivation delivers a signing key to a router. The router switches to it once its view holds
// it. If a refresh does not bring it, the router leaves its earlier key and advertises unsigned.
type KeyActivation struct {
	// Lease is the sender's lease. The router answers 409 if it has seen a newer one.
	Lease Lease `json:"lease,omitzero"`
	// PrivateKey is a P-256 key in PKCS #8 DER.
	PrivateKey []byte `json:"private_key"`
	// Predecessor orders the deliveries under one lease: the router answers 409 if it has received another key since.
	// A CA up to release 0.4 omits it.
	Predecessor *KeyPredecessor `json:"predecessor,omitempty"`
}

// KeyPredecessor is the last SigningKeyStatus.DeliveredSKI that a CA has read, which may be zero.
type KeyPredecessor struct {
	SKI model.SKI `json:"ski,omitzero"`
}

// MaxStoppedKeyCount bounds each list of a SigningKeyStop, and SigningKeyStatus.StoppedSKIs and SuspectedSKIs.
const MaxStoppedKeyCount = 256

// SigningKeyStop makes a router erase keys and refuse their delivery, durably. It also
// records Lease, which fences the CAs that hold an older one.
type SigningKeyStop struct {
	Lease Lease       `json:"lease,omitzero"`
	SKIs  []model.SKI `json:"skis,omitempty"`
	// SuspectedSKIs lists the keys of an emergency that the repository has not acknowledged. The router
	// persists the list for the sender's successor, and keeps signing.
	SuspectedSKIs []model.SKI `json:"suspected_skis,omitempty"`
}

// SigningKeyStatus tells a CA which keys a router has held.
type SigningKeyStatus struct {
	// DeliveredSKI is the key most recently delivered, even if it is stopped, or zero if there is none.
	DeliveredSKI model.SKI `json:"delivered_ski,omitzero"`
	// ActivatedAt is when the router persisted DeliveredSKI. It survives a restart.
	ActivatedAt time.Time `json:"activated_at,omitzero"`
	// SigningSKI is the key in use. It equals DeliveredSKI once that key is in the router's view.
	SigningSKI model.SKI `json:"signing_ski,omitzero"`
	// SwitchedAt is when SigningSKI last changed in this process.
	SwitchedAt time.Time `json:"switched_at,omitzero"`
	// StartedAt identifies the router's process.
	StartedAt time.Time `json:"started_at,omitzero"`
	// AwaitingView means that the router has left every earlier key and advertises unsigned until
	// its view holds DeliveredSKI. For a rollover, that completes the switch.
	AwaitingView bool `json:"awaiting_view,omitempty"`
	// History lists the most recent keys delivered to this data directory, the oldest first.
	History []model.SKI `json:"history"`
	// StoppedSKIs lists the keys most recently named by a SigningKeyStop, the oldest first.
	StoppedSKIs []model.SKI `json:"stopped_skis,omitempty"`
	// SuspectedSKIs lists the most recent elements of SigningKeyStop.SuspectedSKIs, the oldest first.
	SuspectedSKIs []model.SKI `json:"suspected_skis,omitempty"`
	// Lease is the newest lease that the router has persisted.
	Lease LeaseID `json:"lease,omitzero"`
	// NeedsCacheTunnel means that the router has only standard caches, and asks its CA for a connection to one of the federation's.
	NeedsCacheTunnel bool `json:"needs_cache_tunnel,omitempty"`
}
