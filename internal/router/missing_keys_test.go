package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func listKeyIDs(keys []*testKey) (ids []model.KeyID) {
	for _, key := range keys {
		ids = append(ids, key.getID())
	}
	return slices.SortedFunc(slices.Values(ids), model.KeyID.Compare)
}

func (p *testPeer) sendMissingKeys(keys ...*testKey) {
	p.sendAndWait(fallback.AppendMissingKeys(nil, nil, listKeyIDs(keys)))
}

func (p *testPeer) endFirstList() { p.send(bgp.AppendExtension(nil, bgp.SubtypeMissingKeys, nil)) }

func (p *testPeer) waitForMissingKeys(expected ...*testKey) {
	p.t.Helper()
	waitForValue(p.t, "missing keys", fmt.Sprint(listKeyIDs(expected)), func() string {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return fmt.Sprint(p.missingKeys.ListKeys())
	})
}

// startSigner returns a router with routes 0 and 1, of which only the first is under originKey.
func startSigner(t *testing.T, cycle time.Duration) (h *harness, upstream, downstream, legacy *testPeer) {
	h = newHarness(t, cycle)
	h.peerFeatures = bgp.FeatureMissingKeys | bgp.FeaturePathKeys
	upstream, downstream, legacy = h.startFabric()
	for _, peer := range []*testPeer{upstream, downstream, legacy} {
		peer.endFirstList()
	}
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	downstream.waitForRoutes(2, h.key)
	return h, upstream, downstream, legacy
}

func TestRouterNamesRevokedKeysAndRetiredOnesAfterTheirPeriod(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, 2*time.Second)
	h.publishKeys(h.originKey, h.key)
	downstream.waitForMissingKeys(h.upstreamKey)
	revokedAt := time.Now()
	h.retiredKeys = []rtr.RetiredKey{{KeyID: h.originKey.getID(), RevokedAt: revokedAt}}
	h.publishKeys(h.key)
	downstream.waitForMissingKeys(h.upstreamKey, h.originKey)
	assert.Greater(t, time.Since(revokedAt), 2*time.Second)

	// A new session starts with an empty set.
	upstream.speaker.Close()
	h.connectPeer(upstreamASN, true).waitForMissingKeys(h.upstreamKey, h.originKey)
}

func TestRouterNamesAnExpiringKeyOnlyToItsOwnNetwork(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, time.Minute)
	h.upstreamKey.expiresAt = time.Now().Add(time.Minute)
	h.publishKeys(h.upstreamKey, h.key)
	upstream.waitForMissingKeys(h.originKey, h.upstreamKey)
	downstream.waitForMissingKeys(h.originKey)
	downstream.waitForRoutes(1, h.key)

	h.upstreamKey.expiresAt = time.Now().Add(time.Hour)
	h.publishKeys(h.upstreamKey)
	upstream.waitForMissingKeys(h.originKey, h.key)
}

func TestRouterStopsNamingARenewedKeyAtOnce(t *testing.T) {
	h, upstream, _, _ := startSigner(t, time.Hour)
	h.upstreamKey.expiresAt = time.Now().Add(time.Hour)
	h.publishKeys(h.upstreamKey, h.key)
	upstream.waitForMissingKeys(h.originKey, h.upstreamKey)
	h.upstreamKey.expiresAt = time.Now().Add(24 * time.Hour)
	h.publishKeys(h.upstreamKey, h.key)
	upstream.waitForMissingKeys(h.originKey)
}

func TestRouterDoesNotResumeSigningForAPeerThatStillNamesItsKey(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, time.Hour)
	h.key.expiresAt = time.Now().Add(time.Hour)
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	downstream.waitForRoutes(2, nil)
	downstream.sendMissingKeys(h.key)
	downstream.waitForPathKeys(1, h.upstreamKey)

	h.key.expiresAt = time.Now().Add(24 * time.Hour)
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	waitForValue(t, "signing key", h.key.ski, func() model.SKI { return h.getStatus().SigningSKI })
	upstream.announceRoutes(2, 3, h.upstreamKey)
	downstream.waitForRoutes(3, nil)
	downstream.sendAndWait(fallback.AppendMissingKeys(nil, listKeyIDs([]*testKey{h.key}), nil))
	downstream.waitForRoutes(3, h.key)
}

func TestFirstTableOfAStaleRouterThatDoesNotSignHasPathKeys(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.startSigningRouter(nil)
	upstream := h.connectPeer(upstreamASN, true)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	h.publishKeys(h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Stale: 2})
	h.peerFeatures = bgp.FeatureMissingKeys | bgp.FeaturePathKeys
	downstream := h.connectPeer(signedASN, true)
	h.peerFeatures |= bgp.FeatureKeyRequests // Such a peer sends no list.
	h.connectPeer(legacyASN, true).waitForRoutes(2, nil)
	downstream.endFirstList()
	downstream.waitForPathKeys(0, h.upstreamKey, h.originKey)
	downstream.waitForPathKeys(1, h.upstreamKey)
	assert.Equal(t, 2, readField(downstream, &downstream.updateCount))
}

func TestStaleRouterKeepsSigningTheRoutesUnderAMissingKey(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, 2*time.Second)
	downstream.sendMissingKeys(h.originKey)
	waitForValue(t, "view state", viewStale, func() string { return h.getStatus().View.State })
	upstream.announceRoutes(2, 3, h.originKey, h.upstreamKey)
	downstream.waitForRoutes(3, h.key)
	assert.Equal(t, api.BestCounts{Stale: 3}, h.getStatus().Routes.Best)
}

func TestPeerThatNamesTheKeyOfAFreshRouterAffectsOnlyItsOwnSession(t *testing.T) {
	h, upstream, downstream, legacy := startSigner(t, time.Minute)
	legacy.sendMissingKeys(h.key)
	time.Sleep(2 * model.Cycle(time.Minute).RefreshTimeout()) // The cache answers no refresh.
	require.Equal(t, h.key.ski, h.getStatus().SigningSKI)
	upstream.announceRoutes(2, 3, h.upstreamKey)
	downstream.waitForRoutes(3, h.key)

	downstream.sendMissingKeys(h.key, h.originKey)
	downstream.waitForRoutes(3, nil)
	downstream.waitForPathKeys(0, h.upstreamKey, h.originKey)
	downstream.sendAndWait(fallback.AppendMissingKeys(nil, listKeyIDs([]*testKey{h.key, h.originKey}), nil))
	downstream.waitForRoutes(3, h.key)
}

func TestStaleRouterStopsSigningWithAKeyThatAPeerNamesUntilAViewRefutesThat(t *testing.T) {
	h, _, downstream, legacy := startSigner(t, 2*time.Second)
	legacy.sendMissingKeys(h.key)
	downstream.waitForRoutes(2, nil)
	assert.Zero(t, h.getStatus().SigningSKI)
	assert.Equal(t, viewStale, h.getStatus().View.State)

	waitForValue(t, "signing key", h.key.ski, func() model.SKI {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return h.getStatus().SigningSKI
	})
}

func TestMalformedListOfMissingKeysEndsTheSession(t *testing.T) {
	_, _, downstream, _ := startSigner(t, time.Hour)
	session := readField(downstream, &downstream.session)
	downstream.send(bgp.AppendExtension(nil, bgp.SubtypeMissingKeys, []byte{1}))
	<-session.Done()
	require.ErrorAs(t, session.Err(), new(*bgp.Notification))
}

func TestRevokedKeyOfThePeerIsRejected(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, 2*time.Second)
	h.publishKeys(h.originKey, h.key)
	upstream.announceRoutes(2, 3, h.originKey, h.upstreamKey)
	upstream.sendEndOfRIB()
	downstream.waitForRoutes(0, nil)
	waitForValue(t, "view state", viewStale, func() string { return h.getStatus().View.State })
	assert.Equal(t, api.ReceivedCounts{Invalid: 3}, h.getReceived())
	assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
}

func TestRouterNamesAPeersRevokedKeyDespiteLaterRevocations(t *testing.T) {
	h, upstream, _, _ := startSigner(t, time.Hour)
	otherKeys := make([]*testKey, maxAnnouncedKeyCount)
	for index := range otherKeys {
		otherKeys[index] = newTestKey(t, originASN)
	}
	h.publishKeys(append(otherKeys, h.originKey, h.key)...)
	upstream.waitForMissingKeys(h.upstreamKey)
	time.Sleep(2 * time.Millisecond) // The time of a record is in milliseconds.
	h.publishKeys(h.originKey, h.key)
	waitForValue(t, "whether the list has the latest keys, and the peer's own", true, func() bool {
		upstream.mutex.Lock()
		defer upstream.mutex.Unlock()
		_, hasOwnKey := upstream.missingKeys[h.upstreamKey.getID()]
		return hasOwnKey && len(upstream.missingKeys) > maxAnnouncedKeyCount/2
	})
}
