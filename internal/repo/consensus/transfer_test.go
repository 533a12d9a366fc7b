package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithASlowDiskTransfersItsRoleOnlyToAFasterMajority(t *testing.T) {
	for slowFollowerCount, expectsTransfer := range []bool{true, true, false, false, false} {
		s := newSimulator(1, 5)
		s.startReplicas(s.replicas...)
		require.True(t, s.waitForService(s.replicas...))
		leaderID := s.replicas[0].node.GetLeader()
		for range 4 * writeSampleCount {
			for offset := range uint64(slowFollowerCount + 1) {
				s.replicas[(leaderID-1+offset)%5].node.ReportWriteDuration(2 * time.Second)
			}
			s.sendRequests(s.replicas[0])
			s.advanceTicks(simulatedElectionTicks - 1)
		}
		require.True(t, s.waitForService(s.replicas...))
		offset := (s.replicas[0].node.GetLeader() + 5 - leaderID) % 5
		require.Equal(t, expectsTransfer, offset > uint64(slowFollowerCount), "%d slow followers", slowFollowerCount)
		require.Equal(t, expectsTransfer, offset != 0, "%d slow followers", slowFollowerCount)
	}
}

func TestTransfersKeepTheInvariantsUnderFaults(t *testing.T) {
	transferCount := 0
	for seed := range uint64(100) {
		_, err := runSchedule(seed, true, func(node *Node) {
			duration := time.Millisecond
			if node.isLeader() {
				duration = time.Second
			}
			if node.ReportWriteDuration(duration) != 0 {
				transferCount++
			}
		})
		require.NoError(t, err, "seed %d", seed)
	}
	require.Greater(t, transferCount, 50)
}
