package consensus

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func startSimulator(t *testing.T) *simulator {
	s := newSimulator(1, 5)
	s.startReplicas(s.replicas...)
	requireService(t, s, s.replicas...)
	return s
}

func requireService(t *testing.T, s *simulator, replicas ...*simulatedReplica) {
	t.Helper()
	if !s.waitForService(replicas...) {
		t.Fatalf("replicas do not serve: %+v", replicas[0].node.GetBlocker())
	}
}

func requireBlocker(t *testing.T, s *simulator, replica *simulatedReplica, reason Reason, ids ...uint64) {
	t.Helper()
	expected := Blocker{Reason: reason}
	for _, id := range ids {
		expected.Replicas |= 1 << id
	}
	s.advanceTicks(200)
	if actual := replica.node.GetBlocker(); replica.node.phase != PhaseWaiting || actual != expected {
		t.Fatalf("phase is %s with %+v, expected waiting with %+v", replica.node.phase, actual, expected)
	}
}

func recoverDisk(replica *simulatedReplica, epoch uint64, absent ReplicaSet) {
	state := slices.Concat(replica.disk.Snapshot.Data, slices.Concat(replica.disk.ListCommands()...))
	replica.disk = NewGenesis(Lineage{Epoch: epoch, Origin: replica.disk.GetStatus().GetLastWrite(), Absent: absent}, 5, state)
}

// With stock Raft, the restored replica and the two that missed the write elect a leader without it.
func TestRestoredReplicaDoesNotOutvoteAcknowledgedWrite(t *testing.T) {
	s := startSimulator(t)
	restored := s.replicas[2]
	backup := restored.disk
	s.partitionNetwork(1<<4 | 1<<5)
	requireService(t, s, s.replicas[:3]...)
	s.crashReplicas(restored)
	restored.disk = backup
	s.partitionNetwork(1<<1 | 1<<2)
	s.startReplicas(restored)
	requireBlocker(t, s, restored, ReasonNoReply, 1, 2)
	s.partitionNetwork(0)
	requireService(t, s, s.replicas...)
}

// The four that reach each other cannot tell this history from a plain restart of two replicas beside a dead one.
func TestTwoRestoredReplicasWaitForTheUnreachableHolderOfAWrite(t *testing.T) {
	s := startSimulator(t)
	first, second := s.replicas[0], s.replicas[1]
	firstBackup, secondBackup := first.disk, second.disk
	s.partitionNetwork(1<<4 | 1<<5)
	requireService(t, s, s.replicas[:3]...)
	s.crashReplicas(first, second)
	first.disk, second.disk = firstBackup, secondBackup
	s.partitionNetwork(1 << 3)
	s.startReplicas(first, second)
	if s.waitForService(first, second) {
		t.Fatal("the restored replicas serve without replica 3")
	}
	s.partitionNetwork(0)
	requireService(t, s, s.replicas...)
}

func TestCatchingUpReplicaNeitherVotesNorCampaigns(t *testing.T) {
	s := newSimulator(1, 5)
	s.startReplicas(s.replicas[0])
	node := s.replicas[0].node
	header := Header{Kind: KindBarrier, From: 2, To: 1, ToIncarnation: node.incarnation, BarrierIndex: 50,
		Status: Status{Lineage: node.lineage, Term: 7}}
	node.ReceiveMessage(Message{Header: header})
	if work, _ := node.TakeWork(); work.Write == nil || work.Write.HardState.Term != 7 {
		t.Fatalf("write is %+v, expected term 7", work.Write)
	}
	header.Kind = KindRaft
	for range 10 * simulatedElectionTicks {
		node.Tick()
		node.ReceiveMessage(Message{header, raftpb.Message{Type: raftpb.MsgVote, From: 2, To: 1, Term: 8, LogTerm: 7, Index: 49}})
		if work, _ := node.TakeWork(); slices.ContainsFunc(work.Messages, func(message Message) bool { return message.Kind != KindPoll }) {
			t.Fatalf("messages are %+v, expected only polls", work.Messages)
		}
	}
}

func TestColdStartNeedsTwoRoundsWithSameIncarnations(t *testing.T) {
	s := newSimulator(1, 3)
	s.startReplicas(s.replicas[0])
	node := s.replicas[0].node
	for round, incarnation := range []uint64{1, 2, 3, 3} {
		for _, id := range []uint64{2, 3} {
			node.recordPollReply(Header{From: id, FromIncarnation: incarnation, Round: node.recovery.round, Status: node.GetStatus()})
		}
		node.evaluateRound()
		if (node.phase == PhaseColdStart) != (round == 3) {
			t.Fatalf("phase after round %d is %s", round, node.phase)
		}
	}
}

func TestColdStartVotesOnlyInLaterTermForLongestLog(t *testing.T) {
	for _, test := range []struct {
		term, lastIndex uint64
		expected        bool
	}{{10, 20, true}, {9, 20, false}, {10, 19, false}} {
		s := newSimulator(1, 3)
		s.startReplicas(s.replicas[0])
		node := s.replicas[0].node
		status := Status{Lineage: node.lineage, Intact: true, Term: 9, LastLog: LogPosition{1, 8, 20}}
		for _, id := range []uint64{2, 3, 2, 3} {
			node.recordPollReply(Header{From: id, FromIncarnation: 1, Round: node.recovery.round, Status: status})
			node.evaluateRound()
		}
		node.stepRaft(raftpb.Message{Type: raftpb.MsgVote, From: 2, To: 1, Term: test.term, LogTerm: 8, Index: test.lastIndex})
		if actual := node.raft.BasicStatus().Vote == 2; actual != test.expected {
			t.Errorf("%+v: vote granted is %t", test, actual)
		}
	}
}

func TestColdStartNeedsEveryReplica(t *testing.T) {
	s := startSimulator(t)
	s.crashReplicas(s.replicas...)
	s.startReplicas(s.replicas[:4]...)
	requireBlocker(t, s, s.replicas[0], ReasonNoReply, 5)
	s.startReplicas(s.replicas...)
	requireService(t, s, s.replicas...)
}

func TestRecoveryAfterLossOfMajorityUsesLongestLog(t *testing.T) {
	s := startSimulator(t)
	s.crashReplicas(s.replicas[4])
	requireService(t, s, s.replicas[:4]...)
	s.crashReplicas(s.replicas...)
	for _, replica := range s.replicas[:3] {
		replica.disk = DiskState{}
	}
	s.startReplicas(s.replicas...)
	requireBlocker(t, s, s.replicas[3], ReasonMajorityLost, 1, 2, 3)

	s.crashReplicas(s.replicas[4])
	recoverDisk(s.replicas[4], 2, 0)
	s.startReplicas(s.replicas...)
	requireBlocker(t, s, s.replicas[4], ReasonLongerLog, 4)

	s.crashReplicas(s.replicas[3])
	recoverDisk(s.replicas[3], 3, 0)
	s.startReplicas(s.replicas...)
	requireService(t, s, s.replicas...)
	if !bytes.HasPrefix(s.committed[3], s.committed[1]) {
		t.Error("epoch 3 lacks commands of epoch 1")
	}
}

func TestAbsentReplicasJoinRecoveredEpoch(t *testing.T) {
	const absent = 1<<4 | 1<<5
	s := startSimulator(t)
	s.partitionNetwork(absent)
	s.crashReplicas(s.replicas[:3]...)
	recoverDisk(s.replicas[0], 2, absent)
	s.startReplicas(s.replicas...)
	requireService(t, s, s.replicas[:3]...)
	s.partitionNetwork(0)
	requireService(t, s, s.replicas...)
}

func TestReplicaKeepsItsLogWhenItAdoptsASecondEpochBeforeTheFirstSnapshot(t *testing.T) {
	node := startSimulator(t).replicas[0].node
	lineage := node.lineage
	lineage.Epoch++
	node.adoptLineage(lineage)
	entryCount := len(node.retainedDisk.Entries)
	lineage.Epoch++
	node.adoptLineage(lineage)
	if actual := len(node.retainedDisk.Entries); actual != entryCount || actual == 0 {
		t.Errorf("the retained disk has %d entries, expected %d and at least 1", actual, entryCount)
	}
}

func TestInitOrRecoverOnOneReplicaLeavesRunningQuorumIntact(t *testing.T) {
	for reason, repositoryID := range map[Reason][16]byte{ReasonEarlierEpochRuns: {}, ReasonForeignRepository: {1}} {
		s := startSimulator(t)
		s.crashReplicas(s.replicas[0])
		s.replicas[0].disk = NewGenesis(Lineage{RepositoryID: repositoryID, Epoch: 2}, 5, []byte("empty"))
		s.startReplicas(s.replicas...)
		requireBlocker(t, s, s.replicas[0], reason, 2, 3, 4, 5)
		requireService(t, s, s.replicas[1:]...)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	message := Message{Header{From: 1, To: 2, Status: Status{Term: 3}},
		raftpb.Message{Entries: []raftpb.Entry{{Index: 4, Data: []byte("data")}}}}
	f.Add(requireValue(AppendMessage(nil, &message)))
	f.Fuzz(func(t *testing.T, batch []byte) {
		messages, _ := DecodeMessages(batch)
		for _, expected := range messages {
			actual, err := DecodeMessages(requireValue(AppendMessage(nil, &expected)))
			if err != nil || !reflect.DeepEqual(actual, []Message{expected}) {
				t.Fatalf("round trip gives %+v and error %v, expected %+v", actual, err, expected)
			}
		}
	})
}
