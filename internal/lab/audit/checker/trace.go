package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// partitionClassCount is the number of classes in a partition. No cause crosses classes, so each partition is traced by itself.
const partitionClassCount = 8

// CountPartitions returns the number of partitions of the prefix classes.
func (h *History) CountPartitions() int { return int(h.classCount-1)/partitionClassCount + 1 }

// IteratePartitions yields the index and the bursts of each partition that has any.
func (s Bursts) IteratePartitions(yield func(int, Bursts) bool) {
	for len(s) > 0 {
		partition := s[0].class / partitionClassCount
		end, _ := s.findClass((partition + 1) * partitionClassCount)
		if !yield(int(partition), s[:end]) {
			return
		}
		s = s[end:]
	}
}

// Tracer follows each burst back, from peer to peer, to an input of the lab. Routers therefore
// cannot exempt each other's changes in a cycle. It is safe for concurrent use.
type Tracer struct {
	history    *History
	activities Activities
	links      [][]inboundLink
	// LastChanges is indexed by class, and holds the last burst that TracePartition has returned for any router.
	LastChanges Bursts
}

// NewTracer returns a Tracer that uses all of activities except their Changes.
func NewTracer(history *History, activities Activities) *Tracer {
	return &Tracer{history, activities, history.listInboundLinks(activities), make(Bursts, history.classCount)}
}

// TracePartition takes the Changes of one partition by router name. It returns those that have a root cause, with that as their reason.
func (p *Tracer) TracePartition(partition int, changes map[string]Bursts) map[string]Bursts {
	routerCount := len(p.links)
	t := &tracer{
		History: p.history, scanned: make([]Activity, routerCount), links: p.links,
		traced: make([]Bursts, routerCount), result: make([]Bursts, routerCount),
	}
	for index, router := range t.routerList {
		t.scanned[index] = p.activities[router.Name]
		t.scanned[index].Changes = changes[router.Name]
	}
	for class := int32(partition) * partitionClassCount; class < min(int32(partition+1)*partitionClassCount, t.classCount); class++ {
		t.traceClass(class)
	}
	traced := map[string]Bursts{}
	for index, bursts := range t.result {
		if len(bursts) > 0 {
			traced[t.routerList[index].Name] = bursts
		}
		for _, burst := range bursts {
			if burst.end > p.LastChanges[burst.class].end {
				p.LastChanges[burst.class] = burst
			}
		}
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
	scanned []Activity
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
	for index := range t.scanned {
		activity := &t.scanned[index]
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
				receivedAt := time.UnixMilli(burst.start)
				start := link.backlogs.getBacklogStart(receivedAt, link.getEarliestSendTime(receivedAt)).UnixMilli()
				end := burst.end + t.clockSkew.Milliseconds()
				changes := t.traced[link.peerRouterIndex]
				upstream := selectReason(changes.findReason(start, end), link.externalUpdates.findReason(changes, burst.class, -1, start, end))
				// A command to the peer is the cause only of changes that nothing else explains.
				if burst.reason == ReasonPolicy {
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
	backlogs                Backlogs
	externalUpdates         ExternalUpdates
	// consumedCounts says, for each of changes, how many received changes it has exempted.
	consumedCounts []int32
	// classStart to classEnd is the index range in changes of the class that was last looked up.
	classStart, classEnd int
	class                int32
}

func (h *History) newInboundLink(router, peer *inventory.Node, activities Activities) inboundLink {
	return inboundLink{
		delivery:        h.newDelivery(func(f *fault) bool { return f.cutsConnection(router.ID, peer.ID, scopeAll) }, router.ID, peer.ID),
		peerRouterIndex: h.routerIndexes[peer], class: -1,
		changes: activities[peer.Name].Changes, signingChanges: activities[peer.Name].SigningChanges,
		backlogs: activities[peer.Name].Backlogs[router.Name], externalUpdates: activities[peer.Name].ExternalUpdates[router.Name],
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
