package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// genesisIndex is the index, and the term, of the snapshot with which an epoch begins.
const genesisIndex = 1

// DiskState is everything that a replica persists. The zero value is a blank disk.
type DiskState struct {
	Lineage   Lineage
	Intact    bool
	HardState raftpb.HardState
	Snapshot  raftpb.Snapshot
	// Entries follow Snapshot without a gap.
	Entries []raftpb.Entry
}

// Write is an atomic change of the DiskState. Lineage, Intact, HardState and Snapshot replace
// the stored ones. Entries replace the stored entries from their first index on, and stored
// entries that Snapshot covers are deleted.
type Write struct {
	DiskState
	// ClearLog first deletes every stored entry.
	ClearLog bool
}

// NewGenesis returns the disk with which an epoch begins. snapshotData is the application's state.
func NewGenesis(lineage Lineage, replicaCount int, snapshotData []byte) DiskState {
	metadata := raftpb.SnapshotMetadata{Index: genesisIndex, Term: genesisIndex, ConfState: listVoters(replicaCount)}
	return DiskState{
		Lineage:   lineage,
		Intact:    true,
		HardState: raftpb.HardState{Term: genesisIndex, Commit: genesisIndex},
		Snapshot:  raftpb.Snapshot{Metadata: metadata, Data: snapshotData},
	}
}

// GetStatus returns the status of a replica that has just started on this disk.
func (d *DiskState) GetStatus() Status {
	lastLog := LogPosition{d.Lineage.Epoch, d.Snapshot.Metadata.Term, d.Snapshot.Metadata.Index}
	if count := len(d.Entries); count > 0 {
		lastLog.Term = d.Entries[count-1].Term
		lastLog.Index = d.Entries[count-1].Index
	}
	return Status{Lineage: d.Lineage, Intact: d.Intact, Term: d.HardState.Term, LastLog: lastLog}
}

// ListCommands returns every command after the snapshot, committed or not.
func (d *DiskState) ListCommands() (commands [][]byte) {
	for _, entry := range d.Entries {
		if isCommand(entry) {
			commands = append(commands, entry.Data[1:])
		}
	}
	return commands
}

func isCommand(entry raftpb.Entry) bool { return len(entry.Data) > 0 && entry.Data[0] == entryCommand }

func listVoters(replicaCount int) (state raftpb.ConfState) {
	for index := range uint64(replicaCount) {
		state.Voters = append(state.Voters, index+1)
	}
	return state
}

// memoryLog is the in-memory copy of the disk. Its voters are fixed, also while it is empty.
type memoryLog struct {
	*raft.MemoryStorage
	hardState    raftpb.HardState
	replicaCount int
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return l.hardState, listVoters(l.replicaCount), nil
}

// listEntriesAfter returns the entries that follow index, which must not be compacted.
func (l *memoryLog) listEntriesAfter(index uint64) []raftpb.Entry {
	lastIndex := requireValue(l.LastIndex())
	if lastIndex == index {
		return nil
	}
	return requireValue(l.Entries(index+1, lastIndex+1, math.MaxUint64))
}

func newMemoryLog(disk DiskState, replicaCount int) *memoryLog {
	log := &memoryLog{raft.NewMemoryStorage(), disk.HardState, replicaCount}
	if !raft.IsEmptySnap(disk.Snapshot) {
		requireSuccess(log.ApplySnapshot(disk.Snapshot))
	}
	requireSuccess(log.Append(disk.Entries))
	return log
}

// requireSuccess panics on an error that only a violated invariant can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}
