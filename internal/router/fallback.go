package router

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// fallbackPassesPerTimeout bounds how often the fallback is evaluated within one refresh timeout.
const fallbackPassesPerTimeout = 16

// stallCheckDelayPerKey spaces the passes over a peer that can only stall a drain. Each visits every retiring key,
// and a stall lasts at least a cycle.
const stallCheckDelayPerKey = 20 * time.Millisecond

// peerFallback is the unsigned fallback that the router needs from one peer.
type peerFallback struct {
	// requiresBGPsec mirrors the peer's require_bgpsec, under which an unsigned route would be rejected.
	requiresBGPsec atomic.Bool
	// machine, and the properties of the latest session that follow it, belong to runFallback.
	machine                               *fallback.Peer
	method                                fallback.Method
	hasGracefulRestart, acceptsSignedKeys bool
	advancedAt                            time.Time
	// decision is the immutable one in effect, or nil before the first.
	decision atomic.Pointer[fallback.Decision]
}

func (f *peerFallback) getDecision() fallback.Decision {
	if decision := f.decision.Load(); decision != nil {
		return *decision
	}
	return fallback.Decision{}
}

// runFallback feeds each peer's state machine and carries out its decisions.
func (r *router) runFallback(ctx context.Context) error {
	var observed fallback.Observation
	var retired []model.KeyID
	for {
		current := r.views.getAppliedSnapshot().view
		if current != nil && (observed.View == nil || observed.View.KeysVersion != current.KeysVersion) {
			observed.RevokedKeys = current.ListRevokedKeys(fallback.MaxRevokedKeyCount)
			retired = current.ListRetiredKeys()
		}
		r.announceRemovedKeys(removedKeys{observed.RevokedKeys, slices.DeleteFunc(slices.Clone(retired), r.views.retainedKeys.hasKey)})
		observed.View = current
		delay := r.advanceFallbacks(observed)
		nextPassAt := time.Now().Add(r.cycle.RefreshTimeout() / fallbackPassesPerTimeout)
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.fallback:
			clock.Sleep(ctx, time.Until(nextPassAt))
		case <-time.After(delay):
		}
	}
}

// removedKeys lists, the latest first, the keys under which the router uses no route. retired omits the retained keys.
type removedKeys struct{ revoked, retired []model.KeyID }

// announceRemovedKeys makes every session name keys to its peer.
func (r *router) announceRemovedKeys(keys removedKeys) {
	if previous := r.getRemovedKeys(); slices.Equal(keys.revoked, previous.revoked) && slices.Equal(keys.retired, previous.retired) {
		return
	}
	r.removedKeys.Store(&keys)
	for _, p := range r.peers.listPeers() {
		if current := p.getLink(); current != nil {
			notify.Send(current.fallback.changed)
		}
	}
}

func (r *router) getRemovedKeys() removedKeys {
	return *cmp.Or(r.removedKeys.Load(), new(removedKeys))
}

// advanceFallbacks returns the delay until it is due again.
func (r *router) advanceFallbacks(observed fallback.Observation) time.Duration {
	retained := r.views.retainedKeys.listKeys()
	observed.RetainedKeys = rib.NewKeySet(retained)
	for _, probe := range r.viewClient.Probes() {
		if !probe.Emergency && !probe.KeepsSignatures {
			observed.RetiringKeys = append(observed.RetiringKeys, probe.Key)
		}
	}
	delay := r.cycle.PollInterval()
	var peers []*peer
	r.table.Read(func(tx *rib.ReadTx) {
		for _, p := range r.peers.listPeers() {
			counts := tx.GetCounts(p.receiver.Source()).States
			checkDelay := p.computeStallCheckDelay(len(observed.RetiringKeys))
			switch {
			case counts[model.RoutePending]+counts[model.RouteInvalid] > 0, counts[model.RouteUnsigned] > 0 && len(retained) > 0:
				peers = append(peers, p)
			case p.fallback.machine == nil && (counts[model.RouteValid] == 0 || len(observed.RetiringKeys) == 0):
			case checkDelay > 0:
				delay = min(delay, checkDelay)
			default:
				peers = append(peers, p)
			}
		}
	})
	askedPeerCount := 0
	for _, p := range peers {
		decision := p.advanceFallback(observed, retained)
		delay = min(delay, cmp.Or(decision.Delay, delay))
		askedPeerCount = askedPeerCount + min(len(decision.Requests)+len(decision.Downgrades), 1)
		if decision.NeedsRefresh {
			r.viewClient.RequestRefresh()
		}
		if decision.NeedsQuery {
			r.viewClient.RequestQuery()
		}
	}
	r.daemon.Alarms.Set(askedPeerCount > 0, "unsigned_fallback", daemon.SeverityWarning,
		fmt.Sprintf(`routes of %d peers are carried without signatures; "view show" lists the keys and the reasons`, askedPeerCount))
	return delay
}

// computeStallCheckDelay returns how long the next pass may wait if the peer has no rejected or retained route.
func (p *peer) computeStallCheckDelay(retiringKeyCount int) time.Duration {
	if machine := p.fallback.machine; machine != nil && !machine.IsOnlyWatchingDrains() {
		return 0
	}
	interval := min(time.Duration(retiringKeyCount)*stallCheckDelayPerKey, p.router.cycle.PollInterval()/4)
	return time.Until(p.fallback.advancedAt.Add(interval))
}

func (p *peer) advanceFallback(observed fallback.Observation, retained []model.KeyID) fallback.Decision {
	r := p.router
	state := &p.fallback
	state.advancedAt = time.Now()
	if state.machine == nil {
		state.machine = fallback.NewPeer(r.cycle, r.config.HoldTime.Duration()+r.config.RestartTime.Duration())
	}
	if current := p.getLink(); current != nil {
		observed.MayDowngrade = !state.requiresBGPsec.Load()
		state.method = selectFallbackMethod(current.session)
		state.hasGracefulRestart = current.session.Remote.GracefulRestart
		state.acceptsSignedKeys = current.session.Features.Has(bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys)
	}
	observed.AwaitsEndOfRIB = p.receiver.AwaitsEndOfRIB() // It is read first, so that the usages cover a finished table.
	r.table.Read(func(tx *rib.ReadTx) {
		observed.Usages = p.readKeyUsages(tx, slices.Concat(state.machine.ListKeys(), observed.RetiringKeys, retained))
		counts := tx.GetCounts(p.receiver.Source()).States
		observed.ValidCount, observed.UnsignedCount = counts[model.RouteValid], counts[model.RouteUnsigned]
	})
	observed.Now = clock.Now()
	observed.AcceptsSignedKeys = state.acceptsSignedKeys
	if importPolicy := p.receiver.GetImport(); importPolicy != nil {
		observed.MayRejectUnsigned = importPolicy.MayRejectUnsigned()
	}
	observed.SignerASN = p.getSignerASN()
	if !state.requiresBGPsec.Load() {
		observed.Method, observed.HasGracefulRestart = state.method, state.hasGracefulRestart
	}
	decision := state.machine.Advance(observed)
	// The unsigned replacement of a changed route can be queued behind the peer's whole table.
	var transferTime time.Duration
	if len(decision.Requests) > 0 || decision.IsRechecking {
		transferTime = r.cycle.FallbackTransferTimeout()
	}
	p.receiver.SetExtraPredecessorTime(transferTime)
	previous := state.getDecision()
	if !slices.Equal(decision.Requests, previous.Requests) || !slices.Equal(decision.SignedKeys, previous.SignedKeys) ||
		!slices.Equal(decision.Downgrades, previous.Downgrades) || !slices.Equal(decision.MissingKeys, previous.MissingKeys) ||
		!slices.Equal(decision.ExpiredKeys, previous.ExpiredKeys) ||
		!slices.Equal(decision.AllowedKeys, previous.AllowedKeys) || decision.DeclinesBGPsec != previous.DeclinesBGPsec {
		p.applyFallback(previous, decision)
	}
	if decision.Delay == 0 {
		state.machine = nil
	}
	return decision
}

// getSignerASN returns the value of fallback.Observation.SignerASN.
func (p *peer) getSignerASN() uint32 {
	if p.config.Role == RoleInternal {
		return 0
	}
	return p.config.ASN
}

func selectFallbackMethod(session *bgp.Session) fallback.Method {
	switch {
	case session.Features.Has(bgp.FeatureUnsignedFallback):
		return fallback.MethodMessage
	case session.Remote.GracefulRestart:
		return fallback.MethodRestart
	default:
		return fallback.MethodNone
	}
}

// readKeyUsages returns the usage of ids and of the keys of the peer's pending and invalid routes. A peer can name
// millions of those, so it reads only as many as a fallback can track, and as many again for known keys.
func (p *peer) readKeyUsages(tx *rib.ReadTx, ids []model.KeyID) map[model.KeyID]fallback.KeyUsage {
	source := p.receiver.Source()
	usages := map[model.KeyID]fallback.KeyUsage{}
	for _, id := range append(tx.ListRejectedKeys(source, 2*fallback.MaxKeyCount), ids...) {
		if usage := tx.GetSourceKeyUsage(source, id); usage.RouteCount > 0 {
			usages[id] = fallback.KeyUsage{
				RouteCount: int(usage.RouteCount), UsableCount: int(usage.UsableCount),
				PendingCount: int(usage.PendingCount), InvalidCount: int(usage.InvalidCount),
			}
		}
	}
	return usages
}

func (p *peer) applyFallback(previous, decision fallback.Decision) {
	before, after := listRequestedKeys(previous.Downgrades), listRequestedKeys(decision.Downgrades)
	p.recordFallback(fallback.MergeKeys(before, listRequestedKeys(previous.Requests)),
		fallback.MergeKeys(after, listRequestedKeys(decision.Requests)), true)
	if !slices.Equal(previous.ExpiredKeys, decision.ExpiredKeys) {
		p.receiver.SetExpiredKeys(decision.ExpiredKeys)
	}
	if !slices.Equal(before, after) {
		p.receiver.SetDowngradedKeys(after, p.router.views.getAppliedSnapshot().view.ListWithdrawnPoints)
	}
	p.fallback.decision.Store(&decision)
	notify.Send(p.router.signals.session)
	if current := p.getLink(); current != nil {
		notify.Send(current.fallback.changed)
	}
	p.logger.Info("unsigned fallback changed", "key_count", len(decision.Requests), "downgraded_key_count", len(after),
		"whole_session", decision.DeclinesBGPsec)
}

func listRequestedKeys(requests []fallback.Request) (ids []model.KeyID) {
	for _, request := range requests {
		ids = append(ids, request.Key)
	}
	return ids
}

func (p *peer) recordFallback(before, after []model.KeyID, isRequester bool) {
	p.router.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		for change := range sortedset.Diff(before, after, model.KeyID.Compare) {
			p.router.recorder.RecordEvent(tx, transition.KindFallback,
				transition.Event{Peer: p.config.Name, Key: change.Item, InUse: !change.Withdraw, Requested: isRequester})
		}
	})
}

func (r *router) listFallbacks() (fallbacks []api.Fallback) {
	for _, p := range r.peers.listPeers() {
		decision := p.fallback.getDecision()
		for _, request := range slices.Concat(decision.Requests, decision.Downgrades) {
			fallbacks = append(fallbacks,
				api.Fallback{Peer: p.config.Name, Key: request.Key, Reason: request.Reason, WholeSession: decision.DeclinesBGPsec})
		}
	}
	return fallbacks
}
