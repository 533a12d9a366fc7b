package checker

import (
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/hex"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// testSet holds 10.0.0.0/8, testPrefix and otherPrefix.
const testSet = "000101" + "080a" + "18c00002" + "18c63364"

// signPackedRoute returns what signRoute does, as a member of the hex-encoded set. members holds the first octet of each bitmap.
func (l *testLab) signPackedRoute(set string, members ...byte) transition.Route {
	keys := []*testKey{l.oldKey, l.originKey}
	route := l.signRoute(keys...)
	route.Set = testutil.Must(hex.DecodeString(set))
	route.Members = [][32]byte{{members[0]}, {members[1]}}
	for index, targetASN := range []uint32{3, 2} {
		digest := computeHopDigest(&route, index, targetASN)
		r, s, err := ecdsa.Sign(rand.Reader, keys[index].privateKey, digest[:])
		testutil.Must(r, err).FillBytes(route.Signatures[index][:32])
		s.FillBytes(route.Signatures[index][32:])
	}
	return route
}

func TestAttestationsMatchTheManualsVectors(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/packed-format.md")
	require.NoError(t, err)
	vectors := map[string][]byte{}
	for _, match := range regexp.MustCompile(`(?m)^(\w+):\n((?:  [0-9a-f]+\n)+)`).FindAllStringSubmatch(string(manual), -1) {
		vectors[match[1]] = testutil.Must(hex.DecodeString(strings.Join(strings.Fields(match[2]), "")))
	}
	// In the announcement, the hops follow the 23-octet header, the set definition and two octets of the path record.
	announcement, resign := vectors["announcement"], vectors["resign"]
	hops := announcement[23+3+len(vectors["set"])+2:]
	route := transition.Route{
		Set: vectors["set"], Members: [][32]byte{{0b101}, {0b111}},
		Hops:       []transition.Hop{{ASN: 64501, PCount: 1, SKI: model.SKI(hops[6:])}, {ASN: 64500, PCount: 1, SKI: model.SKI(hops[32:])}},
		Signatures: [][64]byte{[64]byte(announcement[len(announcement)-130:]), [64]byte(announcement[len(announcement)-64:])},
	}
	verifyHop := func(key string, index int, targetASN uint32) bool {
		return NewVerifier(1).verifySignature(vectors[key], computeHopDigest(&route, index, targetASN), &route.Signatures[index])
	}
	assert.Equal(t, vectors["signed_by_64501"], encodeAttested(route.Set, &route.Members[0], route.Hops, 64502))
	assert.True(t, verifyHop("key_64501", 0, 64502))
	assert.True(t, verifyHop("key_64500", 1, 64501))
	for prefix, isAnnounced := range map[string]bool{"192.0.2.0/24": true, "192.0.2.0/25": false, "198.51.100.0/24": true} {
		route.Prefix = netip.MustParsePrefix(prefix)
		assert.Equal(t, isAnnounced, checkMembership(&route) == nil, prefix)
	}
	route.Hops[0].SKI = model.SKI(resign[23+33+2+6:])
	route.Signatures[0] = [64]byte(resign[len(resign)-64:])
	assert.True(t, verifyHop("new_key_64501", 0, 64502))
}

func TestP1OnPackedRoutes(t *testing.T) {
	acceptSigned := func(set string, members ...byte) func(*testLab) {
		return func(l *testLab) { l.addRoute(60, l.signPackedRoute(set, members...)) }
	}
	acceptAltered := func(alterRoute func(*transition.Route)) func(*testLab) {
		return func(l *testLab) {
			route := l.signPackedRoute(testSet, 0b010, 0b011)
			alterRoute(&route)
			l.addRoute(60, route)
		}
	}
	runLogCases(t, []logCase{
		{"unaltered", "", acceptSigned(testSet, 0b010, 0b111)},
		{"origin omits the bit", "P1: that AS1 attests", acceptSigned(testSet, 0b111, 0b101)},
		{"last hop omits the bit", "P1: that AS2 attests", acceptSigned(testSet, 0b101, 0b111)},
		{"bit beyond the set", "P1: bit 3 on a set of size 3", acceptSigned(testSet, 0b010, 0b1111)},
		{"not a member", "P1: not a member", acceptSigned("000101080a", 1, 1)},
		{"unsorted set", "P1: not canonical", acceptSigned("00010118c00002080a", 3, 3)},
		{"lengths descend", "P1: not canonical", acceptSigned("00010119c000020018c00002", 3, 3)},
		{"repeated member", "P1: not canonical", acceptSigned("00010118c0000218c00002", 3, 3)},
		{"host bits", "P1: not canonical", acceptSigned("000101070b18c00002", 3, 3)},
		{"truncated set", "P1: malformed", acceptSigned("00010118c0000218c6", 1, 1)},
		{"other family", "P1: another family", acceptSigned("00020118c00002", 1, 1)},
		{"signature", "P1: does not verify", acceptAltered(func(r *transition.Route) { r.Signatures[1][40] ^= 1 })},
		{"bitmap", "P1: does not verify", acceptAltered(func(r *transition.Route) { r.Members[1][0] |= 0b100 })},
		{"set", "P1: does not verify", acceptAltered(func(r *transition.Route) { r.Set[4]++ })},
		{"prepend count", "P1: does not verify", acceptAltered(func(r *transition.Route) { r.Hops[1].PCount = 2 })},
		{"exchanged attestations", "P1: does not verify", acceptAltered(func(r *transition.Route) { slices.Reverse(r.Signatures) })},
		{"recorded as BGPsec", "P1: does not verify", acceptAltered(func(r *transition.Route) { r.Set = nil })},
	})
}

func TestPackedRouteIsUnsignedOnlyAtAPeerWithoutTheFormat(t *testing.T) {
	for _, c := range []struct {
		name, expected        string
		isPacked, lacksFormat bool
		state                 model.RouteState
	}{
		{"packed, signed", "", true, false, model.RouteValid},
		{"packed, unsigned", "P2: holds it signed", true, false, model.RouteUnsigned},
		{"packed, unsigned without the format", "", true, true, model.RouteUnsigned},
		{"packed, signed without the format", "P5: shown as valid", true, true, model.RouteValid},
		{"BGPsec, unsigned without the format", "P2: holds it signed", false, true, model.RouteUnsigned},
	} {
		t.Run(c.name, func(t *testing.T) {
			lab := newTestLab()
			routes := lab.newTables()
			if c.isPacked {
				packed := lab.signPackedRoute(testSet, 0b010, 0b010)
				routes["r2"].Set = packed.Set
				routes["r2"].Members = packed.Members[1:]
			}
			if c.lacksFormat {
				lab.routerWithoutPacked = "r3"
			}
			routes["r3"].State = c.state
			expectVerdict(t, lab.evaluateTables(routes), c.expected)
		})
	}
}
