package checker

import (
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file matches an UPDATE with its cause by prefix, AS path and order, for a History with matchesPaths.
// See journal/audit-attribution.md.

// selection describes a best route by its fingerprint, as the router's peers see it. The zero value is unknown.
type selection struct {
	fingerprint         uint16
	isKnown, isInternal bool
}

// update describes a received change. The fingerprint of a withdrawal is that of the removed route.
type update struct {
	fingerprint  uint16
	isWithdrawal bool
	// mayBeExternal means that it can announce, change or withdraw the best external route with which a signing router
	// replaces its route at an iBGP peer.
	mayBeExternal bool
}

// computePeerFingerprint leaves out the hops of network asn at the start of the path.
func computePeerFingerprint(route *transition.Route, asn uint32, isSigned bool) uint16 {
	hops := route.Hops
	for len(hops) > 0 && hops[0].ASN == asn {
		hops = hops[1:]
	}
	return computeFingerprint(hops, isSigned)
}

func (c *logChecker) describeSelection(best *transition.Route) selection {
	if best == nil || best.State == model.RouteAbsent {
		return selection{isKnown: best != nil}
	}
	source := c.routers[best.Peer]
	return selection{
		fingerprint: computePeerFingerprint(best, c.router.ASN, best.State != model.RouteUnsigned),
		isKnown:     true, isInternal: source != nil && source.ASN == c.router.ASN,
	}
}

func (c *logChecker) describeUpdate(route *transition.Route, peer *inventory.Node) update {
	isWithdrawal := route.State == model.RouteAbsent
	isUnsigned := route.State == model.RouteUnsigned || isWithdrawal && route.PreviousState == model.RouteUnsigned
	return update{
		fingerprint: computePeerFingerprint(route, peer.ASN, !isUnsigned), isWithdrawal: isWithdrawal,
		mayBeExternal: isUnsigned && route.WasUsable && peer.Signing && peer.ASN == c.router.ASN,
	}
}

// isExternalRouteOf reports whether the peer sends u for its best external route while it selects selected.
func (u update) isExternalRouteOf(selected selection) bool {
	return u.mayBeExternal && selected.isInternal && selected.fingerprint&fingerprintSigned != 0
}

// requiresUpdate reports whether selected, the peer's best route, makes it send received.
func (l *inboundLink) requiresUpdate(selected selection, received update, changesSigning bool) bool {
	difference := selected.fingerprint ^ received.fingerprint
	if !changesSigning { // A signed route is unsigned at a legacy router.
		difference &^= fingerprintSigned
	}
	if received.isWithdrawal {
		return selected.isKnown && (difference != 0 || selected.isInternal && l.isInternal)
	}
	return selected.isKnown && difference == 0 && received.fingerprint != 0
}

// findLatestCause returns the period of the peer's last change that requires the UPDATE of burst, up to the time end.
func (l *inboundLink) findLatestCause(burst *Burst, end int64) (causeStart, causeEnd int64) {
	first, last := l.changes.findClass(burst.class)
	for _, change := range slices.Backward(l.changes[first:last]) {
		isCause := l.requiresUpdate(change.selected, burst.received, burst.changesSigning) || burst.received.isExternalRouteOf(change.selected)
		if isCause && change.start <= end {
			return change.start, change.end
		}
	}
	return 0, 0
}

// consumeCause returns the reason of the peer's first change that requires received and can have been its best route at the
// time of sending. That time is from earliest to end. A session keeps the order of its UPDATEs, which the sender encodes in
// parallel, so that time also precedes the cause of no earlier UPDATE by more than the settle time.
// The change, and those of the prefix that it has superseded, exempt no further UPDATE in this way.
func (l *inboundLink) consumeCause(class int32, received update, changesSigning bool, earliest, end int64) Reason {
	changes := l.getChanges(class)
	consumedCounts := l.getConsumedCounts()[l.classStart:l.classEnd]
	earliest = max(earliest, l.lastCauseAt-l.maxDelay.Milliseconds())
	for index := l.nextCauseIndexes[class]; index < len(changes) && changes[index].start <= end; index++ {
		change := &changes[index]
		if index+1 < len(changes) && changes[index+1].start < earliest {
			continue
		}
		isRequired := consumedCounts[index] < change.count && l.requiresUpdate(change.selected, received, changesSigning)
		if !isRequired && !received.isExternalRouteOf(change.selected) {
			continue
		}
		l.nextCauseIndexes[class], l.lastCauseAt = index, max(l.lastCauseAt, change.start)
		if isRequired || received.isWithdrawal { // A best external route lasts until its withdrawal.
			consumedCounts[index]++
			l.nextCauseIndexes[class]++
		}
		return change.reason
	}
	return ReasonNone
}
