// Package consensus owns replication: Raft, linearizable reads, and the recovery rule that keeps
// both safe when a replica returns with an old or blank disk. It is deterministic and performs no
// I/O: a Node takes ticks, messages and requests, and returns Work.
package consensus

import (
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 128
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 256 << 20
	heartbeatsPerPeriod = 8
)

// Options configures a Node.
type Options struct {
	// ID is between 1 and ReplicaCount, which must be odd.
	ID           uint64
	ReplicaCount int
	// ElectionTicks, at least 2, is how long a follower waits for a silent leader.
	ElectionTicks int
	// Random must be seeded differently at every start.
	Random *rand.Rand
}

// Node is one replica's state machine. It is not safe for concurrent use.
type Node struct {
	options     Options
	incarnation uint64
	lineage     Lineage
	intact      bool
	phase       Phase
	log         *memoryLog
	raft        *raft.RawNode // nil in PhaseWaiting
	applied     LogPosition
	recovery    recoveryState
	reads       readState
	disks       diskSpeeds
	// isResized means that the disk's epoch has another number of replicas, and hence other quorums.
	// The replica states its log position, but takes part only in a later epoch.
	isResized bool
	// retainedDisk is the earlier epoch that stays on disk until lineage's snapshot replaces it.
	retainedDisk *DiskState

	// peerIncarnations is indexed by replica ID. restartedPeers changed theirs since the last Work.
	peerIncarnations []uint64
	restartedPeers   ReplicaSet

	tickCount     int
	contactTick   int // tick of the last message from a leader or an accepted candidate
	campaignTick  int // when to campaign
	campaignCount int // campaigns since the last message from a leader

	outbox     []Message
	needsWrite bool
	clearLog   bool
}

// NewNode returns a node in PhaseWaiting. The application starts from disk.Snapshot.
func NewNode(options Options, disk DiskState) *Node {
	node := &Node{
		options:          options,
		incarnation:      options.Random.Uint64() | 1,
		peerIncarnations: make([]uint64, options.ReplicaCount+1),
		disks:            diskSpeeds{peerDurations: map[uint64]time.Duration{}},
	}
	node.loadDisk(disk)
	return node
}

func (n *Node) loadDisk(disk DiskState) {
	n.lineage = disk.Lineage
	n.intact = disk.Intact
	n.phase = PhaseWaiting
	n.raft = nil
	voterCount := len(disk.Snapshot.Metadata.ConfState.Voters)
	n.isResized = voterCount != 0 && voterCount != n.options.ReplicaCount
	n.log = newMemoryLog(disk, n.options.ReplicaCount)
	n.applied = LogPosition{disk.Lineage.Epoch, disk.Snapshot.Metadata.Term, disk.Snapshot.Metadata.Index}
	n.recovery = recoveryState{round: n.recovery.round + 1, replies: make([]pollReply, n.options.ReplicaCount)}
	n.reads.answers = nil
}

// startRaft joins Raft at term or later. The replica may have voted in term and forgotten it,
// so it records a vote for itself.
func (n *Node) startRaft(term uint64) {
	if state := &n.log.hardState; state.Term < term || state.Vote == raft.None {
		state.Term = max(state.Term, term)
		state.Vote = n.options.ID
		n.needsWrite = true
	}
	n.raft = requireValue(raft.NewRawNode(&raft.Config{
		ID:                        n.options.ID,
		ElectionTick:              n.options.ElectionTicks,
		HeartbeatTick:             computeHeartbeatTicks(n.options.ElectionTicks),
		Storage:                   n.log,
		Applied:                   n.applied.Index,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  MaxBatchBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}))
}

// computeHeartbeatTicks halves the heartbeat count of a short election timeout, at which a heartbeat
// on every tick would be most of an idle replica's CPU time.
func computeHeartbeatTicks(electionTicks int) int {
	if electionTicks < heartbeatsPerPeriod {
		return 1
	}
	return max(electionTicks/heartbeatsPerPeriod, 2)
}

// GetStatus returns the replica's current status.
func (n *Node) GetStatus() Status {
	lastIndex := requireValue(n.log.LastIndex())
	lastLog := LogPosition{n.lineage.Epoch, requireValue(n.log.Term(lastIndex)), lastIndex}
	return Status{n.lineage, n.phase, n.intact && !n.isResized, n.log.hardState.Term, lastLog}
}

// GetLeader returns the leader's ID. It returns 0 unless this replica is serving and has applied
// an entry of the leader's term, and hence every earlier committed entry.
func (n *Node) GetLeader() uint64 {
	if n.phase != PhaseServing {
		return raft.None
	}
	if status := n.raft.BasicStatus(); status.Term == n.applied.Term {
		return status.Lead
	}
	return raft.None
}

func (n *Node) isLeader() bool {
	return n.raft != nil && n.raft.BasicStatus().RaftState == raft.StateLeader
}

// ProposeCommand submits command to the leader. It can be lost even if the result is nil.
func (n *Node) ProposeCommand(command []byte) error {
	if n.phase != PhaseServing {
		return errors.New("replica is not serving")
	}
	return n.raft.Propose(append([]byte{entryCommand}, command...))
}

// Tick advances the node's time by one unit. The election timer is kept here, not in the Raft
// library, because a recovering replica must not campaign and simulations must be repeatable.
func (n *Node) Tick() {
	n.tickCount++
	if n.phase != PhaseServing && n.tickCount%pollIntervalTicks == 1 {
		n.pollPeers()
	}
	switch {
	case n.raft == nil:
	case n.isLeader():
		n.raft.Tick()
		n.postponeCampaign()
	case n.tickCount == n.contactTick+n.options.ElectionTicks:
		requireSuccess(n.raft.ForgetLeader())
	case n.tickCount >= n.campaignTick && n.maySupportCandidate(n.GetStatus().LastLog):
		requireSuccess(n.raft.Campaign())
		// The first retries come quickly; later ones allow for slow links and disks.
		n.campaignCount++
		delay := min(n.campaignCount*pollIntervalTicks, n.options.ElectionTicks)
		n.campaignTick = n.tickCount + delay + n.options.Random.IntN(delay+1)
	}
}

func (n *Node) postponeCampaign() {
	n.contactTick, n.campaignCount = n.tickCount, 0
	n.campaignTick = n.tickCount + n.options.ElectionTicks + 1 + n.options.Random.IntN(n.options.ElectionTicks/2)
}

// ReceiveMessage processes a message whose From field the caller has authenticated.
func (n *Node) ReceiveMessage(message Message) {
	if message.To != n.options.ID || message.From == n.options.ID || message.From-1 >= uint64(n.options.ReplicaCount) {
		return
	}
	n.recordIncarnation(message.From, message.FromIncarnation)
	sender := message.Status
	if sender.Phase == PhaseServing && !sender.Lineage.isForeignTo(n.lineage) {
		n.adoptLineage(sender.Lineage)
	}
	isAddressedToThisStart := message.ToIncarnation == n.incarnation
	switch {
	case message.Kind == KindPoll:
		n.answerPoll(message.Header)
	case message.Kind == KindRaft && isAddressedToThisStart && sender.Lineage == n.lineage:
		n.recordPeerDisk(&message.Header)
		n.stepRaft(message.Raft)
	case message.Kind == KindRaft:
		n.sendMessage(Header{Kind: KindStatus, To: message.From, ToIncarnation: message.FromIncarnation})
	case message.Kind == KindStatus && isAddressedToThisStart:
		n.recordPollReply(message.Header)
	case message.Kind == KindBarrier && isAddressedToThisStart:
		n.acceptBarrier(sender, message.BarrierIndex)
	}
}

// recordIncarnation makes a leader discard what a restarted peer has acknowledged. Raft never
// lowers a follower's match index, so the peer is removed from the leader's in-memory
// configuration and added again. The replica count is odd, so the quorum size does not change.
func (n *Node) recordIncarnation(peerID, incarnation uint64) {
	if n.peerIncarnations[peerID] == incarnation {
		return
	}
	n.peerIncarnations[peerID] = incarnation
	n.restartedPeers |= 1 << peerID
	if n.isLeader() {
		n.raft.ApplyConfChange(raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode, NodeID: peerID})
		n.raft.ApplyConfChange(raftpb.ConfChange{Type: raftpb.ConfChangeAddNode, NodeID: peerID})
	}
}

func (n *Node) stepRaft(message raftpb.Message) {
	isVoteRequest := message.Type == raftpb.MsgVote || message.Type == raftpb.MsgPreVote
	if n.raft == nil || isVoteRequest && !n.maySupportCandidate(LogPosition{n.lineage.Epoch, message.LogTerm, message.Index}) ||
		message.Type == raftpb.MsgTimeoutNow && n.phase != PhaseServing {
		return
	}
	_ = n.raft.Step(message) // A refused message counts as lost.
	status := n.raft.BasicStatus()
	isFromLeader := message.From == status.Lead &&
		(message.Type == raftpb.MsgHeartbeat || message.Type == raftpb.MsgApp || message.Type == raftpb.MsgSnap)
	isVoteGranted := message.From == status.Vote && message.Type == raftpb.MsgVote
	if message.Term == status.Term && (isFromLeader || isVoteGranted) {
		n.postponeCampaign()
	}
}

// ReportSnapshotSent must follow each message of type raftpb.MsgSnap, whether or not it arrived.
func (n *Node) ReportSnapshotSent(peerID uint64) {
	if n.raft != nil {
		n.raft.ReportSnapshot(peerID, raft.SnapshotFinish)
	}
}

func (n *Node) sendMessage(header Header) { n.outbox = append(n.outbox, Message{Header: header}) }
