package policy

import (
	"cmp"
	"net/netip"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	localASN  = 64500
	remoteASN = 64501
)

var parseAddress = netip.MustParseAddr

// testSession is a peer's policy with the prefix and origin state of the routes that pass through it.
type testSession struct {
	Peer
	Session
	prefix      string
	originState roa.State
}

func newTestSession(role Role) *testSession {
	id := parseAddress("10.0.0.1")
	s := &testSession{prefix: "203.0.113.0/24", Session: Session{
		RemoteID: parseAddress("10.0.0.2"), LocalAddress: parseAddress("192.0.2.1"), RemoteAddress: parseAddress("192.0.2.2"),
	}}
	s.DefaultNextHops[bgp.IPv4] = s.LocalAddress
	s.Neighbor = Neighbor{LocalASN: localASN, ASN: remoteASN, RouterID: id, ClusterID: id, Role: role}
	if role == RoleInternal {
		s.ASN = localASN
	}
	return s
}

// newTargetSession returns a session with another peer than that of newTestSession.
func newTargetSession(role Role) *testSession {
	s := newTestSession(role)
	s.RemoteID, s.RemoteAddress = parseAddress("10.0.0.3"), parseAddress("192.0.2.3")
	if role != RoleInternal {
		s.ASN = 64599
	}
	return s
}

func newTestRoute(path []uint32, communities ...string) *Attributes {
	route := &Attributes{Header: Header{NextHop: NextHop{Address: parseAddress("192.0.2.2").As16()}}}
	var encoder bgp.SequenceEncoder
	for _, asn := range path {
		route.ASPath = encoder.AppendASN(route.ASPath, asn, 1)
	}
	for _, text := range communities {
		community, _ := ParseCommunity(text)
		community.addTo(&route.Transitive, new(bool))
	}
	return route
}

func (s *testSession) importRoute(received *Attributes) (*Attributes, Reason) {
	importer, _ := s.Bind(s.Session)
	received.DerivePathFields(localASN)
	received.Flags |= importer.GetSenderFlags()
	accepted := &Attributes{}
	decision := importer.Decide(importer.Match(received), parseTestPrefix(s.prefix), s.originState)
	importer.Apply(decision, received, accepted)
	return accepted, decision.Reason
}

func (s *testSession) acceptRoute(t *testing.T, received *Attributes) *Attributes {
	t.Helper()
	accepted, reason := s.importRoute(received)
	require.Equal(t, ReasonAccepted, reason)
	return accepted
}

func (s *testSession) getReason(received *Attributes) Reason {
	_, reason := s.importRoute(received)
	return reason
}

// exportRoute returns nil for a suppressed route.
func (s *testSession) exportRoute(route *Attributes) *Outgoing {
	_, exporter := s.Bind(s.Session)
	prefix := parseTestPrefix(s.prefix)
	out := &Outgoing{}
	decision := exporter.Decide(exporter.Match(route), prefix, s.originState)
	if decision.Reason != ReasonAccepted {
		return nil
	}
	exporter.Apply(decision, route, prefix.Family, out)
	return out
}

func compileTestChain(rules string) (Chain, error) {
	settings := Config{Name: "test"}
	if err := toml.Unmarshal([]byte("rule = ["+rules+"]"), &settings); err != nil {
		return Chain{}, err
	}
	library, err := NewLibrary([]PrefixListConfig{{Name: "long", Prefixes: []string{"0.0.0.0/0 ge 25"}}}, []Config{settings})
	if err != nil {
		return Chain{}, err
	}
	return library.NewChain([]string{"test"})
}

func newTestChain(t *testing.T, rules string) Chain {
	chain, err := compileTestChain(rules)
	require.NoError(t, err)
	return chain
}

func TestRuleConditions(t *testing.T) {
	for condition, expected := range map[string]bool{
		`as_path = "^64501_"`: true, `as_path = "_6451_"`: false, `as_path = "_64510_64511$"`: true,
		`as_path_contains = ["1", "64505-64510"]`: true, `as_path_contains = ["64512-65534"]`: false,
		`min_as_path_length = 3`: true, `min_as_path_length = 4`: false,
		`communities = ["64501:*"]`: true, `communities = ["64501:8-9"]`: false,
		`communities = ["4200000000:*:1-2"]`: true, `communities = ["4200000000:1:3"]`: false,
		`origin_state = "not-found"`: true, `origin_state = "valid"`: false,
		`path_state = "unsigned"`: true, `path_state = "valid"`: false,
		`prefix_list = "long"`: false, `min_as_path_length = 3, path_state = "valid"`: false,
	} {
		session := newTestSession(RoleProvider)
		session.Import.Chain = newTestChain(t, "{"+condition+`, action = "reject"}`)
		reason := session.getReason(newTestRoute([]uint32{remoteASN, 64510, 64511}, "64501:7", "4200000000:1:2"))
		assert.Equal(t, expected, reason != ReasonAccepted, condition)
	}
}

func TestRulesApplyInOrderUntilAnAction(t *testing.T) {
	session := newTestSession(RoleProvider)
	session.Import.Chain = newTestChain(t, `
		{name = "too long", prefix_list = "long", action = "reject"},
		{remove_communities = ["64500:*", "64500:*:*"], add_communities = ["64500:1"], set_local_pref = 10},
		{communities = ["64500:9"], set_local_pref = 20, set_med = 5, set_next_hop = "192.0.2.9", action = "accept"},
		{action = "reject"}`)
	received := newTestRoute([]uint32{remoteASN}, "64500:9", "64501:1", "64500:1:1")
	accepted := session.acceptRoute(t, received)
	assert.Equal(t, []string{"64501:1", "64500:1"}, bgp.GetCommunities(accepted.Transitive))
	assert.Equal(t, []string{"64500:9", "64501:1", "64500:1:1"}, bgp.GetCommunities(received.Transitive))
	assert.Equal(t, []uint32{20, 5}, []uint32{accepted.LocalPref, accepted.MED})
	assert.Equal(t, "192.0.2.9", accepted.NextHop.GetAddress().String())
	assert.Equal(t, `policy "test" rule 4`, session.Import.Chain.describe(session.getReason(newTestRoute([]uint32{remoteASN}))))
	session.prefix = "203.0.113.0/25"
	assert.Equal(t, `policy "test" rule "too long"`, session.Import.Chain.describe(session.getReason(received)))
}

func TestExportRulesChangeAttributesButNotTheExportClass(t *testing.T) {
	target := newTargetSession(RoleProvider)
	target.Export.PrependCount = 1
	target.Export.Chain = newTestChain(t, `{prepend_count = 2, set_med = 7, set_next_hop = "unchanged", action = "accept"}`)
	out := target.exportRoute(newTestSession(RoleCustomer).acceptRoute(t, newTestRoute([]uint32{remoteASN})))
	assert.Equal(t, &Outgoing{Attributes: bgp.Attributes{HasMED: true, MED: 7}, NextHop: parseAddress("192.0.2.2"), PCount: 4}, out)
	assert.Nil(t, target.exportRoute(newTestSession(RolePeer).acceptRoute(t, newTestRoute([]uint32{remoteASN}))))
}

func TestInvalidRulesAreRefused(t *testing.T) {
	for rule, expected := range map[string]string{
		`{prefix_list = "long"}`: "no action", `{action = "drop"}`: "accept or reject", `{prepend_count = 1}`: "only to exports",
		`{prefix_list = "x", action = "reject"}`: "no [[prefix_list]]", `{as_path = "(", action = "reject"}`: "as_path",
		`{add_communities = ["1:*"]}`: "single value", `{add_communities = ["65536:1"]}`: "16-bit", `{set_next_hop = "self"}`: "direction",
		`{set_next_hop = "224.0.0.1"}`: "unicast", `{origin_state = "unknown", action = "reject"}`: "not-found",
	} {
		chain, err := compileTestChain(rule)
		peer := Peer{Import: ImportSettings{Chain: chain}}
		assert.ErrorContains(t, cmp.Or(err, peer.CheckImportRules()), expected, rule)
	}
}

func TestEqualDetectsChangedRules(t *testing.T) {
	bindRule := func(rule string) *Import {
		session := newTestSession(RolePeer)
		session.Import.Chain = newTestChain(t, rule)
		importer, _ := session.Bind(session.Session)
		return importer
	}
	assert.True(t, bindRule(`{prefix_list = "long", set_med = 1}`).Equal(bindRule(`{prefix_list = "long", set_med = 1}`)))
	assert.False(t, bindRule(`{set_med = 1}`).Equal(bindRule(`{set_med = 2}`)))
}

func TestUnusableNextHopsAndPrefixesAreRejected(t *testing.T) {
	session := newTestSession(RoleProvider)
	session.OwnAddresses = []netip.Addr{parseAddress("198.51.100.1")}
	for address, expected := range map[string]Reason{
		"0.0.0.0": ReasonInvalidNextHop, "224.0.0.5": ReasonInvalidNextHop, "255.255.255.255": ReasonInvalidNextHop,
		"127.0.0.1": ReasonInvalidNextHop, "::": ReasonInvalidNextHop, "ff02::1": ReasonInvalidNextHop, "::1": ReasonInvalidNextHop,
		"192.0.2.1": ReasonOwnNextHop, "198.51.100.1": ReasonOwnNextHop, "192.0.2.7": ReasonAccepted, "fe80::2": ReasonAccepted,
	} {
		route := newTestRoute([]uint32{remoteASN})
		route.NextHop.Address = parseAddress(address).As16()
		assert.Equal(t, expected, session.getReason(route), address)
	}
	for prefix, expected := range map[string]Reason{
		"224.0.0.0/4": ReasonInvalidPrefix, "239.1.0.0/16": ReasonInvalidPrefix, "127.0.0.0/8": ReasonInvalidPrefix,
		"ff00::/8": ReasonInvalidPrefix, "fe80::/64": ReasonInvalidPrefix, "0.0.0.0/0": ReasonAccepted, "::/0": ReasonAccepted,
		"169.254.0.0/16": ReasonInvalidPrefix, "169.254.7.0/24": ReasonInvalidPrefix, "169.254.0.0/15": ReasonAccepted,
	} {
		session.prefix = prefix
		assert.Equal(t, expected, session.getReason(newTestRoute([]uint32{remoteASN})), prefix)
	}
}

func TestOnlyARouteServerMayOmitItsASN(t *testing.T) {
	session := newTestSession(RolePeer)
	unsigned := newTestRoute([]uint32{64510})
	signed := newTestRoute(nil)
	signed.Hops = []bgpsec.Hop{{ASN: remoteASN}, {ASN: 64510, PCount: 1}}
	assert.Equal(t, ReasonFirstASN, session.getReason(unsigned))
	assert.Equal(t, ReasonZeroPCount, session.getReason(signed))
	session.IsRouteServer = true
	assert.EqualValues(t, 64510, session.acceptRoute(t, unsigned).NeighborASN)
	assert.EqualValues(t, 64510, session.acceptRoute(t, signed).NeighborASN)
	assert.Equal(t, ReasonFirstASN, session.getReason(newTestRoute(nil)), "an empty path would pass as an own prefix")
	signed.Hops = signed.Hops[1:]
	assert.Equal(t, ReasonFirstASN, session.getReason(signed), "RFC 8205 requires the route server's own segment")
}

func TestGracefulShutdownLowersLocalPreference(t *testing.T) {
	session := newTestSession(RoleCustomer)
	session.Import.Chain = newTestChain(t, `{set_local_pref = 500}`)
	assert.Zero(t, session.acceptRoute(t, newTestRoute([]uint32{remoteASN}, "graceful-shutdown")).LocalPref)
	session.IsDraining = true
	assert.Zero(t, session.acceptRoute(t, newTestRoute([]uint32{remoteASN})).LocalPref)
	assert.Equal(t, []string{"65535:0"}, bgp.GetCommunities(session.exportRoute(new(NewLocalAttributes(0))).Transitive))
}

func TestBlackholeNeedsTheSettingAndAnAuthorisedPrefix(t *testing.T) {
	session := newTestSession(RoleCustomer)
	route := newTestRoute([]uint32{remoteASN}, "blackhole")
	session.Import.Filter, _ = new(Library).NewFilter("import", "", []string{"203.0.113.0/24"}, nil)
	ignored := session.acceptRoute(t, route)
	assert.Zero(t, ignored.Flags&FlagBlackhole)
	assert.Empty(t, ignored.Transitive)
	session.Import.AcceptBlackhole = true
	session.prefix = "203.0.113.9/32"
	session.originState = roa.Invalid
	assert.Equal(t, FlagBlackhole|FlagNoExport, session.acceptRoute(t, route).Flags)
	session.prefix = "198.51.100.9/32"
	assert.Equal(t, ReasonPrefixFilter, session.getReason(route))
}

func TestHopWithPCountZeroIsNoLoop(t *testing.T) {
	for pCount, expected := range []Reason{ReasonAccepted, ReasonASPathLoop} {
		source, target := newTestSession(RoleCustomer), newTargetSession(RoleCustomer)
		route := newTestRoute(nil)
		route.Hops = []bgpsec.Hop{{ASN: source.ASN, PCount: 1}, {ASN: localASN, PCount: uint8(pCount)}, {ASN: target.ASN, PCount: uint8(pCount)}}
		accepted, reason := source.importRoute(route)
		require.Equal(t, expected, reason)
		_, exporter := target.Bind(target.Session)
		require.Equal(t, expected, exporter.Match(accepted).Reason)
	}
}
