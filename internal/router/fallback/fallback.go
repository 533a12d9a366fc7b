// Package fallback owns the unsigned fallback: when a router asks a peer for the routes under a key
// without signatures, and the message that asks. It performs no I/O and reads no clock.
//
// A router that cannot get a key cannot tell a new key from a forged one. It neither uses nor drops
// such routes, but becomes a legacy hop for them. That admits no new route, since any peer may send
// any route unsigned.
package fallback

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
)

// Method is how a peer can be made to send routes unsigned.
type Method uint8

// The methods.
const (
	MethodNone    Method = iota
	MethodRestart        // a graceful restart of the session without the BGPsec receive capability
	MethodMessage        // a request per key
)

// KeyUsage counts one peer's routes that have a hop under a key. RouteCount includes unusable ones.
type KeyUsage struct{ RouteCount, UsableCount, PendingCount, InvalidCount int }

// Observation is the input of Peer.Advance.
type Observation struct {
	// Now is a value of clock.Now.
	Now  time.Duration
	View *view.View
	// RetiringKeys are those that a scheduled rollover is draining.
	RetiringKeys []model.KeyID
	// RevokedKeys holds up to MaxRevokedKeyCount keys that have left the view by a revocation that was not scheduled.
	RevokedKeys []model.KeyID
	// RetainedKeys holds the retired keys whose routes may still be used. A request for any other retired key ends for good.
	RetainedKeys map[model.KeyID]bool
	// SignerASN is the ASN of an eBGP peer, and 0 for an iBGP peer, which adds no signature.
	SignerASN uint32
	// ValidCount and UnsignedCount count the peer's routes in those states.
	ValidCount, UnsignedCount int
	Method                    Method
	// MayRejectUnsigned means that the import policy can reject a route for being unsigned.
	MayRejectUnsigned bool
	// AcceptsSignedKeys means that the peer applies Decision.SignedKeys.
	AcceptsSignedKeys bool
	// MayDowngrade means that the peer has a session, and that the router does not require BGPsec from it.
	MayDowngrade bool
	// AwaitsEndOfRIB means that the peer has not finished its table.
	AwaitsEndOfRIB bool
	// HasGracefulRestart means that MethodRestart is available if the peer ignores MethodMessage.
	HasGracefulRestart bool
	// Usages covers at least RetiringKeys, Peer.ListKeys, the keys of pending and invalid routes, and retired keys in use.
	Usages map[model.KeyID]KeyUsage
}

// Request is a key under which routes are needed unsigned. Reason is a value of api.Fallback.Reason.
type Request struct {
	Key    model.KeyID
	Reason string
}

// Decision is the result of Peer.Advance.
type Decision struct {
	// Requests is sorted by key.
	Requests []Request
	// Downgrades, which is sorted by key, lists the peer's own keys whose signatures the router ignores in place of a request.
	Downgrades []Request
	// ExpiredKeys, which is sorted, lists the keys that the peer has replaced. Its routes under them and their predecessors are unusable.
	ExpiredKeys []model.KeyID
	// SignedKeys, which is sorted, lists the keys whose routes must stay signed despite Requests, so that they are rejected.
	SignedKeys []model.KeyID
	// AllowedKeys, which is sorted, restricts Requests to the routes whose keys are all in it. If empty, it restricts nothing.
	AllowedKeys []model.KeyID
	// MissingKeys, which is sorted, lists the keys of Requests that a fresh view lacks. If a peer with a stale view
	// has such a key, it has missed its revocation.
	MissingKeys []model.KeyID
	// DeclinesBGPsec means that the session must run without the receive capability.
	DeclinesBGPsec bool
	// IsRechecking means that a request has been ended to see whether it is still needed.
	IsRechecking bool
	// NeedsRefresh means that a later view would decide on a key.
	NeedsRefresh bool
	// NeedsQuery means that a standard cache's next End of Data would add a key to MissingKeys, or bring it.
	NeedsQuery bool
	// Delay is the time after which Advance is due even without a new event, or 0 if the machine has no state left.
	Delay time.Duration
}

type phase uint8

const (
	phaseWaiting phase = iota
	phaseRequested
	// phaseDisproved means that a later view lacks the key too. The peer's routes under it are
	// invalid, and their arrival after the end of a request must not start another.
	phaseDisproved
)

// missingKey is a key of pending routes that is not in the view.
type missingKey struct {
	phase phase
	since time.Duration
	// firstSeenAt is when a pending route under the key was first observed.
	firstSeenAt time.Duration
}

// isUndecided reports whether a refresh can still bring the key. It is false for nil.
func (k *missingKey) isUndecided() bool { return k != nil && k.phase == phaseWaiting }

// awaitsEndOfData reports whether current is a standard cache's view from before the key's first route. Such a cache may be
// two cycles behind, so it can lack a valid key that a stale peer has. A scheduled rollover publishes a key that long before
// its use, so a later End of Data includes the key.
func (k *missingKey) awaitsEndOfData(current *view.View) bool {
	return !current.Attested && current.ReadAt <= k.firstSeenAt
}

// retiringKey is a key that is being drained and under which the peer has supplied usable routes.
type retiringKey struct {
	lowestCount              int
	progressAt, lastProbedAt time.Duration
	isRequested              bool
	// isIgnored means that the request has made no progress for stallTimeout.
	isIgnored bool
}

// Peer is the state machine for one peer. It outlives the peer's sessions.
type Peer struct {
	cycle        model.Cycle
	stallTimeout time.Duration
	missing      map[model.KeyID]*missingKey
	retiring     map[model.KeyID]*retiringKey
	removed      map[model.KeyID]*removedKey
	// forbidden holds the keys whose routes no request may readmit. The value is true if a revocation was seen.
	forbidden   map[model.KeyID]bool
	isDeclining bool
	// hasRequests means that the last Advance needed a request, whether or not the peer can be asked.
	hasRequests bool
	// nextDeclineAt limits the rate of session restarts.
	nextDeclineAt time.Duration
}

// NewPeer returns an idle machine. recoveryTime is how long BGP takes to remove the routes of a failed
// router, which ends such a stall without a downgrade.
func NewPeer(cycle model.Cycle, recoveryTime time.Duration) *Peer {
	return &Peer{cycle: cycle, stallTimeout: max(cycle.DrainStallTimeout(), recoveryTime),
		missing: map[model.KeyID]*missingKey{}, retiring: map[model.KeyID]*retiringKey{},
		removed: map[model.KeyID]*removedKey{}, forbidden: map[model.KeyID]bool{}}
}

// ListKeys returns the keys that the machine tracks.
func (p *Peer) ListKeys() []model.KeyID {
	ids := slices.Collect(maps.Keys(p.missing))
	ids = slices.AppendSeq(ids, maps.Keys(p.retiring))
	return slices.AppendSeq(ids, maps.Keys(p.removed))
}

// IsOnlyWatchingDrains reports whether the machine requests nothing and tracks only retiring keys.
func (p *Peer) IsOnlyWatchingDrains() bool {
	return !p.hasRequests && len(p.missing)+len(p.removed) == 0
}

func (p *Peer) countKeys() int { return len(p.missing) + len(p.retiring) + len(p.removed) }

func (p *Peer) hasCapacity() bool { return p.countKeys() < MaxKeyCount }

// getMaxDelay returns the upper bound of Decision.Delay.
func (p *Peer) getMaxDelay() time.Duration { return min(p.cycle.PollInterval(), time.Second) }

// Advance returns what the router needs from the peer now.
func (p *Peer) Advance(observed Observation) (decision Decision) {
	p.adoptRequests(observed)
	p.advanceMissingKeys(observed)
	p.advanceRetiringKeys(observed)
	p.advanceRemovedKeys(observed)
	if p.countKeys() > 0 || observed.Now < p.nextDeclineAt {
		decision.Delay = p.getMaxDelay()
	}
	p.requestMissingKeys(observed, &decision)
	isIgnored := false
	for id, key := range p.retiring {
		if key.isRequested {
			isIgnored = isIgnored || key.isIgnored
			decision.Requests = append(decision.Requests, Request{id, api.FallbackDrainStalled})
		}
	}
	for id, key := range p.removed {
		if key.isExpired {
			decision.ExpiredKeys = append(decision.ExpiredKeys, id)
			continue
		}
		if key.isDowngraded {
			decision.Downgrades = append(decision.Downgrades, Request{id, observed.getRemovalReason(id)})
			continue
		}
		decision.IsRechecking = decision.IsRechecking || !key.isRequested && key.requestCount > 0
		if key.isRequested {
			isIgnored = isIgnored || key.isIgnored
			decision.Requests = append(decision.Requests, Request{id, observed.getRemovalReason(id)})
		}
	}
	compareKeys := func(x, y Request) int { return x.Key.Compare(y.Key) }
	slices.SortFunc(decision.ExpiredKeys, model.KeyID.Compare)
	slices.SortFunc(decision.Downgrades, compareKeys)
	slices.SortStableFunc(decision.Requests, compareKeys)
	decision.Requests = slices.CompactFunc(decision.Requests, func(x, y Request) bool { return x.Key == y.Key })
	p.hasRequests = len(decision.Requests) > 0
	needsRestart := observed.Method == MethodRestart || isIgnored && observed.Method == MethodMessage && observed.HasGracefulRestart
	p.updateDeclining(needsRestart && len(decision.Requests) > 0, observed.Now)
	decision.DeclinesBGPsec = p.isDeclining
	if observed.Method != MethodMessage && !p.isDeclining {
		decision.Requests = nil
	}
	if len(decision.Requests) > 0 && observed.AcceptsSignedKeys {
		decision.SignedKeys = slices.SortedFunc(maps.Keys(p.forbidden), model.KeyID.Compare)
		decision.AllowedKeys = p.listAllowedKeys(observed, decision.Requests)
	}
	decision.MissingKeys = p.listMissingKeys(observed, decision.Requests)
	return decision
}

func (p *Peer) listMissingKeys(observed Observation, requests []Request) (ids []model.KeyID) {
	if observed.View.ComputeFreshTime(p.cycle, observed.Now) <= 0 {
		return nil
	}
	for _, request := range requests {
		if request.Reason == api.FallbackKeyUnavailable && !slices.Contains(observed.View.DegradedASNs, request.Key.ASN) &&
			!p.missing[request.Key].awaitsEndOfData(observed.View) {
			ids = append(ids, request.Key)
		}
	}
	return ids[:min(len(ids), MaxRevokedKeyCount)]
}

func (p *Peer) requestMissingKeys(observed Observation, decision *Decision) {
	// A restart affects every route of the session, so it waits until no gate protects this router any more.
	mayRequest := observed.Method == MethodMessage || p.isDeclining || observed.View.ComputeFreshTime(p.cycle, observed.Now) <= 0
	for id, key := range p.missing {
		decision.NeedsQuery = decision.NeedsQuery || observed.View != nil && key.awaitsEndOfData(observed.View)
		switch key.phase {
		case phaseDisproved:
		case phaseWaiting:
			decision.NeedsRefresh = true
			decision.Delay = min(decision.Delay, key.since+p.cycle.RefreshTimeout()-observed.Now)
		case phaseRequested:
			// Further reads would be as degraded as the one that has followed the request.
			decision.NeedsRefresh = decision.NeedsRefresh || observed.View == nil || observed.View.ReadAt <= key.since
			if mayRequest {
				decision.Requests = append(decision.Requests, Request{id, api.FallbackKeyUnavailable})
			}
		}
	}
}

func (p *Peer) updateDeclining(isNeeded bool, now time.Duration) {
	if !isNeeded {
		p.isDeclining = false
	} else if !p.isDeclining && now >= p.nextDeclineAt {
		p.isDeclining = true
		p.nextDeclineAt = now + time.Duration(p.cycle)
	}
}

func (p *Peer) advanceMissingKeys(observed Observation) {
	now, current := observed.Now, observed.View
	for id, usage := range observed.Usages {
		mayArrive := !observed.isInView(id) && !current.IsRetired(id) && current.GetWithdrawalCause(id) != view.PossiblyRevoked
		if usage.PendingCount > 0 && p.missing[id] == nil && mayArrive && p.hasCapacity() {
			p.missing[id] = &missingKey{phase: phaseWaiting, since: now, firstSeenAt: now}
		}
	}
	isStale := current.ComputeFreshTime(p.cycle, now) <= 0
	for id, key := range p.missing {
		usage := observed.Usages[id]
		switch {
		case len(current.FindKeys(id)) > 0:
			delete(p.missing, id)
		case key.phase == phaseDisproved:
			if usage.RouteCount == 0 && now-key.since >= p.cycle.PollInterval() {
				delete(p.missing, id)
			}
		case current.IsReadAfter(key.since, id.ASN, p.cycle):
			key.phase, key.since = phaseDisproved, now
		case key.phase == phaseRequested:
		case usage.PendingCount == 0:
			delete(p.missing, id)
		case isStale || now-key.since >= p.cycle.RefreshTimeout():
			key.phase, key.since = phaseRequested, now
		}
	}
}

func (p *Peer) advanceRetiringKeys(observed Observation) {
	now := observed.Now
	for _, id := range observed.RetiringKeys {
		if count := observed.Usages[id].UsableCount; p.retiring[id] == nil && count > 0 && p.hasCapacity() {
			p.retiring[id] = &retiringKey{lowestCount: count, progressAt: now}
		}
		if key := p.retiring[id]; key != nil {
			key.lastProbedAt = now
		}
	}
	// A peer that is re-signing under other keys has this one queued behind them.
	hasProgressed := false
	for id, key := range p.retiring {
		if count := observed.Usages[id].UsableCount; count < key.lowestCount {
			key.lowestCount = count
			key.progressAt = now
			hasProgressed = hasProgressed || !key.isRequested
		}
	}
	maps.DeleteFunc(p.retiring, func(id model.KeyID, key *retiringKey) bool {
		return key.lowestCount == 0 && !key.isRequested || len(observed.View.FindKeys(id)) == 0 ||
			now-key.lastProbedAt > p.cycle.FreshnessLimit()
	})
	for id, key := range p.retiring {
		if hasProgressed || key.isRequested && observed.Usages[id].UsableCount == 0 {
			key.progressAt = now
		}
		keepsSigned := observed.AcceptsSignedKeys && !key.isRequested // A second request restarts the session.
		if key.lastProbedAt == now && now-key.progressAt >= p.stallTimeout && (keepsSigned || !p.hasForbiddenRoutes(observed)) {
			key.isRequested, key.isIgnored, key.progressAt = true, key.isRequested, now
		}
	}
}
