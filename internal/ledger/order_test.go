package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

var orderTime = time.Date(2027, 1, 8, 13, 0, 0, 0, time.UTC)

func newOrderEntry(members ...uint32) Entry {
	return Entry{Kind: KindReplacementOrdered, ID: "o", Time: orderTime, ExpiresAt: orderTime.Add(time.Hour), Members: members}
}

func newPublishedEntry(member uint32, id byte, offset time.Duration) Entry {
	return Entry{
		Kind: KindKeyPublished, Member: member, ASN: member, Router: "r", SKI: model.SKI{id}, Time: orderTime.Add(offset),
		ExpiresAt: orderTime.Add(offset + model.RouterCertificateLifetime),
	}
}

func listPendingIDs(state *State) (ids []byte) {
	for _, order := range state.ListPendingOrders(0, func(*Order) bool { return true }) {
		for _, key := range order.Keys {
			ids = append(ids, key.SKI[0])
		}
	}
	return ids
}

func TestOrderCoversTheEarlierKeysOfItsMembersWhateverTheClocks(t *testing.T) {
	state := new(State).ApplyEntries(newPublishedEntry(1, 1, time.Minute), newPublishedEntry(2, 2, 0), newOrderEntry(1),
		newPublishedEntry(1, 3, -time.Minute))
	assert.Equal(t, []byte{1}, listPendingIDs(state))
	for member, expectedCount := range map[uint32]int{1: 1, 2: 0} {
		entries, _ := state.ListEntries(Query{Member: member}, math.MaxInt)
		assert.Len(t, new(State).ApplyEntries(entries...).ListOrders(), expectedCount)
	}
	order := &state.ListOrders()[0]
	key, _ := state.GetKey(1, model.SKI{1})
	state, refusals := state.AppendEntries(Writer{IsCA: true}, order.Deadline, order.DescribeRevocation(&key))
	require.Nil(t, refusals[0])
	assert.Empty(t, listPendingIDs(state))
	assert.Len(t, state.ListOrderedKeys(order, 1), 1)
}

func TestRestoredOrderCoversTheSameKeys(t *testing.T) {
	restore := func(entry Entry) Entry {
		entry.Imported, entry.OccurredAt, entry.Time = true, entry.Time, orderTime.Add(2*time.Hour)
		return entry
	}
	certify := func(id byte, offset time.Duration) Entry {
		entry := newPublishedEntry(1, id, offset)
		entry.Kind = KindKeyCertified
		return restore(entry)
	}
	request := Entry{Kind: KindEmergencyRequested, Member: 1, Router: "r", ID: "o-r", Time: orderTime.Add(-time.Second / 2)}
	// Key 3 replaces the others. Its CA's clock is behind, so its certificate has an earlier second than the order.
	memberEntries := []Entry{
		certify(2, -time.Minute), restore(request), certify(3, -time.Second), newPublishedEntry(1, 2, 2*time.Hour),
		newPublishedEntry(1, 3, 2*time.Hour), newPublishedEntry(1, 4, 2*time.Hour),
	}
	recovered := new(State).ApplyEntries(newPublishedEntry(1, 1, -time.Hour)).BeginEpoch(2)
	assert.Equal(t, []byte{1, 2}, listPendingIDs(recovered.ApplyEntries(memberEntries...).ApplyEntries(restore(newOrderEntry()))))
	assert.Equal(t, []byte{1, 2}, listPendingIDs(recovered.ApplyEntries(restore(newOrderEntry())).ApplyEntries(memberEntries...)))
}

// A recovery has lost the publication of the keys. A cache or their CA repeats it, and the ledger has no other entry for them.
func TestOrderCoversAKeyThatIsPublishedAgainAfterARecovery(t *testing.T) {
	republish := func(id byte, issueOffset time.Duration) Entry {
		entry := newPublishedEntry(1, id, issueOffset)
		entry.Time = orderTime.Add(10 * time.Minute)
		return entry
	}
	beginEpoch := func(offset time.Duration) *State {
		return new(State).BeginEpoch(uint64(orderTime.Add(offset).UnixMilli()))
	}
	restoredOrder := newOrderEntry()
	restoredOrder.Imported, restoredOrder.OccurredAt, restoredOrder.Time = true, orderTime, orderTime.Add(5*time.Minute)
	request := Entry{Kind: KindEmergencyRequested, Member: 1, Router: "r", ID: "o-r", Time: orderTime.Add(time.Second / 2)}
	// Key 2 is the replacement, from the second of the order. Key 3 is later.
	memberEntries := []Entry{republish(1, -time.Hour), republish(2, 0), republish(3, time.Minute), request}
	for name, state := range map[string]*State{
		"order restored first":     beginEpoch(time.Minute).ApplyEntries(restoredOrder).ApplyEntries(memberEntries...),
		"keys restored first":      beginEpoch(time.Minute).ApplyEntries(memberEntries...).ApplyEntries(restoredOrder),
		"order after the recovery": beginEpoch(-time.Minute).ApplyEntries(newOrderEntry()).ApplyEntries(memberEntries...),
	} {
		assert.Equal(t, []byte{1}, listPendingIDs(state), name)
	}
}

func TestOnlyTheFederationOrdersAndOnlyOnce(t *testing.T) {
	_, refusals := new(State).AppendEntries(Writer{Member: 1, IsCA: true}, orderTime, newOrderEntry(),
		Entry{Kind: KindFrozen, Member: 1, Members: []uint32{1}})
	assert.Equal(t, CodeForbidden, refusals[0].Code)
	assert.Equal(t, CodeInvalid, refusals[1].Code)
	expired := newOrderEntry()
	expired.ExpiresAt = orderTime
	state, refusals := new(State).AppendEntries(Writer{IsCA: true}, orderTime, expired, newOrderEntry(2, 1), newOrderEntry(), newOrderEntry())
	assert.Equal(t, CodeInvalid, refusals[0].Code)
	assert.Equal(t, CodeInvalid, refusals[1].Code)
	assert.Len(t, state.ListOrders(), 1)
}
