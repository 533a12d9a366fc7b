package bgp

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestTryWriteKeepsOrderAndBarriersWhenSocketIsFull(t *testing.T) {
	t.Parallel()
	const bodyLength = 3001
	sender, receiver := connectSessions(t, PeerConfig{})
	discardMessages(sender)
	var messageCount uint32
	encodeMessages := func(count int) (data []byte) {
		for range count {
			data = AppendMessage(data, TypeUpdate, binary.BigEndian.AppendUint32(make([]byte, bodyLength-4), messageCount))
			messageCount++
		}
		return data
	}
	require.True(t, sender.TryWrite(encodeMessages(1)))
	require.True(t, sender.TryWrite(encodeMessages(5000)), "the part that does not fit in the socket is buffered")
	require.False(t, sender.TryWrite(AppendEndOfRIB(nil, IPv4)), "a second write is not buffered")
	requireBlocked(t, sender.WaitOutputConsumed)

	last := encodeMessages(1)
	writeResult := make(chan error, 1)
	go func() { writeResult <- sender.Write(last) }()
	for expected := uint32(0); expected < messageCount; {
		for _, message := range testutil.Must(receiver.ReadMessages()) {
			require.Len(t, message.Body, bodyLength)
			require.Equal(t, expected, binary.BigEndian.Uint32(message.Body[bodyLength-4:]))
			expected++
		}
	}
	require.NoError(t, <-writeResult)
	discardMessages(receiver)
	require.NoError(t, sender.WaitOutputConsumed(t.Context()))
	sender.Close(nil)
	require.False(t, sender.TryWrite(last))
}
