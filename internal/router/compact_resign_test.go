package router

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/node/api"
)

// compactPeer is a scripted peer that negotiates compact re-signs, and rebuilds whole paths from them.
type compactPeer struct {
	testPeer
	paths                       map[bgp.Prefix]bgpsec.Path
	requested                   []bgp.Prefix
	changedCount, mismatchCount int
}

func (h *harness) connectCompact(asn uint32) *compactPeer {
	p := &compactPeer{paths: map[bgp.Prefix]bgpsec.Path{}}
	p.bgpsec = true
	p.features = bgp.FeatureCompactResign
	p.handleMessage = p.applyMessage
	h.startPeer(&p.testPeer, asn, netip.AddrFrom4([4]byte{10, 1, 0, byte(asn)}))
	return p
}

func (h *harness) startCompactFabric(keys ...*testKey) (upstream, downstream *compactPeer) {
	h.startSigningRouter(keys)
	return h.connectCompact(upstreamASN), h.connectCompact(signedASN)
}

func (p *compactPeer) applyMessage(message bgp.Message, encoding bgp.Encoding) error {
	switch {
	case message.Subtype == bgpsec.SubtypeUpdateRequest:
		prefixes, err := bgpsec.ParseUpdateRequest(message.Body)
		p.requested = append(p.requested, prefixes...)
		return err
	case message.Subtype == bgpsec.SubtypeResign:
		return bgpsec.ParseResigns(message.Body, p.applyResign)
	case message.Type != bgp.TypeUpdate:
		return nil
	}
	var update bgp.Update
	err := bgp.ParseUpdate(message.Body, encoding, &update)
	for _, prefix := range slices.Concat(update.Withdrawn, update.Announced[bgp.IPv4]) {
		delete(p.paths, prefix)
		if path := (bgpsec.Path{}); bgpsec.ParsePath(update.Attributes.BGPsecPath, &path) == nil {
			p.paths[prefix] = path
			p.updateCount++
		}
	}
	return err
}

func (p *compactPeer) applyResign(route *bgpsec.Resign) {
	path := p.paths[route.Prefix]
	if len(path.Hops) != route.HopCount || bgpsec.GetBaseTag(path.Signatures[route.ChangedCount:]) != route.BaseTag {
		p.mismatchCount++
		return
	}
	for hop := range route.ChangedCount {
		path.Hops[hop].SKI = route.GetSKI(hop)
		path.Signatures[hop] = *route.GetSignature(hop)
	}
	p.changedCount += route.ChangedCount
}

// waitForPaths waits until the peer has exactly the given paths, each extended by a hop that crypto/ecdsa verifies under key.
func (p *compactPeer) waitForPaths(expected []bgpsec.Path, key *testKey) {
	p.t.Helper()
	publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key.point[:])
	require.NoError(p.t, err)
	waitForValue(p.t, "first prefix with a wrong path", -1, func() int {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		require.Zero(p.t, p.mismatchCount)
		for number, sent := range expected {
			var digester bgpsec.Digester
			path, isPresent := p.paths[makePrefix(number)]
			if !isPresent && sent.Hops == nil {
				continue
			}
			if !isPresent || !reflect.DeepEqual(sent, bgpsec.Path{Hops: path.Hops[1:], Signatures: path.Signatures[1:]}) {
				return number
			}
			digester.AddInputs(path, 1, p.asn, makePrefix(number))
			if path.Hops[0].SKI != key.ski ||
				!ecdsa.VerifyASN1(publicKey, digester.ComputeDigests()[0][:], path.Signatures[0].AppendDER(nil)) {
				return number
			}
		}
		return -1
	})
}

// appendResign signs the most recent hops of a path again with keys, the oldest first, and appends the compact re-sign.
func appendResign(dst []byte, number int, path bgpsec.Path, keys ...*testKey) []byte {
	var digester bgpsec.Digester
	for position, key := range keys {
		hop := len(keys) - 1 - position
		path.Hops[hop].SKI = key.ski
		digester.AddInputs(path, hop+1, routerASN, makePrefix(number))
		key.privateKey.SignBatch(digester.ComputeDigests()[hop:], path.Signatures[hop:hop+1])
	}
	return encodeResign(dst, number, path, len(keys))
}

func encodeResign(dst []byte, number int, path bgpsec.Path, changedCount int) []byte {
	var encoder bgpsec.ResignEncoder
	return encoder.Finish(encoder.AppendRoute(dst, bgp.Encoding{}, makePrefix(number), path, nil, changedCount, false))
}

func (p *compactPeer) resignAll(paths []bgpsec.Path, keys ...*testKey) {
	var messages []byte
	for number, path := range paths {
		messages = appendResign(messages, number, path, keys...)
	}
	p.sendAndWait(messages)
}

func TestCompactResignsCarryAndVerifyOnlyChangedHops(t *testing.T) {
	const count = 100
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, upstreamASN)
	ownKey := newTestKey(t, routerASN)
	upstream, downstream := h.startCompactFabric(newKey, ownKey)
	standard := h.connectPeer(legacyASN, true)
	paths := signPaths(0, count, h.originKey, h.upstreamKey)
	upstream.send(upstream.encodePaths(0, paths))
	downstream.waitForPaths(paths, h.key)
	waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })

	upstream.resignAll(paths, newKey)
	downstream.waitForPaths(paths, h.key)
	h.deliverKey(ownKey)
	downstream.waitForPaths(paths, ownKey)
	standard.waitForRoutes(count, ownKey)
	assert.Equal(t, (2+1)*count, readField(&downstream.testPeer, &downstream.changedCount))
	assert.EqualValues(t, (2+1)*count, h.getStatus().Counters.Verifications)
	assert.Equal(t, 1, readField(standard, &standard.sessionCount), "an extension message ends a standard peer's session")

	updateCount := readField(&downstream.testPeer, &downstream.updateCount)
	downstream.send(bgpsec.AppendUpdateRequests(nil, []bgp.Prefix{makePrefix(0), makePrefix(count)}))
	waitForValue(t, "UPDATEs", updateCount+1, func() int { return readField(&downstream.testPeer, &downstream.updateCount) })
}

func TestCompactResignNeverMakesUnverifiedHopValid(t *testing.T) {
	h := newHarness(t, time.Minute)
	lateKey := newTestKey(t, originASN)
	h.config.Peers[0].ImportDeny = []string{makePrefix(2).String()}
	upstream, _ := h.startCompactFabric()
	paths := slices.Concat(signPaths(0, 3, h.originKey, h.upstreamKey), signPaths(3, 4, lateKey, h.upstreamKey))
	paths[1].Signatures[1][40] ^= 1
	upstream.sendAndWait(upstream.encodePaths(0, paths))
	upstream.resignAll(paths, h.upstreamKey)
	require.Equal(t, api.ReceivedCounts{Valid: 1, Invalid: 1, Filtered: 1, Pending: 1}, h.getStatus().Routes.Received)

	h.publishKeys(lateKey, h.upstreamKey, h.key)
	upstream.resignAll(paths, h.upstreamKey)
	require.Equal(t, api.ReceivedCounts{Valid: 1, Invalid: 2, Filtered: 1}, h.getStatus().Routes.Received)

	paths[3].Signatures[0][40] ^= 1
	upstream.sendAndWait(encodeResign(nil, 3, paths[3], 1))
	require.Equal(t, api.ReceivedCounts{Invalid: 3, Filtered: 1}, h.getStatus().Routes.Received)
}

func TestMismatchedCompactResignChangesNothingAndRequestsUpdate(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _ := h.startCompactFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	upstream.announceUnsigned(2, 3)
	// The stored routes have another origin signature, fewer hops and no signatures; the fourth is absent.
	upstream.resignAll(signPaths(0, 4, h.originKey, h.upstreamKey), h.upstreamKey)
	waitForValue(t, "requests", 4, func() int { return len(readField(&upstream.testPeer, &upstream.requested)) })
	status := h.getStatus()
	assert.Equal(t, api.ReceivedCounts{Valid: 2, Unsigned: 1}, status.Routes.Received)
	assert.Zero(t, status.Counters.ResignsReceived)

	upstream.send(bgp.AppendExtension(nil, bgpsec.SubtypeResign, []byte{0, 0}))
	upstream.waitForSession(2)
}

// Batches are completed from the table before earlier ones are committed, and coalesce in the sender.
func TestCompactResignsKeepOrderAmongUpdatesAndWithdrawals(t *testing.T) {
	const prefixCount = 400
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startCompactFabric()
	random := rand.New(rand.NewPCG(1, 0))
	paths := make([]bgpsec.Path, prefixCount)
	keys := []*testKey{h.originKey, h.upstreamKey}
	for range 10 {
		resume := downstream.pauseReading()
		var messages []byte
		for range 20 {
			kind := random.IntN(6)
			for _, number := range random.Perm(prefixCount)[:random.IntN(prefixCount)] {
				switch path := &paths[number]; {
				case kind == 0 && number%4 == 0:
					*path = bgpsec.Path{}
					messages = bgp.AppendWithdrawals(messages, []bgp.Prefix{makePrefix(number)})
				case kind == 1:
					*path = signPaths(number, number+1, keys[random.IntN(4)/3:]...)[0]
					messages = append(messages, upstream.encodePaths(number, paths[number:number+1])...)
				case kind > 1 && path.Hops != nil:
					messages = appendResign(messages, number, *path, keys[1-random.IntN(len(path.Hops)):]...)
				}
			}
		}
		upstream.sendAndWait(messages)
		resume()
		downstream.waitForPaths(paths, h.key)
	}
	assert.Empty(t, readField(&upstream.testPeer, &upstream.requested))
}

func TestWrongHintsAndUnfinishedBatchChangeNoVerdict(t *testing.T) {
	const count = 2000
	h := newHarness(t, time.Minute)
	upstream, _ := h.startCompactFabric()
	upstream.announceRoutes(0, count, h.upstreamKey)
	prime := elliptic.P256().Params().P
	for _, forgedCount := range []int{0, 1} {
		var messages []byte
		var digester bgpsec.Digester
		encoder := bgpsec.ResignEncoder{SendsHints: true}
		hints := make([]p256.Hint, 1)
		for number, path := range signPaths(0, count, h.upstreamKey) {
			digester.AddInputs(path, 1, routerASN, makePrefix(number))
			h.upstreamKey.privateKey.SignBatchWithHints(digester.ComputeDigests(), path.Signatures, hints)
			switch number {
			case 0:
				path.Signatures[0][40] ^= byte(forgedCount)
			case 1:
				hints[0][5] ^= 1
			case count - 1:
				new(big.Int).Sub(prime, new(big.Int).SetBytes(hints[0][:])).FillBytes(hints[0][:])
			}
			messages = encoder.AppendRoute(messages, bgp.Encoding{ExtendedMessages: true}, makePrefix(number), path, hints, 1, number > 0)
		}
		const flagContinued = 2
		upstream.sendAndWait(bgp.AppendExtension(encoder.Finish(messages), bgpsec.SubtypeResign, []byte{flagContinued}))
		require.Equal(t, api.ReceivedCounts{Valid: count - forgedCount, Invalid: forgedCount}, h.getStatus().Routes.Received)
	}
	require.EqualValues(t, 2*count, h.getStatus().Counters.ResignsReceived)
}
