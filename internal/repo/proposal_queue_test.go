package repo

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/daemon"
)

func TestAbandonedProposalsHoldTheirClassButNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &replica{process: &daemon.Daemon{}, electionTimeout: time.Minute, events: make(chan func(), eventQueueLength)}
		r.transport = &transport{replica: r}
		r.transport.replicas.Store(new([]ReplicaConfig))
		leadership, endLeadership := context.WithCancel(t.Context())
		defer endLeadership()
		view := &replicaView{state: &state{}, leadership: leadership}
		r.view.Store(view)
		acquireSlot := func(class writeClass) proposalSlot {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			slot, _ := r.proposalQueue.acquireSlot(ctx, firstASN, class)
			return slot
		}
		for range maxProposalsPerClass {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, err := r.proposeCommand(ctx, view, &command{}, acquireSlot(classPublication))
			cancel()
			require.Error(t, err)
		}
		require.Nil(t, acquireSlot(classPublication), "the proposals are still in Raft")
		require.NotNil(t, acquireSlot(classUnlimited))
		require.NotNil(t, acquireSlot(classLease))
		endLeadership()
		for range maxProposalsPerClass {
			require.NotNil(t, acquireSlot(classPublication))
		}
	})
}

func TestQueuedWritesOfOneMemberDelayAnotherByABoundedCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue proposalQueue
		acquired := make(chan uint32, 1001)
		var slot proposalSlot
		for range maxProposalsPerClass {
			slot, _ = queue.acquireSlot(t.Context(), firstASN, classUnlimited)
		}
		waitForSlot := func(asn uint32) {
			queue.acquireSlot(t.Context(), asn, classUnlimited)
			acquired <- asn
		}
		for range 1000 {
			go waitForSlot(firstASN)
		}
		synctest.Wait()
		go waitForSlot(secondASN)
		synctest.Wait()
		precedingCount := 0
		for slot.release(); <-acquired != secondASN; slot.release() {
			precedingCount++
		}
		require.Equal(t, maxWaitersPerMember, precedingCount)
	})
}
