package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
)

// This file tells Pathseal peers which keys are revoked, and applies their lists where the router may have missed a revocation.

const (
	// maxAnnouncedKeyCount bounds the missing keys that the router names.
	maxAnnouncedKeyCount = fallback.MaxKeyCount / 2
	// missingKeyChangesPerTimeout bounds how often a peer's list causes a search of the table within one refresh timeout.
	missingKeyChangesPerTimeout = 8
)

// missingKeyList is the immutable list of the router's missing keys.
type missingKeyList struct {
	// ids is sorted.
	ids []model.KeyID
	// keysVersion and retiredCount identify the keys of the snapshot from which ids derives.
	keysVersion  uint64
	retiredCount int
}

// missingKeyExchange is the state of one session's lists.
type missingKeyExchange struct {
	// changed follows a change of the list in either direction.
	changed  chan struct{}
	mutex    sync.Mutex
	received fallback.MissingKeys
}

func newMissingKeyExchange() *missingKeyExchange {
	return &missingKeyExchange{changed: make(chan struct{}, 1), received: fallback.MissingKeys{}}
}

// announceMissingKeys makes every session name the latest keys under which current accepts no route, the stolen ones first.
func (r *router) announceMissingKeys(current *validationSnapshot) {
	previous := r.missingKeys.Load()
	if current.view == nil ||
		previous != nil && previous.keysVersion == current.view.KeysVersion && previous.retiredCount == len(current.retired) {
		return
	}
	expired := slices.DeleteFunc(current.view.ListRetiredKeys(), current.isRetired)
	ids := slices.Concat(current.view.ListRevokedKeys(maxAnnouncedKeyCount/2), expired)
	ids = sortedset.New(ids[:min(len(ids), maxAnnouncedKeyCount)], model.KeyID.Compare)
	r.missingKeys.Store(&missingKeyList{ids, current.view.KeysVersion, len(current.retired)})
	for _, established := range r.peers.listLinks() {
		notify.Send(established.missingKeys.changed)
	}
}

func (l *link) receiveMissingKeys(body []byte) error {
	l.missingKeys.mutex.Lock()
	defer l.missingKeys.mutex.Unlock()
	if err := l.missingKeys.received.ApplyMessage(body); err != nil {
		return &bgp.Notification{Code: bgp.CodeCease, Reason: err.Error()}
	}
	notify.Send(l.missingKeys.changed)
	return nil
}

// exchangeMissingKeys sends the router's list and applies the peer's, until the session ends.
func (l *link) exchangeMissingKeys() {
	r := l.peer.router
	var sent, applied []model.KeyID
	for r.config.BGPsec && l.session.Features.Has(bgp.FeatureMissingKeys) {
		if list := r.missingKeys.Load(); list != nil && !slices.Equal(sent, list.ids) {
			if err := l.session.Write(fallback.AppendMissingKeys(nil, sent, list.ids)); err != nil {
				l.session.Close(err)
			}
			sent = list.ids
		}
		freshTime := r.views.getAppliedSnapshot().getFreshTime()
		received := l.evaluateMissingKeys(freshTime > 0)
		changed, delay := l.missingKeys.changed, min(cmp.Or(max(freshTime, 0), r.cycle.RefreshTimeout()), r.cycle.PollInterval())
		if !slices.Equal(received, applied) {
			l.sender.SetWithheldKeys(received)
			applied = received
			changed, delay = nil, r.cycle.RefreshTimeout()/missingKeyChangesPerTimeout
		}
		select {
		case <-l.session.Done():
			return
		case <-changed:
		case <-time.After(delay):
		}
	}
}

// evaluateMissingKeys tells the signer of the peer's list. It returns that list if the router may have missed its revocations.
func (l *link) evaluateMissingKeys(isFresh bool) []model.KeyID {
	r := l.peer.router
	l.missingKeys.mutex.Lock()
	defer l.missingKeys.mutex.Unlock()
	isNew, isAffected := r.signing.signer.ReportRevocations(func(ski model.SKI) bool {
		_, isNamed := l.missingKeys.received[model.KeyID{ASN: r.config.ASN, SKI: ski}]
		return isNamed
	}, clock.Now())
	if isNew {
		r.viewClient.RequestQuery()
		notify.Send(r.signals.monitor)
	}
	if isFresh && !isAffected {
		return nil
	}
	return l.missingKeys.received.ListKeys()
}
