package checker

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
)

// Values of inventory.FaultRecord's Type and Scope.
const (
	faultCrash     = "crash"
	faultPause     = "pause"
	faultPartition = "partition"
	faultStaleness = "cache_staleness"
	faultForgery   = "forged_update"
	faultReplay    = "replayed_update"

	scopeRepository  = "repository"
	scopeCacheRouter = "cache_router"
	scopeView        = "view"
	scopeAll         = "all"
)

// fault is an injected fault with the period in which it was in effect.
type fault struct {
	inventory.FaultRecord
	Interval
	// includes is the set of Nodes.
	includes map[string]bool
}

// pairFaults joins the start and end records of one host's fault log.
func pairFaults(records []inventory.FaultRecord) []*fault {
	var faults []*fault
	active := map[string]*fault{}
	for _, record := range records {
		key := record.Type + "/" + record.ID
		if record.Type == inventory.FaultTypeDown {
			key = record.Type
		}
		switch current := active[key]; {
		case record.Phase == inventory.FaultStart && current == nil:
			active[key] = &fault{record, Interval{record.Time, endOfTime}, map[string]bool{}}
			for _, id := range record.Nodes {
				active[key].includes[id] = true
			}
			faults = append(faults, active[key])
		case record.Phase == inventory.FaultEnd && record.Type == inventory.FaultTypeDown:
			for _, interrupted := range active { // Restarting the lab undoes every fault.
				interrupted.End = record.Time
			}
			clear(active)
		case record.Phase == inventory.FaultEnd && current != nil:
			current.End = record.Time
			delete(active, key)
		}
	}
	return faults
}

func (f *fault) stopsNode(id string) bool {
	return (f.Type == faultCrash || f.Type == faultPause) && f.includes[id]
}

// cutsConnection reports whether f keeps the nodes a and b from communicating.
// scope is the narrowest partition scope that includes their protocol.
func (f *fault) cutsConnection(a, b, scope string) bool {
	switch f.Type {
	case faultPartition:
		return (f.Scope == scope || f.Scope == scopeAll || f.Scope == scopeView && scope == scopeCacheRouter) && f.includes[a] != f.includes[b]
	case faultStaleness:
		return scope == scopeRepository && f.includes[a]
	}
	return f.stopsNode(a) || f.stopsNode(b)
}

// affectsBGP reports whether f can interrupt a BGP session.
func (h *History) affectsBGP(f *fault) bool {
	return (f.Type != faultPartition || f.Scope == scopeAll) && slices.ContainsFunc(f.Nodes, func(id string) bool {
		node := h.inventory.FindNode(id)
		return node != nil && node.Role == identity.RoleRouter
	})
}

func (h *History) indexFault(f *fault) {
	if h.faultsByNode == nil {
		h.faultsByNode = map[string][]*fault{}
	}
	h.faults = append(h.faults, f)
	for id := range f.includes {
		h.faultsByNode[id] = append(h.faultsByNode[id], f)
	}
}

// hasFault reports whether a fault for which matches is true was in effect at any time from start to end.
func (h *History) hasFault(start, end time.Time, matches func(*fault) bool) bool {
	return h.hasFaultAmong(h.faults, start, end, matches)
}

func (h *History) hasFaultAmong(faults []*fault, start, end time.Time, matches func(*fault) bool) bool {
	if len(faults) == 0 {
		return false
	}
	start, end = start.Add(-h.clockSkew), end.Add(h.clockSkew)
	return slices.ContainsFunc(faults, func(f *fault) bool { return f.overlapsPeriod(start, end) && matches(f) })
}

func (h *History) wasStopped(id string, start, end time.Time) bool {
	return h.hasFaultAmong(h.faultsByNode[id], start, end, func(f *fault) bool { return f.stopsNode(id) })
}

// wasCut searches only the faults that include a or b, because no other can cut their connection.
func (h *History) wasCut(a, b, scope string, start, end time.Time) bool {
	cutsConnection := func(f *fault) bool { return f.cutsConnection(a, b, scope) }
	return h.hasFaultAmong(h.faultsByNode[a], start, end, cutsConnection) || h.hasFaultAmong(h.faultsByNode[b], start, end, cutsConnection)
}

// ReachedQuorum reports whether the node id could reach one majority of replicas from start to end.
func (h *History) ReachedQuorum(id string, start, end time.Time) bool {
	replicaCount := 0
	for _, replica := range h.replicas {
		if !h.wasCut(id, replica.ID, scopeRepository, start, end) {
			replicaCount++
		}
	}
	return replicaCount > len(h.replicas)/2
}

// wasReachable reports whether one of the router's caches connected it, directly or through
// the relay, to a repository quorum from start to end.
func (h *History) wasReachable(router *inventory.Node, start, end time.Time) bool {
	return !h.labDown.overlapsPeriod(start, end) && slices.ContainsFunc(router.Caches, func(cache string) bool {
		return h.ReachedQuorum(cache, start, end) && h.hadPathToCache(router, cache, start, end)
	})
}

// IsImpaired reports whether a fault stops or isolates router, or all its route reflectors, at the given time.
func (h *History) IsImpaired(router *inventory.Node, at time.Time) bool {
	reflectors := h.reflectors[router]
	if len(reflectors) > 0 && !slices.ContainsFunc(reflectors, func(reflector *inventory.Node) bool { return !h.IsImpaired(reflector, at) }) {
		return true
	}
	return slices.ContainsFunc(h.faultsByNode[router.ID], func(f *fault) bool { return f.overlapsPeriod(at, at) && h.affectsBGP(f) })
}

// hadBGPFault reports whether a fault kept router from one of its peers at any time from start to end.
func (h *History) hadBGPFault(router *inventory.Node, start, end time.Time) bool {
	return slices.ContainsFunc(h.peers[router.Name], func(peer *inventory.Node) bool {
		return h.wasCut(router.ID, peer.ID, scopeAll, start.Add(-h.inventory.HoldTime.Duration()), end)
	})
}

// listPowerLosses returns the periods of the crashes that can erase the end of router's transition log.
func (h *History) listPowerLosses(router *inventory.Node) (periods Intervals) {
	for _, f := range h.faultsByNode[router.ID] {
		if f.External && f.Type == faultCrash {
			periods.addPeriod(f.Start, f.End)
		}
	}
	return periods
}

// findFailedPeriods returns, for each of candidates, the periods between consecutive starts or ends of faults for which
// hasFailed is true, each extended by recoveryTime. hasFailed gets a History of only that period's faults, and runs on all cores.
func findFailedPeriods[Key comparable](
	h *History, candidates []Key, recoveryTime time.Duration, hasFailed func(*History, Key, Interval) bool,
) map[Key]Intervals {
	var bounds []time.Time
	for _, f := range h.faults {
		bounds = append(bounds, f.Start, f.End)
	}
	slices.SortFunc(bounds, time.Time.Compare)
	bounds = slices.CompactFunc(bounds, time.Time.Equal)
	periodsByKey := map[Key]Intervals{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 1; index < len(bounds); index++ {
		group.Go(func() error {
			period := Interval{bounds[index-1], bounds[index]}
			segment := &History{Fabric: h.Fabric, requestIndex: h.requestIndex}
			for _, f := range h.faults {
				if !f.Start.After(period.Start) && !f.End.Before(period.End) {
					segment.indexFault(f)
				}
			}
			failed := slices.DeleteFunc(slices.Clone(candidates), func(key Key) bool { return !hasFailed(segment, key, period) })
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range failed {
				periods := periodsByKey[key]
				periods.addPeriod(period.Start, period.End.Add(recoveryTime))
				periodsByKey[key] = periods
			}
			return nil
		})
	}
	_ = group.Wait()
	return periodsByKey
}

// findCutOffPeriods extends each period: a router stays behind until its cache has read the repository, and silent until its next report.
func (h *History) findCutOffPeriods() map[*inventory.Node]Intervals {
	recoveryTime := h.cycle/2 + h.processingTime
	return findFailedPeriods(h, h.routerList, recoveryTime, func(segment *History, router *inventory.Node, period Interval) bool {
		return router.Signing && !segment.wasReachable(router, period.Start, period.End)
	})
}

// delivery bounds the delay of the messages on one connection.
type delivery struct {
	maxDelay time.Duration
	// outages holds the periods in which faults held the messages back, with the time to reconnect.
	outages Intervals
}

// newDelivery searches only the faults that include one of the connection's nodes.
func (h *History) newDelivery(cutsConnection func(*fault) bool, nodeIDs ...string) delivery {
	d := delivery{maxDelay: h.settleTime}
	for _, id := range nodeIDs {
		for _, f := range h.faultsByNode[id] {
			if cutsConnection(f) {
				d.outages.addPeriod(f.Start, f.End.Add(h.inventory.HoldTime.Duration()))
			}
		}
	}
	return d
}

// getEarliestSendTime returns the earliest time at which a message that arrives at receivedAt can have been queued.
func (d *delivery) getEarliestSendTime(receivedAt time.Time) time.Time {
	earliest := receivedAt.Add(-d.maxDelay)
	for _, outage := range slices.Backward(d.outages) {
		if outage.overlapsPeriod(earliest, receivedAt) {
			earliest = outage.Start.Add(-d.maxDelay)
		}
	}
	return earliest
}
