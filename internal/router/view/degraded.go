package view

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki/rtr"
)

// wouldLoseValidKey reports whether update lacks a key of the view only because its cache could not validate the key's network:
// another cache has validated that network recently, and lists the key. A stage gate may have counted on the view having it.
// Revocation records apply whichever cache is selected, so skipping update delays none.
func (s *selector) wouldLoseValidKey(update *rtr.Update, now time.Duration) bool {
	if s.view == nil || len(update.DegradedASNs) == 0 {
		return false
	}
	offered := &View{Keys: update.Keys}
	return slices.ContainsFunc(s.view.Keys, func(key Key) bool {
		if !slices.Contains(update.DegradedASNs, key.ASN) || offered.hasKey(key.KeyID) {
			return false
		}
		return slices.ContainsFunc(s.sources, func(witness *source) bool {
			other := witness.update
			return other != nil && other.Extended && !s.isROAOnly(witness) && !s.isNearlyStale(other.ReadAt, now) &&
				!slices.Contains(other.DegradedASNs, key.ASN) && (&View{Keys: other.Keys}).hasKey(key.KeyID)
		})
	})
}

func (s *selector) isNearlyStale(readAt, now time.Duration) bool {
	return now-readAt >= s.cycle.FreshnessLimit()*7/8
}
