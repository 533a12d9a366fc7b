//go:build blackbox

package blackbox

import (
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	checkSerialOrder = "RTR keys are those of one serial, in order"
	checkDataAge     = "P4 RTR data is under two cycles old"
)

// freshExpireInterval is the Expire Interval of a cache's fresh data.
const freshExpireInterval = 48 * time.Hour

// isKeyOfRouter reports whether key, whose first UPDATE is firstUse, can belong to the router routerName.
// A certificate names only the network, so a key that has signed nothing can belong to any of its routers.
func (c *checker) isKeyOfRouter(key *routerKey, firstUse update, routerName string) bool {
	if routerName == originRouter {
		return key.asn == originASN
	}
	return key.asn == c.Topology.findRouter(routerName).ASN && (firstUse.Hops == nil || firstUse.Observer.Router == routerName)
}

// dateEmergencies fills emergencyRequestedAt. An emergency covers the keys of its router that were published
// by the end of its command, and on a CRL by then or, if the command ended early, by the end of the fault interval.
func (c *checker) dateEmergencies() {
	firstUses := c.findKeyUses()
	for _, r := range c.Rollovers {
		deadline := r.End
		if r.Phase != "done" {
			deadline = c.findInterval(r.Start).End
		}
		for ski, key := range c.keys {
			requestedAt, found := c.emergencyRequestedAt[key]
			if r.Emergency && (!found || r.Start.Before(requestedAt)) && c.isKeyOfRouter(key, firstUses[ski], r.Router) &&
				key.revokedSerial != neverRevoked && c.isVisibleFrom(key.publishedSerial, r.End) && c.isVisibleFrom(key.revokedSerial, deadline) {
				c.emergencyRequestedAt[key] = r.Start
			}
		}
	}
}

// mayHaveRevocationRecord reports whether a node may have a revocation record of key at instant.
// A record precedes its CRL only in an emergency, or if the ledger's entry of a scheduled revocation does.
func (c *checker) mayHaveRevocationRecord(key *routerKey, instant time.Time) bool {
	if requestedAt, found := c.emergencyRequestedAt[key]; found && requestedAt.Before(instant) {
		return true
	}
	if retiredAt, found := c.Retirements[strings.Fields(key.text)[0]]; found && retiredAt.Before(instant) {
		return true
	}
	return key.revokedSerial != neverRevoked && c.isVisibleFrom(key.revokedSerial, instant)
}

// cacheState is what the RTR client of one cache has received.
type cacheState struct {
	// keys and withdrawnKeys are indexed by the result of formatKey. withdrawnKeys outlasts a reset.
	keys, withdrawnKeys map[string]bool
	// serials has the repository serials that the cache may be at, in ascending order.
	serials []int
}

// checkTransfers matches the keys that each RTR client holds with those of a repository serial, less those with a revocation record.
func (c *checker) checkTransfers() {
	states := map[string]*cacheState{}
	for _, t := range c.Transfers {
		if states[t.Cache] == nil {
			states[t.Cache] = &cacheState{withdrawnKeys: map[string]bool{}}
		}
		state := states[t.Cache]
		var removedKeys []string
		if t.Reset || len(t.Changes) > 0 {
			removedKeys = c.applyKeyChanges(state, t)
			c.matchSerials(state, t)
		}
		// A later serial also matches if it adds only keys that were revoked before the cache served them.
		serial := 0
		for _, candidate := range slices.Backward(state.serials) {
			if serial = candidate; len(c.listUnexplainedKeys(state, candidate, t.End)) == 0 {
				break
			}
		}
		isOld := c.isSuperseded(serial, t.Start.Add(-2*c.Cycle))
		c.checkThat(checkDataAge, !isOld || c.isStaleWithdrawal(t, serial, removedKeys), t.Start, "%s served serial %d", t.Cache, serial)
	}
}

// isStaleWithdrawal reports whether t, which has the data of the superseded serial, is the only response that P4 requires of a stale cache.
// That removes a revoked key of serial from the client, and its Expire Interval excludes the age of the data.
func (c *checker) isStaleWithdrawal(t transfer, serial int, removedKeys []string) bool {
	return t.ExpireInterval <= freshExpireInterval-t.Start.Sub(c.firstReadAt[serial+1]) &&
		slices.ContainsFunc(removedKeys, func(text string) bool {
			key := c.keySets[serial][text]
			return key != nil && c.mayHaveRevocationRecord(key, t.End)
		})
}

// applyKeyChanges returns the keys that the client held before t, and no longer holds.
func (c *checker) applyKeyChanges(state *cacheState, t transfer) (removedKeys []string) {
	previousKeys := maps.Clone(state.keys)
	if t.Reset {
		state.keys = map[string]bool{}
	}
	for _, change := range t.Changes {
		c.checkThat("RTR has no duplicate or unknown record", state.keys[change.Key] != change.Announce, t.Start, "%s sent %+v", t.Cache,
			change)
		if change.Announce {
			c.checkThat(checkSerialOrder, !state.withdrawnKeys[change.Key], t.Start, "%s announced the withdrawn key %s", t.Cache, change.Key)
			state.keys[change.Key] = true
		} else {
			delete(state.keys, change.Key)
		}
	}
	for key := range previousKeys {
		if !state.keys[key] {
			state.withdrawnKeys[key] = true
			removedKeys = append(removedKeys, key)
		}
	}
	return removedKeys
}

// listUnexplainedKeys returns the keys of serial that state lacks, although they can have no revocation record at instant.
func (c *checker) listUnexplainedKeys(state *cacheState, serial int, instant time.Time) (keys []string) {
	for text, key := range c.keySets[serial] {
		if !state.keys[text] && !c.mayHaveRevocationRecord(key, instant) {
			keys = append(keys, text)
		}
	}
	return keys
}

// matchSerials updates state.serials after the response t.
func (c *checker) matchSerials(state *cacheState, t transfer) {
	previous := state.serials
	serials := slices.DeleteFunc(slices.Sorted(maps.Keys(c.keySets)), func(serial int) bool {
		for text := range state.keys {
			if c.keySets[serial][text] == nil {
				return true
			}
		}
		return len(previous) > 0 && serial < previous[0]
	})
	c.checkThat(checkSerialOrder, len(serials) > 0, t.Start, "%s matches no serial after %v", t.Cache, previous)
	if len(serials) == 0 {
		state.serials = nil
		return
	}
	firstIndex := slices.IndexFunc(serials, func(serial int) bool { return len(c.listUnexplainedKeys(state, serial, t.End)) == 0 })
	c.checkThat("RTR lacks a key only after its revocation was requested", firstIndex >= 0, t.Start, "%s lacks %.40s of serial %d", t.Cache,
		c.listUnexplainedKeys(state, serials[0], t.End), serials[0])
	state.serials = serials[max(firstIndex, 0):]
}
