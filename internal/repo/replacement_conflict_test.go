package repo

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func TestConcurrentReplacementsAtDifferentReplicasLeaveAQuorum(t *testing.T) {
	c, members := startCluster(t, firstASN)
	leader := c.waitForLeader(allReplicas...)
	followers := listOtherReplicas(leader)
	replaceReplica := func(serverIndex, oldIndex int) error {
		name := c.replicas[oldIndex].settings.Name
		replacement := api.ReplicaReplacement{OldName: name, NewName: "next-" + name}
		return c.operator.Post(t.Context(), c.getAddress(serverIndex)+api.PathRepoReplace, replacement, nil)
	}
	testutil.WaitForSuccess(t, testTimeout, func() error { return replaceReplica(followers[2], followers[3]) })
	require.NoError(t, replaceReplica(leader, followers[3])) // The repetition opens the connection to the leader.
	var requests sync.WaitGroup
	var successCount atomic.Int32
	for index, serverIndex := range []int{leader, followers[2]} {
		requests.Go(func() {
			if replaceReplica(serverIndex, followers[index]) == nil {
				successCount.Add(1)
			}
		})
	}
	requests.Wait()
	require.Less(t, successCount.Load(), int32(2))
	members[0].publishSuccessor(t)
}

func TestReplacementValidatedBeforeAnotherCannotRemoveTheMajority(t *testing.T) {
	t.Parallel()
	replace := func(current *state, name string, servingNames ...string) *state {
		replacement := &api.ReplicaReplacement{OldName: name, NewName: "next-" + name}
		return current.applyCommand(&command{Replacement: replacement, ServingNames: servingNames})
	}
	first := replace(&state{ReplicaNames: []string{"a", "b", "c", "d", "down"}}, "a", "b", "c", "d")
	require.Equal(t, "next-a", first.ReplicaNames[0])
	require.Same(t, first, replace(first, "b", "a", "c", "d"))
	require.Equal(t, "next-b", replace(first, "b", "next-a", "c", "d").ReplicaNames[1])
}
