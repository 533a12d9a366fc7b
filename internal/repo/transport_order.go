package repo

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
)

// maxReorderDelay is how long a batch waits for its predecessor, which may have been lost.
const maxReorderDelay = 50 * time.Millisecond

// batchOrder restores the order of the numbered batches of one peer, which travel on several connections.
// Raft is safe in any order, but a follower refuses an append that overtakes another, which costs a round trip.
type batchOrder struct{ lastNumber notify.Counter }

// waitForBatch returns once the batch with number, or a later one, has been delivered, or after maxReorderDelay.
func (o *batchOrder) waitForBatch(number uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), maxReorderDelay)
	defer cancel()
	_ = o.lastNumber.WaitForValue(ctx, number, nil) // After the timeout, the batch counts as lost.
}

// recordDelivery accepts a lower number too, because the peer may have restarted.
func (o *batchOrder) recordDelivery(number uint64) { o.lastNumber.SetValue(number) }
