package router

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/fallback"
)

func (p *testPeer) waitForUnsignedKeys(expected ...model.KeyID) {
	p.t.Helper()
	waitForValue(p.t, "keys requested unsigned", fmt.Sprint(expected), func() string {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return fmt.Sprint(p.unsignedKeys.ListKeys())
	})
}

func TestFallbackForForgedKeyEndsWithInvalidRoutes(t *testing.T) {
	h := newHarness(t, 10*time.Second)
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, _ := h.startFabric()
	forged := newTestKey(t, originASN)
	upstream.announceRoutes(0, 5, forged, h.upstreamKey)
	upstream.waitForUnsignedKeys(forged.getID())
	assert.Zero(t, h.getStatus().Routes.Best)
	upstream.announceUnsigned(0, 5)
	signed.waitForRoutes(5, nil)

	// A new session starts without requests, so the router repeats them.
	upstream.speaker.Close()
	upstream = h.connectPeer(upstreamASN, true)
	upstream.waitForUnsignedKeys(forged.getID())

	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	upstream.waitForUnsignedKeys()
	upstream.announceRoutes(0, 5, forged, h.upstreamKey)
	waitForValue(t, "received routes", api.ReceivedCounts{Invalid: 5}, func() api.ReceivedCounts {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return h.getStatus().Routes.Received
	})
	signed.waitForRoutes(0, nil)
}

func TestOutdatedRouteOutlastsTheUnsignedTransferButNotAnIgnoredRequest(t *testing.T) {
	const cycle = model.Cycle(20 * time.Second)
	h := newHarness(t, time.Duration(cycle))
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	changedAt := time.Now()
	upstream.announceRoutes(0, 1, newTestKey(t, originASN), h.upstreamKey)
	signed.waitForRoutes(0, nil)
	assert.GreaterOrEqual(t, time.Since(changedAt), cycle.PredecessorTimeout()+cycle.FallbackTransferTimeout())
}

func TestPeerGetsExactlyTheRequestedRoutesUnsignedUntilTheirRevocation(t *testing.T) {
	h := newHarness(t, 10*time.Second)
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	signed.waitForRoutes(2, h.key)
	origin, own := []model.KeyID{h.originKey.getID()}, []model.KeyID{h.key.getID()}
	signed.send(fallback.AppendRequests(nil, nil, own))
	signed.waitForRoutes(2, nil)
	signed.send(fallback.AppendRequests(nil, own, origin))
	signed.waitForSKIs([2]model.SKI{1: h.key.ski})
	h.publishKeys(h.upstreamKey, h.key)
	signed.waitForRoutes(1, h.key)

	session := readField(signed, &signed.session)
	signed.send(bgp.AppendExtension(nil, bgp.SubtypeUnsignedFallback, []byte{1}))
	<-session.Done()
	require.ErrorAs(t, session.Err(), new(*bgp.Notification))
}

func TestStalledDrainIsFreedByRestartingTheStandardPeer(t *testing.T) {
	h := newHarness(t, 5*time.Second)
	h.config.HoldTime = new(config.Duration(6 * time.Second))
	h.config.RestartTime = config.Duration(5 * time.Second)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), Wave: 1}})
	upstream.waitForSession(2)
	offer := readField(upstream, &upstream.session).Remote
	assert.Zero(t, offer.BGPsecReceive)
	assert.NotZero(t, offer.BGPsecSend)
	upstream.announceUnsigned(0, 5)
	upstream.send(bgp.AppendEndOfRIB(bgp.AppendEndOfRIB(nil, bgp.IPv4), bgp.IPv6))
	waitForValue(t, "answer", api.ProbeAnswer{Key: h.originKey.getID(), Wave: 1}, h.getAnswer)
	signed.waitForRoutes(5, nil)

	h.publishKeys(h.upstreamKey, h.key)
	upstream.waitForSession(3)
	assert.NotZero(t, readField(upstream, &upstream.session).Remote.BGPsecReceive)
}

func TestStopRequestNeedsTheNewestSignedLease(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	assert.Equal(t, api.KeyUsage{SKI: h.upstreamKey.ski, ASNs: []uint32{upstreamASN}, DependentRouteCount: 5},
		getJSON[api.KeyUsage](h, api.PathKeyUsage+"?ski="+h.upstreamKey.ski.String()))

	stop := api.SigningKeyStop{Lease: api.Lease{ASN: routerASN, LeaseID: api.LeaseID{Epoch: 1, Counter: 2}}, SKIs: []model.SKI{h.key.ski}}
	assert.Equal(t, http.StatusForbidden, httpapi.GetStatus(h.postRequest(h.ca, api.PathSigningKeyStop, stop)))
	require.NoError(t, stop.Lease.Sign(h.replica))
	require.NoError(t, h.postRequest(h.ca, api.PathSigningKeyStop, stop))
	signed.waitForRoutes(5, nil)

	activation := api.KeyActivation{Lease: stop.Lease, PrivateKey: newTestKey(t, routerASN).der}
	activation.Lease.Counter--
	require.NoError(t, activation.Lease.Sign(h.replica))
	assert.Equal(t, http.StatusConflict, httpapi.GetStatus(h.postRequest(h.ca, api.PathSigningKey, activation)))
}
