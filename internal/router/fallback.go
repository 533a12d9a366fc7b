package router

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

const (
	// fallbackPassesPerTimeout bounds how often the fallback is evaluated within one refresh timeout.
	fallbackPassesPerTimeout = 16
	// maxPendingKeyCount bounds the keys of one peer's pending routes that a pass reads. A peer can name millions.
	maxPendingKeyCount = 8192
)

// peerFallback is the state of the unsigned fallback with one peer.
type peerFallback struct {
	// requiresBGPsec mirrors the peer's require_bgpsec, under which an unsigned route would be rejected.
	requiresBGPsec atomic.Bool
	// unknownKey is the key that has caused the fallback, or nil while there is none.
	unknownKey atomic.Pointer[model.KeyID]
	// machine and the flags, which describe the latest session, belong to runFallback.
	machine                                         fallback.Peer
	hasGracefulRestart, isPathsealPeer, isRelayPeer bool
	// stalls belongs to refreshStalledPeers.
	stalls fallback.StallDetector
}

func (r *router) initializeFallback(state *peerFallback) {
	state.machine = fallback.NewPeer(r.cycle)
	// BGP removes the routes of a failed router by itself within the sum of the two timers.
	state.stalls = fallback.NewStallDetector(max(r.cycle.DrainStallTimeout(), r.config.HoldTime.Duration()+r.config.RestartTime.Duration()))
}

// isActive means that the peer's sessions must run without the BGPsec receive capability.
func (f *peerFallback) isActive() bool { return f.unknownKey.Load() != nil }

// runFallback feeds each peer's state machine and carries out its decisions.
func (r *router) runFallback(ctx context.Context) error {
	firstViewDeadline := clock.Now() + r.computeViewWait()
	var announced keyIDTable
	var announcedExpiring []model.KeyID
	wasFresh := false
	for {
		current := r.views.getAppliedSnapshot()
		freshTime := current.getFreshTime()
		isFresh, expiring := freshTime > 0, r.listExpiringPeerKeys(current)
		if isFresh != wasFresh || announced != current.missingKeys || !slices.Equal(announcedExpiring, expiring) {
			announced, announcedExpiring, wasFresh = current.missingKeys, expiring, isFresh
			r.announceMissingKeys()
		}
		if current.view == nil {
			freshTime = firstViewDeadline - clock.Now()
		}
		delay := r.advanceFallbacks(freshTime <= 0)
		if freshTime > 0 {
			delay = min(delay, freshTime)
		}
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

// advanceFallbacks returns the delay until it is due again.
func (r *router) advanceFallbacks(isStale bool) time.Duration {
	var peers []*peer
	var unknownKeys [][]model.KeyID
	var current *validationSnapshot
	r.table.Read(func(tx *rib.ReadTx) {
		peers, current = r.peers.listPeers(), r.views.getSnapshot()
		for _, p := range peers {
			unknownKeys = append(unknownKeys, slices.DeleteFunc(tx.ListPendingKeys(p.receiver.Source(), maxPendingKeyCount), current.keys.HasID))
		}
	})
	delay := r.cycle.PollInterval()
	activeCount := 0
	for index, p := range peers {
		delay = min(delay, p.advanceFallback(isStale, current.view, unknownKeys[index]))
		if p.fallback.isActive() {
			activeCount++
		}
	}
	r.daemon.Alarms.Set(activeCount > 0, alarmUnsignedFallback, daemon.SeverityWarning,
		fmt.Sprintf(`the routes of %d peers are carried without signatures until a new view arrives; "view show" lists the peers`, activeCount))
	return delay
}

// advanceFallback takes the keys of the peer's pending routes that current lacks. It returns the delay until it is due again.
func (p *peer) advanceFallback(isStale bool, current *view.View, unknownKeys []model.KeyID) time.Duration {
	state := &p.fallback
	if established := p.getLink(); established != nil {
		state.hasGracefulRestart = established.session.Remote.GracefulRestart
		state.isPathsealPeer = established.session.Features.Has(bgp.FeatureMissingKeys)
		state.isRelayPeer = established.session.Features.Has(bgp.FeatureRelay)
	}
	// The fallback must not readmit the routes under a key that may have been revoked.
	causeIndex := slices.IndexFunc(unknownKeys, func(id model.KeyID) bool { return current.GetWithdrawalCause(id) != view.PossiblyRevoked })
	importPolicy := p.receiver.GetImport()
	observed := fallback.Observation{
		Now: clock.Now(), IsStale: isStale, HasUnknownKey: len(unknownKeys) > 0,
		CanRestart: (causeIndex >= 0 || state.isActive()) && state.hasGracefulRestart && !state.requiresBGPsec.Load() &&
			importPolicy != nil && !importPolicy.MayRejectUnsigned(),
	}
	if current != nil {
		observed.ReadAt, observed.Position, observed.IsPathsealPeer = current.ReadAt, current.Position, state.isPathsealPeer
	}
	if observed.HasUnknownKey {
		observed.HasResponsiveCache = p.router.viewClient.HasResponsiveCache()
		observed.IsLevelWithPeer = state.isRelayPeer && p.router.relay.GetPeerPosition().Compare(observed.Position) <= 0
	}
	decision := state.machine.Advance(observed)
	switch {
	case decision.DeclinesBGPsec == state.isActive():
	case decision.DeclinesBGPsec:
		p.setFallbackKey(&unknownKeys[causeIndex])
	default:
		p.setFallbackKey(nil)
	}
	if decision.NeedsRefresh {
		p.router.viewClient.RequestRefresh()
		p.router.viewClient.RequestQuery()
	}
	if decision.ExpiresPredecessors {
		p.receiver.ExpirePredecessors(rib.NewKeySet(unknownKeys), clock.Now()-p.router.cycle.FreshnessLimit())
	}
	return decision.Delay
}

// setFallbackKey starts the fallback, or with nil ends it.
func (p *peer) setFallbackKey(unknownKey *model.KeyID) {
	p.router.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		event := transition.Event{Peer: p.config.Name, InUse: unknownKey != nil}
		if previous := p.fallback.unknownKey.Swap(unknownKey); previous != nil {
			event.Key = *previous
		} else {
			event.Key = *unknownKey
		}
		p.router.recorder.RecordEvent(tx, transition.KindFallback, event)
	})
	notify.Send(p.router.signals.session)
	p.logger.Info("unsigned fallback changed", "active", unknownKey != nil)
}

func (r *router) listFallbacks() (fallbacks []api.Fallback) {
	for _, p := range r.peers.listPeers() {
		if id := p.fallback.unknownKey.Load(); id != nil {
			fallbacks = append(fallbacks, api.Fallback{Peer: p.config.Name, Key: *id, Reason: api.FallbackKeyUnavailable, WholeSession: true})
		}
	}
	return fallbacks
}
