package repo

import (
	"context"
	"sync"
)

// maxProposalsPerClass bounds the proposals of one writeClass that a replica has in Raft. Further writes wait outside, where an
// abandoned or repeated one costs nothing. Inside, they would time out, be proposed again, and delay the other classes.
const maxProposalsPerClass = 32

// maxWaitersPerMember bounds the writes of one member and class that precede a write of another member in the queue.
const maxWaitersPerMember = 4

// proposalQueue holds the slots of each writeClass, so revocations and leases wait for no other write. The zero value is ready for use.
type proposalQueue struct {
	// slots maps a writeClass to a chan struct{} with an element for each slot in use.
	slots sync.Map
	// waiters maps a rateKey to a chan struct{} with an element for each of its writes that waits for slots.
	waiters sync.Map
}

// proposalSlot is the channel of which its holder has one element, or nil.
type proposalSlot chan struct{}

// acquireSlot returns nil if ctx ends first.
func (q *proposalQueue) acquireSlot(ctx context.Context, asn uint32, class writeClass) (slot proposalSlot, hasWaited bool) {
	stored, _ := q.slots.LoadOrStore(class, make(proposalSlot, maxProposalsPerClass))
	slot = stored.(proposalSlot)
	select {
	case slot <- struct{}{}:
		return slot, false
	default:
	}
	stored, _ = q.waiters.LoadOrStore(rateKey{asn, class}, make(chan struct{}, maxWaitersPerMember))
	waiters := stored.(chan struct{})
	select {
	case waiters <- struct{}{}:
		defer func() { <-waiters }()
	case <-ctx.Done():
		return nil, true
	}
	select {
	case slot <- struct{}{}:
		return slot, true
	case <-ctx.Done():
		return nil, true
	}
}

// release does nothing for nil.
func (s proposalSlot) release() {
	if s != nil {
		<-s
	}
}
