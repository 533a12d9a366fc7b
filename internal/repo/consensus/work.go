package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Work is what the owner of a Node must complete, in field order, before it next calls the Node.
type Work struct {
	// Appends are a leader's entries. They may leave before Write, so that all disks work at once: the leader reads no
	// acknowledgement until its own copy is durable (section 10.2.1 of Ongaro's thesis). It is empty without a Write.
	Appends []Message
	// Keepalives may be sent any number of times while Write is in progress, to prevent an election.
	Keepalives []Message
	// SupersededDisk, if not nil, is an earlier epoch that Write replaces, and may hold acknowledged writes that the new one lacks.
	SupersededDisk *DiskState
	// Write, if not nil, must be on stable storage before anything else happens. If its ClearLog
	// is set, its snapshot replaces the application's state.
	Write *Write
	// Commands have committed.
	Commands [][]byte
	Messages []Message
	// ConfirmedRead is the highest confirmed result of RequestRead.
	ConfirmedRead uint64
}

// TakeWork returns the pending work, or false if there is none. Completing one Work can produce another.
func (n *Node) TakeWork() (Work, bool) {
	var work Work
	var entries []raftpb.Entry
	n.issueRead()
	hasReady := n.raft != nil && n.raft.HasReady()
	if hasReady {
		ready := n.raft.Ready()
		n.storeReady(&ready)
		n.raft.Advance(ready) // Its effects appear only in the next Work.
		n.queueRaftMessages(ready.Messages)
		entries = ready.Entries
		work.Commands = n.applyEntries(ready.CommittedEntries)
		n.reads.answers = append(n.reads.answers, ready.ReadStates...)
	}
	if n.clearLog && n.retainedDisk != nil {
		work.SupersededDisk = n.releaseRetainedDisk()
	}
	n.restartedPeers = 0
	n.finishRecovery()
	if hasReads := n.confirmReads(); !hasReads && !hasReady && !n.needsWrite && len(n.outbox) == 0 {
		return work, false
	}
	if n.needsWrite {
		work.Write = &Write{n.buildDiskState(entries), n.clearLog}
		work.Keepalives = n.setSender(n.buildKeepalives())
		work.Appends = n.setSender(n.takeAppends())
	}
	work.Messages = n.setSender(n.outbox)
	work.ConfirmedRead = n.reads.confirmed
	n.outbox = nil
	n.needsWrite = false
	n.clearLog = false
	return work, true
}

func (n *Node) takeAppends() (appends []Message) {
	n.outbox = slices.DeleteFunc(n.outbox, func(message Message) bool {
		isAppend := message.Kind == KindRaft && message.Raft.Type == raftpb.MsgApp
		if isAppend {
			appends = append(appends, message)
		}
		return isAppend
	})
	return appends
}

// buildDiskState returns the content of a Write. A retained disk records only the term, which prevents a second vote in it.
func (n *Node) buildDiskState(entries []raftpb.Entry) DiskState {
	if n.retainedDisk == nil {
		return DiskState{n.lineage, n.intact, n.log.hardState, requireValue(n.log.Snapshot()), entries}
	}
	if state := &n.retainedDisk.HardState; state.Term < n.log.hardState.Term {
		state.Term, state.Vote = n.log.hardState.Term, n.options.ID
	}
	disk := *n.retainedDisk
	disk.Entries = nil // The stored entries stay.
	return disk
}

// releaseRetainedDisk lets the next Write replace the retained disk. It returns that disk unless the epoch has all its writes.
func (n *Node) releaseRetainedDisk() *DiskState {
	disk := n.retainedDisk
	n.retainedDisk = nil
	if last, origin := disk.GetStatus().GetLastWrite(), n.lineage.Origin; last.Epoch == origin.Epoch && last.Compare(origin) <= 0 {
		return nil
	}
	return disk
}

func (n *Node) setSender(messages []Message) []Message {
	status := n.getPollStatus()
	for index := range messages {
		header := &messages[index].Header
		header.From = n.options.ID
		header.FromIncarnation = n.incarnation
		header.Status = status
		if header.Kind == KindRaft {
			header.Round = uint64(n.disks.getLongestDuration())
		}
	}
	return messages
}

// buildKeepalives returns a leader's heartbeats or a follower's heartbeat response. They carry no
// commit index and no read context, so they acknowledge no entry and confirm no read.
func (n *Node) buildKeepalives() (messages []Message) {
	if n.raft == nil {
		return nil
	}
	status := n.raft.BasicStatus()
	for id := uint64(1); id <= uint64(n.options.ReplicaCount); id++ {
		message := raftpb.Message{From: status.ID, To: id, Term: status.Term}
		switch {
		case id == status.ID:
			continue
		case status.Lead == status.ID:
			message.Type = raftpb.MsgHeartbeat
		case status.Lead == id:
			message.Type = raftpb.MsgHeartbeatResp
		default:
			continue
		}
		messages = append(messages, Message{Header{To: id, ToIncarnation: n.peerIncarnations[id]}, message})
	}
	return messages
}

func (n *Node) storeReady(ready *raft.Ready) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		requireSuccess(n.log.ApplySnapshot(ready.Snapshot))
		n.applied.Term = ready.Snapshot.Metadata.Term
		n.applied.Index = ready.Snapshot.Metadata.Index
		n.needsWrite, n.clearLog = true, true
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		n.log.hardState = ready.HardState
	}
	requireSuccess(n.log.Append(ready.Entries))
	n.needsWrite = n.needsWrite || ready.MustSync
}

// queueRaftMessages drops the messages to restarted peers: they may have been built for the
// previous incarnation.
func (n *Node) queueRaftMessages(messages []raftpb.Message) {
	for _, message := range messages {
		if !n.restartedPeers.Contains(message.To) {
			n.outbox = append(n.outbox, Message{Header{To: message.To, ToIncarnation: n.peerIncarnations[message.To]}, message})
		} else if message.Type == raftpb.MsgSnap {
			n.ReportSnapshotSent(message.To)
		}
	}
}

func (n *Node) applyEntries(entries []raftpb.Entry) (commands [][]byte) {
	for _, entry := range entries {
		n.applied.Term, n.applied.Index = entry.Term, entry.Index
		switch {
		case len(entry.Data) == 0: // a new leader's first entry
		case entry.Data[0] == entryBarrier:
			n.applyBarrier(entry.Data[1:], entry.Index)
		default:
			commands = append(commands, entry.Data[1:])
		}
	}
	return commands
}

// GetApplied returns the position of the last entry that a Work has applied.
func (n *Node) GetApplied() LogPosition { return n.applied }

// CompactLog replaces the log up to position, an earlier result of GetApplied, with the
// application's state at that position. It keeps retainedCount entries in memory for lagging peers.
func (n *Node) CompactLog(position LogPosition, snapshotData []byte, retainedCount uint64) {
	if position.Epoch != n.lineage.Epoch {
		return
	}
	voters := listVoters(n.options.ReplicaCount)
	if _, err := n.log.CreateSnapshot(position.Index, &voters, snapshotData); err != nil {
		return // The leader has sent a later snapshot.
	}
	n.needsWrite = true
	_ = n.log.Compact(position.Index - min(position.Index, retainedCount)) // It fails if already compacted.
}
