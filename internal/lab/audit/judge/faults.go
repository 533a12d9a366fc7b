package judge

import (
	"slices"
	"time"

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
	scopeAll         = "all"
)

// fault is an injected fault with the period in which it was in effect.
type fault struct {
	inventory.FaultRecord
	Interval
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
			active[key] = &fault{record, Interval{record.Time, endOfTime}}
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
	return (f.Type == faultCrash || f.Type == faultPause) && slices.Contains(f.Nodes, id)
}

// cutsConnection reports whether f keeps the nodes a and b from communicating.
// scope is the narrowest partition scope that includes their protocol.
func (f *fault) cutsConnection(a, b, scope string) bool {
	switch f.Type {
	case faultPartition:
		return (f.Scope == scope || f.Scope == scopeAll) && slices.Contains(f.Nodes, a) != slices.Contains(f.Nodes, b)
	case faultStaleness:
		return scope == scopeRepository && slices.Contains(f.Nodes, a)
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

// hasFault reports whether a fault for which matches is true was in effect at any time from start to end.
func (h *History) hasFault(start, end time.Time, matches func(*fault) bool) bool {
	start, end = start.Add(-h.clockSkew), end.Add(h.clockSkew)
	return slices.ContainsFunc(h.faults, func(f *fault) bool { return f.overlapsPeriod(start, end) && matches(f) })
}

func (h *History) wasStopped(id string, start, end time.Time) bool {
	return h.hasFault(start, end, func(f *fault) bool { return f.stopsNode(id) })
}

func (h *History) wasCut(a, b, scope string, start, end time.Time) bool {
	return h.hasFault(start, end, func(f *fault) bool { return f.cutsConnection(a, b, scope) })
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

// wasReachable reports whether one of the router's caches connected it to a repository quorum from start to end.
func (h *History) wasReachable(router *inventory.Node, start, end time.Time) bool {
	return !h.labDown.overlapsPeriod(start, end) && slices.ContainsFunc(router.Caches, func(cache string) bool {
		return !h.wasCut(router.ID, cache, scopeCacheRouter, start, end) && h.ReachedQuorum(cache, start, end)
	})
}

// IsImpaired reports whether router is stopped or isolated by a fault at the given time.
func (h *History) IsImpaired(router *inventory.Node, at time.Time) bool {
	return slices.ContainsFunc(h.faults, func(f *fault) bool {
		return f.overlapsPeriod(at, at) && slices.Contains(f.Nodes, router.ID) && h.affectsBGP(f)
	})
}
