package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
)

func TestCommitSignalsOnlyTheMembersThatItConcerns(t *testing.T) {
	initial := newEmptyState()
	addEntry := func(entry ledger.Entry) *state {
		return initial.withEntries(&ledgerCommand{Entries: []ledger.Entry{entry}})
	}
	nextEpoch := *initial
	nextEpoch.Position.Epoch++
	published := initial.applyCommand(newPublicationCommand(initial, firstASN, objectMap{"a": {1}}))
	all := []uint32{0, firstASN, secondASN}
	for name, test := range map[string]struct {
		next     replicaView
		expected []uint32
	}{
		"no change":   {replicaView{state: initial, leaderID: 1}, nil},
		"publication": {replicaView{state: published, leaderID: 1}, []uint32{firstASN}},
		"entry":       {replicaView{state: addEntry(ledger.Entry{Kind: ledger.KindKeyRevoked, Member: secondASN}), leaderID: 1}, all[2:]},
		"order":       {replicaView{state: addEntry(ledger.Entry{Kind: ledger.KindReplacementOrdered}), leaderID: 1}, all},
		"no leader":   {replicaView{state: initial}, all},
		"epoch":       {replicaView{state: &nextEpoch, leaderID: 1}, all},
	} {
		var signals memberSignals
		channels := []<-chan struct{}{signals.watchMember(all[0]), signals.watchMember(all[1]), signals.watchMember(all[2])}
		signals.signalChanges(&replicaView{state: initial, leaderID: 1}, &test.next)
		var signalled []uint32
		for index, channel := range channels {
			select {
			case <-channel:
				signalled = append(signalled, all[index])
			default:
			}
		}
		require.Equal(t, test.expected, signalled, name)
	}
}
