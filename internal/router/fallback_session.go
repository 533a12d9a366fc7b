package router

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
)

// fallbackChangesPerTimeout bounds how often a peer's requests cause a search of the table within one refresh timeout.
const fallbackChangesPerTimeout = 8

const fallbackFeatures = bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys | bgp.FeatureAllowedKeys

var fallbackSubtypes = []bgp.ExtensionSubtype{bgp.SubtypeUnsignedFallback, bgp.SubtypeSignedKeys, bgp.SubtypeAllowedKeys}

// linkFallback is the exchange of fallback requests on one session.
type linkFallback struct {
	// changed follows a change of the requests in either direction.
	changed chan struct{}
	mutex   sync.Mutex
	// received holds, by message subtype, the sets of the peer's fallbackKeys.
	received map[bgp.ExtensionSubtype]fallback.KeySet
}

// fallbackKeys is the state of one direction's requests. A key in signed, or outside a non-empty allowed,
// overrides those in unsigned. All are sorted.
type fallbackKeys struct{ unsigned, signed, allowed []model.KeyID }

func (k fallbackKeys) isEqual(other fallbackKeys) bool {
	return slices.Equal(k.unsigned, other.unsigned) && slices.Equal(k.signed, other.signed) && slices.Equal(k.allowed, other.allowed)
}

// getTransitionalAllowedKeys returns the allowed keys that apply while the unsigned keys change from k to next.
func (k fallbackKeys) getTransitionalAllowedKeys(next fallbackKeys) []model.KeyID {
	if len(next.allowed) == 0 {
		return k.allowed
	}
	return next.allowed
}

func newLinkFallback() *linkFallback {
	return &linkFallback{changed: make(chan struct{}, 1), received: map[bgp.ExtensionSubtype]fallback.KeySet{
		bgp.SubtypeUnsignedFallback: {}, bgp.SubtypeSignedKeys: {}, bgp.SubtypeAllowedKeys: {},
	}}
}

func (f *linkFallback) getReceivedKeys() fallbackKeys {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return fallbackKeys{
		unsigned: f.received[bgp.SubtypeUnsignedFallback].ListKeys(),
		signed:   f.received[bgp.SubtypeSignedKeys].ListKeys(),
		allowed:  f.received[bgp.SubtypeAllowedKeys].ListAllowedKeys(),
	}
}

func (l *link) receiveFallbackRequest(message bgp.Message) error {
	l.fallback.mutex.Lock()
	defer l.fallback.mutex.Unlock()
	applyMessage := fallback.KeySet.ApplyRequest
	if message.Subtype == bgp.SubtypeAllowedKeys {
		applyMessage = fallback.KeySet.ApplyAllowedKeys
	}
	if err := applyMessage(l.fallback.received[message.Subtype], message.Body); err != nil {
		return &bgp.Notification{Code: bgp.CodeCease, Reason: err.Error()}
	}
	notify.Send(l.fallback.changed)
	return nil
}

// exchangeFallbackRequests sends the router's requests and applies the peer's, until the session ends.
func (l *link) exchangeFallbackRequests() {
	r := l.peer.router
	var sent, applied fallbackKeys
	for l.session.Features.Has(bgp.FeatureUnsignedFallback) {
		decision := l.peer.fallback.getDecision()
		needed := fallbackKeys{listRequestedKeys(decision.Requests), decision.SignedKeys, decision.AllowedKeys}
		if !l.session.Features.Has(bgp.FeatureSignedKeys) {
			needed.signed = nil
		}
		if !l.session.Features.Has(bgp.FeatureAllowedKeys) {
			needed.allowed = nil
		}
		if !needed.isEqual(sent) {
			l.sendFallbackRequests(sent, needed)
			sent = needed
		}
		changed := l.fallback.changed
		var rateLimit <-chan time.Time
		if received := l.fallback.getReceivedKeys(); !received.isEqual(applied) {
			l.applyFallbackRequests(applied, received)
			applied = received
			changed = nil
			rateLimit = time.After(r.cycle.RefreshTimeout() / fallbackChangesPerTimeout)
		}
		select {
		case <-l.session.Done():
			return
		case <-changed:
		case <-rateLimit:
		}
	}
}

// sendFallbackRequests adds restrictions first and removes them last, so that no intermediate state strips a route that they cover.
func (l *link) sendFallbackRequests(sent, needed fallbackKeys) {
	merged := fallback.MergeKeys(sent.signed, needed.signed)
	messages := fallback.AppendSignedKeys(nil, sent.signed, merged)
	allowed := sent.getTransitionalAllowedKeys(needed)
	messages = fallback.AppendAllowedKeys(messages, sent.allowed, allowed)
	messages = fallback.AppendRequests(messages, sent.unsigned, needed.unsigned)
	messages = fallback.AppendAllowedKeys(messages, allowed, needed.allowed)
	messages = fallback.AppendSignedKeys(messages, merged, needed.signed)
	if err := l.session.Write(messages); err != nil {
		l.session.Close(err)
	}
}

// applyFallbackRequests keeps the order of sendFallbackRequests.
func (l *link) applyFallbackRequests(applied, received fallbackKeys) {
	l.peer.recordFallback(applied.unsigned, received.unsigned, false)
	l.sender.SetSignedKeys(fallback.MergeKeys(applied.signed, received.signed))
	l.sender.SetAllowedKeys(applied.getTransitionalAllowedKeys(received))
	l.sender.SetUnsignedKeys(received.unsigned)
	l.sender.SetAllowedKeys(received.allowed)
	l.sender.SetSignedKeys(received.signed)
}
