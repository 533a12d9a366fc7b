package api

import (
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
