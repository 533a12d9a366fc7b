package router

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

func TestReportListsEstablishedAndEndedSessionsAtOnce(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, signed, _ := h.startFabric()
	getDetails := func() api.RouterDetails {
		if details := h.getReport().Details; details != nil {
			return *details
		}
		return api.RouterDetails{}
	}
	waitForValue(t, "established peers", 1, func() int { return len(getDetails().PeerIDs) })
	assert.Equal(t, []uint64{0}, getDetails().PeerIDs, "the test peers have no reporter ID")
	assert.Positive(t, getDetails().HoldTime)

	upstream.speaker.Close()
	signed.speaker.Close()
	waitForValue(t, "established and ended peers", [2]int{0, 1}, func() [2]int {
		details := getDetails()
		return [2]int{len(details.PeerIDs), len(details.RetainedPeerIDs) + len(details.FormerPeerIDs)}
	})
}

func TestRestartedRouterReportsTheSessionsOfItsPreviousProcess(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, signed, legacy := h.startFabric()
	waitForValue(t, "error of the sessions file", nil, func() error {
		_, err := os.Stat(filepath.Join(h.config.DataDirectory.String(), sessionsFileName))
		return err
	})
	previousIncarnation := h.getReport().Incarnation
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.speaker.Close()
	}
	h.stop()
	h.startRouter()
	waitForValue(t, "former peers of the new process", true, func() bool {
		report := h.getReport()
		return report.Incarnation != previousIncarnation && report.Details != nil && slices.Equal(report.Details.FormerPeerIDs, []uint64{0})
	})
}

func TestStartingRouterReportsPendingSessionsUntilEachPeerHasConnected(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.startRouter()
	h.publishKeys(h.key)
	assert.True(t, h.getReport().Details.HasPendingSessions)
	h.deliverKey(h.key)
	h.connectPeer(upstreamASN, true)
	h.connectPeer(legacyASN, false)
	waitForValue(t, "established peers", 1, func() int { return len(h.getReport().Details.PeerIDs) })
	assert.True(t, h.getReport().Details.HasPendingSessions)
	h.connectPeer(signedASN, true)
	waitForValue(t, "whether sessions are pending", false, func() bool { return h.getReport().Details.HasPendingSessions })
}

func TestSessionLingersForTheConfiguredTimers(t *testing.T) {
	r := &router{cycle: model.Cycle(10 * time.Minute), config: &Config{}}
	r.config.HoldTime, r.config.RestartTime = new(config.Duration(90*time.Second)), config.Duration(5*time.Minute)
	assert.True(t, r.isLingering(clock.Now()-6*time.Minute))
	assert.False(t, r.isLingering(clock.Now()-7*time.Minute))
}
