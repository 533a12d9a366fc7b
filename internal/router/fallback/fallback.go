// Package fallback owns what a router does about keys that it and a peer do not share: the unsigned fallback, the list of
// missing keys, and the detection of a peer that does not re-sign. It performs no I/O and reads no clock.
//
// A router that cannot get a key cannot tell a new key from a forged one. It neither uses nor drops
// such routes, but becomes a legacy hop for their peer. That admits no new route, since any peer may send
// any route unsigned. Unsigned routes hide revoked keys, so only a router that gets no new view does that.
package fallback

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/model"
)

const (
	// minResponsiveCacheTimeout is the least wait for a cache that answers. Unlike model.Cycle.CutOffTimeout it does not shrink
	// with the cycle, because a repository read does not. It leaves a quarter of a second of the audit's processing time for the restart.
	minResponsiveCacheTimeout = 750 * time.Millisecond
	// checksPerTimeout is how often the paths to the caches are observed within model.Cycle.CutOffTimeout.
	checksPerTimeout = 8
)

// Observation is the input of Peer.Advance.
type Observation struct {
	// Now is a value of clock.Now.
	Now time.Duration
	// IsStale means that the router has no fresh view.
	IsStale bool
	// ReadAt is when the view was read from the repository, on clock.Now.
	ReadAt time.Duration
	// Position is that of the view.
	Position model.Position
	// HasResponsiveCache means that a cache answers, directly or through the relay.
	HasResponsiveCache bool
	// IsLevelWithPeer means that the peer announces its position, and that none is after Position. It then has no key that the router lacks.
	IsLevelWithPeer bool
	// IsPathsealPeer means that the peer withdraws the routes under revoked keys, also where it sends them unsigned.
	IsPathsealPeer bool
	// HasUnknownKey means that the peer has a pending route under a key that the router lacks.
	HasUnknownKey bool
	// CanRestart means that the session can restart gracefully, and that the router would accept the peer's unsigned routes.
	CanRestart bool
}

// Decision is the result of Peer.Advance.
type Decision struct {
	// DeclinesBGPsec means that the session must run without the BGPsec receive capability.
	DeclinesBGPsec bool
	// NeedsRefresh means that the router must ask its caches for a view, which prevents the fallback.
	NeedsRefresh bool
	// ExpiresPredecessors means that no fallback will replace the pending routes. Those that changed their predecessors
	// two cycles ago in more than signatures must no longer keep them in use.
	ExpiresPredecessors bool
	// Delay is the time after which Advance is due even if the Observation stays the same.
	Delay time.Duration
}

// Peer is the state machine of the fallback with one peer. It outlives the peer's sessions.
type Peer struct {
	cycle       model.Cycle
	isDeclining bool
	// unknownSince, unless 0, is when the unknown keys that no view has decided were first observed.
	unknownSince time.Duration
	// permittedSince, unless 0, is the start of the wait for a view.
	permittedSince time.Duration
	// behindSince, unless 0, is since when the view has stayed at position while a peer may be ahead.
	behindSince time.Duration
	position    model.Position
	// nextStartAt limits the rate of session restarts, and nextExpiryAt that of Decision.ExpiresPredecessors.
	nextStartAt, nextExpiryAt time.Duration
}

// NewPeer returns a machine without a fallback.
func NewPeer(cycle model.Cycle) Peer { return Peer{cycle: cycle} }

// Advance returns what the router needs from the peer now.
func (p *Peer) Advance(observed Observation) Decision {
	now := observed.Now
	decision := Decision{Delay: p.cycle.PollInterval()}
	if !observed.HasUnknownKey && !p.isDeclining {
		p.unknownSince = 0
	} else if p.unknownSince == 0 {
		p.unknownSince, decision.NeedsRefresh = now, true
	}
	isCutOff := observed.IsStale || observed.IsPathsealPeer && observed.ReadAt < p.unknownSince
	isPermitted := isCutOff && observed.CanRestart
	if p.isDeclining && !isPermitted {
		p.isDeclining, p.unknownSince = false, 0
	}
	if !isPermitted || !observed.HasUnknownKey || p.isDeclining {
		p.permittedSince, p.behindSince = 0, 0
	} else if delay := p.computeStartDelay(observed); delay > 0 {
		decision.Delay = min(decision.Delay, delay)
	} else {
		p.isDeclining, p.permittedSince, p.nextStartAt = true, 0, now+time.Duration(p.cycle)
	}
	decision.DeclinesBGPsec = p.isDeclining
	switch {
	case !observed.HasUnknownKey:
		p.nextExpiryAt = 0
	case p.nextExpiryAt == 0:
		p.nextExpiryAt = now + p.cycle.FreshnessLimit()
	case now >= p.nextExpiryAt && !isPermitted:
		decision.ExpiresPredecessors, p.nextExpiryAt = true, now+p.cycle.PollInterval()
	}
	return decision
}

// computeStartDelay begins or continues the wait for a view, and returns what is left of it.
func (p *Peer) computeStartDelay(observed Observation) time.Duration {
	p.permittedSince = cmp.Or(p.permittedSince, observed.Now)
	if p.behindSince == 0 || observed.IsLevelWithPeer || observed.Position != p.position {
		p.behindSince, p.position = observed.Now, observed.Position
	}
	timeout := p.cycle.CutOffTimeout()
	startAt := p.permittedSince + timeout
	if observed.IsStale {
		startAt = p.permittedSince + p.cycle.RefreshTimeout() // A router that has just resumed or found a relay is about to get a view.
	} else if observed.HasResponsiveCache {
		// The cache is slow or cut off from the repository. Only a lasting lag behind a peer shows that waiting can cost routes.
		remaining := max(p.behindSince+max(timeout, minResponsiveCacheTimeout), p.nextStartAt) - observed.Now
		return min(remaining, timeout/checksPerTimeout)
	}
	return max(startAt, p.nextStartAt) - observed.Now
}
