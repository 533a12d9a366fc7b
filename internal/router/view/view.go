// Package view owns a router's view of the RPKI: it connects to the configured caches and selects
// the data of exactly one of them.
package view

import (
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// Values of CacheConfig.Transport.
const (
	TransportTLS = "tls"
	TransportTCP = "tcp"
)

// CacheConfig is one [[cache]] table of a router's configuration.
type CacheConfig struct {
	Address string `toml:"address"`
	// Transport is "tls" (the default) or "tcp", which is standard RTR.
	Transport string `toml:"transport,omitempty"`
}

// Validate checks the address and the transport.
func (c CacheConfig) Validate() error {
	if c.Transport != "" && c.Transport != TransportTLS && c.Transport != TransportTCP {
		return fmt.Errorf("cache transport %q is invalid: expected %q or %q", c.Transport, TransportTLS, TransportTCP)
	}
	return daemon.ValidateAddress("cache address", c.Address)
}

// Key is a router key of a view.
type Key = rtr.Key

// View is the immutable data against which a router validates.
type View struct {
	// Position is the highest attested position that the router has used.
	Position model.Position
	// Attested is false behind a standard RTR cache.
	Attested bool
	// ReadAt, on clock.Now, is a lower bound of the start of the quorum-confirmed repository read,
	// or of End of Data for a standard cache. It is negative for a read before the machine's boot.
	ReadAt time.Duration
	// ExpiresAt, on clock.Now, is the end of a standard cache's Expire Interval, or 0 if Attested.
	ExpiresAt time.Duration
	// Expired means that the view has been emptied, at ExpiresAt or after its cache was removed.
	Expired bool
	// Keys is sorted by ASN and SKI and holds no expired key. KeysVersion changes when Keys does.
	Keys        []Key
	KeysVersion uint64
	// ROAs is never nil, and is the same pointer while its content is unchanged.
	ROAs *roa.Table
	// DegradedASNs lists networks whose keys are older than Position.
	DegradedASNs []uint32
}
