package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const simulatedElectionTicks = 6

// simulator runs real Nodes on a simulated network and simulated disks. The replicated state is the
// concatenation of all commands. A violated invariant panics, as do those of the Raft library.
type simulator struct {
	random   *rand.Rand
	replicas []*simulatedReplica
	now      int
	inFlight map[int][]Message

	lossRate, longDelayRate, writeCrashRate float64
	// sendsKeepalives sends Work.Keepalives before each write, which a crash may then lose.
	sendsKeepalives bool

	// committed is the longest state applied in each epoch.
	committed map[uint64][]byte
	// leaders maps an epoch and term to the incarnation that led it.
	leaders map[LogPosition]uint64
	counts  simulationCounts
}

type simulationCounts struct{ proposals, commits, reads, crashes, diskLosses, coldStarts int }

type simulatedReplica struct {
	id      uint64
	node    *Node // nil while crashed
	disk    DiskState
	backups []DiskState
	state   []byte
	// hasLostData holds from the loss of a disk until the replica serves again.
	hasLostData bool
	pausedUntil int
	// blockedSenders cannot reach this replica.
	blockedSenders ReplicaSet
	// pendingReads maps a read batch to the committed length when it was last requested.
	pendingReads map[uint64]int
}

func newSimulator(seed uint64, replicaCount int) *simulator {
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, 0)), inFlight: map[int][]Message{},
		committed: map[uint64][]byte{}, leaders: map[LogPosition]uint64{},
	}
	genesis := NewGenesis(Lineage{Epoch: 1}, replicaCount, []byte("genesis."))
	for index := range uint64(replicaCount) {
		s.replicas = append(s.replicas, &simulatedReplica{id: index + 1, disk: genesis, backups: []DiskState{{}, genesis}})
	}
	return s
}

func (s *simulator) startReplicas(replicas ...*simulatedReplica) {
	for _, replica := range replicas {
		if replica.node == nil {
			replica.node = NewNode(Options{replica.id, len(s.replicas), simulatedElectionTicks, s.random}, replica.disk)
			replica.state = bytes.Clone(replica.disk.Snapshot.Data)
			replica.pendingReads = map[uint64]int{}
		}
	}
}

func (s *simulator) crashReplicas(replicas ...*simulatedReplica) {
	for _, replica := range replicas {
		if replica.node != nil {
			replica.node = nil
			s.counts.crashes++
		}
	}
}

func (s *simulator) partitionNetwork(side ReplicaSet) {
	for _, replica := range s.replicas {
		replica.blockedSenders = side
		if side.Contains(replica.id) {
			replica.blockedSenders = ^side
		}
	}
}

func (s *simulator) drawEvent(probability float64) bool { return s.random.Float64() < probability }

func (s *simulator) isRunning(replica *simulatedReplica) bool {
	return replica.node != nil && replica.pausedUntil <= s.now
}

func (s *simulator) advanceTicks(count int) {
	for range count {
		for _, replica := range s.replicas {
			if s.isRunning(replica) {
				previousPhase := replica.node.phase
				replica.node.Tick()
				if replica.node.phase != previousPhase {
					s.counts.coldStarts++
				}
				s.completeWork(replica)
			}
		}
		for index := 0; index < len(s.inFlight[s.now]); index++ {
			s.deliverMessage(s.inFlight[s.now][index])
		}
		delete(s.inFlight, s.now)
		s.now++
	}
}

func (s *simulator) deliverMessage(message Message) {
	switch receiver := s.replicas[message.To-1]; {
	case receiver.node == nil || receiver.blockedSenders.Contains(message.From):
	case receiver.pausedUntil > s.now:
		s.inFlight[receiver.pausedUntil] = append(s.inFlight[receiver.pausedUntil], message)
	default:
		receiver.node.ReceiveMessage(message)
		if s.drawEvent(0.8) { // Otherwise the next event shares this one's Work.
			s.completeWork(receiver)
		}
	}
}

func (s *simulator) completeWork(replica *simulatedReplica) {
	node := replica.node
	for work, exists := node.TakeWork(); exists; work, exists = node.TakeWork() {
		for _, message := range work.Appends {
			s.sendMessage(message)
		}
		if s.sendsKeepalives {
			for _, message := range work.Keepalives {
				s.sendMessage(message)
			}
		}
		if work.Write != nil {
			isCrashing := s.drawEvent(s.writeCrashRate)
			if !isCrashing || s.drawEvent(0.5) {
				replica.disk = applyWrite(replica.disk, work.Write)
			}
			if isCrashing {
				s.crashReplicas(replica)
				return
			}
			if work.Write.ClearLog {
				replica.state = bytes.Clone(work.Write.Snapshot.Data)
			}
		}
		replica.state = append(replica.state, slices.Concat(work.Commands...)...)
		s.checkInvariants(replica, work.ConfirmedRead)
		for _, message := range work.Messages {
			s.sendMessage(message)
			if message.Raft.Type == raftpb.MsgSnap {
				node.ReportSnapshotSent(message.To)
			}
		}
	}
}

func (s *simulator) sendMessage(message Message) {
	arrival := s.now + s.random.IntN(3)/2
	if s.drawEvent(s.longDelayRate) {
		arrival += s.random.IntN(10 * simulatedElectionTicks)
	}
	if !s.drawEvent(s.lossRate) {
		s.inFlight[arrival] = append(s.inFlight[arrival], message)
	}
}

func applyWrite(disk DiskState, write *Write) DiskState {
	next := write.DiskState
	next.Entries = append(slices.DeleteFunc(slices.Clone(disk.Entries), func(entry raftpb.Entry) bool {
		return write.ClearLog || entry.Index <= write.Snapshot.Metadata.Index || len(write.Entries) > 0 &&
			entry.Index >= write.Entries[0].Index
	}), write.Entries...)
	return next
}

func (s *simulator) checkInvariants(replica *simulatedReplica, confirmedRead uint64) {
	node := replica.node
	if committed := s.committed[replica.disk.Lineage.Epoch]; bytes.HasPrefix(replica.state, committed) {
		s.committed[replica.disk.Lineage.Epoch] = append(committed, replica.state[len(committed):]...)
	} else if !bytes.HasPrefix(committed, replica.state) {
		panic(fmt.Sprintf("replica %d has lost or reordered a committed command", replica.id))
	}
	if node.isLeader() {
		term := LogPosition{Epoch: node.lineage.Epoch, Term: node.log.hardState.Term}
		if leader, exists := s.leaders[term]; exists && leader != node.incarnation {
			panic(fmt.Sprintf("term %d has two leaders", term.Term))
		}
		s.leaders[term] = node.incarnation
	}
	for batch, minLength := range replica.pendingReads {
		if batch > confirmedRead {
			continue
		}
		if len(replica.state) < minLength {
			panic(fmt.Sprintf("replica %d has confirmed a stale read", replica.id))
		}
		delete(replica.pendingReads, batch)
		s.counts.reads++
	}
	replica.hasLostData = replica.hasLostData && node.phase != PhaseServing
}

// sendRequests submits one unique command and one read to replica.
func (s *simulator) sendRequests(replica *simulatedReplica) (command []byte) {
	s.counts.proposals++
	command = binary.BigEndian.AppendUint32([]byte("cmd:"), uint32(s.counts.proposals))
	if s.isRunning(replica) {
		_ = replica.node.ProposeCommand(command)
		replica.pendingReads[replica.node.RequestRead()] = len(s.committed[replica.node.lineage.Epoch])
		s.completeWork(replica)
	}
	return command
}

// waitForService reports whether replicas come to serve, apply a new command and confirm every read.
func (s *simulator) waitForService(replicas ...*simulatedReplica) bool {
	for range 60 {
		command := s.sendRequests(replicas[0])
		s.advanceTicks(2 * simulatedElectionTicks)
		if !slices.ContainsFunc(replicas, func(replica *simulatedReplica) bool {
			return replica.node.GetLeader() == 0 || !bytes.Contains(replica.state, command) || len(replica.pendingReads) > 0
		}) {
			return true
		}
	}
	return false
}
