package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/model"
)

// In the tests of this file, the caches of b answer it, but their reads of the repository are delayed.

func TestForgedUpdateStartsNoFallbackWhileTheCachesAreSlow(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	time.Sleep(starCycle) // Every view reaches the last position.
	sessionCount := star.countSessions("b")
	resumeReads := star.partitionNodes(scenario.ScopeRepository, star.FindNode("router:b").Caches...)
	time.AfterFunc(starCycle*2/3, resumeReads)
	labtest.RunJSON(t, nil, "lab", "fault", star.Directory, "forged_update", "--sender", "a", "--receiver", "b",
		"--prefix", "10.0.1.0/24", "--mutation", "unpublished_key", "--expected", "rejected", "--duration", "1")
	star.checkRecovery()
	assert.Equal(t, sessionCount, star.countSessions("b"))
}

func TestEmergencyStartsAFallbackOnlyIfTheCachesStayBehind(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	for delay, restartCount := range map[time.Duration]int{600 * time.Millisecond: 0, 1200 * time.Millisecond: 2} {
		t.Run(delay.String(), func(t *testing.T) {
			star := startStar(t, false)
			sessionCount := star.countSessions("b")
			resumeReads := star.partitionNodes(scenario.ScopeRepository, star.FindNode("router:b").Caches...)
			time.AfterFunc(model.Cycle(starCycle).EmergencyStageTimeout()+delay, func() {
				status, err := star.fetchStatus("b")
				assert.NoError(t, err)
				assert.Equal(t, restartCount == 0, status.Routes.Received.Pending > 0)
				resumeReads()
			})
			star.startRollover("--emergency", "--all-keys")
			time.Sleep(starCycle)
			star.checkRecovery()
			assert.Equal(t, sessionCount+restartCount, star.countSessions("b"))
		})
	}
}
