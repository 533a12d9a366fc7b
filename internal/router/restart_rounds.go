package router

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
)

// Routers that restart together each withhold End-of-RIB until the others' tables are complete. Rounds end that cycle.
// A router announces round 1 when it has advertised every table that depends on no such peer, and round n+1 when it has
// advertised what its peers sent before their round n. So round n includes the routes that cross n restarted routers.

// finalRound counts as End-of-RIB. It exceeds the number of routers on a path.
const finalRound = 32

// roundState holds the latest rounds of one session.
type roundState struct {
	sent, received            atomic.Uint32
	isAnnouncing, hasReceived atomic.Bool
}

// exchangesRounds reports whether the peer announces rounds until its End-of-RIB.
func (l *link) exchangesRounds() bool { return l.session.Features.Has(bgp.FeatureRestartRounds) }

// awaitsTable reports whether the peer's table may still lack routes.
func (l *link) awaitsTable() bool {
	return l.peer.receiver.AwaitsEndOfRIB() && l.round.received.Load() < finalRound
}

// mayWithholdEndOfRIB reports whether a Pathseal peer may have sent all its routes although it has sent no End-of-RIB.
func (l *link) mayWithholdEndOfRIB() bool {
	features := l.session.Remote.Features
	return features.Has(bgp.FeatureAwaitsTables) || l.round.hasReceived.Load() || !features.Has(bgp.FeatureAnnouncesDeferral) ||
		isRelayOnly(l.session)
}

// announceDeferral sends round 0, which says that the router withholds End-of-RIB although its OPEN did not.
func (l *link) announceDeferral() {
	if l.exchangesRounds() {
		_ = l.session.Write(bgp.AppendExtension(nil, bgp.SubtypeRestartRound, []byte{0})) // An error ends the session.
	}
}

func (l *link) receiveRound(body []byte) error {
	if len(body) != 1 {
		return errors.New("a restart round must have 1 byte")
	}
	l.round.received.Store(max(uint32(body[0]), l.round.received.Load()))
	l.round.hasReceived.Store(true)
	notify.Send(l.peer.router.signals.session)
	return nil
}

// listLinksBefore returns the sessions on which round is due.
func (r *router) listLinksBefore(round uint32) []*link {
	return slices.DeleteFunc(r.peers.listLinks(), func(current *link) bool {
		return !current.exchangesRounds() || current.round.sent.Load() >= round || current.round.isAnnouncing.Load()
	})
}

// announceRound sends round once the peer has processed the routes that are queued for it. If some still are, it does nothing.
func (l *link) announceRound(ctx context.Context, round uint32) {
	isQueued := true
	l.peer.router.table.Read(func(tx *rib.ReadTx) {
		status := l.sender.GetStatus(tx)
		isQueued = !status.IsStarted || status.QueuedCount > 0
	})
	isSent := !isQueued && l.sender.WaitOutputConsumed(ctx) == nil &&
		l.session.Write(bgp.AppendExtension(nil, bgp.SubtypeRestartRound, []byte{byte(round)})) == nil
	if isSent {
		l.round.sent.Store(round)
		defer notify.Send(l.peer.router.signals.session)
	}
	l.round.isAnnouncing.Store(false)
}
