package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file matches the UPDATEs of the unsigned best external route that a signing router advertises over iBGP after a change,
// until its peer confirms the replacement. That route's later UPDATEs have no best-route change of their own.

// ExternalUpdate says that a router queued further UPDATEs of its best external routes to a peer, after the change that began them.
type ExternalUpdate struct {
	// Class is that of the prefixes with the indexes from FirstPrefix to before EndPrefix.
	Class, FirstPrefix, EndPrefix int32
	// ChangeSecond is the Unix time of the router's latest change of those prefixes, and QueuedAt is in Unix milliseconds.
	ChangeSecond, QueuedAt int64
}

// ExternalUpdates belongs to one session, and is sorted by Class and QueuedAt.
type ExternalUpdates []ExternalUpdate

func compareExternalUpdates(a, b ExternalUpdate) int {
	return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.QueuedAt, b.QueuedAt))
}

// findReason returns ReasonExternalRoute if an element from start to end follows one of changes, the sender's of class.
// That change can have any age, so its reason must not exempt the loss after a wrong confirmation.
// A negative prefixIndex stands for any prefix.
func (s ExternalUpdates) findReason(changes Bursts, class, prefixIndex int32, start, end int64) Reason {
	first := sort.Search(len(s), func(index int) bool {
		return compareExternalUpdates(s[index], ExternalUpdate{Class: class, QueuedAt: start}) >= 0
	})
	for _, c := range s[first:] {
		if c.Class != class || c.QueuedAt > end {
			break
		}
		hasPrefix := prefixIndex < 0 || c.FirstPrefix <= prefixIndex && prefixIndex < c.EndPrefix
		if hasPrefix && changes.findReason(c.ChangeSecond*1000, c.ChangeSecond*1000+999) != ReasonNone {
			return ReasonExternalRoute
		}
	}
	return ReasonNone
}

// transactionCauses holds the causes of the KindRoute records of one transaction.
type transactionCauses struct {
	time time.Time
	// unindexed moves to byPrefix only for a lookup, which few transactions need.
	unindexed []prefixCause
	byPrefix  map[int32]cause
}

type prefixCause struct {
	prefixIndex int32
	cause       cause
}

func (t *transactionCauses) addCause(now time.Time, prefixIndex int32, c cause) {
	if !now.Equal(t.time) {
		*t = transactionCauses{time: now, unindexed: t.unindexed[:0]}
	}
	if c.reason != ReasonNone || c.peer != nil {
		t.unindexed = append(t.unindexed, prefixCause{prefixIndex, c})
	}
}

func (t *transactionCauses) findCause(now time.Time, prefixIndex int32) (c cause, found bool) {
	if t.byPrefix == nil {
		t.byPrefix = map[int32]cause{}
	}
	for _, entry := range t.unindexed {
		t.byPrefix[entry.prefixIndex] = entry.cause
	}
	t.unindexed = t.unindexed[:0]
	c, found = t.byPrefix[prefixIndex]
	return c, found && now.Equal(t.time)
}

// addExternalUpdates takes a KindExternalUpdate record. If its transaction has changed a route, that is a change with its own cause.
func (s *Scanner) addExternalUpdates(event *transition.Event) {
	updates, index := s.activity.ExternalUpdates[event.Peer], int32(0)
	for _, prefix := range event.Prefixes {
		index = s.findPrefixIndex(prefix, index)
		if c, found := s.routeCauses.findCause(s.now, index); found && s.isAudited {
			s.addChange(index, c, 0)
		}
		added := ExternalUpdate{s.classes[index], index, index + 1, int64(s.lastChangeSeconds[index]), event.QueuedAt.UnixMilli()}
		switch last := len(updates) - 1; {
		case added.ChangeSecond == 0: // No change can explain it. A lab's start logs one for most prefixes of some routers.
		case last >= 0 && compareExternalUpdates(updates[last], added) == 0 &&
			updates[last].EndPrefix == index && updates[last].ChangeSecond == added.ChangeSecond:
			updates[last].EndPrefix++
		default:
			updates = append(updates, added)
		}
	}
	s.activity.ExternalUpdates[event.Peer] = updates
}

// finishExternalUpdates sorts the updates of each session. To save memory, it deletes those that the peer received within the settle time
// of their change, which explains them. One from the first half of that time can be later only if a backlog lasts until its end.
func (s *Scanner) finishExternalUpdates() {
	for peer, updates := range s.activity.ExternalUpdates {
		updates = slices.DeleteFunc(updates, func(update ExternalUpdate) bool {
			changedAt := time.Unix(update.ChangeSecond, 0)
			return time.UnixMilli(update.QueuedAt).Sub(changedAt) < s.settleTime/2 &&
				!s.loggedBacklogs[peer].containsTime(changedAt.Add(s.settleTime))
		})
		s.activity.ExternalUpdates[peer] = slices.SortedFunc(slices.Values(updates), compareExternalUpdates)
	}
}

// getExternalRouteLifetime returns for how long after a change a router can queue an UPDATE of its best external route
// without an ExternalUpdate.
func (f *Fabric) getExternalRouteLifetime() time.Duration {
	return 2 * model.Cycle(f.cycle).ExternalRouteTime()
}

// mayBeExternalRoute reports whether route can replace a best external route.
func (c *RouterChecker) mayBeExternalRoute(peer *peerState, route *transition.Route) bool {
	return route.PreviousState == model.RouteUnsigned && peer.node.Signing && peer.node.ASN == c.router.ASN
}

// explainExternalUpdate matches an UPDATE of a best external route with an ExternalUpdate of its prefix up to the time end.
func (c *RouterChecker) explainExternalUpdate(peer *peerState, end int64) Reason {
	class := c.classes[c.prefixIndex]
	return peer.externalUpdates.findReason(peer.getChanges(class), class, c.prefixIndex, peer.earliestSendTime, end)
}

// explainExternalRoute matches an UPDATE of a best external route with the change at peer that started the route's timer.
// The peer can queue that UPDATE until the timer expires, and the settle time counts from then.
func (c *RouterChecker) explainExternalRoute(peer *peerState, route *transition.Route) Reason {
	if peer == nil || route.Cause != transition.CauseUpdate || !c.mayBeExternalRoute(peer, route) {
		return ReasonNone
	}
	queuedAt := peer.getEarliestChangeTime(c.prefixIndex)
	return peer.getChanges(c.classes[c.prefixIndex]).findReason(queuedAt-c.getExternalRouteLifetime().Milliseconds(), queuedAt)
}
