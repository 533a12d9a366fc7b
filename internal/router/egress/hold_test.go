package egress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestDefaultRouteIsNotWithdrawnWhilePrefixesAreHeld(t *testing.T) {
	held := &rib.Set{}
	sender := &Sender{pipeline: &Pipeline{}, workerCount: 1, defaults: defaultRoutes{isEnding: true}, queue: outputQueue{held: held}}
	sender.export.Store(&policy.Export{})
	held.Add(0)
	sender.advanceDefaultWithdrawal()
	require.False(t, sender.isDefaultPending())
	held.Remove(0)
	sender.advanceDefaultWithdrawal()
	require.True(t, sender.isDefaultPending())
}

func TestHeldPrefixesStayQueuedAndDelayNoOther(t *testing.T) {
	const limit, released = 20_000, rib.Index(9000)
	queue := outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}}
	queue.addTable(limit)
	queue.held.AddBelow(limit)
	require.Zero(t, queue.findNext(laneBulk, 64).mask)
	require.Zero(t, queue.findSendable(laneBulk, getIndexWord(released)))
	for _, index := range []rib.Index{released, released - 64, 0, limit - 1} {
		queue.held.Remove(index)
		word := queue.findNext(laneBulk, 64)
		require.Equal(t, getIndexWord(index), word)
		queue.dequeue(word, word.mask)
	}
	require.Equal(t, limit-4, queue.countLane(laneBulk))
}

func TestHoldReportsTheQueuedChangesOfAdvertisedRoutes(t *testing.T) {
	table := rib.NewTable()
	t.Cleanup(table.Close)
	table.Update(0, func(tx *rib.Tx) {
		sender := &Sender{queue: outputQueue{advertised: &rib.Set{}}}
		NewPipeline(tx, Options{}).senders = []*Sender{sender}
		sender.queue.advertised.AddBelow(4)
		for index, selected := range []lane{laneUrgent, laneBulk, laneEmergency, laneResigns, laneBulk} {
			sender.queue.lanes[selected].Add(rib.Index(index))
		}
		require.EqualValues(t, 0b111, tx.HoldPrefixes(&rib.Set{}).GetWord(0))
	})
}
