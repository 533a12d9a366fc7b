package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPeerAndCAOfTheFirstReleaseAreToldToUpgrade(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startRouter()
	h.publish(h.upstreamKey, h.key)
	require.ErrorContains(t, h.post(h.ca, api.PathSigningKey, api.KeyActivation{PrivateKey: h.key.der}), model.UpgradeAdvice)

	h.deliver(h.key)
	outdated := h.connect(upstreamASN, true) // It offers markers, but no feature.
	h.peerFeatures = bgp.FeatureExportClass
	h.connect(signedASN, true)
	h.peerFeatures = 0
	h.connect(legacyASN, false)
	h.waitForRoutingAlarm("peer_release_unsupported", true)
	outdated.speaker.Close()
	h.waitForRoutingAlarm("peer_release_unsupported", false)
}
