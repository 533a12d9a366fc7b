package router

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/station"
)

// testStation decodes what it gets about upstreamASN, by the offsets of RFC 7854.
type testStation struct {
	t        testing.TB
	listener net.Listener
	// readMutex is held by a test to stop the station from reading.
	readMutex sync.Mutex

	mutex  sync.Mutex
	socket net.Conn
	// events has a word for each message but those with routes. routes has the paths before and after policy.
	events      []string
	routes      [2]map[bgp.Prefix]string
	updateCount int
	// peerKeys has the type, the distinguisher and the address of each Peer Up, about any AS.
	peerKeys map[string]bool
}

func startStation(h *harness) *testStation {
	s := &testStation{t: h.t, peerKeys: map[string]bool{}, listener: testutil.Must(net.Listen("tcp", "127.0.0.1:0"))}
	h.config.BMPStations = []station.Config{{Address: s.listener.Addr().String(), Routes: "both"}}
	h.t.Cleanup(func() { _ = s.listener.Close() })
	go func() {
		for socket, err := s.listener.Accept(); err == nil; socket, err = s.listener.Accept() {
			s.readMessages(socket)
		}
	}()
	return s
}

func (s *testStation) readMessages(socket net.Conn) {
	defer func() { _ = socket.Close() }()
	for header := make([]byte, 6); ; {
		s.readMutex.Lock()
		s.readMutex.Unlock() //nolint:gocritic,staticcheck // It only waits for the test.
		if _, err := io.ReadFull(socket, header); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint32(header[1:])-6)
		if _, err := io.ReadFull(socket, body); err != nil {
			return
		}
		s.mutex.Lock()
		s.socket = socket
		s.applyMessage(header[5], body)
		s.mutex.Unlock()
	}
}

func (s *testStation) applyMessage(messageType byte, body []byte) {
	const peerHeaderLength = 42
	if messageType == 3 {
		s.peerKeys[string(body[:1])+string(body[2:26])] = true
	}
	switch {
	case messageType == 4:
		s.events, s.routes = nil, [2]map[bgp.Prefix]string{}
	case messageType == 5:
		s.events = append(s.events, "termination")
	case binary.BigEndian.Uint32(body[26:]) != upstreamASN:
	case messageType == 3:
		s.events, s.routes = append(s.events, "up"), [2]map[bgp.Prefix]string{{}, {}}
	case messageType == 2:
		s.events, s.routes = append(s.events, fmt.Sprint("down", body[peerHeaderLength])), [2]map[bgp.Prefix]string{}
	default:
		var update bgp.Update
		assert.NoError(s.t, bgp.ParseUpdate(body[peerHeaderLength+bgp.HeaderLength:], bgp.Encoding{FourByteASN: true}, &update))
		routes := s.routes[body[1]>>6&1]
		if update.EndOfRIB {
			s.events = append(s.events, fmt.Sprint("end", len(routes)))
		}
		s.updateCount++
		for _, prefix := range update.Withdrawn {
			assert.NotEmpty(s.t, routes[prefix])
			delete(routes, prefix)
		}
		for _, prefix := range slices.Concat(update.Announced[:]...) {
			routes[prefix] = fmt.Sprint(bgp.AppendASNs(nil, update.Attributes.ASPath), bgp.GetCommunities(update.Attributes.Transitive))
			if linkLocal := update.Attributes.LinkLocalNextHop; linkLocal.IsValid() {
				routes[prefix] += fmt.Sprint(" ", update.NextHop[bgp.IPv6], " ", linkLocal)
			}
		}
	}
}

func (s *testStation) waitForState(prePolicyCount, postPolicyCount int, events string) {
	s.t.Helper()
	waitForValue(s.t, "the station's state", fmt.Sprint(prePolicyCount, postPolicyCount, " ", events), func() string {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return fmt.Sprint(len(s.routes[0]), len(s.routes[1]), " ", strings.Join(s.events, " "))
	})
}

func (s *testStation) getRoutes() (routes [2]map[bgp.Prefix]string, updateCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return [2]map[bgp.Prefix]string{maps.Clone(s.routes[0]), maps.Clone(s.routes[1])}, s.updateCount
}

func TestStationFollowsSignedRoutesThroughAResignARevocationAndARestart(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{{Name: "p", Rules: []policy.RuleConfig{
		{Communities: []string{"1:2"}, Action: "reject"}, {AddCommunities: []string{"5:6"}},
	}}}
	h.config.Peers[0].ImportPolicies = []string{"p"}
	s := startStation(h)
	upstream, downstream, _ := h.startFabric()
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	upstream.announceUnsigned(3, 4, 0xc0, 8, 4, 0, 1, 0, 2)
	upstream.sendEndOfRIB()
	s.waitForState(4, 3, "up end4 end4 end3 end3")
	routes, updateCount := s.getRoutes()
	path := fmt.Sprint([]uint32{upstreamASN, h.originKey.asn})
	assert.Equal(t, []string{path + " []", path + " [5:6]"}, []string{routes[0][makePrefix(0)], routes[1][makePrefix(0)]})

	nextKey := newTestKey(t, upstreamASN)
	h.publishKeys(h.originKey, h.upstreamKey, nextKey, h.key)
	upstream.announceRoutes(0, 2, h.originKey, nextKey)
	upstream.announceRoutes(4, 5, h.originKey, nextKey)
	s.waitForState(5, 4, "up end4 end4 end3 end3")
	_, laterCount := s.getRoutes()
	assert.LessOrEqual(t, laterCount-updateCount, 3, "a re-sign sends nothing; the new route may have been pending first")
	h.publishKeys(h.originKey, nextKey, h.key)
	s.waitForState(5, 3, "up end4 end4 end3 end3")

	// The router retains the routes, of which the peer repeats two unchanged.
	upstream.speaker.Close()
	s.waitForState(0, 0, "up end4 end4 end3 end3 down4")
	downstream.waitForRoutes(3, h.key)
	upstream = h.connectPeer(upstreamASN, true)
	upstream.announceRoutes(0, 2, h.originKey, nextKey)
	upstream.sendEndOfRIB()
	s.waitForState(2, 2, "up end4 end4 end3 end3 down4 up end2 end2 end2 end2")

	// A station that connects again gets the table.
	s.mutex.Lock()
	require.NoError(t, s.socket.Close())
	s.mutex.Unlock()
	s.waitForState(2, 2, "up end2 end2 end2 end2")
	h.config.BMPStations = nil
	require.NoError(t, h.reloadConfig())
	s.waitForState(2, 2, "up end2 end2 end2 end2 termination")
}

func TestStationSeesAResignReplaceAPendingRoute(t *testing.T) {
	h := newHarness(t, time.Hour)
	s := startStation(h)
	nextKey := newTestKey(t, upstreamASN)
	upstream, _, _ := h.startFabric()
	h.publishKeys(h.originKey, h.upstreamKey, nextKey, h.key)
	waitForPath := func(asns ...uint32) {
		t.Helper()
		waitForValue(t, "the path before policy", fmt.Sprint(asns, " []"), func() string {
			routes, _ := s.getRoutes()
			return routes[0][makePrefix(0)]
		})
	}
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 1})
	waitForPath(upstreamASN, originASN)
	upstream.announceRoutes(0, 1, newTestKey(t, 64999), h.upstreamKey)
	waitForPath(upstreamASN, 64999)
	upstream.announceRoutes(0, 1, h.originKey, nextKey)
	waitForPath(upstreamASN, originASN)
}

func TestStationThatDoesNotReadDelaysNoRouteAndCatchesUp(t *testing.T) {
	const routeCount = 3000
	h := newHarness(t, time.Minute)
	s := startStation(h)
	upstream, _, legacy := h.startFabric()
	upstream.sendEndOfRIB()
	s.waitForState(0, 0, "up end0 end0 end0 end0")
	s.readMutex.Lock()
	resume := sync.OnceFunc(s.readMutex.Unlock)
	defer resume()
	// Each route has its own 3 kB of communities, so that the messages exceed the sockets' buffers.
	for number := range routeCount {
		communities := make([]byte, 0, 3000)
		for index := range 750 {
			communities = binary.BigEndian.AppendUint32(communities, uint32(1+number)<<16|uint32(index))
		}
		upstream.announceUnsigned(number, number+1, slices.Concat([]byte{0xd0, 8, 3000 >> 8, 3000 & 0xff}, communities)...)
	}
	legacy.waitForRoutes(routeCount, nil)
	upstream.announceUnsigned(0, routeCount)
	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0), makePrefix(routeCount - 1)}))
	legacy.waitForRoutes(routeCount-2, nil)
	resume()
	s.waitForState(routeCount-2, routeCount-2, "up end0 end0 end0 end0")
	waitForValue(t, "the distinct paths", fmt.Sprint([]string{fmt.Sprintf("[%d] []", upstreamASN)}), func() string {
		routes, _ := s.getRoutes()
		return fmt.Sprintf("%.40s", slices.Compact(slices.Sorted(maps.Values(routes[0]))))
	})
}

func TestUnreachableStationRaisesAnAlarmUntilItIsRemoved(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.BMPStations = []station.Config{{Address: "127.0.0.1:1"}}
	h.startFabric()
	hasAlarm := func() bool {
		return slices.ContainsFunc(getJSON[daemon.Health](h, daemon.HealthPath).Alarms, func(alarm daemon.Alarm) bool {
			return alarm.Code == "bmp_station_unreachable"
		})
	}
	waitForValue(t, "the alarm", true, hasAlarm)
	h.config.BMPStations = []station.Config{{Address: "127.0.0.1:1", Routes: "all"}}
	require.ErrorContains(t, h.reloadConfig(), `routes is "all"`)
	h.config.BMPStations = nil
	require.NoError(t, h.reloadConfig())
	assert.False(t, hasAlarm())
}

func TestSearchFindsUsableRoutesByCommunityAndPath(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{{Name: "p", Rules: []policy.RuleConfig{
		{Communities: []string{"9:9"}, Action: "reject"}, {PathState: "valid", AddCommunities: []string{"5:6:7"}},
	}}}
	h.config.Peers[0].ImportPolicies = []string{"p"}
	upstream, downstream, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceUnsigned(1, 2, 0xc0, 8, 4, 0, 9, 0, 9)
	upstream.announceUnsigned(2, 4, 0xc0, 8, 4, 0, 1, 0, 2)
	downstream.announceUnsigned(3, 4, 0xc0, 8, 4, 0, 1, 0, 3)
	searchRoutes := func(query string) (rows []string) {
		for _, route := range h.fetchRouteList(api.PathRouteSearch + "?" + query) {
			peerIndex := slices.IndexFunc(h.config.Peers, func(peer PeerConfig) bool { return peer.Name == route.Peer })
			rows = append(rows, fmt.Sprint(route.Prefix.Addr().As4()[2], "@", peerIndex))
		}
		return rows
	}
	waitForValue(t, "all routes", "[0@0 2@0 3@0 3@1]", func() string { return fmt.Sprint(searchRoutes("")) })
	for query, expected := range map[string]string{
		"community=1:2": "[2@0 3@0]", "community=1:*&best=true": "[2@0 3@0]", "community=1:3&community=5:6:7": "[0@0 3@1]",
		"community=9:9": "[]", "path_state=valid": "[0@0]", "within=10.0.2.0/23&as_path=^" + fmt.Sprint(upstreamASN): "[2@0 3@0]",
		fmt.Sprint("as_path=_", h.originKey.asn, "$"): "[0@0]", fmt.Sprint("as_path_contains=", h.originKey.asn, "&community=1:2"): "[]",
	} {
		assert.Equal(t, expected, fmt.Sprint(searchRoutes(query)), query)
	}
	for query, expected := range map[string]string{"as_path=(": "as_path", "community=x": "communities", "within=10.0.0.1/8": "10.0.0.1/8"} {
		_, err := h.operator.Stream(t.Context(), http.MethodGet, h.config.APIListen+api.PathRouteSearch+"?"+query, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestStationGetsBothNextHopsAndNonTransitiveCommunitiesBeforePolicy(t *testing.T) {
	h := newHarness(t, time.Minute)
	s := startStation(h)
	upstream, _, _ := h.startFabric()
	attributes := bgp.Attributes{
		ASPath: encodeASPath(upstreamASN), LinkLocalNextHop: netip.MustParseAddr("fe80::9"), KeepsNonTransitive: true,
		Transitive: encodeAttribute(attributeExtended, []byte{0x40, 4, 0, 1, 0, 0, 0, 2}),
	}
	prefix := bgp.PrefixFrom(netip.MustParsePrefix("2001:db8:1::/48"))
	nextHop := netip.MustParseAddr("2001:db8::9")
	message, _ := bgp.AppendAnnouncements(nil, bgp.Encoding{FourByteASN: true}, &attributes, nextHop, []bgp.Prefix{prefix})
	upstream.send(message)
	waitForValue(t, "the route before policy", fmt.Sprintf("[%d] [0x4004000100000002] 2001:db8::9 fe80::9", upstreamASN), func() string {
		routes, _ := s.getRoutes()
		return routes[0][prefix]
	})
}

func TestStationTellsSessionsWithOneAddressApart(t *testing.T) {
	h := newHarness(t, time.Minute)
	s := startStation(h)
	h.startFabric()
	waitForValue(t, "the number of distinct peers", 3, func() int {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.peerKeys)
	})
}

func TestStationGetsRoutesWithALoopUpToThePrefixLimit(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].MaxPrefixes = 2
	s := startStation(h)
	upstream, _, legacy := h.startFabric()
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{ASPath: encodeASPath(upstreamASN, routerASN)}, makeSet(0, 5)...))
	upstream.announceUnsigned(5, 7)
	upstream.sendEndOfRIB()
	s.waitForState(4, 2, "up end4 end4 end2 end2")
	legacy.waitForRoutes(2, nil)
	require.Equal(t, 1, readField(upstream, &upstream.sessionCount))
}
