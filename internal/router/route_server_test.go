package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
)

// newRouteServerHarness makes the usual peers clients, and adds one client for each of asns.
func newRouteServerHarness(t *testing.T, asns ...uint32) *harness {
	h := newHarness(t, time.Hour)
	for _, asn := range asns {
		h.config.Peers = append(h.config.Peers,
			PeerConfig{SessionConfig: SessionConfig{Name: fmt.Sprint(asn), Address: "127.0.0.1:1", ASN: asn, Passive: true}})
	}
	for index := range h.config.Peers {
		h.config.Peers[index].Role, h.config.Peers[index].RouteServerClient = "", true
	}
	return h
}

func encodeCommunities(texts ...string) (transitive []byte) {
	for _, text := range texts {
		community := testutil.Must(policy.ParseCommunity(text))
		values := slices.Concat(bgp.GetCommunityValues(transitive, len(community)), []byte(community))
		transitive, _ = bgp.ReplaceCommunityValues(transitive, len(community), values)
	}
	return transitive
}

func encodeASPath(asns ...uint32) (path []byte) {
	for _, asn := range slices.Backward(asns) {
		path = bgp.AppendPrepended(nil, path, asn, 1)
	}
	return path
}

func (p *testPeer) getUpdate(number int) *bgp.Update {
	update := &bgp.Update{}
	require.NoError(p.t, bgp.ParseUpdate([]byte(p.getRoute(number).message), readField(p, &p.session).Encoding, update))
	return update
}

func TestRouteServerIsTransparentOnlyBetweenClients(t *testing.T) {
	const providerASN, customerASN = 64510, 64511
	h := newRouteServerHarness(t, providerASN, customerASN, 64512)
	h.config.Peers[3].RouteServerClient, h.config.Peers[3].Role = false, RoleProvider
	h.config.Peers[4].RouteServerClient, h.config.Peers[4].Role = false, RoleCustomer
	h.config.Peers[5].Address = "127.0.0.77:0"
	h.config.PrependCount = 1
	h.config.Originate = []netip.Prefix{makePrefix(9).Netip()}
	upstream, signed, legacy := h.startFabric()
	provider, customer := h.connectPeer(providerASN, false), h.connectPeer(customerASN, false)
	provider.announceUnsigned(8, 9)
	attributes := bgp.Attributes{
		ASPath: encodeASPath(upstreamASN, originASN), HasMED: true, MED: 7, Transitive: encodeCommunities("64501:1", "no-export", "64501:2:3"),
	}
	upstream.send(upstream.encodeAnnouncements(nil, attributes, makePrefix(0)))
	upstream.announceRoutes(1, 2, h.originKey, h.upstreamKey)
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{ASPath: attributes.ASPath, OnlyToCustomer: upstreamASN}, makePrefix(2)))
	hijacked, _ := bgp.AppendAnnouncements(nil, bgp.Encoding{FourByteASN: true}, &attributes, netip.MustParseAddr("127.0.0.77"), makeSet(3, 4))
	upstream.send(hijacked)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Unsigned: 2, Filtered: 2})
	legacy.waitForRoutes(3, nil)
	customer.waitForRoutes(3, nil)
	provider.waitForRoutes(1, nil)

	update := legacy.getUpdate(0)
	assert.Equal(t, bgp.RoleRouteServer, readField(legacy, &legacy.session).Remote.Role)
	assert.Equal(t, []uint32{upstreamASN, originASN}, legacy.getRoute(0).asPath)
	assert.Equal(t, []string{"64501:1", "65535:65281", "64501:2:3"}, legacy.getRoute(0).communities)
	assert.Equal(t, []uint32{7, routerASN}, []uint32{update.Attributes.MED, update.Attributes.OnlyToCustomer})
	assert.Equal(t, "192.0.2.9", update.NextHop[bgp.IPv4].String())
	assert.Equal(t, []uint32{upstreamASN, originASN}, legacy.getRoute(1).asPath)
	assert.Equal(t, []uint32{routerASN, routerASN}, legacy.getRoute(9).asPath)
	assert.Equal(t, []uint32{routerASN, routerASN, upstreamASN, originASN}, customer.getRoute(1).asPath)
	assert.NotEqual(t, "192.0.2.9", customer.getUpdate(1).NextHop[bgp.IPv4].String())

	waitForValue(t, "SKI of the last hop", h.key.ski, func() model.SKI { return signed.getRoute(1).ski })
	var path bgpsec.Path
	require.NoError(t, bgpsec.ParsePath(signed.getUpdate(1).Attributes.BGPsecPath, &path))
	assert.Equal(t, bgpsec.Hop{ASN: routerASN, SKI: h.key.ski}, path.Hops[0])
}

func TestControlCommunitiesChooseClientsAndPrepends(t *testing.T) {
	const largeASN = 4_200_000_000
	h := newRouteServerHarness(t, largeASN)
	upstream, _, legacy := h.startFabric()
	large := h.connectPeer(largeASN, false)
	// The server is AS64502 and legacy is AS64504. A path length of 0 stands for no route.
	tests := []struct {
		communities, remaining []string
		pathLengths            [2]int
	}{
		{[]string{"0:64504", "1:1"}, []string{"1:1"}, [2]int{0, 1}},
		{[]string{"64502:0:4200000000", "64501:0:64504"}, []string{"64501:0:64504"}, [2]int{1, 0}},
		{[]string{"0:64502"}, nil, [2]int{0, 0}},
		{[]string{"0:0", "64502:1:4200000000"}, nil, [2]int{0, 1}},
		{[]string{"64502:0:0", "64502:64504"}, nil, [2]int{1, 0}},
		{[]string{"0:64502", "64502:64504", "0:64504"}, nil, [2]int{0, 0}},
		{[]string{"64502:64504", "64502:1000:1"}, []string{"64502:64504", "64502:1000:1"}, [2]int{1, 1}},
		{[]string{"65502:64504"}, nil, [2]int{3, 1}},
		{[]string{"65501:0", "64502:103:4200000000"}, nil, [2]int{2, 4}},
		{[]string{"no-advertise"}, nil, [2]int{0, 0}},
		{nil, nil, [2]int{1, 1}},
	}
	for number, test := range tests {
		upstream.announceUnsigned(number, number+1, encodeCommunities(test.communities...)...)
	}
	for side, client := range []*testPeer{legacy, large} {
		waitForValue(t, "length of the last path", 1, func() int { return len(client.getRoute(len(tests) - 1).asPath) })
		for number, test := range tests {
			expected := fmt.Sprint(slices.Repeat([]uint32{upstreamASN}, test.pathLengths[side]))
			getPath := func() string { return fmt.Sprint(client.getRoute(number).asPath) }
			waitForValue(t, fmt.Sprint("path with ", test.communities), expected, getPath)
			if test.pathLengths[side] > 0 {
				assert.Equal(t, test.remaining, client.getRoute(number).communities)
			}
		}
	}
}

// The model keeps every announcement, and selects for each client separately. With 34 clients, large changes go through the change log.
func TestEachClientGetsTheBestRouteThatItMayHave(t *testing.T) {
	const clientCount, announcerCount, prefixCount, firstASN = 34, 5, 700, 65000
	type modelRoute struct {
		path                    []uint32
		refusedASN, acceptedASN uint32
	}
	var asns []uint32
	for number := range uint32(clientCount) {
		asns = append(asns, firstASN+number)
	}
	h := newRouteServerHarness(t, asns...)
	h.config.BGPsec, h.config.Caches = false, nil
	h.config.Policies = []policy.Config{{Name: "filter", Rules: []policy.RuleConfig{{ASPathContains: []string{"65001"}, Action: "reject"}}}}
	h.startRouter()
	var clients []*testPeer
	for _, asn := range asns {
		clients = append(clients, h.connectPeer(asn, false))
	}
	var routes [prefixCount][announcerCount]modelRoute
	selectPath := func(number, client int) (selected []uint32) {
		isFiltered := len(h.config.Peers[3+client].ExportPolicies) > 0
		for _, route := range routes[number] {
			if route.path != nil && !slices.Contains(route.path, asns[client]) && route.refusedASN != asns[client] &&
				(route.acceptedASN == 0 || route.acceptedASN == asns[client]) && (!isFiltered || !slices.Contains(route.path, 65001)) &&
				(selected == nil || len(route.path) < len(selected)) {
				selected = route.path
			}
		}
		return selected
	}
	random := rand.New(rand.NewPCG(1, 2))
	drawASN := func() uint32 { return asns[random.IntN(announcerCount+2)] }
	for round := range 25 {
		for range 6 {
			announcer, start := random.IntN(announcerCount), random.IntN(prefixCount)
			end := min(start+[]int{1, 30, prefixCount}[random.IntN(3)], prefixCount)
			route := modelRoute{path: append(slices.Repeat([]uint32{asns[announcer]}, 1+random.IntN(3)), drawASN())}
			var communities []string
			switch random.IntN(4) {
			case 0:
				route.refusedASN = drawASN()
				communities = []string{fmt.Sprint("0:", route.refusedASN)}
			case 1:
				route.acceptedASN = drawASN()
				communities = []string{"0:64502", fmt.Sprint("64502:", route.acceptedASN)}
			}
			messages := clients[announcer].encodeAnnouncements(nil,
				bgp.Attributes{ASPath: encodeASPath(route.path...), Transitive: encodeCommunities(communities...)}, makeSet(start, end)...)
			if random.IntN(4) == 0 {
				route, messages = modelRoute{}, bgp.AppendWithdrawals(nil, makeSet(start, end))
			}
			clients[announcer].send(messages)
			for number := start; number < end; number++ {
				routes[number][announcer] = route
			}
		}
		if round%5 == 4 {
			for _, client := range []int{0, 2, 6, 20} {
				h.config.Peers[3+client].ExportPolicies = []string{"filter"}[:1-round/5%2]
			}
			require.NoError(t, h.reloadConfig())
		}
		for client, peer := range clients {
			waitForValue(t, fmt.Sprintf("first differing prefix at client %d in round %d", client, round), -1, func() int {
				for number := range routes {
					if !slices.Equal(peer.getRoute(number).asPath, selectPath(number, client)) {
						return number
					}
				}
				return -1
			})
		}
	}
}

// Client "signed" may not have the selected routes, which come from "upstream", and gets those of the origin.
func TestAlternativesAreSignedAndRollWithoutAWithdrawal(t *testing.T) {
	for _, format := range []string{"bgpsec", "packed"} {
		t.Run(format, func(t *testing.T) {
			const routeCount = 40
			h := newRouteServerHarness(t, originASN)
			newOriginKey, newUpstreamKey, newKey := newTestKey(t, originASN), newTestKey(t, upstreamASN), newTestKey(t, routerASN)
			h.config.Policies = []policy.Config{
				{Name: "prefer", Rules: []policy.RuleConfig{{SetLocalPref: new(uint32(250))}}},
				{Name: "refuse", Rules: []policy.RuleConfig{{ASPathContains: []string{"64501"}, Action: "reject"}}},
			}
			h.config.Peers[0].ImportPolicies = []string{"prefer"}
			h.config.Peers[1].ExportPolicies, h.config.Peers[2].ExportPolicies = []string{"refuse"}, []string{"refuse"}
			upstream, signed := h.startPackedFabric(newOriginKey, newUpstreamKey, newKey)
			origin, legacy := h.connectPacked(originASN), h.connectPeer(legacyASN, false)
			announce := func(peer *packedPeer, key *testKey, changedCount int) {
				if format == "packed" {
					peer.sendAndWait(attestSet(makeSet(0, routeCount), key).encode(changedCount == 0, changedCount))
				} else {
					peer.sendAndWait(peer.encodePaths(0, signPaths(0, routeCount, key)))
				}
			}
			announce(upstream, h.upstreamKey, 0)
			announce(origin, h.originKey, 0)
			signed.waitForServedRoutes(routeCount, h.originKey, h.key)
			upstream.waitForServedRoutes(routeCount, h.originKey, h.key)
			origin.waitForServedRoutes(routeCount, h.upstreamKey, h.key)
			legacy.waitForRoutes(routeCount, nil)
			legacyUpdateCount := readField(legacy, &legacy.updateCount)

			// No selected route has the origin's key, and the drain still waits for the client that has it.
			id := h.originKey.getID()
			h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1, Emergency: format == "packed"}})
			waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: routeCount}, h.getAnswer)
			resume := signed.pauseReading()
			announce(origin, newOriginKey, 1)
			upstream.waitForServedRoutes(routeCount, newOriginKey, h.key)
			assert.Never(t, func() bool { return h.getAnswer() == api.ProbeAnswer{Key: id, ProbeRound: 1} },
				300*time.Millisecond, 10*time.Millisecond)
			resume()
			waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1}, h.getAnswer)
			assert.EqualValues(t, newOriginKey.ski, signed.getHops(routeCount - 1)[1].SKI)
			h.cache.SetProbes(nil)

			announce(upstream, newUpstreamKey, 1)
			origin.waitForServedRoutes(routeCount, newUpstreamKey, h.key)
			h.deliverKey(newKey)
			signed.waitForServedRoutes(routeCount, newOriginKey, newKey)
			origin.waitForServedRoutes(routeCount, newUpstreamKey, newKey)
			assert.Zero(t, readField(&signed.testPeer, &signed.withdrawalCount))
			assert.Equal(t, legacyUpdateCount, readField(legacy, &legacy.updateCount))
			advertised, _ := h.listPeerRoutes(api.PeerRoutesAdvertised, "signed")
			require.Len(t, advertised, routeCount)
			assert.Equal(t, []uint32{originASN}, advertised[0].ASPath)

			h.publishKeys(newUpstreamKey, newKey)
			signed.waitForRoutes(0, nil)
			legacy.waitForRoutes(0, nil)
		})
	}
}

// getHops returns those of a route in either format.
func (p *packedPeer) getHops(number int) []bgpsec.Hop {
	if routes := p.getPackedRoutes()[makePrefix(number)]; routes != nil {
		return routes.hops
	}
	return p.getBGPsecPath(number).Hops
}

func (p *packedPeer) getBGPsecPath(number int) (path bgpsec.Path) {
	if p.getRoute(number).message != "" {
		_ = bgpsec.ParsePath(p.getUpdate(number).Attributes.BGPsecPath, &path) // An unsigned route has no hops.
	}
	return path
}

// waitForServedRoutes waits for routes with the hops of a client and of the server, and verifies them.
func (p *packedPeer) waitForServedRoutes(count int, clientKey, serverKey *testKey) {
	p.t.Helper()
	expected := fmt.Sprint([]bgpsec.Hop{{ASN: routerASN, SKI: serverKey.ski}, {ASN: clientKey.asn, PCount: 1, SKI: clientKey.ski}})
	for number := range count {
		waitForValue(p.t, "hops", expected, func() string { return fmt.Sprint(p.getHops(number)) })
		if path := p.getBGPsecPath(number); len(path.Hops) > 0 {
			var digester bgpsec.Digester
			digester.AddInputs(path, 2, p.asn, makePrefix(number))
			digests := digester.ComputeDigests()
			requireSignature(p.t, serverKey, digests[0], path.Signatures[0], "the server's hop")
			requireSignature(p.t, clientKey, digests[1], path.Signatures[1], "the client's hop")
		}
	}
	p.verifyRoutes([]*testKey{clientKey, serverKey})
}

func TestRouteServerPassesAnAuthorisedBlackholeRequestOn(t *testing.T) {
	h := newRouteServerHarness(t)
	h.config.Peers[0].AcceptBlackhole, h.config.Peers[0].ImportAllow = true, []string{"10.0.0.0/22"}
	upstream, signed, legacy := h.startFabric()
	upstream.announceUnsigned(0, 1, encodeCommunities("blackhole")...)
	signed.announceUnsigned(1, 2, encodeCommunities("blackhole")...)
	legacy.waitForRoutes(2, nil)
	assert.Equal(t, []string{"65535:666", "65535:65281"}, legacy.getRoute(0).communities)
	assert.Equal(t, "192.0.2.9", legacy.getUpdate(0).NextHop[bgp.IPv4].String())
	assert.Empty(t, legacy.getRoute(1).communities)
}

// Each announcer has its own packed set of the same prefixes, so a set has selected routes and alternatives for one client.
func TestPackedRoutesOfEachClientVerifyAfterRandomChangesAndRollovers(t *testing.T) {
	const announcerCount, prefixCount, stepCount = 3, 60, 60
	asns := []uint32{65000, 65001, 65002, 65003, 65004}
	h := newRouteServerHarness(t, asns...)
	// keys has those of each announcer, and then the server's. The first of each is in use.
	var keys [announcerCount + 1][]*testKey
	for number, asn := range append(asns[:announcerCount:announcerCount], routerASN) {
		for range stepCount + 1 {
			keys[number] = append(keys[number], newTestKey(t, asn))
		}
	}
	h.startSigningRouter(slices.Concat(keys[:]...))
	h.deliverKey(keys[announcerCount][0])
	var clients []*packedPeer
	for _, asn := range asns {
		clients = append(clients, h.connectPacked(asn))
	}
	// refusedASNs is 0 where the announcer has no route. The announcer with the lowest number wins the tie.
	var refusedASNs [prefixCount][announcerCount]uint32
	selectAnnouncer := func(number, client int) int {
		for announcer, refusedASN := range refusedASNs[number] {
			if refusedASN != 0 && refusedASN != asns[client] && announcer != client {
				return announcer
			}
		}
		return -1
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range stepCount {
		actor, start := random.IntN(announcerCount), random.IntN(prefixCount)
		end := start + 1 + random.IntN(prefixCount-start)
		attestAll := func() packedRoutes { return attestSet(makeSet(0, prefixCount+actor), keys[actor][0]) }
		switch operation := random.IntN(6); operation {
		case 0:
			keys[announcerCount] = keys[announcerCount][1:]
			h.deliverKey(keys[announcerCount][0])
		case 1:
			keys[actor] = keys[actor][1:]
			resign := attestAll().selectMembers(0, 0)
			for number := range refusedASNs {
				if refusedASNs[number][actor] != 0 {
					resign.members.Add(uint8(number))
				}
			}
			if resign.members.Count() > 0 {
				clients[actor].sendAndWait(resign.encode(false, 1))
			}
		default:
			refusedASN, messages := uint32(0), bgp.AppendWithdrawals(nil, makeSet(start, end))
			if operation > 2 {
				refusedASN = asns[random.IntN(len(asns))]
				routes := attestAll().selectMembers(start, end)
				routes.transitive = encodeCommunities(fmt.Sprint("0:", refusedASN))
				messages = routes.encode(true, 0)
			}
			clients[actor].sendAndWait(messages)
			for number := start; number < end; number++ {
				refusedASNs[number][actor] = refusedASN
			}
		}
		for client, peer := range clients {
			for number := range refusedASNs {
				var expected []bgpsec.Hop
				if announcer := selectAnnouncer(number, client); announcer >= 0 {
					expected = []bgpsec.Hop{
						{ASN: routerASN, SKI: keys[announcerCount][0].ski}, {ASN: asns[announcer], PCount: 1, SKI: keys[announcer][0].ski},
					}
				}
				waitForValue(t, "hops", fmt.Sprint(expected), func() string { return fmt.Sprint(peer.getHops(number)) })
			}
			peer.verifyRoutes(slices.Concat(keys[:]...))
		}
	}
}

func TestRouteServerKeepsNonTransitiveCommunitiesBetweenClients(t *testing.T) {
	h := newRouteServerHarness(t)
	h.config.Peers[1].RouteServerClient, h.config.Peers[1].Role = false, RoleCustomer
	upstream, customer, client := h.startFabric()
	linkBandwidth := encodeAttribute(attributeExtended, []byte{0x40, 4, 0, 1, 0, 0, 0, 2})
	attributes := bgp.Attributes{ASPath: encodeASPath(upstreamASN), Transitive: linkBandwidth, KeepsNonTransitive: true}
	upstream.send(upstream.encodeAnnouncements(nil, attributes, makePrefix(0)))
	client.waitForRoutes(1, nil)
	customer.waitForRoutes(1, nil)
	assert.Equal(t, []string{"0x4004000100000002"}, client.getRoute(0).communities)
	assert.Empty(t, customer.getRoute(0).communities)
}
