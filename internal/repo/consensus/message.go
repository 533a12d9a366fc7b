package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Phase is how far a replica has recovered since it started.
type Phase uint8

// The phases. Every start begins in PhaseWaiting, because an old disk looks intact.
const (
	// PhaseWaiting drops every Raft message.
	PhaseWaiting Phase = iota
	// PhaseCatchingUp accepts appends, but neither votes nor campaigns.
	PhaseCatchingUp
	// PhaseColdStart supports only a candidate whose log is at least every replica's log.
	PhaseColdStart
	// PhaseServing has applied a barrier that was requested after the start.
	PhaseServing
)

// String returns the phase's name in the status API.
func (p Phase) String() string {
	return [...]string{"waiting", "catching_up", "cold_start", "serving"}[p]
}

// LogPosition identifies a log entry across epochs.
type LogPosition struct{ Epoch, Term, Index uint64 }

// Compare orders logs by their last entries, as a Raft election does.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ReplicaSet is a bit mask in which bit N stands for replica ID N.
type ReplicaSet uint16

// Contains reports whether id is in the set.
func (s ReplicaSet) Contains(id uint64) bool { return s&(1<<id) != 0 }

// Lineage identifies one Raft log. It is zero on a blank disk.
type Lineage struct {
	// RepositoryID is chosen by init. Replicas of different repositories never exchange data.
	RepositoryID [16]byte
	Epoch        uint64
	SessionID    [16]byte
	// Origin is the end of the log from which this epoch was recovered.
	Origin LogPosition
	// Absent lists replicas that the first cold start of this epoch does not wait for.
	Absent ReplicaSet
}

func (l Lineage) compareEpoch(other Lineage) int {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), bytes.Compare(l.SessionID[:], other.SessionID[:]))
}

func (l Lineage) isForeignTo(other Lineage) bool {
	return l.Epoch != 0 && other.Epoch != 0 && l.RepositoryID != other.RepositoryID
}

// Status describes the sender of a message.
type Status struct {
	Lineage Lineage
	Phase   Phase
	// Intact is false if the disk is known to be blank or copied, until the replica serves again.
	Intact  bool
	Term    uint64
	LastLog LogPosition
}

// Kind is the type of a Message.
type Kind uint8

// The kinds.
const (
	KindRaft    Kind = iota // carries Message.Raft
	KindPoll                // requests a KindStatus and, with NeedsBarrier, a KindBarrier
	KindStatus              // answers a poll, or corrects a sender's stale ToIncarnation
	KindBarrier             // says that the receiver's barrier has committed
)

// Header is the fixed-size part of a Message.
type Header struct {
	Kind     Kind
	From, To uint64
	// An incarnation is random per start, so no start receives a reply meant for an earlier one.
	FromIncarnation, ToIncarnation uint64
	Status                         Status
	// Round numbers a poll. In a KindRaft it is the longest of the sender's recent writes in nanoseconds, or 0 from an earlier release.
	Round        uint64
	NeedsBarrier bool
	BarrierIndex uint64
}

// Message travels between replicas. It may be lost, delayed or reordered.
type Message struct {
	Header
	Raft raftpb.Message
}

// MaxBatchBytes is the size limit of the input of DecodeMessages, and hence of a snapshot.
const MaxBatchBytes = 2 << 30

const wireVersion = 1

type frame struct {
	Version    uint8
	Header     Header
	RaftLength uint32
}

// AppendMessage appends the wire form of message to batch.
func AppendMessage(batch []byte, message *Message) ([]byte, error) {
	payload, err := message.Raft.Marshal()
	if err != nil {
		return nil, err
	}
	batch, err = binary.Append(batch, binary.BigEndian, frame{wireVersion, message.Header, uint32(len(payload))})
	return append(batch, payload...), err
}

// DecodeMessages parses a batch built by AppendMessage.
func DecodeMessages(batch []byte) ([]Message, error) {
	if len(batch) > MaxBatchBytes {
		return nil, fmt.Errorf("batch exceeds the limit of %d bytes", MaxBatchBytes)
	}
	var messages []Message
	for len(batch) > 0 {
		if batch[0] != wireVersion {
			return nil, fmt.Errorf("replica message has version %d, expected %d", batch[0], wireVersion)
		}
		var decoded frame
		length, err := binary.Decode(batch, binary.BigEndian, &decoded)
		batch = batch[length:]
		if err != nil || int(decoded.RaftLength) > len(batch) {
			return nil, errors.New("replica message is truncated")
		}
		message := Message{Header: decoded.Header}
		if err := message.Raft.Unmarshal(batch[:decoded.RaftLength]); err != nil {
			return nil, err
		}
		messages = append(messages, message)
		batch = batch[decoded.RaftLength:]
	}
	return messages, nil
}
