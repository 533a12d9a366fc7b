package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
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
