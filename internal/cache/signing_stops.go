package cache

import (
	"maps"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// stopExpiries holds, for each key of a ledger.SigningStop, the expiry that makes its router stop signing at that time.
// A router of any release leaves a key that is within model.Cycle.ExpiryMargin of its expiry.
type stopExpiries map[model.KeyID]time.Time

// updateExpiries takes the stops of a read at now, and reports whether e has changed. An expiry stays over two cycles ahead of
// the read, so no fresh view loses the key. Only a revocation record, which one replica cannot forge, does that.
func (e *stopExpiries) updateExpiries(stops []ledger.SigningStop, cycle model.Cycle, now time.Time) (hasChanged bool) {
	next := stopExpiries{}
	for _, stop := range stops {
		expiry := clock.SelectLater(stop.At, now.Truncate(time.Duration(cycle))).Add(cycle.ExpiryMargin())
		for _, id := range stop.Keys {
			next[id] = clock.SelectEarliestSet(next[id], expiry)
		}
	}
	hasChanged = !maps.EqualFunc(*e, next, time.Time.Equal)
	*e = next
	return hasChanged
}

// shortenKeys modifies and returns keys.
func (e stopExpiries) shortenKeys(keys []rtr.Key) []rtr.Key {
	for index := 0; len(e) > 0 && index < len(keys); index++ {
		keys[index].ExpiresAt = clock.SelectEarliestSet(keys[index].ExpiresAt, e[keys[index].KeyID])
	}
	return keys
}
