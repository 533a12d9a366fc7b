package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// beginEpoch stops every replica, and recovers the one with the longest log for replicaCount replicas.
func (s *simulator) beginEpoch(epoch uint64, replicaCount int) (source *simulatedReplica) {
	s.crashReplicas(s.replicas...)
	for len(s.replicas) < replicaCount {
		s.replicas = append(s.replicas, &simulatedReplica{id: uint64(len(s.replicas)) + 1})
	}
	candidates := slices.DeleteFunc(slices.Clone(s.replicas), func(replica *simulatedReplica) bool {
		return len(replica.disk.Snapshot.Data) == 0
	})
	source = slices.MaxFunc(candidates, func(left, right *simulatedReplica) int {
		return left.disk.GetStatus().LastLog.Compare(right.disk.GetStatus().LastLog)
	})
	state := slices.Concat(source.disk.Snapshot.Data, slices.Concat(source.disk.ListCommands()...))
	source.disk = NewGenesis(Lineage{Epoch: epoch, Origin: source.disk.GetStatus().GetLastWrite()}, replicaCount, state)
	s.startReplicas(s.replicas...)
	return source
}

// checkEachRecoveryTick calls injectFault at each tick of the first start of an epoch, and expects no committed command to be lost.
func checkEachRecoveryTick(t *testing.T, injectFault func(s *simulator, source *simulatedReplica)) {
	for _, test := range []struct{ replicaCount, blankCount, copiedCount int }{{5, 0, 0}, {7, 0, 0}, {5, 3, 0}, {5, 0, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := range *scheduleCount / 2 {
				s := newSimulator(seed, 5)
				s.startReplicas(s.replicas...)
				requireService(t, s, s.replicas...)
				s.crashReplicas(s.replicas...)
				for _, replica := range s.replicas[:test.blankCount] {
					replica.disk = DiskState{}
				}
				for _, replica := range s.replicas[:test.copiedCount] {
					replica.disk.Intact = false
				}
				expected := bytes.Clone(s.committed[1])
				source := s.beginEpoch(2, test.replicaCount)
				s.lossRate, s.longDelayRate = 0.2*s.random.Float64(), 0.1*s.random.Float64()
				s.advanceTicks(int(seed % 40))
				s.lossRate, s.longDelayRate = 0, 0
				injectFault(s, source)
				s.startReplicas(s.replicas...)
				require.True(t, s.waitForService(s.replicas...), "seed %d: no service: %+v", seed, source.node.GetBlocker())
				require.True(t, bytes.HasPrefix(source.state, expected), "seed %d: committed commands are lost", seed)
			}
		})
	}
}

func TestNewEpochSurvivesLossOfSourceDisk(t *testing.T) {
	checkEachRecoveryTick(t, func(s *simulator, source *simulatedReplica) {
		s.crashReplicas(source)
		source.disk = DiskState{}
		s.startReplicas(source)
		if !s.waitForService(s.replicas...) {
			s.beginEpoch(3, len(s.replicas))
		}
	})
}

func TestNewEpochServesAfterCrashOfSource(t *testing.T) {
	checkEachRecoveryTick(t, func(s *simulator, source *simulatedReplica) { s.crashReplicas(source) })
}

func TestNewEpochServesAfterCrashOfEveryReplica(t *testing.T) {
	checkEachRecoveryTick(t, func(s *simulator, _ *simulatedReplica) { s.crashReplicas(s.replicas...) })
}
