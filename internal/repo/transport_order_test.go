package repo

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBatchWaitsForItsPredecessorOnlyUntilThatCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order batchOrder
		delivered := make(chan uint64, 8)
		deliverBatch := func(number uint64) time.Duration {
			startTime := time.Now()
			order.waitForBatch(number - 1)
			delivered <- number
			order.recordDelivery(number)
			return time.Since(startTime)
		}
		for _, number := range []uint64{3, 2, 1} {
			go deliverBatch(number)
			synctest.Wait()
		}
		assert.Equal(t, []uint64{1, 2, 3}, []uint64{<-delivered, <-delivered, <-delivered})
		assert.Equal(t, maxReorderDelay, deliverBatch(5))
		assert.Zero(t, deliverBatch(6))
		assert.Zero(t, deliverBatch(1), "the sender has restarted")
	})
}
