package routerbench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	firstClientASN = 1000
	firstOriginASN = 100_000
	// A group has 1 to maxGroupSize prefixes. One in multihomedStride has a second route, and so on for a third and fourth.
	maxGroupSize, multihomedStride, maxGroupRouteCount = 9, 3, 4
	// One route in refusalStride is not for one client, and one in selectionStride is for one client only.
	refusalStride, selectionStride = 10, 100
	noClient                       = -1
	// largestClient announces the most prefixes.
	largestClient = 0
)

// The phases of the benchmark differ in the routes that clients must have.
const (
	phaseLoad = iota
	phaseDeparture
	phaseCount
)

// exchangeRoute is one client's route to the prefixes of a group.
type exchangeRoute struct {
	client, refusedClient, onlyClient int
	// attributes are those that other clients must get.
	attributes bgp.Attributes
}

// exchange is the workload of a route server.
type exchange struct {
	addresses []netip.Addr
	// groups holds each group's routes, the best first. groupNumbers holds the group of each prefix.
	groups       [][]exchangeRoute
	groupNumbers []int32
	routeCount   int
	// updates holds the UPDATEs of each client.
	updates [][]byte
}

// generateExchange divides the groups among the clients by Zipf's law. The clients' addresses follow the server's.
func generateExchange(options RouteServerOptions) *exchange {
	e := &exchange{updates: make([][]byte, options.ClientCount)}
	for address := options.Address.Next(); len(e.addresses) < options.ClientCount; address = address.Next() {
		e.addresses = append(e.addresses, address)
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	zipf := rand.NewZipf(random, 1.01, 5, uint64(options.ClientCount-1))
	for len(e.groupNumbers) < options.RouteCount {
		var prefixes []bgp.Prefix
		for range min(1+random.IntN(maxGroupSize), options.RouteCount-len(e.groupNumbers)) {
			prefixes = append(prefixes, getPrefix(len(e.groupNumbers)))
			e.groupNumbers = append(e.groupNumbers, int32(len(e.groups)))
		}
		var routes []exchangeRoute
		for len(routes) == 0 || len(routes) < maxGroupRouteCount && random.IntN(multihomedStride) == 0 {
			client := int(zipf.Uint64())
			if slices.ContainsFunc(routes, func(route exchangeRoute) bool { return route.client == client }) {
				break
			}
			routes = append(routes, e.announceRoute(random, client, 1+len(routes), prefixes))
		}
		e.groups = append(e.groups, routes)
	}
	return e
}

// announceRoute appends a route with transitCount networks behind the client to that client's UPDATEs.
func (e *exchange) announceRoute(random *rand.Rand, client, transitCount int, prefixes []bgp.Prefix) exchangeRoute {
	var path, communities []byte
	for range transitCount {
		path = bgp.AppendPrepended(nil, path, firstOriginASN+random.Uint32N(firstOriginASN), 1)
	}
	addCommunity := func(first, second int) {
		communities = binary.BigEndian.AppendUint32(communities, uint32(first<<16|second))
	}
	for number := range random.IntN(6) {
		addCommunity(firstClientASN+client, 100*number+random.IntN(100))
	}
	route := exchangeRoute{client: client, refusedClient: noClient, onlyClient: noClient, attributes: bgp.Attributes{
		ASPath: bgp.AppendPrepended(nil, path, uint32(firstClientASN+client), 1), HasMED: true, MED: random.Uint32N(4),
	}}
	route.attributes.Transitive, _ = bgp.ReplaceCommunityValues(nil, 4, communities) // They are few.
	switch other := random.IntN(len(e.addresses)); {
	case random.IntN(selectionStride) == 0:
		route.onlyClient = other
		addCommunity(0, routerASN)
		addCommunity(routerASN, firstClientASN+other)
	case random.IntN(refusalStride) == 0:
		route.refusedClient = other
		addCommunity(0, firstClientASN+other)
	}
	sent := route.attributes
	sent.Transitive, _ = bgp.ReplaceCommunityValues(nil, 4, communities)
	e.updates[client], _ = bgp.AppendAnnouncements(e.updates[client], encoding, &sent, e.addresses[client], prefixes) // They are small.
	e.routeCount += len(prefixes)
	return route
}

// selectRoute returns the route of a group that client must have at the end of phase, or nil.
func (e *exchange) selectRoute(groupNumber int32, client, phase int) *exchangeRoute {
	for position := range e.groups[groupNumber] {
		route := &e.groups[groupNumber][position]
		if route.client != client && route.refusedClient != client && (route.onlyClient == noClient || route.onlyClient == client) &&
			(phase == phaseLoad || route.client != largestClient) {
			return route
		}
	}
	return nil
}

// exchangeClient compares what one client receives with what it must have.
type exchangeClient struct {
	*exchange
	number int
	update bgp.Update
	// wrong holds, for each phase, the prefixes whose last message is not the one with which the phase must end.
	wrong       [phaseCount]rib.Set
	wrongCounts [phaseCount]atomic.Int64
	byteCount   atomic.Int64
}

func (e *exchange) newClient(number int) *exchangeClient {
	c := &exchangeClient{exchange: e, number: number}
	for phase := range c.wrong {
		for index, groupNumber := range e.groupNumbers {
			if e.selectRoute(groupNumber, number, phase) != nil {
				c.wrong[phase].Add(rib.Index(index))
			}
		}
		c.wrongCounts[phase].Store(int64(c.wrong[phase].Len()))
	}
	return c
}

func (c *exchangeClient) receiveMessage(message bgp.Message) error {
	if err := bgp.ParseUpdate(message.Body, encoding, &c.update); err != nil {
		return err
	}
	c.byteCount.Add(int64(bgp.HeaderLength + len(message.Body)))
	if err := c.comparePrefixes(c.update.Withdrawn, false); err != nil {
		return err
	}
	return c.comparePrefixes(c.update.Announced[bgp.IPv4], true)
}

func (c *exchangeClient) comparePrefixes(prefixes []bgp.Prefix, isAnnounced bool) error {
	for phase := 0; phase < phaseCount && len(prefixes) > 0; phase++ {
		comparedGroup, isExpected := int32(-1), false
		for _, prefix := range prefixes {
			index := getRouteIndex(prefix)
			if index < 0 || index >= len(c.groupNumbers) {
				return fmt.Errorf("client %d received the unknown prefix %s", c.number, prefix)
			}
			if groupNumber := c.groupNumbers[index]; groupNumber != comparedGroup {
				route := c.selectRoute(groupNumber, c.number, phase)
				comparedGroup, isExpected = groupNumber, route == nil && !isAnnounced || route != nil && isAnnounced && c.hasReceived(route)
			}
			if isExpected {
				c.wrong[phase].Remove(rib.Index(index))
			} else {
				c.wrong[phase].Add(rib.Index(index))
			}
		}
		c.wrongCounts[phase].Store(int64(c.wrong[phase].Len()))
	}
	return nil
}

// hasReceived reports whether the last UPDATE has the attributes of route.
func (c *exchangeClient) hasReceived(route *exchangeRoute) bool {
	received, expected := &c.update.Attributes, &route.attributes
	return c.update.NextHop[bgp.IPv4] == c.addresses[route.client] && received.HasMED && received.MED == expected.MED &&
		received.OnlyToCustomer == routerASN && bytes.Equal(received.ASPath, expected.ASPath) &&
		bytes.Equal(bgp.GetCommunityValues(received.Transitive, 4), bgp.GetCommunityValues(expected.Transitive, 4))
}
