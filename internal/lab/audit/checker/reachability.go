package checker

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// Neighbours' tables are compared on as many prefixes as these bounds allow.
const (
	maxComparedRouteCount  = 2_000_000
	maxComparedPrefixCount = 5_000
)

// Origins indexes the configured prefixes of a lab. It is immutable.
type Origins struct {
	entries []originEntry
	indexes prefixIndexes
	// compared lists the sampled prefixes on which neighbours' tables are compared.
	compared []netip.Prefix
}

type originEntry struct {
	prefix netip.Prefix
	asns   []uint32
	// comparedIndex is an index into Origins.compared, or -1.
	comparedIndex int32
}

// NewOrigins indexes the prefixes that each network's routers originate when they start.
func NewOrigins(fabric *Fabric, prefixesByASN map[uint32][]netip.Prefix) *Origins {
	m := fabric.inventory
	o := &Origins{entries: make([]originEntry, 0, m.PrefixCount), indexes: newPrefixIndexes(m.PrefixCount)}
	comparedCount := max(1, min(maxComparedPrefixCount, maxComparedRouteCount/(2*len(m.Links)+1)))
	comparedOneIn := max(m.SampleOneIn, m.PrefixCount/comparedCount) // A sparser sample is a subset of a denser one.
	for _, asn := range slices.Sorted(maps.Keys(prefixesByASN)) {
		soleOrigin := []uint32{asn}
		for _, prefix := range prefixesByASN[asn] {
			if index, exists := o.indexes.findIndex(prefix); exists {
				o.entries[index].asns = slices.Concat(o.entries[index].asns, soleOrigin)
				continue
			}
			entry := originEntry{prefix, soleOrigin, -1}
			if isSampled(prefix, comparedOneIn) {
				entry.comparedIndex = int32(len(o.compared))
				o.compared = append(o.compared, prefix)
			}
			o.indexes.appendPrefix(prefix)
			o.entries = append(o.entries, entry)
		}
	}
	return o
}

// Expectation says which prefixes each router must reach at one time. It is immutable.
type Expectation struct {
	*Origins
	activities Activities
	// changed holds the current origins of the prefixes that were announced or withdrawn at run time.
	changed map[netip.Prefix][]uint32
	// activeRouters holds each network's routers that are not impaired.
	activeRouters map[uint32][]*inventory.Node
	// neighbours holds the networks that active routers connect, by relation.
	neighbours        [relationProvider + 1]map[uint32][]uint32
	hasImpairedRouter bool
}

// NewExpectation derives the valley-free expectation without the routers that are impaired at the given time.
func NewExpectation(history *History, activities Activities, at time.Time) *Expectation {
	e := &Expectation{
		Origins: history.origins, activities: activities, changed: map[netip.Prefix][]uint32{}, activeRouters: map[uint32][]*inventory.Node{},
	}
	for index := range e.neighbours {
		e.neighbours[index] = map[uint32][]uint32{}
	}
	active := maps.Clone(history.routers)
	maps.DeleteFunc(active, func(_ string, router *inventory.Node) bool { return history.IsImpaired(router, at) })
	e.hasImpairedRouter = len(active) < len(history.routers)
	for name, router := range active {
		e.activeRouters[router.ASN] = append(e.activeRouters[router.ASN], router)
		for _, peer := range history.peers[name] {
			if byASN := e.neighbours[history.relations[asnPair{router.ASN, peer.ASN}]]; active[peer.Name] != nil {
				byASN[router.ASN] = append(byASN[router.ASN], peer.ASN)
			}
		}
	}
	for name, activity := range activities {
		for prefix := range activity.Originations {
			e.changed[prefix] = append(e.changed[prefix], history.routers[name].ASN)
		}
	}
	for prefix, candidates := range e.changed {
		var configured []uint32
		if index, exists := e.indexes.findIndex(prefix); exists {
			configured = e.entries[index].asns
		}
		candidates = append(candidates, configured...)
		slices.Sort(candidates)
		e.changed[prefix] = slices.DeleteFunc(slices.Compact(candidates), func(asn uint32) bool {
			return !slices.ContainsFunc(e.activeRouters[asn], func(router *inventory.Node) bool {
				isAnnounced, isChanged := activities[router.Name].Originations[prefix]
				return isAnnounced || !isChanged && slices.Contains(configured, asn)
			})
		})
	}
	return e
}

// hasInvalidOrigin reports whether a router rejected one of the current origins of prefix under
// RFC 6811. Such a route also displaces a valid one wherever it is preferred and not validated.
func (e *Expectation) hasInvalidOrigin(prefix netip.Prefix, origins []uint32) bool {
	for _, activity := range e.activities {
		if slices.ContainsFunc(activity.InvalidOrigins[prefix], func(asn uint32) bool { return slices.Contains(origins, asn) }) {
			return true
		}
	}
	return false
}

// findReachableASNs returns the networks to which asn has a valley-free path:
// up through providers, across at most one peering, and down through customers.
func (e *Expectation) findReachableASNs(asn uint32) map[uint32]bool {
	reached := map[uint32]bool{asn: true}
	queue := []uint32{asn}
	for _, step := range []relation{relationProvider, relationPeer, relationCustomer} {
		uphillCount := len(queue)
		for index := 0; index < len(queue) && (step != relationPeer || index < uphillCount); index++ {
			for _, neighbour := range e.neighbours[step][queue[index]] {
				if !reached[neighbour] {
					reached[neighbour] = true
					queue = append(queue, neighbour)
				}
			}
		}
	}
	return reached
}
