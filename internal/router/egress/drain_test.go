package egress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/rib"
)

func TestScheduledDrainAwaitsReceivedResignsUntilTheirDequeue(t *testing.T) {
	sender := &Sender{queue: outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}}}
	word := setWord{0, 1}
	sender.queue.advertised.AddWord(word.index, word.mask)
	sender.queue.addReceivedResigns(word)
	require.True(t, sender.awaitResigns(false), "in laneResigns")
	sender.queue.postpone(word)
	require.True(t, sender.awaitResigns(false), "postponed")
	sender.queue.dequeue(word, word.mask)
	require.False(t, sender.awaitResigns(false), "dequeued")
}
