package fib

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vishvananda/netlink/nl"

	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// minGroupRouteCount is the number of routes with the same key from which they share a group.
	// Fewer are rewritten in about 10 ms.
	minGroupRouteCount = 1024
	maxCountedKeys     = 1 << 14
	// An object's ID has the low octet of the table's number in its high octet, so that routers
	// which share a namespace leave each other's objects alone.
	tableIDShift = 24
	idsPerGroup  = 4
)

// gatewayPair holds the gateway of a prefix's selected route and, unless it is zero, a backup on another link.
type gatewayPair [2]Gateway

// groupKey identifies the routes that can share a group.
type groupKey struct {
	pair gatewayPair
	// source is that of the selected route, or nil if pair has no backup.
	source *rib.Source
}

// group is a kernel nexthop group, through which a link failure moves all of its routes at once.
type group struct {
	id uint32
	// key loses each gateway that the group has lost.
	key        groupKey
	routeCount int
	// hasRouteOptions means that one of its routes had kernelRoute.hasOptions. The kernel gives that route's
	// metrics to each route that is written with the same group, so only another group removes them.
	hasRouteOptions bool
}

// groups holds the writer's nexthop groups. Only the writer's goroutine uses it.
type groups struct {
	monitor *Monitor
	// Element 0 of byNumber stands for no group. Any other with a zero id is free.
	byNumber    [math.MaxUint8 + 1]group
	numberByKey map[groupKey]uint8
	// numberByIndex holds the group of each prefix's kernel route.
	numberByIndex []uint8
	// demand counts the routes of each key that has no group. dueKeys holds those whose count has reached minGroupRouteCount.
	demand  map[groupKey]int
	dueKeys []groupKey
}

func (g *groups) getInstalled(index rib.Index) uint8 {
	if int(index) < len(g.numberByIndex) {
		return g.numberByIndex[index]
	}
	return 0
}

func (g *groups) setInstalled(index rib.Index, number uint8) {
	if previous := g.getInstalled(index); previous != number {
		g.numberByIndex = append(g.numberByIndex, make([]uint8, max(int(index)+1-len(g.numberByIndex), 0))...)
		g.numberByIndex[index] = number
		g.byNumber[previous].routeCount--
		g.byNumber[number].routeCount++
	}
}

// selectGroup returns the group that a prefix with key should use, or 0. It prefers the installed one.
func (g *groups) selectGroup(index rib.Index, key *groupKey) uint8 {
	if installed := g.getInstalled(index); installed != 0 && key.pair[0].Interface != 0 && g.byNumber[installed].key == *key {
		return installed
	}
	if key.pair[1].Interface == 0 {
		return 0
	}
	number := g.numberByKey[*key]
	if number == 0 && (len(g.demand) < maxCountedKeys || g.demand[*key] > 0) {
		if g.demand[*key]++; g.demand[*key] == minGroupRouteCount {
			g.dueKeys = append(g.dueKeys, *key)
		}
	}
	return number
}

// createGroups gives a group to each of dueKeys. Routes work without one, so an error only needs logging.
func (g *groups) createGroups() (isCreated bool, err error) {
	for _, key := range g.dueKeys {
		delete(g.demand, key)
		number := 1 + slices.IndexFunc(g.byNumber[1:], func(candidate group) bool { return candidate.id == 0 })
		id := g.monitor.table<<tableIDShift | (1<<(tableIDShift-1)+rand.Uint32N(1<<(tableIDShift-1)))&^(idsPerGroup-1)
		if number == 0 || g.ownsObject(id) {
			continue
		}
		creationErr := createGroupObjects(id, key.pair)
		if creationErr != nil {
			err = creationErr
			continue
		}
		g.byNumber[number] = group{id: id, key: key}
		g.numberByKey[key] = uint8(number)
		isCreated = true
	}
	g.dueKeys = nil
	return isCreated, err
}

func (g *groups) resetDemand() {
	clear(g.demand)
	g.dueKeys = nil
}

func (g *groups) ownsObject(id uint32) bool {
	return slices.ContainsFunc(g.byNumber[:], func(candidate group) bool { return candidate.id == id&^(idsPerGroup-1) })
}

// dropFailedGateways removes from each group the gateways whose link has failed, and its first
// gateway if its source is one of lostSources.
func (g *groups) dropFailedGateways(lostSources []*rib.Source) {
	for number := range g.byNumber {
		current := &g.byNumber[number]
		if current.id == 0 {
			continue
		}
		var remaining gatewayPair
		failedPosition := 0
		for position, gateway := range slices.Backward(current.key.pair[:]) {
			if g.monitor.isCurrent(gateway) && (position > 0 || !slices.Contains(lostSources, current.key.source)) {
				remaining = gatewayPair{gateway, remaining[0]}
			} else {
				failedPosition = position
			}
		}
		if remaining == current.key.pair {
			continue
		}
		// The kernel has already removed the gateway of a link that is down.
		if remaining != (gatewayPair{}) && removeObject(getMemberID(current.id, failedPosition)) != nil {
			remaining = gatewayPair{}
		}
		delete(g.numberByKey, current.key)
		current.key = groupKey{pair: remaining}
	}
}

func (g *groups) removeUnusedGroups() (err error) {
	for number, current := range g.byNumber {
		if current.id != 0 && current.routeCount == 0 {
			// The kernel removes a group with its last member.
			err = errors.Join(err, removeObject(getMemberID(current.id, 0)), removeObject(getMemberID(current.id, 1)))
			delete(g.numberByKey, current.key)
			g.byNumber[number] = group{}
		}
	}
	return err
}

// abandonChangedGroups stops using each group whose kernel objects differ from its key, and returns
// the number of routes that therefore need another.
func (g *groups) abandonChangedGroups(objects map[uint32]object) (routeCount int) {
	for number := range g.byNumber {
		current := &g.byNumber[number]
		// A gateway whose link has just failed is left to dropFailedGateways.
		primary, backup := current.key.pair[0], current.key.pair[1]
		if g.monitor.isCurrent(primary) && (backup.Interface == 0 || g.monitor.isCurrent(backup)) && !current.matches(objects) {
			delete(g.numberByKey, current.key)
			current.key = groupKey{}
			routeCount += current.routeCount
		}
	}
	return routeCount
}

// markRouteOptions sets hasRouteOptions in the group with id, if there is one.
func (g *groups) markRouteOptions(id uint32) {
	for number := range g.byNumber {
		if id != 0 && g.byNumber[number].id == id {
			g.byNumber[number].hasRouteOptions = true
		}
	}
}

func (g *group) matches(objects map[uint32]object) bool {
	gateways := g.key.pair[:]
	if gateways[1].Interface == 0 {
		gateways = gateways[:1]
	}
	return !g.hasRouteOptions && slices.EqualFunc(objects[g.id].members, gateways, func(actual member, expected Gateway) bool {
		position := actual.id - getMemberID(g.id, 0)
		return position < uint32(len(memberWeights)) && actual.weight == memberWeights[position] && expected.matches(objects[actual.id].via)
	})
}

// isInTableRange reports whether id is among those of the objects of the router that writes to table.
func isInTableRange(id, table uint32) bool { return uint8(id>>tableIDShift) == uint8(table) }

// removeEarlierObjects must wait until no selected route uses the objects of an earlier process.
func (g *groups) removeEarlierObjects() error {
	objects, err := listObjects()
	maps.DeleteFunc(objects, func(id uint32, listed object) bool {
		return listed.protocol != Protocol || !isInTableRange(id, g.monitor.table) || g.ownsObject(id)
	})
	if len(objects) == 0 {
		return err
	}
	// A router whose table has the same low octet uses the same range.
	isForeignGroup := map[uint32]bool{}
	dumpErr := dumpRoutes(func(body []byte) bool {
		if _, paths := parseRoute(body); len(paths) > 0 && paths[0].table != g.monitor.table {
			isForeignGroup[paths[0].objectID] = true
		}
		return true
	})
	if dumpErr != nil && !errors.Is(dumpErr, nl.ErrDumpInterrupted) {
		return dumpErr
	}
	for id := range objects {
		if !isForeignGroup[id&^(idsPerGroup-1)] {
			err = errors.Join(err, removeObject(id))
		}
	}
	return err
}
