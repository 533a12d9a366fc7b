package router

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
)

// staleKeyExchange is one session's exchange of bgp.SubtypeStaleKeys. It belongs to exchangeFallbackRequests.
type staleKeyExchange struct {
	// sent and received are sorted. receivedAt is the linkFallback.staleKeysReceivedAt of received.
	sent, received []model.KeyID
	receivedAt     time.Duration
	// disproved lists the keys of received under which the router uses no route.
	disproved []model.KeyID
}

// advance sends the router's stale keys and checks the peer's. The result fires when it is due again.
func (e *staleKeyExchange) advance(l *link) <-chan time.Time {
	if !l.session.Features.Has(bgp.FeatureStaleKeys | bgp.FeatureMissingKeys) {
		return nil
	}
	r := l.peer.router
	snapshot := r.views.getAppliedSnapshot()
	freshTime := snapshot.getFreshTime()
	needed := r.listStaleKeys(snapshot)
	if !slices.Equal(e.sent, needed) {
		if err := l.session.Write(fallback.AppendStaleKeys(nil, e.sent, needed)); err != nil {
			l.session.Close(err)
		}
		e.sent = needed
	}

	l.fallback.mutex.Lock()
	isChanged := e.receivedAt != l.fallback.staleKeysReceivedAt
	if isChanged {
		e.received, e.receivedAt = l.fallback.received[bgp.SubtypeStaleKeys].ListKeys(), l.fallback.staleKeysReceivedAt
	}
	l.fallback.mutex.Unlock()
	if isChanged && len(e.received) > 0 {
		r.viewClient.RequestRefresh()
	}
	// A key stays disproved while a read after a further message is awaited.
	e.disproved = slices.DeleteFunc(
		fallback.MergeKeys(e.disproved, fallback.ListDisprovedKeys(snapshot.view, r.cycle, e.received, e.receivedAt)),
		func(id model.KeyID) bool {
			_, isListed := slices.BinarySearchFunc(e.received, id, model.KeyID.Compare)
			return !isListed || len(snapshot.view.FindKeys(id)) > 0 || r.views.retainedKeys.hasKey(id)
		})
	if freshTime > 0 && len(e.received) == 0 {
		return time.After(freshTime)
	}
	return time.After(r.cycle.RefreshTimeout())
}

// listStaleKeys returns nothing while the router signs or snapshot is fresh.
func (r *router) listStaleKeys(snapshot *validationSnapshot) []model.KeyID {
	if snapshot.getFreshTime() > 0 || r.signing.getState().Key != nil {
		return nil
	}
	return fallback.ListStaleKeys(snapshot.view)
}

// waitForMissingKeys precedes a session's first table. It gives the peer time to name the revoked ones of the router's stale keys:
// for a refresh, its next staleKeyExchange.advance and a round trip. Most of the peer's retention remains for the table.
func (l *link) waitForMissingKeys() {
	r := l.peer.router
	if !l.session.Features.Has(bgp.FeatureStaleKeys|bgp.FeatureMissingKeys) || !l.sender.SendsBGPsec() ||
		len(r.listStaleKeys(r.views.getAppliedSnapshot())) == 0 {
		return
	}
	select {
	case <-time.After(min(2*r.cycle.RefreshTimeout()+time.Second, l.session.Remote.RestartTime/4)):
	case <-l.session.Done():
	}
}
