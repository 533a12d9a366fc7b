package fallback

import (
	"maps"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// StallDetector tells when one peer has stopped replacing its routes under the keys that are being replaced.
type StallDetector struct {
	timeout time.Duration
	keys    map[model.KeyID]*drainingKey
	// refreshedAt is the time of the latest ROUTE-REFRESH.
	refreshedAt time.Duration
}

type drainingKey struct {
	lowestCount int
	progressAt  time.Duration
	// refreshDelay is how long after progressAt the next ROUTE-REFRESH is due.
	refreshDelay time.Duration
	// waitingSince is progressAt, or when a ROUTE-REFRESH was last due. A later one for another key serves this key too.
	waitingSince time.Duration
}

// NewStallDetector returns a detector for which a peer is stalled after timeout without progress.
func NewStallDetector(timeout time.Duration) StallDetector {
	return StallDetector{timeout: timeout, keys: map[model.KeyID]*drainingKey{}}
}

// Advance takes the peer's number of usable routes under each draining key that has any. now is a value of clock.Now.
// It reports whether the peer must get a ROUTE-REFRESH. Each costs the peer its whole table, so their intervals double.
func (d *StallDetector) Advance(routeCounts map[model.KeyID]int, now time.Duration) (needsRefresh bool) {
	// A peer that is re-signing under one key has the others queued behind it.
	hasProgressed := false
	for id, key := range d.keys {
		hasProgressed = hasProgressed || routeCounts[id] < key.lowestCount
	}
	maps.DeleteFunc(d.keys, func(id model.KeyID, _ *drainingKey) bool { return routeCounts[id] == 0 })
	for id, count := range routeCounts {
		key := d.keys[id]
		switch {
		case key == nil:
			d.keys[id] = &drainingKey{count, now, d.timeout, now}
		case count < key.lowestCount || hasProgressed && !d.IsStalled(id):
			*key = drainingKey{min(count, key.lowestCount), now, d.timeout, now}
		case now-key.progressAt >= key.refreshDelay:
			needsRefresh = needsRefresh || d.refreshedAt <= key.waitingSince
			key.refreshDelay, key.waitingSince = 2*(now-key.progressAt), now
		}
	}
	if needsRefresh {
		d.refreshedAt = now
	}
	return needsRefresh
}

// IsStalled reports whether the last Advance found the peer without progress under the key.
func (d *StallDetector) IsStalled(id model.KeyID) bool {
	return d.keys[id] != nil && d.keys[id].refreshDelay > d.timeout
}
