package checker

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
)

// expiryLeadCycles is how long before the expiry of its key a router may stop signing.
const expiryLeadCycles = 3

// findCAOutages returns, by ASN, the periods in which faults kept all of a network's CAs from publishing.
func (h *History) findCAOutages() map[uint32]Intervals {
	return findFailedPeriods(h, slices.Collect(maps.Keys(h.cas)), 0, func(segment *History, asn uint32, period Interval) bool {
		return !slices.ContainsFunc(h.cas[asn], func(ca *inventory.Node) bool { return segment.ReachedQuorum(ca.ID, period.Start, period.End) })
	})
}

// mayHaveExpired reports whether, in a view of the given time, an outage of the CAs can have left the
// manifest of network asn or of the trust anchor with less than margin of its validity.
func (h *History) mayHaveExpired(asn uint32, at time.Time, margin time.Duration) bool {
	return slices.ContainsFunc([]uint32{asn, identity.FederationASN}, func(issuer uint32) bool {
		// A running CA reissues its manifest after a seventh of the lifetime, and a cache needs a cycle to fetch it.
		lifetime, isKnown := h.manifestLifetimes[issuer]
		return isKnown && h.caOutages[issuer].hasLongPeriod(max(0, lifetime/7*6-margin-h.processingTime), at.Add(-h.cycle-h.processingTime), at)
	})
}

// outlastsManifest reports whether a manifest of network asn or of the trust anchor can expire within viewAge of its read.
func (h *History) outlastsManifest(asn uint32, viewAge time.Duration) bool {
	return slices.ContainsFunc([]uint32{asn, identity.FederationASN}, func(issuer uint32) bool {
		lifetime, isKnown := h.manifestLifetimes[issuer]
		return isKnown && viewAge >= lifetime/7*6-h.processingTime
	})
}
