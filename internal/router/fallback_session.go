package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
)

// fallbackChangesPerTimeout bounds how often a peer's requests cause a search of the table within one refresh timeout.
const fallbackChangesPerTimeout = 8

const fallbackFeatures = bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys | bgp.FeatureAllowedKeys | bgp.FeatureMissingKeys |
	bgp.FeatureStaleKeys

var fallbackSubtypes = []bgp.ExtensionSubtype{
	bgp.SubtypeUnsignedFallback, bgp.SubtypeSignedKeys, bgp.SubtypeAllowedKeys, bgp.SubtypeMissingKeys, bgp.SubtypeStaleKeys,
}

// linkFallback is the exchange of fallback requests on one session.
type linkFallback struct {
	// changed follows a change of the requests in either direction.
	changed chan struct{}
	mutex   sync.Mutex
	// received holds, by message subtype, the sets of the peer's fallbackKeys.
	received map[bgp.ExtensionSubtype]fallback.KeySet
	// staleKeysReceivedAt, on clock.Now, is the arrival of the last message with bgp.SubtypeStaleKeys.
	staleKeysReceivedAt time.Duration
}

// fallbackKeys is the state of one direction's requests. A key in signed, or outside a non-empty allowed,
// overrides those in unsigned. Routes under a key in missing are not sent unsigned under a stale view. All are sorted.
type fallbackKeys struct{ unsigned, signed, allowed, missing []model.KeyID }

func (k fallbackKeys) isEqual(other fallbackKeys) bool {
	return slices.Equal(k.unsigned, other.unsigned) && slices.Equal(k.signed, other.signed) && slices.Equal(k.allowed, other.allowed) &&
		slices.Equal(k.missing, other.missing)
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
		bgp.SubtypeUnsignedFallback: {}, bgp.SubtypeSignedKeys: {}, bgp.SubtypeAllowedKeys: {}, bgp.SubtypeMissingKeys: {},
		bgp.SubtypeStaleKeys: {},
	}}
}

func (f *linkFallback) getReceivedKeys() fallbackKeys {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return fallbackKeys{
		unsigned: f.received[bgp.SubtypeUnsignedFallback].ListKeys(),
		signed:   f.received[bgp.SubtypeSignedKeys].ListKeys(),
		allowed:  f.received[bgp.SubtypeAllowedKeys].ListAllowedKeys(),
		missing:  f.received[bgp.SubtypeMissingKeys].ListKeys(),
	}
}

func (l *link) receiveFallbackRequest(message bgp.Message) error {
	l.fallback.mutex.Lock()
	defer l.fallback.mutex.Unlock()
	applyMessage := fallback.KeySet.ApplyRequest
	switch message.Subtype {
	case bgp.SubtypeAllowedKeys:
		applyMessage = fallback.KeySet.ApplyAllowedKeys
	case bgp.SubtypeStaleKeys:
		applyMessage = fallback.KeySet.ApplyAllowedKeys
		l.fallback.staleKeysReceivedAt = clock.Now()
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
	var stale staleKeyExchange
	for l.session.Features.Has(bgp.FeatureUnsignedFallback) {
		decision := l.peer.fallback.getDecision()
		needed := fallbackKeys{unsigned: listRequestedKeys(decision.Requests), signed: decision.SignedKeys, allowed: decision.AllowedKeys}
		recheck := stale.advance(l)
		if l.session.Features.Has(bgp.FeatureMissingKeys) && l.receivesBGPsec() {
			removed := r.getRemovedKeys()
			needed.missing = fallback.MergeMissingKeys(removed.revoked, decision.MissingKeys, slices.Concat(stale.disproved, removed.retired))
		}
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
		var timeout <-chan time.Time
		received := l.fallback.getReceivedKeys()
		if len(received.missing) > 0 {
			freshTime := r.views.getAppliedSnapshot().getFreshTime()
			timeout = time.After(cmp.Or(max(freshTime, 0), r.cycle.RefreshTimeout()))
			if freshTime > 0 {
				received.missing = nil // The router learns of revocations itself.
			}
		}
		if !received.isEqual(applied) {
			l.applyFallbackRequests(applied, received)
			applied = received
			changed = nil
			timeout = time.After(r.cycle.RefreshTimeout() / fallbackChangesPerTimeout)
		}
		select {
		case <-l.session.Done():
			return
		case <-changed:
		case <-timeout:
		case <-recheck:
		}
	}
}

// sendFallbackRequests adds restrictions first and removes them last, so that no intermediate state strips a route that they cover.
func (l *link) sendFallbackRequests(sent, needed fallbackKeys) {
	merged := fallback.MergeKeys(sent.signed, needed.signed)
	messages := fallback.AppendSignedKeys(nil, sent.signed, merged)
	allowed := sent.getTransitionalAllowedKeys(needed)
	messages = fallback.AppendAllowedKeys(messages, sent.allowed, allowed)
	missing := fallback.MergeKeys(sent.missing, needed.missing)
	messages = fallback.AppendMissingKeys(messages, sent.missing, missing)
	messages = fallback.AppendRequests(messages, sent.unsigned, needed.unsigned)
	messages = fallback.AppendMissingKeys(messages, missing, needed.missing)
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
	missing := fallback.MergeKeys(applied.missing, received.missing)
	if len(missing) > len(applied.missing) {
		l.sender.SetWithheldKeys(missing)
	}
	l.sender.SetUnsignedKeys(received.unsigned)
	if len(missing) > len(received.missing) {
		l.sender.SetWithheldKeys(received.missing)
	}
	l.sender.SetAllowedKeys(received.allowed)
	l.sender.SetSignedKeys(received.signed)
}
