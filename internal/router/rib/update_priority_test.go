package rib

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/transition"
)

func TestBulkTransactionsWaitForPendingUpdates(t *testing.T) {
	for name, counts := range map[string]struct{ pending, overtaking int }{
		"none": {0, 0}, "a queue": {3, 3}, "a flood": {10 * maxOvertakingCount, maxOvertakingCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := NewTable()
				defer table.Close()
				for range counts.pending {
					table.priority.beginUpdate()
				}
				var bulkCount atomic.Int32
				for round := range int32(2) {
					if round == 0 {
						go table.ReadBulk(func(*ReadTx) { bulkCount.Add(1) })
					} else {
						for range counts.overtaking {
							table.priority.beginUpdate()
						}
						go table.UpdateBulk(transition.CauseLocal, func(*Tx) { bulkCount.Add(1) })
					}
					for range counts.overtaking {
						synctest.Wait()
						require.Equal(t, round, bulkCount.Load())
						table.priority.endUpdate()
					}
					synctest.Wait()
					require.Equal(t, round+1, bulkCount.Load())
				}
			})
		})
	}
}

func TestUpdateIsPendingUntilItEnds(t *testing.T) {
	table := NewTable()
	defer table.Close()
	table.Update(transition.CauseLocal, func(*Tx) { require.Equal(t, 1, table.priority.pendingCount) })
	require.Zero(t, table.priority.pendingCount)
}
