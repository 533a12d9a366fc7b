// Package view owns a router's view of the RPKI: it connects to the configured caches and selects
// the keys of exactly one of them. ROA-only sources add to that cache's ROA payloads.
package view

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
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
	// Address is the cache's `host:port`.
	Address string `toml:"address"`
	// Transport is `tls` for a Pathseal cache, or `tcp` for standard RTR. Default: `"tls"`.
	Transport string `toml:"transport,omitempty"`
	// Identity is the only TLS identity that is accepted from the cache, such as `pathseal://federation/cache/cache1`. The relay needs it
	// until the cache has answered directly.
	Identity string `toml:"identity,omitempty"`
}

// Validate checks the address and the transport.
func (c CacheConfig) Validate() error {
	if c.Transport != "" && c.Transport != TransportTLS && c.Transport != TransportTCP {
		return fmt.Errorf("cache transport %q is invalid: expected %q or %q", c.Transport, TransportTLS, TransportTCP)
	}
	if c.Identity != "" && (c.Transport == TransportTCP || c.getIdentity().Role != identity.RoleCache) {
		return fmt.Errorf("cache identity %.200q is invalid: expected pathseal://federation/cache/NAME or pathseal://asNUMBER/cache/NAME, "+
			"and the transport %q", c.Identity, TransportTLS)
	}
	return daemon.ValidateAddress("cache address", c.Address)
}

// getIdentity returns the zero value unless Identity is valid.
func (c CacheConfig) getIdentity() identity.Identity {
	parsed, _ := identity.Parse(c.Identity)
	return parsed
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
	// ExpiresAt, on clock.Now, is the end of a standard cache's Expire Interval or of the use of a removed cache's data. Otherwise it is 0.
	ExpiresAt time.Duration
	// Expired means that the view has been emptied, at ExpiresAt or after its cache was removed.
	Expired bool
	// Keys holds no expired key.
	Keys rtr.KeyTable
	// RetiredKeys lists, sorted, the retired keys that a cache of release 0.3.0 has stated, and that have no record.
	RetiredKeys []rtr.RetiredKey
	// RepositoryClock is the clock of the times of FindRetiredKey. It is not set until a cache has stated it to this process with a record.
	RepositoryClock clock.Remote
	// KeysVersion changes when Keys, RetiredKeys, a revocation record or a withdrawal does.
	KeysVersion uint64
	// ROAs is never nil, and is the same pointer while its content is unchanged.
	ROAs *roa.Table
	// DegradedASNs lists networks whose keys are older than Position.
	DegradedASNs []uint32

	records       recordTable
	withdrawals   withdrawalSet
	sourceAddress string
	// isOrphaned means that ExpiresAt reflects the removal of the view's cache.
	isOrphaned bool
}

// ComputeFreshTime returns how long after now the view is still fresh. It is not positive for a stale or nil view.
func (v *View) ComputeFreshTime(cycle model.Cycle, now time.Duration) time.Duration {
	if v == nil || v.Expired {
		return 0
	}
	return v.ReadAt + cycle.FreshnessLimit() - now
}

// IsReadAfter reports whether the view holds everything that network asn had published at the given
// time on clock.Now. A standard cache may be two cycles behind. It is false for a nil view.
func (v *View) IsReadAfter(instant time.Duration, asn uint32, cycle model.Cycle) bool {
	if v == nil || v.Expired || slices.Contains(v.DegradedASNs, asn) {
		return false
	}
	if !v.Attested {
		instant += cycle.FreshnessLimit()
	}
	return v.ReadAt > instant
}

// FindKeys returns the keys with the given ASN and SKI, normally at most one. A nil view has none.
func (v *View) FindKeys(id model.KeyID) []Key {
	if v == nil {
		return nil
	}
	return v.Keys.FindItems(id)
}

// ListChangedKeys returns, sorted, the IDs whose public keys differ from those in previous, which may be nil.
// A changed expiry does not count.
func (v *View) ListChangedKeys(previous *View) []model.KeyID {
	return slices.DeleteFunc(v.Keys.ListChangedIDs(cmp.Or(previous, &View{}).Keys), func(id model.KeyID) bool {
		return slices.EqualFunc(previous.FindKeys(id), v.FindKeys(id), func(x, y Key) bool { return x.PublicKey == y.PublicKey })
	})
}

// ListChangedIDs returns, sorted, the IDs whose keys, record, retirement or withdrawal differ from those in previous, which may be nil.
func (v *View) ListChangedIDs(previous *View) []model.KeyID {
	previous = cmp.Or(previous, &View{})
	ids := slices.Concat(v.Keys.ListChangedIDs(previous.Keys), v.records.ListChangedIDs(previous.records),
		v.withdrawals.ListChangedIDs(previous.withdrawals))
	compare := func(x, y rtr.RetiredKey) int { return cmp.Or(x.Compare(y.KeyID), x.RevokedAt.Compare(y.RevokedAt)) }
	for change := range sortedset.Diff(previous.RetiredKeys, v.RetiredKeys, compare) {
		ids = append(ids, change.Item.KeyID)
	}
	return sortedset.New(ids, model.KeyID.Compare)
}

// FindRetiredKey returns the time of a scheduled revocation that no emergency on the key's router has followed.
// Any other revocation counts as an emergency. A nil view has no retired keys.
func (v *View) FindRetiredKey(id model.KeyID) (revokedAt time.Time, isRetired bool) {
	if v == nil {
		return time.Time{}, false
	}
	if record := v.records.FindItem(id); record != nil && record.IsRetired() && !record.RevokedAt.IsZero() {
		return record.RevokedAt, true
	}
	index, isRetired := slices.BinarySearchFunc(v.RetiredKeys, id, rtr.RetiredKey.Compare)
	if !isRetired {
		return time.Time{}, false
	}
	return v.RetiredKeys[index].RevokedAt, true
}

// IsRetired reports whether FindRetiredKey finds the key.
func (v *View) IsRetired(id model.KeyID) bool {
	_, isRetired := v.FindRetiredKey(id)
	return isRetired
}

func (v *View) hasKey(id model.KeyID) bool { return len(v.FindKeys(id)) > 0 }

// HasKeysOf reports whether the view has a key of network asn.
func (v *View) HasKeysOf(asn uint32) bool { return len(v.Keys.FindNetwork(asn)) > 0 }

// IsExpiring reports whether key, one of Keys, foreseeably leaves the view within the expiry margin.
func (v *View) IsExpiring(key *Key, cycle model.Cycle, now Instant) bool {
	return isCertificateExpiring(key, cycle, now) || v.IsEnding(cycle, now.Boot)
}

// ListExpiringKeys returns, sorted, the keys of network asn whose own expiry is within the expiry margin. A stale or nil view has none.
func (v *View) ListExpiringKeys(asn uint32, cycle model.Cycle, now Instant) (ids []model.KeyID) {
	if v.ComputeFreshTime(cycle, now.Boot) <= 0 {
		return nil
	}
	for _, key := range v.Keys.FindNetwork(asn) {
		if isCertificateExpiring(&key, cycle, now) {
			ids = append(ids, key.KeyID)
		}
	}
	return ids
}

func isCertificateExpiring(key *Key, cycle model.Cycle, now Instant) bool {
	return !key.ExpiresAt.IsZero() && key.ExpiresAt.Sub(now.Wall) < cycle.ExpiryMargin()
}

// expiryNoticeDivisor gives the last part of its lifetime in which even a fresh view is ending. A refresh is due after half.
const expiryNoticeDivisor = 4

// IsEnding reports whether the whole view is about to expire. now is a value of clock.Now.
func (v *View) IsEnding(cycle model.Cycle, now time.Duration) bool {
	margin := cycle.ExpiryMargin()
	if v.ComputeFreshTime(cycle, now) > 0 {
		margin = (v.ExpiresAt - v.ReadAt) / expiryNoticeDivisor
	}
	return v.ExpiresAt != 0 && v.ExpiresAt-now < margin
}

// Instant is one reading of both clocks. Ages use Boot, a value of clock.Now, and key expiries use Wall.
type Instant struct {
	Boot time.Duration
	Wall time.Time
}

// ReadClocks returns the current Instant.
func ReadClocks() Instant { return Instant{Boot: clock.Now(), Wall: time.Now()} }
