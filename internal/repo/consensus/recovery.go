package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const pollIntervalTicks = 2

// The first byte of a log entry's data.
const (
	entryCommand = 1
	entryBarrier = 2 // followed by the requester's ID and incarnation
)

type recoveryState struct {
	// barrierIndex is a committed barrier of this incarnation, or 0.
	barrierIndex uint64
	// minCandidateLog is the longest log seen by the latest successful cold start poll.
	minCandidateLog LogPosition

	round          uint64
	roundStartTick int
	// replies and previousReplies are indexed by replica ID minus 1.
	replies, previousReplies []pollReply
	blocker                  Blocker
}

// pollReply is one replica's answer in a round. Its incarnation is 0 while there is none.
type pollReply struct {
	Status
	incarnation uint64
}

// GetBlocker explains why a replica that is not serving has not begun a cold start.
func (n *Node) GetBlocker() Blocker {
	if n.isResized && n.recovery.blocker.Reason != ReasonLongerLog {
		return Blocker{Reason: ReasonResized}
	}
	return n.recovery.blocker
}

func (n *Node) maySupportCandidate(candidateLog LogPosition) bool {
	return n.phase == PhaseServing || n.phase == PhaseColdStart && candidateLog.Compare(n.recovery.minCandidateLog) >= 0
}

// pollPeers pursues both ways to recover at once: a barrier from a leader, and a cold start.
func (n *Node) pollPeers() {
	n.evaluateRound()
	needsBarrier := n.recovery.barrierIndex == 0 && !n.isResized
	for id := uint64(1); id <= uint64(n.options.ReplicaCount); id++ {
		if id != n.options.ID {
			n.sendMessage(Header{Kind: KindPoll, To: id, Round: n.recovery.round, NeedsBarrier: needsBarrier})
		} else if needsBarrier {
			n.proposeBarrier(id, n.incarnation)
		}
	}
}

func (n *Node) answerPoll(poll Header) {
	n.sendMessage(Header{Kind: KindStatus, To: poll.From, ToIncarnation: poll.FromIncarnation, Round: poll.Round})
	if lineage := poll.Status.Lineage; poll.NeedsBarrier && !lineage.isForeignTo(n.lineage) && lineage.compareEpoch(n.lineage) <= 0 {
		n.proposeBarrier(poll.From, poll.FromIncarnation)
	}
}

func (n *Node) proposeBarrier(id, incarnation uint64) {
	if n.isLeader() {
		data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{entryBarrier}, id), incarnation)
		_ = n.raft.Propose(data) // The requester polls again.
	}
}

func (n *Node) applyBarrier(data []byte, index uint64) {
	id := binary.BigEndian.Uint64(data)
	incarnation := binary.BigEndian.Uint64(data[8:])
	if id == n.options.ID && incarnation == n.incarnation {
		n.recovery.barrierIndex = index
	} else if incarnation == n.peerIncarnations[id] && n.isLeader() {
		n.sendMessage(Header{Kind: KindBarrier, To: id, ToIncarnation: incarnation, BarrierIndex: index})
	}
}

// acceptBarrier ends PhaseWaiting. A waiting replica acknowledges nothing, so a majority of the
// other replicas has stored the barrier. Every forgotten entry that committed precedes it, and
// no forgotten vote for a later term can elect a leader.
func (n *Node) acceptBarrier(leader Status, index uint64) {
	if n.lineage != leader.Lineage || n.recovery.barrierIndex != 0 {
		return
	}
	n.recovery.barrierIndex = index
	if n.phase == PhaseWaiting {
		n.phase = PhaseCatchingUp
		n.startRaft(leader.Term)
		n.postponeCampaign()
	}
}

func (n *Node) finishRecovery() {
	if index := n.recovery.barrierIndex; n.phase != PhaseServing && index != 0 && n.applied.Index >= index {
		n.phase = PhaseServing
		n.intact = true
		n.needsWrite = true
	}
}

// adoptLineage continues with an empty log if lineage is that of a later epoch. The disk keeps its log
// until the snapshot has arrived, because the only other copy may be on one disk.
func (n *Node) adoptLineage(lineage Lineage) {
	if lineage.compareEpoch(n.lineage) <= 0 {
		return
	}
	if disk := n.buildDiskState(nil); n.retainedDisk == nil && !raft.IsEmptySnap(disk.Snapshot) {
		disk.Entries = n.log.listEntriesAfter(disk.Snapshot.Metadata.Index)
		n.retainedDisk = &disk
	}
	n.loadDisk(DiskState{Lineage: lineage})
	n.needsWrite = true
}

// getPollStatus is the status that other replicas see. It omits the entries of an epoch's first leaders until one
// is known to be committed or is a command, so that the first start lasts until a majority has the snapshot.
func (n *Node) getPollStatus() Status {
	status := n.GetStatus()
	if n.log.hardState.Commit == genesisIndex && !slices.ContainsFunc(n.log.listEntriesAfter(genesisIndex), isCommand) {
		status.LastLog.Term, status.LastLog.Index = genesisIndex, genesisIndex
	}
	return status
}

func (n *Node) recordPollReply(reply Header) {
	if reply.Round == n.recovery.round {
		n.recovery.replies[reply.From-1] = pollReply{reply.Status, reply.FromIncarnation}
	}
}

// evaluateRound begins a cold start after two complete rounds with the same incarnations. One
// round is not enough: an entry could move from a replica that has yet to answer, and then loses
// its disk, to one that has already answered.
func (n *Node) evaluateRound() {
	recovery := &n.recovery
	recovery.replies[n.options.ID-1] = pollReply{n.getPollStatus(), n.incarnation}
	plan, blocker := planColdStart(n.options.ID, recovery.replies)
	if blocker.Reason == ReasonNoReply {
		if n.tickCount-recovery.roundStartTick > n.options.ElectionTicks {
			recovery.blocker = blocker
		}
		return
	}
	recovery.blocker = blocker
	recovery.roundStartTick = n.tickCount
	isStable := slices.EqualFunc(recovery.replies, recovery.previousReplies, func(current, previous pollReply) bool {
		return current.incarnation == previous.incarnation
	})
	recovery.round++
	recovery.previousReplies = recovery.replies
	recovery.replies = make([]pollReply, n.options.ReplicaCount)
	if !isStable || blocker.Reason != ReasonNone {
		return
	}
	n.adoptLineage(plan.lineage)
	if n.isResized {
		return
	}
	if plan.isFirstStart() && !n.intact {
		n.intact, n.needsWrite = true, true
	}
	if n.phase == PhaseWaiting {
		n.startRaft(plan.term)
		n.campaignTick = n.tickCount + n.options.Random.IntN(2*pollIntervalTicks)
	}
	n.phase = PhaseColdStart
	recovery.minCandidateLog = plan.longestLog
}
