package router

import (
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/fallback"
)

func makePrefix(number int) bgp.Prefix {
	return bgp.Prefix{High: uint64(10<<16+number) << 40, Bits: 24}
}

type receivedRoute struct {
	// ski is that of the most recent hop, or zero for an unsigned route.
	ski         model.SKI
	asPath      []uint32
	communities []string
	pathKeys    []model.KeyID
	// message is the body of the UPDATE.
	message string
}

// testPeer is a scripted BGP speaker that keeps what the router sends it.
type testPeer struct {
	editCapabilities func(*bgp.Capabilities)

	t        testing.TB
	asn      uint32
	bgpsec   bool
	features bgp.Features
	routerID netip.Addr
	speaker  *bgp.Speaker
	// handleMessage is called with both mutexes held.
	handleMessage func(bgp.Message, bgp.Encoding) error
	// readMutex is held by a test to stop the peer from reading.
	readMutex sync.Mutex

	mutex                                                    sync.Mutex
	session                                                  *bgp.Session
	routes                                                   map[bgp.Prefix]receivedRoute
	sessionCount, updateCount, refreshCount, withdrawalCount int
	// updateNumbers holds updateCount at the last announcement of each prefix.
	updateNumbers map[bgp.Prefix]int
	// endOfRIBRouteCounts holds the length of routes at each End-of-RIB.
	endOfRIBRouteCounts []int
	missingKeys         fallback.MissingKeys
}

func (h *harness) connectPeer(asn uint32, bgpsec bool) *testPeer {
	return h.connectWithRouterID(asn, netip.AddrFrom4([4]byte{10, 0, byte(asn >> 8), byte(asn)}), bgpsec)
}

func (h *harness) connectWithRouterID(asn uint32, routerID netip.Addr, bgpsec bool) *testPeer {
	p := &testPeer{
		editCapabilities: h.editCapabilities, bgpsec: bgpsec, features: h.peerFeatures}
	p.handleMessage = p.applyStandardMessage
	h.startPeer(p, asn, routerID)
	return p
}

// startPeer completes a peer that has its bgpsec, features and handleMessage, and waits for its first session.
func (h *harness) startPeer(p *testPeer, asn uint32, routerID netip.Addr) {
	speaker, err := bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: asn, RouterID: routerID, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(h.t, err)
	h.t.Cleanup(speaker.Close)
	p.t = h.t
	p.asn, p.routerID = asn, routerID
	p.speaker = speaker
	p.missingKeys = fallback.MissingKeys{}
	p.routes = map[bgp.Prefix]receivedRoute{}
	p.updateNumbers = map[bgp.Prefix]int{}
	_, err = speaker.AddPeer(bgp.PeerConfig{Address: h.config.Listen, ASN: h.config.ASN, HoldTime: 90 * time.Second,
		ConnectRetry: time.Second}, p)
	require.NoError(h.t, err)
	p.waitForSession(1)
}

func (p *testPeer) LocalCapabilities() bgp.Capabilities {
	all, bgpsec := selectFamilies(true), selectFamilies(p.bgpsec)
	capabilities := bgp.Capabilities{
		Families: all, BGPsecSend: bgpsec, BGPsecReceive: bgpsec, Markers: p.bgpsec, Features: p.features,
		GracefulRestart: true, RestartTime: time.Hour, RestartFamilies: all, ForwardingPreserved: all,
		ExtendedMessage: p.features.Has(bgp.FeaturePacked),
	}
	if p.editCapabilities != nil {
		p.editCapabilities(&capabilities)
	}
	return capabilities
}

func (p *testPeer) Serve(session *bgp.Session) error {
	p.mutex.Lock()
	p.session = session
	p.sessionCount++
	p.mutex.Unlock()
	for {
		messages, err := session.ReadMessages()
		for index := 0; err == nil && index < len(messages); index++ {
			err = p.receiveMessage(messages[index], session.Encoding)
		}
		if err != nil {
			return err
		}
	}
}

func (p *testPeer) receiveMessage(message bgp.Message, encoding bgp.Encoding) error {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handleMessage(message, encoding)
}

func (p *testPeer) applyStandardMessage(message bgp.Message, encoding bgp.Encoding) error {
	if message.Type == bgp.TypeRouteRefresh {
		p.refreshCount++
		return nil
	}
	if message.Type == bgp.TypeExtension && message.Subtype == bgp.SubtypeMissingKeys {
		return p.missingKeys.ApplyMessage(message.Body)
	}
	if message.Type == bgp.TypeExtension {
		return nil
	}
	var update bgp.Update
	if err := bgp.ParseUpdate(message.Body, encoding, &update); err != nil {
		return err
	}
	if update.EndOfRIB {
		p.endOfRIBRouteCounts = append(p.endOfRIBRouteCounts, len(p.routes))
		return nil
	}
	p.updateCount++
	route := receivedRoute{communities: bgp.GetCommunities(update.Attributes.Transitive)}
	asPath := update.Attributes.ASPath
	if path := (bgpsec.Path{}); bgpsec.ParsePath(update.Attributes.BGPsecPath, &path) == nil {
		route.ski = path.Hops[0].SKI
		asPath = bgpsec.AppendASPath(nil, path.Hops)
	}
	route.asPath = bgp.AppendASNs(nil, asPath)
	route.pathKeys, _ = bgpsec.ParsePathKeys(nil, update.Attributes.PathKeys)
	route.message = string(message.Body)
	p.withdrawalCount += len(update.Withdrawn)
	for _, prefix := range update.Withdrawn {
		delete(p.routes, prefix)
	}
	for _, prefix := range slices.Concat(update.Announced[:]...) {
		p.routes[prefix] = route
		p.updateNumbers[prefix] = p.updateCount
	}
	return nil
}

// pauseReading stops the peer from reading until the returned function is called or the test ends.
func (p *testPeer) pauseReading() (resume func()) {
	p.readMutex.Lock()
	resume = sync.OnceFunc(p.readMutex.Unlock)
	p.t.Cleanup(resume)
	return resume
}

func readField[T any](p *testPeer, field *T) T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return *field
}

func (p *testPeer) getRoute(number int) receivedRoute {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.routes[makePrefix(number)]
}

func (p *testPeer) waitForSession(number int) {
	p.t.Helper()
	waitForValue(p.t, "session established", true, func() bool { return readField(p, &p.sessionCount) >= number })
}

// waitForRoutes waits until the peer has exactly count routes, all signed last with key, or unsigned if key is nil.
func (p *testPeer) waitForRoutes(count int, key *testKey) {
	p.t.Helper()
	waitForValue(p.t, "[routes, matching routes] at the peer", [2]int{count, count}, func() (counts [2]int) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, route := range p.routes {
			if key == nil && !route.ski.IsZero() || key != nil && route.ski != key.ski {
				break
			}
			counts[1]++
		}
		return [2]int{len(p.routes), counts[1]}
	})
}

func (p *testPeer) send(messages []byte) {
	p.t.Helper()
	require.NoError(p.t, readField(p, &p.session).Write(messages))
}

func (p *testPeer) encodeAnnouncements(dst []byte, attributes bgp.Attributes, prefixes ...bgp.Prefix) []byte {
	encoding := bgp.Encoding{FourByteASN: true, PathKeys: true}
	dst, _ = bgp.AppendAnnouncements(dst, encoding, &attributes, netip.MustParseAddr("192.0.2.9"), prefixes)
	return dst
}

func (p *testPeer) announceUnsigned(start, end int, transitive ...byte) {
	var prefixes []bgp.Prefix
	for number := start; number < end; number++ {
		prefixes = append(prefixes, makePrefix(number))
	}
	p.send(p.encodeAnnouncements(nil, bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, p.asn, 1), Transitive: transitive}, prefixes...))
}

// signPaths signs the prefixes numbered from start to end with keys, the origin's first, toward the router.
func signPaths(start, end int, keys ...*testKey) []bgpsec.Path {
	paths := make([]bgpsec.Path, end-start)
	signatures := make([]p256.Signature, end-start)
	var d bgpsec.Digester
	for position, key := range keys {
		targetASN := uint32(routerASN)
		if position+1 < len(keys) {
			targetASN = keys[position+1].asn
		}
		for index := range paths {
			paths[index].Hops = slices.Insert(paths[index].Hops, 0, bgpsec.Hop{ASN: key.asn, PCount: 1, SKI: key.ski})
			paths[index].Signatures = slices.Insert(paths[index].Signatures, 0, p256.Signature{})
			d.AddInputs(paths[index], 1, targetASN, makePrefix(start+index))
		}
		key.privateKey.SignBatch(d.ComputeDigests(), signatures)
		for index := range paths {
			paths[index].Signatures[0] = signatures[index]
		}
	}
	return paths
}

func (p *testPeer) encodePaths(start int, paths []bgpsec.Path) (messages []byte) {
	for index, path := range paths {
		messages = p.encodeAnnouncements(messages, bgp.Attributes{BGPsecPath: bgpsec.AppendPath(nil, path)}, makePrefix(start+index))
	}
	return messages
}

func (p *testPeer) announceRoutes(start, end int, keys ...*testKey) {
	p.t.Helper()
	p.send(p.encodePaths(start, signPaths(start, end, keys...)))
}
