package repo

import (
	"sync"
	"time"
)

// maxReorderDelay is how long a batch waits for its predecessor, which may have been lost.
const maxReorderDelay = 50 * time.Millisecond

// batchOrder restores the order of the numbered batches of one peer, which travel on several connections.
// Raft is safe in any order, but a follower refuses an append that overtakes another, which costs a round trip.
type batchOrder struct {
	mutex      sync.Mutex
	lastNumber uint64
	// advanced, unless it is nil, closes when lastNumber changes.
	advanced chan struct{}
}

// waitForBatch returns once the batch with number, or a later one, has been delivered, or after maxReorderDelay.
func (o *batchOrder) waitForBatch(number uint64) {
	timeout := time.After(maxReorderDelay)
	for {
		o.mutex.Lock()
		if o.advanced == nil {
			o.advanced = make(chan struct{})
		}
		advanced := o.advanced
		isDelivered := o.lastNumber >= number
		o.mutex.Unlock()
		if isDelivered {
			return
		}
		select {
		case <-advanced:
		case <-timeout:
			return
		}
	}
}

// recordDelivery accepts a lower number too, because the peer may have restarted.
func (o *batchOrder) recordDelivery(number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastNumber = number
	if o.advanced != nil {
		close(o.advanced)
		o.advanced = nil
	}
}
