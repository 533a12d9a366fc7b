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
type KeyUsage struct{ RouteCount, UsableCount, PendingCount int }

// Observation is the input of Peer.Advance.
type Observation struct {
	// Now is a value of clock.Now.
	Now  time.Duration
	View *view.View
	// RetiringKeys are those that a scheduled rollover is draining.
	RetiringKeys []model.KeyID
	Method       Method
	// HasGracefulRestart means that MethodRestart is available if the peer ignores MethodMessage.
	HasGracefulRestart bool
	// Usages covers at least RetiringKeys, Peer.ListKeys and the keys of pending routes.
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
	// DeclinesBGPsec means that the session must run without the receive capability.
	DeclinesBGPsec bool
	// NeedsRefresh means that a later view would decide on a key.
	NeedsRefresh bool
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
	isDeclining  bool
	// nextDeclineAt limits the rate of session restarts.
	nextDeclineAt time.Duration
}

// NewPeer returns an idle machine. recoveryTime is how long BGP takes to remove the routes of a failed
// router, which ends such a stall without a downgrade.
func NewPeer(cycle model.Cycle, recoveryTime time.Duration) *Peer {
	return &Peer{cycle: cycle, stallTimeout: max(cycle.DrainStallTimeout(), recoveryTime),
		missing: map[model.KeyID]*missingKey{}, retiring: map[model.KeyID]*retiringKey{}}
}

// ListKeys returns the keys that the machine tracks.
func (p *Peer) ListKeys() []model.KeyID {
	return slices.AppendSeq(slices.Collect(maps.Keys(p.missing)), maps.Keys(p.retiring))
}

func (p *Peer) hasRoom() bool { return len(p.missing)+len(p.retiring) < MaxKeyCount }

// Advance returns what the router needs from the peer now.
func (p *Peer) Advance(observed Observation) (decision Decision) {
	p.advanceMissingKeys(observed)
	p.advanceRetiringKeys(observed)
	if len(p.missing)+len(p.retiring) > 0 || observed.Now < p.nextDeclineAt {
		decision.Delay = min(p.cycle.PollInterval(), time.Second)
	}
	// A restart affects every route of the session, so it waits until no gate protects this router any more.
	mayRequestMissing := observed.Method == MethodMessage || p.isDeclining || observed.View.ComputeFreshTime(p.cycle, observed.Now) <= 0
	for id, key := range p.missing {
		switch key.phase {
		case phaseDisproved:
		case phaseWaiting:
			decision.NeedsRefresh = true
			decision.Delay = min(decision.Delay, key.since+p.cycle.RefreshTimeout()-observed.Now)
		case phaseRequested:
			// Further reads would be as degraded as the one that has followed the request.
			decision.NeedsRefresh = decision.NeedsRefresh || observed.View == nil || observed.View.ReadAt <= key.since
			if mayRequestMissing {
				decision.Requests = append(decision.Requests, Request{id, api.FallbackKeyUnavailable})
			}
		}
	}
	needsRestart := observed.Method == MethodRestart
	for id, key := range p.retiring {
		needsRestart = needsRestart || key.isIgnored && observed.Method == MethodMessage && observed.HasGracefulRestart
		if key.isRequested {
			decision.Requests = append(decision.Requests, Request{id, api.FallbackDrainStalled})
		}
	}
	slices.SortFunc(decision.Requests, func(x, y Request) int { return x.Key.Compare(y.Key) })
	p.updateDeclining(needsRestart && len(decision.Requests) > 0, observed.Now)
	decision.DeclinesBGPsec = p.isDeclining
	if observed.Method != MethodMessage && !p.isDeclining {
		decision.Requests = nil
	}
	return decision
}

func (p *Peer) updateDeclining(isNeeded bool, now time.Duration) {
	if !isNeeded {
		p.isDeclining = false
	} else if !p.isDeclining && now >= p.nextDeclineAt {
		p.isDeclining, p.nextDeclineAt = true, now+time.Duration(p.cycle)
	}
}

func (p *Peer) advanceMissingKeys(observed Observation) {
	now, current := observed.Now, observed.View
	for id, usage := range observed.Usages {
		if usage.PendingCount > 0 && p.missing[id] == nil && len(current.FindKeys(id)) == 0 && p.hasRoom() {
			p.missing[id] = &missingKey{phaseWaiting, now}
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
			*key = missingKey{phaseDisproved, now}
		case key.phase == phaseRequested:
		case usage.PendingCount == 0:
			delete(p.missing, id)
		case isStale || now-key.since >= p.cycle.RefreshTimeout():
			*key = missingKey{phaseRequested, now}
		}
	}
}

func (p *Peer) advanceRetiringKeys(observed Observation) {
	now := observed.Now
	for _, id := range observed.RetiringKeys {
		if count := observed.Usages[id].UsableCount; p.retiring[id] == nil && count > 0 && p.hasRoom() {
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
			key.lowestCount, key.progressAt, hasProgressed = count, now, hasProgressed || !key.isRequested
		}
	}
	maps.DeleteFunc(p.retiring, func(id model.KeyID, key *retiringKey) bool {
		return key.lowestCount == 0 && !key.isRequested || len(observed.View.FindKeys(id)) == 0 || now-key.lastProbedAt > p.cycle.FreshnessLimit()
	})
	for id, key := range p.retiring {
		if hasProgressed || key.isRequested && observed.Usages[id].UsableCount == 0 {
			key.progressAt = now
		}
		if key.lastProbedAt == now && now-key.progressAt >= p.stallTimeout {
			key.isRequested, key.isIgnored, key.progressAt = true, key.isRequested, now
		}
	}
}
