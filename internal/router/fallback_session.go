package router

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// fallbackChangesPerTimeout bounds how often a peer's requests cause a search of the table within one refresh timeout.
const fallbackChangesPerTimeout = 8

// linkFallback is the exchange of fallback requests on one session.
type linkFallback struct {
	// changed follows a change of the requests in either direction.
	changed signal
	mutex   sync.Mutex
	// received holds the keys under which the peer wants routes unsigned.
	received fallback.KeySet
}

func newLinkFallback() *linkFallback {
	return &linkFallback{changed: newSignal(), received: fallback.KeySet{}}
}

func (l *link) receiveFallbackRequest(body []byte) error {
	l.fallback.mutex.Lock()
	defer l.fallback.mutex.Unlock()
	if err := l.fallback.received.ApplyRequest(body); err != nil {
		return &bgp.Notification{Code: bgp.CodeCease, Reason: err.Error()}
	}
	l.fallback.changed.notify()
	return nil
}

// exchangeFallbackRequests sends the router's requests and applies the peer's, until the session ends.
func (l *link) exchangeFallbackRequests() {
	r := l.peer.router
	var sent, applied []model.KeyID
	for l.session.Features.Has(bgp.FeatureUnsignedFallback) {
		var needed []model.KeyID
		r.table.Read(func(*rib.ReadTx) { needed = listRequestedKeys(l.peer.fallback.requests) })
		if !slices.Equal(needed, sent) {
			if err := l.session.Write(fallback.AppendRequests(nil, sent, needed)); err != nil {
				l.session.Close(err)
			}
			sent = needed
		}
		l.fallback.mutex.Lock()
		received := l.fallback.received.ListKeys()
		l.fallback.mutex.Unlock()
		changed := l.fallback.changed
		var rateLimit <-chan time.Time
		if !slices.Equal(received, applied) {
			r.table.Update(transition.CausePolicy, func(tx *rib.Tx) { l.peer.recordFallback(tx, applied, received, false) })
			l.sender.SetUnsignedKeys(received)
			applied, changed, rateLimit = received, nil, time.After(r.cycle.RefreshTimeout()/fallbackChangesPerTimeout)
		}
		select {
		case <-l.session.Done():
			return
		case <-changed:
		case <-rateLimit:
		}
	}
}
