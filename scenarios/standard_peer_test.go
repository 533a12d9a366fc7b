package scenarios

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/signer"
)

// standardPeerLab is a star in which b has only two peers, both standard speakers. transit sends it a's
// prefixes, signed with the keys of a and c, which have no sessions. observer is a customer that only listens.
type standardPeerLab struct {
	*starLab
	transit, observer *standardSpeaker
	// addedPrefixCount is the number of further prefixes that signRoutes advertises.
	addedPrefixCount byte
}

// startStandardPeerLab also leaves b the sessions with keptPeers.
func startStandardPeerLab(t *testing.T, gracefulRestart []byte, keptPeers ...string) *standardPeerLab {
	l := &standardPeerLab{starLab: startStar(t, false)}
	for _, name := range []string{"a", "c", "l"} {
		if !slices.Contains(keptPeers, name) {
			l.runJSON(nil, "peer", "shutdown", name, "b")
		}
	}
	node := l.FindNode("router:b")
	createSpeaker := func(asn uint32) *standardSpeaker {
		return &standardSpeaker{asn: asn, address: node.ProtocolAddress, gracefulRestart: gracefulRestart, received: map[bgp.Prefix]bool{}}
	}
	l.transit, l.observer = createSpeaker(l.FindNode("router:c").ASN), createSpeaker(l.FindNode("router:l").ASN)
	editSettings(l.testLab, node, func(settings *router.Config) {
		settings.Peers = slices.DeleteFunc(settings.Peers, func(peer router.PeerConfig) bool { return !slices.Contains(keptPeers, peer.Name) })
		for name, speaker := range map[string]*standardSpeaker{"transit": l.transit, "observer": l.observer} {
			settings.Peers = append(settings.Peers, router.PeerConfig{SessionConfig: router.SessionConfig{
				Name: name, Address: "127.0.0.1:1", ASN: speaker.asn, Role: router.RoleCustomer, Passive: true,
			}})
		}
	})
	l.runJSON(nil, "config", "reload", "router", "b")
	l.signRoutes()
	var speakers sync.WaitGroup
	t.Cleanup(speakers.Wait)
	speakers.Go(func() { l.transit.run(t.Context()) })
	speakers.Go(func() { l.observer.run(t.Context()) })
	l.waitForBest(starValid, "b")
	testutil.WaitUntil(t, starTimeout, "the observer has all routes", func() bool { return l.observer.countReceived() == starPrefixCount })
	return l
}

func (l *standardPeerLab) readKey(name string) *forge.Key {
	key, err := signer.ReadStoredKey(l.ResolvePath(l.FindNode("router:" + name).DataDirectory))
	require.NoError(l.t, err)
	return &forge.Key{SKI: key.SKI, PrivateKey: key.PrivateKey}
}

// signRoutes makes transit advertise under the current keys.
func (l *standardPeerLab) signRoutes() {
	originKey, transitKey := l.readKey("a"), l.readKey("c")
	var routes []*forge.Announcement
	for index := range starPrefixCount + l.addedPrefixCount {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, index, 0}), 24)
		route := forge.NewAnnouncement(prefix, api.Route{}, l.FindNode("router:a").ASN)
		route.AddHop(originKey, l.transit.asn)
		route.AddHop(transitKey, l.FindNode("router:b").ASN)
		routes = append(routes, route)
	}
	l.transit.setRoutes(routes)
}

// rollOriginKey is rollKey for a, with a transit that re-signs.
func (l *standardPeerLab) rollOriginKey(flags ...string) {
	previous := l.readKey("a").SKI
	var resigner sync.WaitGroup
	defer resigner.Wait()
	resigner.Go(func() {
		isSwitched := func() bool { return l.readKey("a").SKI != previous }
		if assert.Eventually(l.t, isSwitched, starTimeout, 20*time.Millisecond) {
			l.signRoutes()
		}
	})
	l.rollKey("a", flags...)
}

func (l *standardPeerLab) waitForFallback() {
	testutil.WaitUntil(l.t, starTimeout, "b restarts the session without BGPsec", func() bool {
		var view api.ViewStatus
		l.runJSON(&view, "view", "show", "b")
		return len(view.Fallbacks) > 0
	})
}

func TestFallbackKeepsTheRoutesOfAStandardPeerThatPreservesNoForwardingState(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, capability := range map[string][]byte{
		"BIRD": birdGracefulRestart, "FRR": frrGracefulRestart, "no forwarding bit": noForwardingGracefulRestart,
	} {
		t.Run(name, func(t *testing.T) {
			l := startStandardPeerLab(t, capability)
			heal := l.cutOffRouters("router:b")
			l.rollOriginKey()
			l.rollOriginKey("--allow-fallback")
			l.waitForFallback()
			l.waitForBest(starUnsigned, "b")
			l.addedPrefixCount++
			l.signRoutes()
			l.waitForBest(api.BestCounts{Unsigned: starPrefixCount + 1}, "b")
			heal()
			l.waitForBest(api.BestCounts{Valid: starPrefixCount + 1}, "b")
			assert.EqualValues(t, 3, l.transit.sessionCount.Load())
			assert.Zero(t, l.observer.withdrawalCount.Load())
		})
	}
}

func TestRolloverWaitsForACutOffRouterWhosePeerCannotBeAsked(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startStandardPeerLab(t, nil)
	l.addObserver("a", 65001, true) // It stands for the session on which transit receives the routes.
	heal := l.cutOffRouters("router:b")
	l.rollOriginKey()
	id := l.startRollover()
	held := l.waitForRollover(id, "it has left the stage or been in it for three cycles", func(rollover api.Rollover) bool {
		return !rollover.SigningSwitchedAt.IsZero() || time.Since(rollover.StartedAt) > 3*starCycle
	})
	require.Equal(t, api.PhaseStage, held.Phase)
	assert.Equal(t, map[string]string{"b": api.CauseSilent}, mapCauses(held.BlockingRouters))
	heal()
	l.waitForRollover(id, "it has switched", func(rollover api.Rollover) bool { return !rollover.SigningSwitchedAt.IsZero() })
	l.signRoutes()
	assert.Equal(t, api.DrainUnconfirmed, l.waitForResult(id).DrainResult)
	l.waitForBest(starValid, "b")
	assert.EqualValues(t, 1, l.transit.sessionCount.Load())
	assert.Zero(t, l.observer.withdrawalCount.Load())
}

func TestStandardPeerWithARevokedKeyLosesItsRoutesUntilItSignsWithTheNewOne(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startStandardPeerLab(t, frrGracefulRestart)
	l.rollKey("c", "--emergency")
	l.waitForBest(api.BestCounts{}, "b")
	time.Sleep(2 * starCycle)
	assert.Zero(t, l.observer.countReceived())
	l.signRoutes()
	l.waitForBest(starValid, "b")
	assert.EqualValues(t, 1, l.transit.sessionCount.Load())
}
