package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPeerAndCAOfAnUnsupportedReleaseAreToldToUpgrade(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	require.ErrorContains(t, h.postRequest(h.ca, api.PathSigningKey, api.KeyActivation{PrivateKey: h.key.der}), model.UpgradeAdvice)

	h.deliverKey(h.key)
	h.peerFeatures = bgp.FeatureExportClass
	outdated := h.connectPeer(upstreamASN, true)
	h.peerFeatures = bgp.FeatureExportClass | bgp.FeatureMissingKeys
	h.connectPeer(signedASN, true)
	h.peerFeatures = 0
	h.connectPeer(legacyASN, false)
	h.waitForRoutingAlarm("peer_release_unsupported", true)
	outdated.speaker.Close()
	h.waitForRoutingAlarm("peer_release_unsupported", false)
}
