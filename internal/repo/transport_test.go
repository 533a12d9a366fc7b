package repo

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"pathseal.example/pathseal/internal/repo/consensus"
)

func TestAppendIsNotQueuedAgainWhileItIsPending(t *testing.T) {
	destination := &peer{dataQueue: make(chan *consensus.Message, 5)}
	sender := &transport{peers: map[uint64]*peer{2: destination}}
	queueAppend := func(incarnation, term, index uint64, entryCount int) bool {
		return sender.queueMessage(&consensus.Message{
			Header: consensus.Header{To: 2, ToIncarnation: incarnation},
			Raft:   raftpb.Message{Type: raftpb.MsgApp, Term: term, Index: index, Entries: make([]raftpb.Entry, entryCount)},
		})
	}
	require.True(t, queueAppend(1, 1, 10, 1))
	require.False(t, queueAppend(1, 1, 10, 2), "a repetition")
	require.True(t, queueAppend(1, 1, 11, 1), "the next entries")
	require.True(t, queueAppend(1, 2, 11, 1), "another term")
	require.True(t, queueAppend(2, 2, 11, 1), "a restarted peer")
	require.True(t, queueAppend(2, 2, 11, 0), "a commit index")
	require.False(t, queueAppend(2, 2, 12, 1), "the queue is full")

	batch, err := collectBatch(<-destination.dataQueue, destination.dataQueue, sender.loadSnapshot)
	require.NoError(t, err)
	require.EqualValues(t, 2, batch.lastAppend.ToIncarnation)
	require.Len(t, batch.lastAppend.Raft.Entries, 1)
	require.True(t, queueAppend(2, 2, 12, 1), "an append that the full queue dropped")
}
