package checker

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// TraceCauses follows each burst back, from peer to peer, to an input of the lab. It returns the
// activities with only the bursts that have such a root cause, and with that cause as their reason.
// Routers therefore cannot exempt each other's changes in a cycle.
func TraceCauses(history *History, activities Activities) Activities {
	// Each tracer takes a range of classes, so that the results concatenate in order.
	tracers := make([]*tracer, 4*runtime.GOMAXPROCS(0))
	links := history.listInboundLinks(activities)
	var tasks sync.WaitGroup
	for index := range tracers {
		t := &tracer{History: history, scanned: activities, links: links, traced: make([]Bursts, len(links)), result: make([]Bursts, len(links))}
		tracers[index] = t
		tasks.Go(func() {
			classCount := int(history.classCount)
			for class := index * classCount / len(tracers); class < (index+1)*classCount/len(tracers); class++ {
				t.traceClass(int32(class))
			}
		})
	}
	tasks.Wait()
	traced := Activities{}
	for index, router := range history.routerList {
		activity := activities[router.Name]
		activity.Changes = nil
		for _, t := range tracers {
			activity.Changes = append(activity.Changes, t.result[index]...)
		}
		traced[router.Name] = activity
	}
	return traced
}

func (h *History) listInboundLinks(activities Activities) [][]inboundLink {
	links := make([][]inboundLink, len(h.routerList))
	for index, router := range h.routerList {
		for _, peer := range h.peers[router.Name] {
			links[index] = append(links[index], h.newInboundLink(router, peer, activities))
		}
	}
	return links
}

// tracer traces one class at a time. Its slices are indexed like Fabric.routerList.
type tracer struct {
	*History
	scanned Activities
	links   [][]inboundLink
	// traced holds the bursts of the current class that have a root cause, and untraced the others.
	traced, result []Bursts
	untraced       []routerBurst
}

type routerBurst struct {
	Burst
	routerIndex int
}

func (t *tracer) traceClass(class int32) {
	t.untraced = t.untraced[:0]
	for index, router := range t.routerList {
		activity := t.scanned[router.Name]
		first, end := activity.Changes.findClass(class)
		for _, burst := range activity.Changes[first:end] {
			t.untraced = append(t.untraced, routerBurst{burst, index})
		}
		for _, erased := range activity.ErasedPeriods {
			t.addErasedBursts(index, class, erased)
		}
	}
	slices.SortFunc(t.untraced, func(a, b routerBurst) int { return cmp.Compare(a.start, b.start) })
	// A burst with several causes gets one that exempts loss, if there is one.
	t.propagateReasons(Reason.exemptsLoss)
	t.propagateReasons(func(reason Reason) bool { return reason != ReasonNone })
	for index, bursts := range t.traced {
		t.result[index] = append(t.result[index], bursts...)
		t.traced[index] = bursts[:0]
	}
}

// addErasedBursts replaces the records that a power loss may have erased: the router can have
// applied the lab's requests, and have passed on its peers' changes.
func (t *tracer) addErasedBursts(routerIndex int, class int32, erased Interval) {
	router := t.routerList[routerIndex]
	burst := routerBurst{Burst{start: erased.Start.UnixMilli(), end: erased.End.UnixMilli(), count: math.MaxInt32, class: class}, routerIndex}
	for burst.peerIndex = range int32(len(t.links[routerIndex])) {
		t.untraced = append(t.untraced, burst)
	}
	if t.originations[originationKey{router, class}].overlapsPeriod(erased.Start.Add(-t.processingTime), erased.End) {
		burst.peerIndex, burst.reason = noPeer, ReasonChurn
		t.untraced = append(t.untraced, burst)
	}
}

// propagateReasons repeats until no burst gains a reason, because clock skew can put an effect before its cause.
func (t *tracer) propagateReasons(isAccepted func(Reason) bool) {
	for previousCount := -1; previousCount != len(t.untraced); {
		previousCount = len(t.untraced)
		t.untraced = slices.DeleteFunc(t.untraced, func(burst routerBurst) bool {
			if burst.peerIndex != noPeer {
				link := &t.links[burst.routerIndex][burst.peerIndex]
				start := link.getEarliestSendTime(time.UnixMilli(burst.start)).UnixMilli()
				end := burst.end + t.clockSkew.Milliseconds()
				// A command to the peer is the cause only of changes that nothing else explains.
				if upstream := t.traced[link.peerRouterIndex].findReason(start, end); burst.reason == ReasonPolicy {
					burst.reason = selectReason(upstream, ReasonPolicy)
				} else {
					burst.reason = selectReason(burst.reason, upstream)
				}
				if burst.changesSigning {
					burst.reason = selectReason(burst.reason, link.signingChanges.findReason(start, end))
				}
			}
			if isAccepted(burst.reason) {
				t.traced[burst.routerIndex] = t.traced[burst.routerIndex].insertBurst(burst.Burst)
			}
			return isAccepted(burst.reason)
		})
	}
}

// inboundLink is one direction of a BGP session, as its receiver sees it.
type inboundLink struct {
	delivery
	peerRouterIndex int
	// changes and signingChanges are the peer's.
	changes, signingChanges Bursts
	// consumedCounts says, for each of changes, how many received changes it has exempted.
	consumedCounts []int32
	// classStart to classEnd is the index range in changes of the class that was last looked up.
	classStart, classEnd int
	class                int32
}

func (h *History) newInboundLink(router, peer *inventory.Node, activities Activities) inboundLink {
	return inboundLink{
		delivery:        h.newDelivery(func(f *fault) bool { return f.cutsConnection(router.ID, peer.ID, scopeAll) }),
		peerRouterIndex: h.routerIndexes[peer], class: -1,
		changes: activities[peer.Name].Changes, signingChanges: activities[peer.Name].SigningChanges,
	}
}

func (l *inboundLink) getChanges(class int32) Bursts {
	if class != l.class {
		l.class = class
		l.classStart, l.classEnd = l.changes.findClass(class)
	}
	return l.changes[l.classStart:l.classEnd]
}

// consumeChange reports whether the peer made a change from start to end that has not yet exempted
// a received one. A best-route change causes at most one UPDATE on each session.
func (l *inboundLink) consumeChange(class int32, start, end int64) bool {
	if l.consumedCounts == nil {
		l.consumedCounts = make([]int32, len(l.changes))
	}
	first, last := l.getChanges(class).findOverlap(start, end)
	for index := l.classStart + first; index < l.classStart+last; index++ {
		if l.consumedCounts[index] < l.changes[index].count {
			l.consumedCounts[index]++
			return true
		}
	}
	return false
}
