package router

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// packedRoutes is an announcement of some members of a set.
type packedRoutes struct {
	set          []bgp.Prefix
	members      packed.Bitmap
	hops         []bgpsec.Hop
	attestations []packed.Attestation
	transitive   []byte
}

func makeSet(start, end int) (set []bgp.Prefix) {
	for number := start; number < end; number++ {
		set = append(set, makePrefix(number))
	}
	return set
}

func makeBitmap(start, end int) (bitmap packed.Bitmap) {
	for position := start; position < end; position++ {
		bitmap.Add(uint8(position))
	}
	return bitmap
}

// attestSet signs a whole set with keys, the origin's first, toward the router.
func attestSet(set []bgp.Prefix, keys ...*testKey) packedRoutes {
	routes := packedRoutes{set: set, members: makeBitmap(0, len(set))}
	for position, key := range keys {
		targetASN := uint32(routerASN)
		if position+1 < len(keys) {
			targetASN = keys[position+1].asn
		}
		routes = routes.addHop(key, routes.members, targetASN)
	}
	return routes
}

func (r packedRoutes) getHash() packed.SetHash { return packed.HashSet(packed.AppendSet(nil, r.set)) }

// addHop returns a copy with one more hop, which attests and announces members.
func (r packedRoutes) addHop(key *testKey, members packed.Bitmap, targetASN uint32) packedRoutes {
	r.hops = slices.Concat([]bgpsec.Hop{{ASN: key.asn, PCount: 1, SKI: key.ski}}, r.hops)
	digest := sha256.Sum256(packed.AppendDigestInput(nil, new(r.getHash()), &members, r.hops, targetASN))
	signatures := make([]p256.Signature, 1)
	key.privateKey.SignBatch([][32]byte{digest}, signatures)
	r.members = members
	r.attestations = slices.Concat([]packed.Attestation{{Members: members, Signature: signatures[0]}}, r.attestations)
	return r
}

// selectMembers returns a copy that announces the members from start to end.
func (r packedRoutes) selectMembers(start, end int) packedRoutes {
	r.members = makeBitmap(start, end)
	return r
}

// encode returns an announcement, or with changedCount above zero a re-sign.
func (r packedRoutes) encode(isDefinition bool, changedCount int) []byte {
	var encoder packed.Encoder
	return encoder.Finish(encoder.Append(nil, new(r.buildRecord(isDefinition, changedCount))))
}

func (r packedRoutes) buildRecord(isDefinition bool, changedCount int) packed.Record {
	record := packed.Record{
		Path: packed.Path{Hops: r.hops}, Set: &packed.Set{Hash: r.getHash()}, Members: r.members,
		Attestations: r.attestations, IsResign: changedCount > 0,
	}
	if isDefinition {
		record.Set.Encoding = packed.AppendSet(nil, r.set)
	}
	if record.IsResign {
		record.Attestations = r.attestations[:changedCount]
	} else {
		record.Path.Template, _ = packed.AppendTemplate(nil, bgp.Encoding{FourByteASN: true}, &bgp.Attributes{Transitive: r.transitive},
			netip.MustParseAddr("192.0.2.9"), bgp.IPv4)
	}
	return record
}

// packedCounts counts the records that a packedPeer has received.
type packedCounts struct{ definitions, announcements, resigns, attestations, mismatches int }

// packedPeer is a scripted peer that has the packed format. Like a router, it knows only the sets of its routes.
type packedPeer struct {
	testPeer
	packedRoutes map[bgp.Prefix]*packedRoutes
	counts       packedCounts
	requests     []packed.Request
	// seenMembers holds every member of every set that was defined.
	seenMembers map[bgp.Prefix]bool
	// requestedMembers, unless nil, makes the peer request a set that it has dropped, as a router does. It has an entry for each set
	// that was defined, with the members that the peer has requested and not received since.
	requestedMembers map[packed.SetHash]*packed.Bitmap
	sentRequestCount int
}

func (h *harness) connectPacked(asn uint32) *packedPeer {
	p := &packedPeer{packedRoutes: map[bgp.Prefix]*packedRoutes{}, seenMembers: map[bgp.Prefix]bool{}}
	p.bgpsec = true
	p.features = h.peerFeatures | bgp.FeaturePacked
	p.handleMessage = p.applyMessage
	h.startPeer(&p.testPeer, asn, netip.AddrFrom4([4]byte{10, 2, 0, byte(asn)}))
	return p
}

func (h *harness) startPackedFabric(keys ...*testKey) (upstream, downstream *packedPeer) {
	h.startSigningRouter(keys)
	upstream, downstream = h.connectPacked(upstreamASN), h.connectPacked(signedASN)
	// Routes that precede the sender's start would share the announcements of its first table.
	waitForValue(h.t, "an End-of-RIB at the peer", true, func() bool {
		return len(readField(&downstream.testPeer, &downstream.endOfRIBRouteCounts)) > 0
	})
	return upstream, downstream
}

func (p *packedPeer) applyMessage(message bgp.Message, encoding bgp.Encoding) error {
	switch {
	case message.Type == bgp.TypeExtension && message.Subtype == packed.SubtypeRequest:
		requests, err := packed.ParseRequests(message.Body)
		p.requests = append(p.requests, requests...)
		return err
	case message.Type == bgp.TypeExtension && message.Subtype == packed.SubtypeRoutes:
		return p.applyRoutes(message.Body, encoding)
	}
	var update bgp.Update
	if message.Type == bgp.TypeUpdate && bgp.ParseUpdate(message.Body, encoding, &update) == nil {
		for _, prefix := range slices.Concat(update.Withdrawn, update.Announced[bgp.IPv4]) {
			delete(p.packedRoutes, prefix)
		}
	}
	return p.applyStandardMessage(message, encoding)
}

func (p *packedPeer) applyRoutes(body []byte, encoding bgp.Encoding) error {
	var message packed.Message
	if err := message.Parse(body); err != nil {
		return err
	}
	sets := make([][]bgp.Prefix, len(message.Sets))
	for number := range message.Items {
		item := &message.Items[number]
		if sets[item.Set] == nil {
			sets[item.Set] = p.findSet(&message.Sets[item.Set])
		}
		received := &packedRoutes{
			set: sets[item.Set], members: item.Members, hops: slices.Clone(message.Paths[item.Path].Hops),
			attestations: slices.Clone(message.GetAttestations(item)),
		}
		p.counts.attestations += len(received.attestations)
		hash := message.Sets[item.Set].Hash
		if received.set != nil {
			hash = received.getHash()
		}
		// Only an announcement can miss its set. A re-sign can only follow such an announcement.
		requested := p.requestedMembers[hash]
		if requested != nil && (received.set == nil && !item.IsResign || item.IsResign && requested.Overlaps(&item.Members)) {
			requested.Merge(&item.Members)
			p.sentRequestCount++
			if err := p.session.Write(packed.AppendRequests(nil, []packed.Request{{Set: hash, Members: item.Members}})); err != nil {
				return err
			}
		} else if received.set == nil {
			p.counts.mismatches++
		} else if item.IsResign {
			p.applyResign(received)
		} else {
			var update bgp.Update
			if err := bgp.ParseUpdate(message.Paths[item.Path].Template, encoding, &update); err != nil {
				return err
			}
			received.transitive = slices.Clone(update.Attributes.Transitive)
			p.counts.announcements++
			if requested != nil {
				requested.Subtract(&item.Members)
			}
			for position := range item.Members.Positions(packed.MaxSetSize) {
				p.storeRoute(received.set[position], received)
			}
		}
	}
	return nil
}

func (p *packedPeer) storeRoute(prefix bgp.Prefix, routes *packedRoutes) {
	p.packedRoutes[prefix] = routes
	p.routes[prefix] = receivedRoute{ski: routes.hops[0].SKI, asPath: bgp.AppendASNs(nil, bgpsec.AppendASPath(nil, routes.hops))}
}

func (p *packedPeer) findSet(set *packed.Set) []bgp.Prefix {
	if set.Encoding != nil {
		members, _ := packed.AppendMembers(nil, set.Encoding)
		p.counts.definitions++
		for _, member := range members {
			p.seenMembers[member] = true
		}
		if hash := (packedRoutes{set: members}).getHash(); p.requestedMembers != nil && p.requestedMembers[hash] == nil {
			p.requestedMembers[hash] = &packed.Bitmap{}
		}
		return members
	}
	checked := map[*bgp.Prefix]bool{}
	for _, routes := range p.packedRoutes {
		if !checked[&routes.set[0]] && routes.getHash() == set.Hash {
			return routes.set
		}
		checked[&routes.set[0]] = true
	}
	return nil
}

func (p *packedPeer) applyResign(resign *packedRoutes) {
	p.counts.resigns++
	changedCount := len(resign.attestations)
	results := map[*packedRoutes]*packedRoutes{}
	for position := range resign.members.Positions(packed.MaxSetSize) {
		stored := p.packedRoutes[resign.set[position]]
		if stored == nil || !slices.Equal(stored.set, resign.set) || len(stored.hops) != len(resign.hops) ||
			!slices.Equal(stored.hops[changedCount:], resign.hops[changedCount:]) {
			p.counts.mismatches++
			continue
		}
		if results[stored] == nil {
			results[stored] = &packedRoutes{
				set: stored.set, hops: resign.hops, transitive: stored.transitive,
				attestations: slices.Concat(resign.attestations, stored.attestations[changedCount:]),
			}
		}
		p.storeRoute(resign.set[position], results[stored])
	}
}

// sendAndWait returns once the router has committed messages.
func (p *testPeer) sendAndWait(messages ...[]byte) {
	p.t.Helper()
	p.send(slices.Concat(messages...))
	require.NoError(p.t, readField(p, &p.session).WaitOutputConsumed(p.t.Context()))
}

func (p *packedPeer) getPackedRoutes() map[bgp.Prefix]*packedRoutes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.packedRoutes)
}

// waitForPacked waits until the peer has exactly count packed routes, all of which have the SKIs of keys,
// the origin's first. It then verifies them.
func (p *packedPeer) waitForPacked(count int, keys ...*testKey) {
	p.t.Helper()
	waitForValue(p.t, "[packed routes, matching routes] at the peer", [2]int{count, count}, func() (counts [2]int) {
		for _, routes := range p.getPackedRoutes() {
			counts[0]++
			if slices.EqualFunc(reverseSlice(routes.hops), keys, func(hop bgpsec.Hop, key *testKey) bool { return hop.SKI == key.ski }) {
				counts[1]++
			}
		}
		return counts
	})
	p.verifyRoutes(keys)
}

func reverseSlice[T any](values []T) []T {
	values = slices.Clone(values)
	slices.Reverse(values)
	return values
}

// verifyRoutes checks every packed route with crypto/ecdsa, and that no record has failed to apply.
func (p *packedPeer) verifyRoutes(keys []*testKey) {
	p.t.Helper()
	isVerified := map[*packedRoutes]bool{}
	for prefix, routes := range p.getPackedRoutes() {
		targetASN := p.asn
		for index, hop := range routes.hops {
			attestation := &routes.attestations[index]
			require.True(p.t, attestation.Members.Contains(uint8(slices.Index(routes.set, prefix))), "hop %d does not attest %s", index, prefix)
			if !isVerified[routes] {
				key := keys[slices.IndexFunc(keys, func(key *testKey) bool { return key.ski == hop.SKI })]
				digest, isProven := attestation.ComputeSignedDigest(new(routes.getHash()), routes.hops[index:], targetASN)
				require.True(p.t, isProven, "the tree of hop %d lacks %s", index, prefix)
				requireSignature(p.t, key, digest, *attestation.GetSignature(), fmt.Sprintf("hop %d of %s", index, prefix))
			}
			targetASN = hop.ASN
		}
		isVerified[routes] = true
	}
	require.Zero(p.t, readField(&p.testPeer, &p.counts).mismatches)
}

func requireSignature(t testing.TB, key *testKey, digest [32]byte, signature p256.Signature, name string) {
	t.Helper()
	publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key.point[:])
	require.NoError(t, err)
	require.True(t, ecdsa.Verify(publicKey, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])), name)
}
