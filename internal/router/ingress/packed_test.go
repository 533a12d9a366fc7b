package ingress

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

type testSet struct {
	packed.Set
	members []bgp.Prefix
}

func newTestSet(start, end int) *testSet {
	set := &testSet{}
	for number := start; number < end; number++ {
		set.members = append(set.members, makePrefix(number))
	}
	set.Encoding = packed.AppendSet(nil, set.members)
	set.Hash = packed.HashSet(set.Encoding)
	return set
}

// testRoute is a packed route without its member.
type testRoute struct {
	set          *testSet
	hops         []bgpsec.Hop
	attestations []packed.Attestation
}

func (r *testRoute) computeDigest(hop int) []byte {
	targetASN := uint32(localASN)
	if hop > 0 {
		targetASN = r.hops[hop-1].ASN
	}
	digest := sha256.Sum256(packed.AppendDigestInput(nil, &r.set.Hash, &r.attestations[hop].Members, r.hops[hop:], targetASN))
	return digest[:]
}

func (r *testRoute) attestHop(hop int) {
	der := testutil.Must(privateKeys[r.hops[hop].SKI[0]].Sign(nil, r.computeDigest(hop), crypto.SHA256))
	p256.ParseDER(der, &r.attestations[hop].Signature)
}

// encodeBody returns an announcement, or a re-sign if changedCount is positive.
func (r *testRoute) encodeBody(members packed.Bitmap, isReference bool, changedCount int) []byte {
	record := packed.Record{Path: packed.Path{Hops: r.hops}, Set: &r.set.Set, Members: members, Attestations: r.attestations}
	if isReference {
		record.Set = &packed.Set{Hash: r.set.Hash}
	}
	if changedCount > 0 {
		record.IsResign = true
		record.Attestations = r.attestations[:changedCount]
	} else {
		nextHop := netip.MustParseAddr("192.0.2.9")
		record.Path.Template, _ = packed.AppendTemplate(nil, bgp.Encoding{FourByteASN: true}, &bgp.Attributes{}, nextHop, bgp.IPv4)
	}
	var encoder packed.Encoder
	return encoder.Append(nil, &record)[len(bgp.BeginExtension(nil, 0)):]
}

// stateOracle applies the manual's conditions with crypto/ecdsa. It memoizes by digest and signature.
type stateOracle map[string]bool

func (o stateOracle) computeState(route *testRoute, prefix bgp.Prefix) model.RouteState {
	position := slices.Index(route.set.members, prefix)
	for _, attestation := range route.attestations {
		if position < 0 || !attestation.Members.Contains(uint8(position)) || attestation.Members.GetLimit() > len(route.set.members) {
			return model.RouteInvalid
		}
	}
	if slices.ContainsFunc(route.hops, func(hop bgpsec.Hop) bool { return hop.SKI[0] >= unknownKeyNumber }) {
		return model.RoutePending
	}
	for hop := range route.hops {
		digest := route.computeDigest(hop)
		der := route.attestations[hop].Signature.AppendDER(nil)
		key := string(digest) + string(der)
		if _, isKnown := o[key]; !isKnown {
			o[key] = ecdsa.VerifyASN1(&privateKeys[route.hops[hop].SKI[0]].PublicKey, digest, der)
		}
		if !o[key] {
			return model.RouteInvalid
		}
	}
	return model.RouteValid
}

func loadRoute(tx *rib.ReadTx, stored rib.Route) *testRoute {
	var attributes policy.Attributes
	tx.LoadReceived(stored.Path, &attributes)
	set := &testSet{}
	set.Encoding = tx.AppendSetEncoding(nil, tx.GetGroupSet(stored.Group))
	set.Hash = packed.HashSet(set.Encoding)
	set.members, _ = packed.AppendMembers(nil, set.Encoding)
	return &testRoute{set, attributes.Hops, tx.AppendAttestations(nil, stored.Group, bgpsec.MaxHops)}
}

func (f *fixture) applyPacked(bodies ...[]byte) error {
	var messages []bgp.Message
	for _, body := range bodies {
		messages = append(messages, bgp.Message{Body: body})
	}
	return f.ProcessPacked(messages, func([]packed.Request) {})
}

func (f *fixture) withdrawPrefixes(t *testing.T, prefixes []bgp.Prefix) {
	for chunk := range slices.Chunk(prefixes, 200) {
		require.NoError(t, f.ProcessUpdates([]bgp.Message{{Body: bgp.AppendWithdrawals(nil, chunk)[bgp.HeaderLength:]}}))
	}
}

// scriptSets overlap. An announcement of a whole large one is deferred, so that later steps overtake it.
var scriptSets = []*testSet{newTestSet(0, 256), newTestSet(128, 384), newTestSet(120, 136), newTestSet(130, 131), newTestSet(0, 16)}

const stepLength = 5

// decodeStep returns the route and the members of one step of a script. Its octets select the operation and the set,
// the keys, the named members, the members that the origin attests, and a defect.
func decodeStep(step []byte) (route *testRoute, members packed.Bitmap) {
	set := scriptSets[int(step[0]>>4)%len(scriptSets)]
	repeatPattern := func(pattern byte) (bitmap packed.Bitmap) {
		for position := range set.members {
			if pattern%4 != 0 || pattern>>(position%8)&1 != 0 {
				bitmap.Add(uint8(position))
			}
		}
		return bitmap
	}
	keyNumbers := [...]byte{0, 1, 0, 1, 0, 1, 0, unknownKeyNumber}
	members = repeatPattern(step[2])
	route = &testRoute{
		set: set, attestations: []packed.Attestation{{Members: members}, {Members: repeatPattern(step[3])}},
		hops: []bgpsec.Hop{
			{ASN: peerASN, PCount: 1, SKI: model.SKI{keyNumbers[step[1]%8]}},
			{ASN: originASN, PCount: 1 + step[1]/224, SKI: model.SKI{keyNumbers[step[1]/8%8]}},
		},
	}
	if step[4]%16 == 2 {
		route.attestations[1].Members.Add(packed.MaxSetSize - 1)
	}
	for hop := range route.hops {
		route.attestHop(hop)
		if int(step[4]%16) == hop {
			route.attestations[hop].Signature[40] ^= 1
		}
	}
	return route, members
}

// runScript compares the table with a model after half of the steps, and sends the others without waiting.
func (f *fixture) runScript(t *testing.T, script []byte, oracle stateOracle) {
	latest := map[bgp.Prefix]*testRoute{}
	for ; len(script) >= stepLength; script = script[stepLength:] {
		route, members := decodeStep(script)
		operation := script[0] % 8
		changedCount := 0
		if operation >= 4 {
			changedCount = 1 + int(operation%2)
		}
		isSetStored := slices.ContainsFunc(route.set.members, func(p bgp.Prefix) bool { return latest[p] != nil && latest[p].set == route.set })
		var named []bgp.Prefix
		for position := range members.Positions(len(route.set.members)) {
			named = append(named, route.set.members[position])
		}
		if operation == 0 {
			f.withdrawPrefixes(t, named)
		} else {
			require.NoError(t, f.applyPacked(route.encodeBody(members, isSetStored && operation > 1, changedCount)))
		}
		for _, prefix := range named {
			switch stored := latest[prefix]; {
			case operation == 0:
				delete(latest, prefix)
			case changedCount == 0:
				latest[prefix] = route
			case stored != nil && stored.set == route.set && stored.hops[1].PCount == route.hops[1].PCount &&
				slices.Equal(stored.hops[changedCount:], route.hops[changedCount:]):
				latest[prefix] = &testRoute{route.set, route.hops, slices.Concat(route.attestations[:changedCount], stored.attestations[changedCount:])}
			}
		}
		if script[4] >= 128 || len(script) < 2*stepLength {
			f.requireRoutes(t, latest, oracle)
		}
	}
}

func (f *fixture) requireRoutes(t *testing.T, latest map[bgp.Prefix]*testRoute, oracle stateOracle) {
	f.WaitForBatches()
	f.table.Read(func(tx *rib.ReadTx) {
		require.Equal(t, len(latest), tx.GetCounts(f.source).PrefixCount)
		groups := map[rib.GroupID]*testRoute{}
		for prefix, expected := range latest {
			index, _ := tx.FindPrefix(prefix, 0)
			stored := tx.GetLatest(f.source, index)
			if groups[stored.Group] == nil {
				groups[stored.Group] = loadRoute(tx, stored)
			}
			actual := groups[stored.Group]
			expectedState := oracle.computeState(expected, prefix)
			if stored.State != expectedState || actual.set.Hash != expected.set.Hash || !slices.Equal(actual.hops, expected.hops) ||
				!slices.Equal(actual.attestations, expected.attestations) {
				t.Fatalf("route to %v is %v with %v, expected %v with %v", prefix, stored.State, actual.hops, expectedState, expected.hops)
			}
		}
	})
}

// FuzzProcessPacked runs a script of announcements, re-signs and withdrawals, after which the table must equal a model.
// After an arbitrary message, crypto/ecdsa must verify every valid route, and withdrawals must free everything.
func FuzzProcessPacked(f *testing.F) {
	// After an announcement, a re-sign lacks the origin's bit of some members, or names the same positions of another set.
	f.Add([]byte{0x21, 0, 1, 1, 3, 0x25, 9, 1, 0xf0, 3}, []byte{})
	f.Add([]byte{0x01, 0, 1, 1, 3, 0x41, 0, 1, 1, 3, 0x05, 9, 1, 1, 3}, []byte{})
	for seed := range byte(12) {
		script := make([]byte, 60*stepLength)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(script)
		route, members := decodeStep(script[len(script)-stepLength:])
		f.Add(script, route.encodeBody(members, seed%2 == 0, int(seed%3)))
	}
	f.Fuzz(func(t *testing.T, script, body []byte) {
		receiver := newFixture(t)
		oracle := stateOracle{}
		receiver.runScript(t, script[:min(len(script), 100*stepLength)], oracle)
		if err := receiver.applyPacked(body); err != nil {
			require.ErrorAs(t, err, new(*bgp.Notification))
		}
		receiver.WaitForBatches()
		var prefixes []bgp.Prefix
		require.NoError(t, receiver.table.Scan(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index) {
			for stored := range tx.Routes(index) {
				prefixes = append(prefixes, tx.GetPrefix(index))
				if stored.State.IsUsable() {
					assert.Equal(t, model.RouteValid, oracle.computeState(loadRoute(tx, stored), tx.GetPrefix(index)), "%v", tx.GetPrefix(index))
				}
			}
		}, nil))
		for _, prefix := range prefixes {
			receiver.withdrawPrefixes(t, []bgp.Prefix{prefix})
		}
		receiver.table.Read(func(tx *rib.ReadTx) { assert.Zero(t, tx.GetStatistics().Usage) })
	})
}

// A view, and with it a revocation, is applied only after the batches in progress.
func TestResignOfManyGroupsTakesBoundedVerifications(t *testing.T) {
	const setCount = 16
	f := newFixture(t)
	route := testRoute{attestations: make([]packed.Attestation, bgpsec.MaxHops)}
	for hop := range uint32(bgpsec.MaxHops) {
		route.hops = append(route.hops, bgpsec.Hop{ASN: peerASN + 10*hop, PCount: 1})
	}
	all := packed.DecodeBitmap(bytes.Repeat([]byte{0xff}, packed.BitmapLength))
	var resigns [][]byte
	for number := range setCount {
		route.set = newTestSet(number*packed.MaxSetSize, (number+1)*packed.MaxSetSize)
		// Each route has a group of its own. The first hop lacks its bit, so nothing is verified yet.
		for position := range packed.MaxSetSize {
			var members packed.Bitmap
			members.Add(uint8(position))
			for hop := range route.attestations {
				route.attestations[hop].Members = members
			}
			route.attestations[0].Members = packed.Bitmap{}
			require.NoError(t, f.applyPacked(route.encodeBody(members, position > 0, 0)))
		}
		route.attestations[0].Members = all
		route.attestHop(0)
		resigns = append(resigns, route.encodeBody(all, true, 1))
	}
	requestedCount := 0
	require.NoError(t, f.ProcessPacked([]bgp.Message{{Body: slices.Concat(resigns...)}}, func(requests []packed.Request) {
		for _, request := range requests {
			requestedCount += request.Members.Count()
		}
	}))
	f.WaitForBatches()
	verifiedCount := int(f.pipeline.GetCounters().VerificationCount) - setCount
	assert.LessOrEqual(t, verifiedCount, maxBatchSize*bgpsec.MaxHops, "verifications for %d re-signs", setCount)
	resignedCount := 0
	require.NoError(t, f.table.Scan(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index) {
		if tx.AppendAttestations(nil, tx.GetLatest(f.source, index).Group, 1)[0].Members == all {
			resignedCount++
		}
	}, nil))
	assert.Equal(t, setCount*packed.MaxSetSize, resignedCount+requestedCount, "routes that were re-signed or requested")
	assert.GreaterOrEqual(t, verifiedCount, resignedCount*(bgpsec.MaxHops-1), "verifications of the hops that each route has by itself")
}

// signWholeSet returns a valid route on scriptSets[2] whose hops both have the key with keyNumber.
func signWholeSet(keyNumber byte) (*testRoute, packed.Bitmap) {
	return decodeStep([]byte{2 << 4, keyNumber*8 + keyNumber, 1, 1, 3})
}

func (f *fixture) getStateCounts() (counts rib.StateCounts) {
	f.WaitForBatches()
	f.table.Read(func(tx *rib.ReadTx) { counts = tx.GetCounts(f.source).States })
	return counts
}

func TestResignUnderAKeyThatIsWithdrawnBeforeItsCommitIsInvalid(t *testing.T) {
	f := newFixture(t)
	route, members := signWholeSet(0)
	require.NoError(t, f.applyPacked(route.encodeBody(members, false, 0)))
	require.Equal(t, members.Count(), f.getStateCounts()[model.RouteValid])
	f.pipeline.options.BeforeCommit = func(*rib.Tx) { viewKeys[1].isWithdrawn = true }
	t.Cleanup(func() { viewKeys[1].isWithdrawn = false })
	route, _ = signWholeSet(1)
	require.NoError(t, f.applyPacked(route.encodeBody(members, true, 2)))
	require.Equal(t, members.Count(), f.getStateCounts()[model.RouteInvalid])
}

func TestResignDoesNotUndoAnAnnouncementThatOvertookIt(t *testing.T) {
	f := newFixture(t)
	route, members := signWholeSet(0)
	rolled, _ := signWholeSet(1)
	require.NoError(t, f.applyPacked(route.encodeBody(members, false, 0)))
	release := make(chan struct{})
	f.deferred.add(f.session, func() { <-release }, func() {})
	require.NoError(t, f.applyPacked(rolled.encodeBody(members, true, 2), route.encodeBody(packed.Bitmap{1}, true, 0)))
	close(release)
	f.WaitForBatches()
	f.table.Read(func(tx *rib.ReadTx) {
		assert.EqualValues(t, 1, tx.GetKeyUsage(getKeyID(&route.hops[1])).UsableCount)
		assert.EqualValues(t, members.Count()-1, tx.GetKeyUsage(getKeyID(&rolled.hops[1])).UsableCount)
	})
}

func TestRepeatedAttestationIsVerifiedOnce(t *testing.T) {
	f := newFixture(t)
	whole, _ := signWholeSet(0)
	latest := map[bgp.Prefix]*testRoute{}
	var bodies [][]byte
	for position, prefix := range whole.set.members {
		route := &testRoute{whole.set, whole.hops, slices.Clone(whole.attestations)}
		switch position {
		case 3, 4:
			route.attestations[1].Signature[40] ^= 1 // The digest is that of the correct attestation.
		case 9:
			route.attestations[1].Members[0] &^= 1 // The signature is that of the correct attestation.
		}
		latest[prefix] = route
		bodies = append(bodies, route.encodeBody(packed.Bitmap{1 << position}, false, 0))
	}
	require.NoError(t, f.applyPacked(bodies...))
	f.requireRoutes(t, latest, stateOracle{})
	assert.Equal(t, 3, f.getStateCounts()[model.RouteInvalid])
	assert.LessOrEqual(t, f.pipeline.GetCounters().VerificationCount, uint64(5), "verifications for 32 attestations")
}
