package egress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// A batch has only the hops that its sender's peer lacked. A drain waits only for the senders that have recorded its key.
func TestSenderReusesABatchOnlyAfterAsManyReceivedResignsAndRecordsItsKeys(t *testing.T) {
	const set, storedResignCount = 1, 1
	word, key := setWord{0, 1}, model.KeyID{ASN: 64500}
	pipeline := &Pipeline{senders: make([]*Sender, minSharingSenderCount)}
	pipeline.resigns.storeBatch(set, &sharedResigns{words: []resignWord{{setWord: word, resigned: word.mask}}, keys: rib.KeySet{key: true}})
	for resignCount := range storedResignCount + 2 {
		sender := &Sender{
			pipeline: pipeline, sentKeys: newSentKeys(), queue: outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}},
		}
		sender.queue.advertised.AddWord(word.index, word.mask)
		sender.queue.resignAdvertised(laneResigns)
		for range resignCount {
			sender.queue.addReceivedResigns(word)
		}
		isReused := (&batch{sender: sender, write: &pendingWrite{}}).reuseResigns(laneResigns, set)
		require.Equal(t, resignCount == storedResignCount, isReused, "reuse after %d received re-signs", resignCount)
		require.Equal(t, isReused, sender.sentKeys.containsKey(key), "recorded key after %d received re-signs", resignCount)
	}
}
