package router

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/signer"
)

func TestRouterSignsOnlyWithKeyInItsView(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	newKey := newTestKey(t, routerASN)
	h.lostKeys = []*testKey{newKey}
	deliveredAt := time.Now()
	h.deliverKey(newKey)
	upstream.announceRoutes(0, 10, h.upstreamKey)
	var skis []model.SKI
	waitForValue(t, "routes at the peer", 10, func() int {
		signed.mutex.Lock()
		defer signed.mutex.Unlock()
		skis = nil
		for _, route := range signed.routes {
			skis = append(skis, route.ski)
		}
		return len(skis)
	})
	// After the refresh timeout, which a busy machine can reach here, the router stops signing with the predecessor.
	for _, ski := range append(skis, h.getStatus().SigningSKI) {
		if !ski.IsZero() || time.Since(deliveredAt) < model.Cycle(time.Minute).RefreshTimeout() {
			require.Equal(t, h.key.ski, ski)
		}
	}
	h.publishKeys(h.upstreamKey, h.key, newKey)
	signed.waitForRoutes(10, newKey)
	h.publishKeys(h.upstreamKey, h.key)
	signed.waitForRoutes(10, nil)
	h.publishKeys(h.upstreamKey, newKey)
	signed.waitForRoutes(10, newKey)
	newKey.expiresAt = time.Now().Add(170 * time.Second)
	h.publishKeys(h.upstreamKey, newKey)
	signed.waitForRoutes(10, nil)
}

func TestCutOffRouterLeavesBGPsecBeforeKeysExpire(t *testing.T) {
	h := newHarness(t, 5*time.Second)
	h.upstreamKey.expiresAt = time.Now().Add(25 * time.Second)
	upstream, _, _ := h.startFabric()
	upstream.announceRoutes(0, 10, h.upstreamKey)
	upstream.waitForSession(2)
	if readField(upstream, &upstream.session).Remote.BGPsecReceive != (familySet{}) {
		t.Error("the new session offers BGPsec")
	}
	h.waitForReceived(api.ReceivedCounts{Stale: 10})
}

func TestDeliveredKeyIsPrivateDurableAndNeverRolledBack(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startFabric()
	newKey := newTestKey(t, routerASN)
	otherCA := httpapi.NewClient(h.federation.IssueCredentials(upstreamASN, identity.RoleCA, "ca"), identity.AcceptAny)
	err := h.postRequest(otherCA, api.PathSigningKey, h.createActivation(newKey))
	if httpapi.GetStatus(err) != http.StatusForbidden {
		t.Errorf("delivery by another network: %v", err)
	}
	h.deliverKey(newKey)
	h.stop()
	h.startRouter()
	h.publishKeys(h.key)
	status := getJSON[api.SigningKeyStatus](h, api.PathSigningKey)
	if status.DeliveredSKI != newKey.ski || status.SigningSKI != h.key.ski || len(status.History) != 2 {
		t.Errorf("status after a restart = %+v", status)
	}
	if err := h.postRequest(h.ca, api.PathSigningKey, h.createActivation(h.key)); httpapi.GetStatus(err) != http.StatusConflict {
		t.Errorf("delivery of a superseded key: %v", err)
	}
	info, err := os.Stat(filepath.Join(h.config.DataDirectory.String(), signer.StoreFileName))
	if err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file = %v, %v", info, err)
	}
}

func (h *harness) getAnswer() api.ProbeAnswer {
	if answers := h.getReport().Answers; len(answers) > 0 {
		return answers[0]
	}
	return api.ProbeAnswer{}
}

func TestProbeAnswersCountRoutesAndNoticeLateArrivals(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	id := h.upstreamKey.getID()
	newKey := newTestKey(t, upstreamASN)
	h.publishKeys(h.upstreamKey, newKey, h.key)
	resume := signed.pauseReading()
	upstream.announceRoutes(0, 3, h.upstreamKey)
	waitForValue(t, "routes sent to the paused peer", 3, func() int { return getJSON[[]api.Peer](h, api.PathPeers)[1].AdvertisedCount })
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1}})
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: 3}, h.getAnswer)

	upstream.announceRoutes(0, 3, newKey)
	waitForValue(t, "re-signs", 3, func() uint64 { return h.getStatus().Counters.ResignsReceived })
	h.publishKeys(h.upstreamKey, newKey, h.key)
	if h.getAnswer() == (api.ProbeAnswer{Key: id, ProbeRound: 1}) {
		t.Fatal("the router answered zero while a peer had not consumed the old key")
	}
	resume()
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1}, h.getAnswer)

	upstream.announceRoutes(0, 1, h.upstreamKey)
	upstream.announceRoutes(0, 1, newKey)
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 2, PreviousProbeRound: 1}})
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 2}, h.getAnswer)
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 3, PreviousProbeRound: 2}})
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 3, Quiescent: true}, h.getAnswer)
}
