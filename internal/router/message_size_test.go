package router

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router/policy"
)

// These tests take UPDATEs near a size limit through a whole router. They encode and decode them by RFC 4271, without package bgp.

const (
	attributeOrigin, attributeASPath, attributeNextHop, attributeCommunities = 1, 2, 3, 8
	attributeMPReach, attributeMPUnreach, attributeExtended, attributeLarge  = 14, 15, 16, 32
	attributeBGPsecPath, attributeOTC, attributeUnknown                      = 33, 35, 200
)

func encodeAttribute(code byte, value []byte) []byte {
	flags := byte(0xc0)
	switch code {
	case attributeOrigin, attributeASPath, attributeNextHop:
		flags = 0x40
	case attributeMPReach, attributeBGPsecPath:
		flags = 0x80
	}
	if len(value) > 255 {
		return append(binary.BigEndian.AppendUint16([]byte{flags | 0x10, code}, uint16(len(value))), value...)
	}
	return append([]byte{flags, code, byte(len(value))}, value...)
}

func encodeWords(words ...uint32) (encoded []byte) {
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return encoded
}

// decodingPeer keeps the attribute values, by type code, of each IPv4 route, by its NLRI.
type decodingPeer struct {
	testPeer
	maxLength  int
	attributes map[string]map[byte][]byte
	// problem describes the first malformed UPDATE.
	problem string
}

func (p *decodingPeer) decodeMessage(message bgp.Message, _ bgp.Encoding) error {
	if message.Type != bgp.TypeUpdate {
		return nil
	}
	defer func() {
		if cause := recover(); cause != nil && p.problem == "" {
			p.problem = fmt.Sprint(cause)
		}
	}()
	data := slices.Clip(bytes.Clone(message.Body))
	splitField := func(data []byte, width int) (field, rest []byte) {
		end := width + int(data[width-1]) + (width-1)*int(data[0])<<8
		return data[width:end:end], data[end:]
	}
	withdrawn, data := splitField(data, 2)
	encoded, announced := splitField(data, 2)
	attributes := map[byte][]byte{}
	for len(encoded) > 0 {
		code := encoded[1]
		if _, isDuplicate := attributes[code]; isDuplicate {
			panic(fmt.Sprintf("attribute %d occurs twice", code))
		}
		attributes[code], encoded = splitField(encoded[2:], 1+int(encoded[0]>>4&1))
	}
	if value := attributes[attributeMPReach]; value != nil {
		announced = value[5+value[3]:]
	}
	if len(attributes[attributeMPUnreach]) > 3 {
		panic("an MP_UNREACH_NLRI has prefixes, although all routes are IPv4")
	}
	for _, field := range []struct {
		nlri       []byte
		attributes map[byte][]byte
	}{{withdrawn, nil}, {announced, attributes}} {
		for nlri := field.nlri; len(nlri) > 0; nlri = nlri[1+(nlri[0]+7)/8:] {
			p.attributes[string(nlri[:1+(nlri[0]+7)/8])] = field.attributes
		}
	}
	return nil
}

func (p *decodingPeer) getAttributes(nlri []byte) (attributes map[byte][]byte, problem string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.attributes[string(nlri)]), p.problem
}

// sizeFabric has a router that adds communities on import and on export, a sender, and receivers with both limits and formats.
type sizeFabric struct {
	*harness
	sender    *testPeer
	receivers []*decodingPeer
	caseCount uint32
}

func startSizeFabric(t testing.TB) *sizeFabric {
	f := &sizeFabric{harness: newAdditionalHarness(t, time.Hour)}
	f.config.Policies = []policy.Config{
		{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: []string{"1:1:1", "1:1:2", "1:1:3", "1:1:4", "1:1:5", "1:1"}}}},
		{Name: "out", Rules: []policy.RuleConfig{{AddCommunities: []string{"2:2:1", "2:2:2", "2:2"}}}},
	}
	f.config.Peers = f.config.Peers[:1]
	f.config.Peers[0].ImportPolicies = []string{"in"}
	for number := range uint32(4) {
		f.config.Peers = append(f.config.Peers, PeerConfig{ExportPolicies: []string{"out"}, SessionConfig: SessionConfig{
			Name: fmt.Sprint(number), Address: "127.0.0.1:1", ASN: 65000 + number, Role: RoleCustomer, Passive: true,
		}})
	}
	f.startSigningRouter(nil)
	f.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.ExtendedMessage = true }
	f.sender = f.connectPeer(upstreamASN, true)
	for number := range uint32(4) {
		receiver := &decodingPeer{maxLength: 4096, attributes: map[string]map[byte][]byte{}}
		if receiver.bgpsec, receiver.handleMessage = number >= 2, receiver.decodeMessage; number%2 == 1 {
			receiver.maxLength, receiver.editCapabilities = 65535, f.editCapabilities
		}
		f.startPeer(&receiver.testPeer, 65000+number, netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + number)}))
		f.receivers = append(f.receivers, receiver)
	}
	return f
}

func (f *sizeFabric) sendUpdate(attributes map[byte][]byte, nlri []byte) {
	var encoded []byte
	for _, code := range slices.Sorted(maps.Keys(attributes)) {
		encoded = append(encoded, encodeAttribute(code, attributes[code])...)
	}
	f.sender.send(bgp.AppendMessage(nil, bgp.TypeUpdate, slices.Concat(encodeWords(uint32(len(encoded))), encoded, nlri)))
}

func measureUpdate(attributes map[byte][]byte, nlri []byte) int {
	length := 23 + len(nlri)
	for _, value := range attributes {
		length += 3 + len(value) + min(len(value)/256, 1)
	}
	return length
}

func decodeASPath(path []byte) (asns []byte) {
	for ; len(path) > 0; path = path[2+4*int(path[1]):] {
		asns = append(asns, path[2:2+4*int(path[1])]...)
	}
	return asns
}

// checkUpdate sends an UPDATE of about slack bytes less than a limit, most of which are in the attribute that kind selects.
// A receiver must get each of its routes with the expected attributes if that fits in a message, and otherwise a withdrawal.
func (f *sizeFabric) checkUpdate(t *testing.T, isExtended, isSigned bool, kind, slack uint8, seed uint64) {
	code := []byte{attributeCommunities, attributeLarge, attributeExtended, attributeUnknown, attributeASPath}[kind%5]
	prefixes := [][]byte{{24, 10, 0, 0}, {8, 11}}
	sent := map[byte][]byte{attributeOrigin: {0}, attributeNextHop: {192, 0, 2, 9}}
	sent[attributeASPath] = append([]byte{2, 1}, encodeWords(upstreamASN)...)
	nlri := slices.Concat(prefixes...)
	f.sendUpdate(sent, nlri) // The routes that the UPDATE replaces.
	small, expected := maps.Clone(sent), maps.Clone(sent)
	if isSigned && code != attributeASPath {
		sent = map[byte][]byte{attributeOrigin: {0}, attributeBGPsecPath: bgpsec.AppendPath(nil, signPaths(0, 1, f.upstreamKey)[0])}
		sent[attributeMPReach] = append([]byte{0, 1, 1, 4, 192, 0, 2, 9, 0}, prefixes[0]...)
		prefixes, nlri = prefixes[:1], nil
	}
	value := slices.Clone(sent[code])
	delete(sent, code)
	space := map[bool]int{false: 4096, true: 65535}[isExtended] - int(slack) - measureUpdate(sent, nlri) - 4
	random := rand.New(rand.NewPCG(seed, 0))
	for code == attributeASPath && space-len(value) >= 6 {
		count := min((space-len(value)-2)/4, 255)
		value = append(append(value, 2, byte(count)), bytes.Repeat(encodeWords(70000+random.Uint32N(1000)), count)...)
	}
	size := map[byte]int{attributeCommunities: 4, attributeLarge: 12, attributeExtended: 8, attributeUnknown: 1}[code]
	for size > 0 && len(value)+size <= space {
		// The first byte rules out the communities that the router adds, removes or obeys.
		value = append(value, byte(1+random.IntN(60)))
		for range size - 1 {
			value = append(value, byte(random.Uint32()))
		}
	}
	sent[code], expected[code] = value, value
	f.sendUpdate(sent, nlri)

	expected[attributeCommunities] = slices.Concat(expected[attributeCommunities], encodeWords(1<<16|1, 2<<16|2))
	addedLarge := encodeWords(1, 1, 1, 1, 1, 2, 1, 1, 3, 1, 1, 4, 1, 1, 5, 2, 2, 1, 2, 2, 2)
	expected[attributeLarge] = slices.Concat(expected[attributeLarge], addedLarge)
	expected[attributeOTC] = encodeWords(routerASN)
	path := expected[attributeASPath]
	expected[attributeASPath] = slices.Concat([]byte{2, 2}, encodeWords(routerASN), path[2:])
	// A later route shows that the router has handled the UPDATE.
	f.caseCount++
	small[attributeUnknown] = encodeWords(f.caseCount)
	f.sendUpdate(small, []byte{8, 12})
	for _, receiver := range f.receivers {
		waitForValue(t, "the marker route", true, func() bool {
			marker, problem := receiver.getAttributes([]byte{8, 12})
			return problem != "" || bytes.Equal(marker[attributeUnknown], small[attributeUnknown])
		})
		for _, prefix := range prefixes {
			fits := measureUpdate(expected, prefix) <= receiver.maxLength
			waitForValue(t, fmt.Sprintf("the result for NLRI %v at AS%d", prefix, receiver.asn), "", func() string {
				actual, problem := receiver.getAttributes(prefix)
				require.Empty(t, problem)
				return compareAttributes(expected, actual, fits)
			})
		}
	}
}

// compareAttributes describes the first difference. It ignores the next hop and the signatures.
func compareAttributes(expected, actual map[byte][]byte, fits bool) (difference string) {
	if !fits && actual == nil {
		return ""
	}
	if path := actual[attributeBGPsecPath]; path != nil {
		asns := []byte{2, (path[1] - 2) / 6}
		for segment := range slices.Chunk(path[2:path[1]], 6) {
			asns = append(asns, segment[2:]...)
		}
		actual[attributeASPath] = asns
		delete(actual, attributeBGPsecPath)
		delete(actual, attributeMPReach)
	}
	for code := range 256 {
		left, right := expected[byte(code)], actual[byte(code)]
		if code == attributeASPath {
			left, right = decodeASPath(left), decodeASPath(right)
		}
		if !fits || code != attributeNextHop && !bytes.Equal(left, right) {
			return fmt.Sprintf("fits is %t, and attribute %d has %d bytes, expected %d", fits, code, len(right), len(left))
		}
	}
	return ""
}

func TestUpdatesNearTheSizeLimitsArriveUnchangedOrAreWithdrawn(t *testing.T) {
	t.Parallel()
	f := startSizeFabric(t)
	random := rand.New(rand.NewPCG(1, 2))
	for number := range 60 {
		// An unknown attribute can have any length, so these cases include the exact limit for each prefix length.
		f.checkUpdate(t, number%2 == 0, false, 3, uint8(90+number/2), 0)
		f.checkUpdate(t, number%3 > 0, number%4 == 0, uint8(number), uint8(random.IntN(160)), random.Uint64())
	}
}

func FuzzUpdateNearSizeLimit(f *testing.F) {
	for slack := uint8(0); slack < 72; slack += 12 {
		f.Add(true, false, uint8(1), slack, uint64(0))
	}
	f.Add(false, true, uint8(0), uint8(200), uint64(0))
	fabric := startSizeFabric(f)
	f.Fuzz(func(t *testing.T, isExtended, isSigned bool, kind, slack uint8, seed uint64) {
		fabric.sender.t = t
		fabric.checkUpdate(t, isExtended, isSigned, kind, slack, seed)
	})
}

func TestRouteServerSendsAnAlternativeToARouteThatDoesNotFit(t *testing.T) {
	h := newRouteServerHarness(t)
	upstream, signed, legacy := h.startFabric()
	signed.send(signed.encodeAnnouncements(nil, bgp.Attributes{ASPath: encodeASPath(signedASN, originASN)}, makePrefix(0)))
	legacy.waitForRoutes(1, nil)
	// The selected route fills a message of 4,095 bytes, to which the server adds OTC.
	upstream.announceUnsigned(0, 1, encodeAttribute(attributeUnknown, make([]byte, 4044))...)
	upstream.announceUnsigned(1, 2)
	waitForValue(t, "the marker route", true, func() bool { return legacy.getRoute(1).asPath != nil })
	require.Equal(t, "upstream", h.getRoutes(0)[0].Peer)
	require.Equal(t, []uint32{signedASN, originASN}, legacy.getRoute(0).asPath)
	require.Zero(t, readField(legacy, &legacy.withdrawalCount))
}
