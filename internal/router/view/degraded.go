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
	isLost := func(key Key) bool {
		return !update.Keys.HasID(key.KeyID) && slices.ContainsFunc(s.sources, func(witness *source) bool {
			other := witness.update
			return other != nil && other.Extended && !s.isROAOnly(witness) && !s.isNearlyStale(other.ReadAt, now) &&
				!slices.Contains(other.DegradedASNs, key.ASN) && other.Keys.HasID(key.KeyID)
		})
	}
	return s.view != nil && slices.ContainsFunc(update.DegradedASNs, func(asn uint32) bool {
		return slices.ContainsFunc(s.view.Keys.FindNetwork(asn), isLost)
	})
}

func (s *selector) isNearlyStale(readAt, now time.Duration) bool {
	return now-readAt >= s.cycle.FreshnessLimit()*7/8
}
