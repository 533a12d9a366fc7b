package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// maxInflightReads lets a read start without waiting for the round trips of an earlier one.
const maxInflightReads = 8

// readState batches linearizable reads. Each batch is one Raft ReadIndex request, which the
// leader confirms with heartbeats that it sends after the request and that carry its unique context.
type readState struct {
	requested, issued, confirmed uint64
	issuedAtTick                 int
	issuedToLeader               uint64
	// answers holds confirmations whose index is not yet applied.
	answers []raft.ReadState
}

// RequestRead returns a batch number. Once Work.ConfirmedRead reaches it, the application's state
// includes every command that had committed before this call.
func (n *Node) RequestRead() uint64 {
	n.reads.requested = n.reads.issued + 1
	return n.reads.requested
}

// issueRead starts a batch for new requests, and replaces the latest one if it may have been lost.
func (n *Node) issueRead() {
	reads := &n.reads
	leader := n.GetLeader()
	isInFlight := reads.issued > reads.confirmed && reads.issuedToLeader == leader &&
		n.tickCount-reads.issuedAtTick <= n.options.ElectionTicks/4
	mayAddBatch := reads.requested > reads.issued && reads.issued-reads.confirmed < maxInflightReads
	if leader == raft.None || reads.confirmed >= reads.requested || isInFlight && !mayAddBatch {
		return
	}
	reads.issued++
	reads.issuedAtTick = n.tickCount
	reads.issuedToLeader = leader
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.incarnation), reads.issued))
}

// confirmReads reports whether the confirmed batch number has advanced.
func (n *Node) confirmReads() bool {
	reads := &n.reads
	previous := n.reads.confirmed
	reads.answers = slices.DeleteFunc(reads.answers, func(answer raft.ReadState) bool {
		isApplied := answer.Index <= n.applied.Index
		if isApplied && binary.BigEndian.Uint64(answer.RequestCtx) == n.incarnation {
			reads.confirmed = max(reads.confirmed, binary.BigEndian.Uint64(answer.RequestCtx[8:]))
		}
		return isApplied
	})
	return reads.confirmed > previous
}
