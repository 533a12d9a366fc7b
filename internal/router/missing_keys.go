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
	"pathseal.example/pathseal/internal/router/view"
)

// This file tells Pathseal peers which keys are revoked, and tells each sender whether the router may have missed a revocation.

const (
	// maxAnnouncedKeyCount bounds the missing keys that the router names to every peer.
	maxAnnouncedKeyCount = fallback.MaxKeyCount / 2
	// missingKeyChangesPerTimeout bounds how often a peer's list causes a search of the table within one refresh timeout.
	missingKeyChangesPerTimeout = 8
)

// missingKeyExchange is the state of one session's lists.
type missingKeyExchange struct {
	// changed follows a change of the list in either direction.
	changed chan struct{}
	// applied is closed once the peer's first list is in effect.
	applied chan struct{}

	mutex    sync.Mutex
	received fallback.MissingKeys
	// hasFirstList means that the empty message that ends the peer's first list has arrived.
	hasFirstList bool
}

func newMissingKeyExchange() *missingKeyExchange {
	return &missingKeyExchange{changed: make(chan struct{}, 1), applied: make(chan struct{}), received: fallback.MissingKeys{}}
}

// listNamedKeys returns the keys of the peer's network that it must not sign with, whatever other networks have revoked since.
// Those include the keys that are about to expire, since a standard cache does not tell the peer of that.
// The latest missing keys of all networks fill the list, and make a peer whose view has one of them ask its caches.
func (s *validationSnapshot) listNamedKeys(peerASN uint32, tunnelExpiring []model.KeyID) keyIDTable {
	const capacity = fallback.MaxKeyCount - maxAnnouncedKeyCount
	ids := append(s.view.ListExpiringKeys(peerASN, s.cycle, view.ReadClocks()), tunnelExpiring...)
	ids = ids[:min(len(ids), capacity/2)]
	var network rankedKeyLists
	for _, id := range s.view.ListRemovedKeys(peerASN) {
		if class, entry, isMissing := s.rankMissingKey(id); isMissing {
			network[class] = append(network[class], entry)
		}
	}
	for _, entries := range network {
		slices.SortFunc(entries, compareRanks)
	}
	for _, entries := range network.selectLatest(capacity-len(ids), capacity-len(ids)) {
		for _, entry := range entries {
			ids = append(ids, entry.KeyID)
		}
	}
	return s.missingKeys.SetItems(sortedset.New(ids, model.KeyID.Compare))
}

// appendNamedKeyChanges appends the messages that change a peer's set from before to after.
func appendNamedKeyChanges(dst []byte, before, after keyIDTable) []byte {
	changedIDs := after.ListChangedIDs(before)
	removed := slices.DeleteFunc(slices.Clone(changedIDs), after.HasID)
	return fallback.AppendMissingKeys(dst, removed, slices.DeleteFunc(changedIDs, before.HasID))
}

// listExpiringPeerKeys returns the expiring keys that listNamedKeys has for any peer.
func (r *router) listExpiringPeerKeys(current *validationSnapshot) (ids []model.KeyID) {
	now := view.ReadClocks()
	for _, p := range r.peers.listPeers() {
		ids = append(ids, current.view.ListExpiringKeys(p.config.ASN, r.cycle, now)...)
	}
	return ids
}

// announceMissingKeys follows a change of the applied snapshot's missingKeys, its freshness or listExpiringPeerKeys.
func (r *router) announceMissingKeys() {
	for _, established := range r.peers.listLinks() {
		notify.Send(established.missingKeys.changed)
	}
}

// exchangesMissingKeys is false for a router of release 0.3, which sends and applies a list only together with its other requests.
func (l *link) exchangesMissingKeys() bool {
	return l.session.Features.Has(bgp.FeatureMissingKeys) && !l.session.Remote.Features.Has(bgp.FeatureKeyRequests)
}

// waitForMissingKeys precedes a session's first table, so that it has its path keys, and no signature of the router that the peer rejects.
func (l *link) waitForMissingKeys() {
	if l.exchangesMissingKeys() {
		select {
		case <-l.missingKeys.applied:
		case <-l.session.Done():
		}
	}
}

func (l *link) receiveMissingKeys(body []byte) error {
	l.missingKeys.mutex.Lock()
	defer l.missingKeys.mutex.Unlock()
	if err := l.missingKeys.received.ApplyMessage(body); err != nil {
		return &bgp.Notification{Code: bgp.CodeCease, Reason: err.Error()}
	}
	l.missingKeys.hasFirstList = l.missingKeys.hasFirstList || len(body) == 0
	notify.Send(l.missingKeys.changed)
	r := l.peer.router
	current := r.views.getAppliedSnapshot().view
	if slices.ContainsFunc(fallback.ListAddedKeys(body), func(id model.KeyID) bool { return len(current.FindKeys(id)) > 0 }) {
		r.viewClient.NotePeerRevocation()
	}
	return nil
}

// exchangeMissingKeys sends the router's list and applies the peer's, until the session ends.
func (l *link) exchangeMissingKeys() {
	r := l.peer.router
	var sent keyIDTable
	var applied []model.KeyID
	wasOutdated := false
	endOfFirstList := bgp.AppendExtension(nil, bgp.SubtypeMissingKeys, nil)
	for l.exchangesMissingKeys() {
		current := r.views.getAppliedSnapshot()
		named := current.listNamedKeys(l.peer.config.ASN, r.viewClient.ListTunnelExpiringKeys(l.peer.config.ASN))
		if messages := append(appendNamedKeyChanges(nil, sent, named), endOfFirstList...); len(messages) > 0 {
			_ = l.session.Write(messages) // An error ends the session.
		}
		sent, endOfFirstList = named, nil
		freshTime := current.getFreshTime()
		rejected, hasFirstList := l.evaluateMissingKeys(current)
		changed, delay := l.missingKeys.changed, r.cycle.PollInterval()
		if current.view != nil {
			delay = min(cmp.Or(max(freshTime, 0), r.cycle.RefreshTimeout()), delay)
		}
		if isOutdated := freshTime <= 0 || len(rejected) > 0; isOutdated != wasOutdated || !slices.Equal(rejected, applied) {
			if l.session.Encoding.PathKeys {
				l.sender.SetViewOutdated(isOutdated)
			}
			l.sender.SetRejectedKeys(rejected)
			applied, wasOutdated = rejected, isOutdated
			changed, delay = nil, r.cycle.RefreshTimeout()/missingKeyChangesPerTimeout
		}
		if hasFirstList && !isClosed(l.missingKeys.applied) {
			close(l.missingKeys.applied)
		}
		select {
		case <-l.session.Done():
			return
		case <-changed:
		case <-time.After(delay):
		}
	}
}

// evaluateMissingKeys tells the signer of the peer's list. If that has a key which the router may sign with, it returns
// those of the network's keys in current that the list has.
func (l *link) evaluateMissingKeys(current *validationSnapshot) (rejected []model.KeyID, hasFirstList bool) {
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
	if isAffected {
		rejected = slices.DeleteFunc(l.missingKeys.received.ListKeys(), func(id model.KeyID) bool {
			return id.ASN != r.config.ASN || len(current.view.FindKeys(id)) == 0
		})
	}
	return rejected, l.missingKeys.hasFirstList
}
