package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

// announceWithKeyCommunity sends the route with the given number unsigned.
func (p *testPeer) announceWithKeyCommunity(number int, key *testKey) {
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, p.asn, 1), PathKeys: bgpsec.AppendPathKey(nil, key.getID())}
	encoding := bgp.Encoding{FourByteASN: true, KeyCommunities: true}
	message, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, p.routerID, []bgp.Prefix{makePrefix(number)})
	p.sendAndWait(message)
}

func (p *testPeer) waitForKeyCommunities(number int, keys ...*testKey) {
	p.t.Helper()
	var expected []model.KeyID
	for _, key := range keys {
		expected = append(expected, key.getID().Abbreviate())
	}
	waitForValue(p.t, "whether the route is announced, and its key communities", fmt.Sprint(true, expected), func() string {
		route := p.getRoute(number)
		return fmt.Sprint(route.message != "", route.pathKeys)
	})
}

func TestLegacyPeerGetsKeyCommunitiesOnlyDuringAnOutage(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	upstream, _, legacy := h.startFabric()
	newKey := newTestKey(t, originASN)
	h.publishKeys(h.originKey, newKey, h.upstreamKey, h.key)
	for _, key := range []*testKey{h.originKey, newKey} {
		upstream.announceRoutes(0, 1, key, h.upstreamKey)
		legacy.waitForKeyCommunities(0, h.upstreamKey, key)
	}
	upstream.announceWithKeyCommunity(1, h.originKey)
	legacy.waitForKeyCommunities(1, h.originKey)

	// This route fits in a message only without its key community.
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, upstream.asn, 1), PathKeys: bgpsec.AppendPathKey(nil, newKey.getID()),
		Transitive: encodeAttribute(attributeCommunities, make([]byte, bgp.MaxMessageLength-68))}
	message, fits := bgp.AppendAnnouncements(nil, bgp.Encoding{FourByteASN: true, KeyCommunities: true}, &attributes, upstream.routerID,
		[]bgp.Prefix{makePrefix(2)})
	assert.True(t, fits)
	upstream.sendAndWait(message)
	legacy.waitForKeyCommunities(2)

	waitForValue(t, "routes with key communities", 0, func() int {
		h.publishKeys(h.originKey, newKey, h.upstreamKey, h.key)
		return legacy.countRoutesWithPathKeys()
	})
	assert.Zero(t, readField(legacy, &legacy.withdrawalCount))
}

func TestKeyCommunityRejectsOnlyAnUnscheduledRevocationAndHoldsNoDrain(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, _, legacy := h.startFabric()
	retiredKey := newTestKey(t, originASN)
	h.publishKeys(h.originKey, retiredKey, h.upstreamKey, h.key)
	for number, key := range []*testKey{h.originKey, retiredKey, newTestKey(t, originASN)} {
		upstream.announceWithKeyCommunity(number, key)
		legacy.waitForKeyCommunities(number)
	}
	assert.Zero(t, getJSON[api.KeyUsage](h, api.PathKeyUsage+"?ski="+h.originKey.ski.String()).DependentRouteCount)

	h.retiredKeys = []rtr.RetiredKey{{KeyID: retiredKey.getID(), RevokedAt: time.Now().Add(-24 * time.Hour)}}
	h.publishKeys(h.upstreamKey, h.key)
	upstream.announceWithKeyCommunity(3, h.originKey)
	upstream.announceWithKeyCommunity(4, retiredKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 3, Invalid: 2})
	legacy.waitForRoutes(3, nil)
	assert.Empty(t, legacy.getRoute(0).message)
}

func TestKeyCommunitiesStartBeforeTheViewIsStaleAndEndOnlyWithARecentRead(t *testing.T) {
	for _, test := range []struct {
		age                 time.Duration
		wasNeeded, isNeeded bool
	}{{14 * time.Minute, false, false}, {15 * time.Minute, false, true}, {6 * time.Minute, true, true}, {4 * time.Minute, true, false}} {
		snapshot := validationSnapshot{cycle: model.Cycle(10 * time.Minute), view: &view.View{ReadAt: clock.Now() - test.age}}
		isNeeded, delay := snapshot.needsKeyCommunities(test.wasNeeded)
		assert.Equal(t, test.isNeeded, isNeeded, "%+v", test)
		assert.True(t, isNeeded || test.age+delay <= 15*time.Minute, "%+v has the delay %v", test, delay)
	}
}

func TestAbbreviatedKeysReachOnlyThePathsealPeersThatKnowThem(t *testing.T) {
	t.Parallel()
	for _, feature := range []bgp.Features{0, bgp.FeatureAbbreviatedKeys} {
		h := newAdditionalHarness(t, time.Hour)
		upstream, signed, _ := h.startFabric()
		signed.speaker.Close()
		waitForValue(t, "BGPsec sessions", 1, func() int { return len(h.getReport().Details.PeerIDs) })
		h.peerFeatures = bgp.FeatureMissingKeys | bgp.FeaturePathKeys | feature
		signed = h.connectPeer(signedASN, true)
		signed.sendMissingKeys(h.key)
		signed.endFirstList()
		upstream.announceWithKeyCommunity(0, h.originKey)
		if feature == 0 {
			signed.waitForKeyCommunities(0)
		} else {
			signed.waitForKeyCommunities(0, h.originKey)
		}
	}
}

func TestRouterThatDoesNotSignPassesOnKeyCommunitiesUnderAFreshView(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.BGPsec = false
	h.startRouter()
	attestation, err := rtrtest.SignPosition(h.replica, model.Position{Epoch: 1, Serial: 1})
	require.NoError(t, err)
	waitForValue(t, "view", "fresh", func() string {
		h.cache.Publish(rtr.Data{Attestation: attestation, ReadAt: clock.Now()})
		return h.getStatus().View.State
	})
	upstream, legacy := h.connectPeer(upstreamASN, false), h.connectPeer(legacyASN, false)
	upstream.announceWithKeyCommunity(0, h.originKey)
	legacy.waitForKeyCommunities(0, h.originKey)
}

func TestKeyCommunitiesRepeatNoUnchangedRoute(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	upstream, signed, legacy := h.startFabric()
	peers := []*testPeer{signed, legacy}
	upstream.announceWithKeyCommunity(0, h.originKey)
	upstream.announceWithKeyCommunity(1, h.originKey)
	updateNumbers := map[*testPeer]int{}
	for _, peer := range peers {
		peer.waitForKeyCommunities(1, h.originKey)
	}
	upstream.announceUnsigned(0, 1)
	for _, peer := range peers {
		peer.waitForKeyCommunities(0)
		updateNumbers[peer] = readField(peer, &peer.updateCount)
	}
	waitForValue(t, "routes with key communities", 0, func() int {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return legacy.countRoutesWithPathKeys() + signed.countRoutesWithPathKeys()
	})
	for _, peer := range peers {
		peer.mutex.Lock()
		assert.LessOrEqual(t, peer.updateNumbers[makePrefix(0)], updateNumbers[peer])
		peer.mutex.Unlock()
	}
}
