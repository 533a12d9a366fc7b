package router

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
)

// peerWithoutRestart offers BGPsec, but neither graceful restart nor the fallback message.
type peerWithoutRestart struct{ *testPeer }

func (p peerWithoutRestart) LocalCapabilities() bgp.Capabilities {
	all := selectFamilies(true)
	return bgp.Capabilities{Families: all, BGPsecSend: all, BGPsecReceive: all}
}

func (h *harness) waitForNoFallback(cause, peer string) {
	h.t.Helper()
	waitForValue(h.t, "cause and peer", [2]string{cause, peer}, func() [2]string {
		if details := h.getReport().Details; details != nil && details.HoldTime > 0 {
			return [2]string{details.NoFallback, details.NoFallbackPeer}
		}
		return [2]string{"unknown"}
	})
}

func TestReportSaysAtOnceWhereTheFallbackCannotHelp(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "signed only", Rules: []policy.RuleConfig{{PathState: "unsigned", Action: "reject"}}}}
	upstream, _, _ := h.startFabric()
	h.waitForNoFallback("", "")

	h.config.Peers[1].ImportPolicies = []string{"signed only"}
	require.NoError(t, h.reloadConfig())
	h.waitForNoFallback(api.CauseRejectsUnsigned, "signed")

	h.config.Peers[1].ImportPolicies = nil
	require.NoError(t, h.reloadConfig())
	upstream.speaker.Close()
	logger := slog.New(slog.DiscardHandler)
	speaker := testutil.Must(bgp.NewSpeaker(bgp.SpeakerConfig{ASN: upstreamASN, RouterID: h.config.RouterID.Next(), Logger: logger}))
	t.Cleanup(speaker.Close)
	settings := bgp.PeerConfig{Address: h.config.Listen, ASN: routerASN, HoldTime: 90 * time.Second, ConnectRetry: time.Second}
	testutil.Must(speaker.AddPeer(settings, peerWithoutRestart{upstream}))
	h.waitForNoFallback(api.CausePeerWithoutFallback, "upstream")
	assert.Equal(t, 90*time.Second, h.getReport().Details.HoldTime)
}

func TestReportSaysThatAPolicyMatchesOnThePathState(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "tag", Rules: []policy.RuleConfig{{PathState: "unsigned", AddCommunities: []string{"1:1"}}}}}
	h.startFabric()
	h.waitForNoFallback("", "")
	for _, test := range []struct{ imports, exports []string }{{imports: []string{"tag"}}, {}, {exports: []string{"tag"}}} {
		h.config.Peers[1].ImportPolicies, h.config.Peers[1].ExportPolicies = test.imports, test.exports
		require.NoError(t, h.reloadConfig())
		expected := len(test.imports)+len(test.exports) > 0
		waitForValue(t, "MatchesPathState", expected, func() bool { return h.getReport().Details.MatchesPathState })
	}
}

func TestReportCoversThePoliciesOfAPeerWithoutASession(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "strict", Rules: []policy.RuleConfig{{PathState: "unsigned", Action: "reject"}}}}
	h.config.Peers[1].ExportPolicies = []string{"strict"}
	h.startRouter()
	h.publishKeys(h.key)
	details := h.getReport().Details
	assert.Equal(t, api.CauseRejectsUnsigned, details.NoFallback)
	assert.True(t, details.MatchesPathState)
}
