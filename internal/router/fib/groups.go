package fib

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// minGroupRouteCount is the number of routes with the same pair from which they share a group.
	// Fewer are rewritten in about 10 ms.
	minGroupRouteCount = 1024
	maxCountedPairs    = 1 << 14
	// An object's ID has the low octet of the table's number in its high octet, so that routers
	// which share a namespace leave each other's objects alone.
	tableIDShift = 24
	idsPerGroup  = 4
)

// gatewayPair holds the gateway of a prefix's selected route and, unless it is zero, a backup on another link.
type gatewayPair [2]Gateway

// group is a kernel nexthop group, through which a link failure moves all of its routes at once.
type group struct {
	id uint32
	// pair loses each gateway that the group has lost.
	pair       gatewayPair
	routeCount int
}

// groups holds the writer's nexthop groups. Only the writer's goroutine uses it.
type groups struct {
	monitor *Monitor
	// Element 0 of byNumber stands for no group. Any other with a zero id is free.
	byNumber     [math.MaxUint8 + 1]group
	numberByPair map[gatewayPair]uint8
	// numberByIndex holds the group of each prefix's kernel route.
	numberByIndex []uint8
	// demand counts the routes of each pair that has no group.
	demand map[gatewayPair]int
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

// selectGroup returns the group that a prefix with pair should use, or 0. It prefers the installed one.
func (g *groups) selectGroup(index rib.Index, pair *gatewayPair) uint8 {
	if installed := g.getInstalled(index); installed != 0 && pair[0].Interface != 0 && g.byNumber[installed].pair == *pair {
		return installed
	}
	if pair[1].Interface == 0 {
		return 0
	}
	number := g.numberByPair[*pair]
	if number == 0 && (len(g.demand) < maxCountedPairs || g.demand[*pair] > 0) {
		g.demand[*pair]++
	}
	return number
}

// createGroups gives a group to each pair with enough demand. Routes work without one, so an error only needs logging.
func (g *groups) createGroups() (isCreated bool, err error) {
	for pair, routeCount := range g.demand {
		if routeCount < minGroupRouteCount {
			continue
		}
		number := 1 + slices.IndexFunc(g.byNumber[1:], func(candidate group) bool { return candidate.id == 0 })
		id := g.monitor.table<<tableIDShift | (1<<(tableIDShift-1)+rand.Uint32N(1<<(tableIDShift-1)))&^(idsPerGroup-1)
		if number == 0 || g.ownsObject(id) {
			continue
		}
		if creationErr := createGroupObjects(id, pair); creationErr != nil {
			err = creationErr
			continue
		}
		g.byNumber[number], g.numberByPair[pair], isCreated = group{id: id, pair: pair}, uint8(number), true
	}
	clear(g.demand)
	return isCreated, err
}

func (g *groups) ownsObject(id uint32) bool {
	return slices.ContainsFunc(g.byNumber[:], func(candidate group) bool { return candidate.id == id&^(idsPerGroup-1) })
}

// dropFailedGateways repeats the kernel's removal of the gateways whose link has failed.
func (g *groups) dropFailedGateways() {
	for number := range g.byNumber {
		current := &g.byNumber[number]
		if current.id == 0 {
			continue
		}
		var remaining gatewayPair
		failedPosition := 0
		for position, gateway := range slices.Backward(current.pair[:]) {
			if g.monitor.isCurrent(gateway) {
				remaining = gatewayPair{gateway, remaining[0]}
			} else {
				failedPosition = position
			}
		}
		if remaining == current.pair {
			continue
		}
		// The kernel keeps the gateway of a link that has lost only its addresses.
		if remaining != (gatewayPair{}) && removeObject(getMemberID(current.id, failedPosition)) != nil {
			remaining = gatewayPair{}
		}
		delete(g.numberByPair, current.pair)
		current.pair = remaining
	}
}

func (g *groups) removeUnusedGroups() (err error) {
	for number, current := range g.byNumber {
		if current.id != 0 && current.routeCount == 0 {
			// The kernel removes a group with its last member.
			err = errors.Join(err, removeObject(getMemberID(current.id, 0)), removeObject(getMemberID(current.id, 1)))
			delete(g.numberByPair, current.pair)
			g.byNumber[number] = group{}
		}
	}
	return err
}

// removeEarlierObjects must wait until no selected route uses the objects of an earlier process.
func (g *groups) removeEarlierObjects() error {
	return removeObjectsExcept(func(id uint32) bool { return uint8(id>>tableIDShift) != uint8(g.monitor.table) || g.ownsObject(id) })
}
