package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

// The gates do not wait for b once its sessions have expired. It must not use their routes when it resumes, or pass them to c.
func TestRouterThatResumesAfterItsHoldTimeUsesNoRouteOfAnExpiredSession(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	s := initIslands(t, stubCustomer, "--hold-time", "6s")
	labtest.UpLab(t, s.Inventory)
	node := s.FindNode("router:b")
	for _, hasEmergency := range []bool{false, true} {
		endFault := s.recordFault(inventory.FaultRecord{Type: scenario.TypePause, Nodes: []string{node.ID}})
		require.NoError(t, s.supervisor.PauseNodes(t.Context(), node))
		s.waitForResult(s.startRollover())
		if hasEmergency {
			s.waitForRollover(s.startRollover("--emergency"), "it has revoked", func(r api.Rollover) bool {
				return !r.RevocationAcknowledgedAt.IsZero()
			})
		}
		time.Sleep(3 * time.Second) // New connections of b's peers are waiting when it resumes.
		require.NoError(t, s.supervisor.ResumeNodes(t.Context(), node))
		endFault()
		s.waitForBest(starValid, "b", "c")
	}
	labtest.RunJSON(t, nil, "lab", "audit", s.Directory)
}

// a cannot know when b last received a message, so b may use the session's routes for the whole hold time.
func TestDrainWaitsForTheHoldTimersOfBothEndsOfAPartition(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	const holdTime = 12 * time.Second
	s := initIslands(t, nil, "--hold-time", holdTime.String())
	labtest.UpLab(t, s.Inventory)
	time.Sleep(holdTime / 6) // a's hold timer starts before the partition.
	s.partitionNodes(scenario.ScopeAll, "router:b")
	partitionedAt := time.Now()
	result := s.waitForResult(s.startRollover())
	assert.Greater(t, result.RevocationAcknowledgedAt.Sub(partitionedAt), holdTime-holdTime/50)
}
