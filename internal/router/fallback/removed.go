package fallback

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
)

// This file handles keys that the view is known to lack, but whose routes a peer may send unsigned:
// retired keys, and the peer's own, since it may be unable to learn of the revocation.

const (
	// maxForbiddenKeyCount leaves space for a peer to hold the old and the new set during a change.
	maxForbiddenKeyCount = MaxKeyCount / 2
	// MaxRevokedKeyCount bounds Observation.RevokedKeys.
	MaxRevokedKeyCount = maxForbiddenKeyCount / 2
	// maxRecheckCycles bounds removedKey.recheckDelay.
	maxRecheckCycles = 24
)

// removedKey is a retired key or a key of the peer, under which the peer has supplied routes.
//
// Unsigned routes do not show whether the peer still uses the key, so a request ends after recheckDelay.
// If signed routes under the key return, their unsigned predecessors stay in use and the request is repeated.
type removedKey struct {
	isRequested bool
	// isDowngraded replaces the request for the peer's own key, if the peer would hide revoked earlier hops in unsigned routes.
	isDowngraded bool
	// isExpired means that the peer has replaced its own key and has had time to re-sign. See Decision.ExpiredKeys.
	isExpired bool
	// expiresAt is a cycle after the peer's first valid route, or 0 if it has none.
	expiresAt time.Duration
	// isIgnored is inherited from a retiringKey.
	isIgnored bool
	// since is the start of the request, or without one the last change of routeCount.
	since        time.Duration
	routeCount   int
	requestCount int
	recheckDelay time.Duration
}

func (o *Observation) isInView(id model.KeyID) bool { return len(o.View.FindKeys(id)) > 0 }

// IsRequestable reports whether a peer can be asked for its routes under a key that current lacks. See Observation.SignerASN.
func IsRequestable(current *view.View, signerASN uint32, id model.KeyID) bool {
	return len(current.FindKeys(id)) == 0 && (id.ASN == signerASN || current.IsRetired(id))
}

func (o *Observation) isRequestable(id model.KeyID) bool {
	return IsRequestable(o.View, o.SignerASN, id) && (id.ASN == o.SignerASN || o.RetainedKeys[id])
}

// hasRoutesUnder leaves out the pending routes under a key that a refresh can still bring.
func (o *Observation) hasRoutesUnder(id model.KeyID) bool {
	usage := o.Usages[id]
	return usage.UsableCount+usage.InvalidCount > 0 || usage.PendingCount > 0 && o.View.GetWithdrawalCause(id) == view.PossiblyRevoked
}

func (o *Observation) getRemovalReason(id model.KeyID) string {
	if o.View.IsRetired(id) {
		return api.FallbackKeyRetired
	}
	return api.FallbackPeerKeyRevoked
}

// adoptRequests continues the requests for keys that have been revoked meanwhile.
func (p *Peer) adoptRequests(observed Observation) {
	for id, key := range p.retiring {
		if key.isRequested && observed.isRequestable(id) {
			p.removed[id] = &removedKey{isIgnored: key.isIgnored}
			p.startRequest(p.removed[id], observed)
		}
	}
	for id, key := range p.missing {
		if !observed.View.IsRetired(id) {
			continue
		}
		delete(p.missing, id)
		if key.phase == phaseRequested && (observed.Method == MethodMessage || p.isDeclining) {
			p.removed[id] = &removedKey{}
			p.startRequest(p.removed[id], observed)
		}
	}
}

func (p *Peer) startRequest(key *removedKey, observed Observation) {
	cycle := time.Duration(p.cycle)
	firstDelay := cycle / 2
	if observed.Method != MethodMessage || key.isIgnored {
		firstDelay = 2 * cycle // Each recheck restarts the session twice.
	}
	key.isRequested = true
	key.requestCount++
	key.since = observed.Now
	key.recheckDelay = min(max(2*key.recheckDelay, firstDelay), maxRecheckCycles*cycle)
}

func (p *Peer) advanceRemovedKeys(observed Observation) {
	for id := range observed.Usages {
		if observed.hasRoutesUnder(id) && p.removed[id] == nil && observed.isRequestable(id) && p.hasCapacity() {
			p.removed[id] = &removedKey{since: observed.Now}
		}
	}
	hasNewRevocation := p.updateForbiddenKeys(observed)
	// Only the signed routes tell which ones a peer that cannot keep them signed would readmit.
	keepsSigned := observed.AcceptsSignedKeys && !p.isDeclining && len(p.forbidden) < maxForbiddenKeyCount
	mayRequest := keepsSigned || !p.hasForbiddenRoutes(observed)
	// A router may not have seen a revocation, as after a restart. It learns of those from the peer's signed routes.
	knowsEveryHop := !observed.AwaitsEndOfRIB && !slices.ContainsFunc(slices.Collect(maps.Values(p.missing)), (*missingKey).isUndecided)
	for id, key := range p.removed {
		usage := observed.Usages[id]
		needsNoStall := keepsSigned && (knowsEveryHop || key.requestCount > 0)
		age := observed.Now - key.since
		// A peer signs with one key, so a valid route shows that it has replaced its own.
		isReplaced := id.ASN == observed.SignerASN && observed.ValidCount > 0 && usage.UsableCount == 0
		key.updateExpiry(id, observed, p.cycle)
		switch {
		case !observed.isRequestable(id), key.isDowngraded && usage.RouteCount == 0:
			delete(p.removed, id)
		case key.isExpired:
			key.isDowngraded = false
		case key.isDowngraded:
		case key.isRequested:
			// Without unsigned routes the request has no effect, unless the import policy has rejected them.
			isUnused := observed.UnsignedCount == 0 && !p.isDeclining && key.requestCount == 1
			isRecheckDue := usage.RouteCount == 0 && (age >= key.recheckDelay || isUnused)
			if isReplaced && !p.isDeclining || isRecheckDue || hasNewRevocation && !keepsSigned {
				key.isRequested = false
				key.since = observed.Now
			}
		case !observed.hasRoutesUnder(id):
			if age >= time.Duration(p.cycle) {
				delete(p.removed, id)
			}
		case isReplaced:
		case usage.UsableCount > 0 && observed.MayRejectUnsigned: // The unsigned routes could displace those in use.
		case key.needsDowngrade(id, observed):
			key.isDowngraded = observed.MayDowngrade && (age >= p.cycle.RefreshTimeout() || observed.View.IsRetired(id))
		case !mayRequest:
		case !needsNoStall && usage.RouteCount != key.routeCount:
			key.routeCount = usage.RouteCount
			key.since = observed.Now
		case needsNoStall || age >= p.cycle.RefreshTimeout() && key.isWorthRequest(id, usage, observed):
			key.routeCount = 0
			p.startRequest(key, observed)
		}
	}
}

func (k *removedKey) updateExpiry(id model.KeyID, observed Observation, cycle model.Cycle) {
	if id.ASN != observed.SignerASN || observed.ValidCount == 0 {
		k.expiresAt = 0
	} else if k.expiresAt == 0 {
		k.expiresAt = observed.Now + time.Duration(cycle)
	}
	isDue := k.expiresAt != 0 && observed.Now >= k.expiresAt && !observed.RetainedKeys[id]
	k.isExpired = isDue && !k.isRequested && observed.Usages[id].RouteCount > 0
}

// needsDowngrade reports whether id is a key of a peer that cannot keep any routes signed during a request.
// A key that the view never held may be forged, so the peer must first have complied with a request.
func (k *removedKey) needsDowngrade(id model.KeyID, observed Observation) bool {
	isGenuine := observed.View.GetWithdrawalCause(id) != view.NotWithdrawn || observed.View.IsRetired(id) ||
		k.requestCount > 0 && observed.Method != MethodNone
	return id.ASN == observed.SignerASN && (!observed.AcceptsSignedKeys || k.isIgnored) && isGenuine
}

// isWorthRequest is false if a restart of the session would only add routes that the peer is about to withdraw.
func (k *removedKey) isWorthRequest(id model.KeyID, usage KeyUsage, observed Observation) bool {
	return observed.Method == MethodMessage || id.ASN == observed.SignerASN || usage.UsableCount > 0 || k.requestCount > 0
}

// updateForbiddenKeys reports whether it has added a key whose revocation was seen.
func (p *Peer) updateForbiddenKeys(observed Observation) (hasNewRevocation bool) {
	if p.countKeys() == 0 {
		clear(p.forbidden)
		return false
	}
	// A key that the router merely has not got yet must stay requestable.
	isForbidden := func(id model.KeyID, isRevoked bool) bool {
		missing := p.missing[id]
		return !observed.isInView(id) && !observed.isRequestable(id) && (isRevoked || missing == nil || missing.phase == phaseDisproved)
	}
	revoked := make(map[model.KeyID]bool, len(observed.RevokedKeys))
	for _, id := range observed.RevokedKeys {
		revoked[id] = true
	}
	maps.DeleteFunc(p.forbidden, func(id model.KeyID, isRevoked bool) bool {
		// The peer sends a route under a disproved key again, which is then pending until the next read.
		if p.missing[id].isUndecided() {
			return false
		}
		return !isForbidden(id, isRevoked) || isRevoked && !revoked[id] && observed.Usages[id].RouteCount == 0
	})
	for _, id := range observed.RevokedKeys {
		if !p.forbidden[id] && isForbidden(id, true) && len(p.forbidden) < maxForbiddenKeyCount {
			p.forbidden[id] = true
			hasNewRevocation = true
		}
	}
	if observed.View.ComputeFreshTime(p.cycle, observed.Now) <= 0 {
		return hasNewRevocation
	}
	for id, usage := range observed.Usages {
		if usage.InvalidCount > 0 && !p.forbidden[id] && isForbidden(id, false) && len(p.forbidden) < maxForbiddenKeyCount {
			p.forbidden[id] = false
		}
	}
	return hasNewRevocation
}

// hasForbiddenRoutes reports whether the peer has routes under a forbidden key, or under a key of its own that it has replaced.
func (p *Peer) hasForbiddenRoutes(observed Observation) bool {
	for id, key := range p.removed {
		if key.expiresAt != 0 && observed.Usages[id].RouteCount > 0 {
			return true
		}
	}
	for id := range p.forbidden {
		if observed.Usages[id].RouteCount > 0 {
			return true
		}
	}
	return len(p.forbidden) == maxForbiddenKeyCount
}

// listAllowedKeys returns Decision.AllowedKeys. The router cannot name a key whose revocation it has not seen, so it names all others.
// A stale view can lack valid keys, and a request for an unavailable key ends at the next read, so neither gets a list.
// A route under a key that a degraded view lacks arrives signed and pending, and the request for that key then allows it.
func (p *Peer) listAllowedKeys(observed Observation, requests []Request) []model.KeyID {
	outlastsReads := slices.ContainsFunc(requests, func(request Request) bool { return request.Reason != api.FallbackKeyUnavailable })
	// A stage gate can open as soon as the view is stale, so the peer must have removed the list by then.
	removalTime := p.getMaxDelay() + p.cycle.RefreshTimeout()
	if !outlastsReads || observed.View.ComputeFreshTime(p.cycle, observed.Now) <= removalTime {
		return nil
	}
	var ids []model.KeyID
	for index := range observed.View.Keys {
		ids = append(ids, observed.View.Keys[index].KeyID)
	}
	for _, key := range observed.View.RetiredKeys {
		ids = append(ids, key.KeyID)
	}
	for _, request := range requests {
		ids = append(ids, request.Key)
	}
	ids = MergeKeys(ids, slices.Collect(maps.Keys(p.removed)))
	if len(ids) >= maxAllowedKeyCount {
		return nil
	}
	return ids
}
