package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestMemberStateInAnOrderDoesNotDependOnThePresenceOfItsCA(t *testing.T) {
	current, member := newCertifiedState(t, ledgerFormatVersion)
	key := member.certifyRouter("r1")
	applyEntry := func(entry ledger.Entry) {
		entry.Time = time.Now()
		current.Ledger = *current.Ledger.ApplyEntries(entry)
	}
	applyEntry(ledger.Entry{
		Kind: ledger.KindKeyPublished, Member: firstASN, Router: "r1", ASN: firstASN, SKI: key.SKI, ExpiresAt: key.NotAfter,
	})
	applyEntry(ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "o", ExpiresAt: time.Now().Add(time.Hour)})
	order := current.Ledger.ListOrders()[0]
	describeProgress := func(isRunning bool) *api.OrderProgress {
		presence := federationPresence{isRunning: map[uint32]bool{firstASN: isRunning}, isComplete: true}
		row := current.describeMemberProgress(&order, firstASN, presence)
		require.Equal(t, 1, row.KeyCount)
		return &api.OrderProgress{Progress: []api.MemberProgress{row}}
	}
	assertState := func(expectedState string, isFinishedWithCA, isFinishedWithoutCA bool) {
		t.Helper()
		for isRunning, isFinished := range map[bool]bool{true: isFinishedWithCA, false: isFinishedWithoutCA} {
			progress := describeProgress(isRunning)
			assert.Equal(t, expectedState, progress.Progress[0].State, "isRunning %t", isRunning)
			assert.Equal(t, isFinished, progress.IsFinished(), "state %s, isRunning %t", expectedState, isRunning)
			assert.Zero(t, progress.CountUnknownCAs())
		}
		incomplete := api.OrderProgress{Progress: []api.MemberProgress{current.describeMemberProgress(&order, firstASN, federationPresence{})}}
		assert.Equal(t, isFinishedWithCA, incomplete.IsFinished(), "state %s with a silent replica", expectedState)
		assert.Equal(t, expectedState != api.MemberDone, incomplete.Progress[0].IsCAUnknown)
		assert.NotEqual(t, api.ManualStoppedCA, incomplete.Progress[0].ManualCause)
	}
	assertState(api.MemberWaiting, false, false)

	emergencyID := order.FormatEmergencyID("r1")
	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: emergencyID})
	assertState(api.MemberReplacing, false, false)

	applyEntry(ledger.Entry{
		Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Member: firstASN, Router: "r1", ASN: firstASN, SKI: key.SKI,
	})
	assertState(api.MemberPurging, false, true)
	assert.Equal(t, api.ManualStoppedCA, describeProgress(false).Progress[0].ManualCause)

	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyFinished, Member: firstASN, ID: emergencyID})
	assertState(api.MemberDone, true, true)
	assert.Empty(t, describeProgress(false).ListManualMembers())
}

// newOrderedState returns a state with the order "first", which covers the one key of firstASN.
func newOrderedState() (current *state, applyEntry func(ledger.Entry)) {
	current = &state{}
	applyEntry = func(entry ledger.Entry) {
		entry.Time, entry.ExpiresAt = time.Now(), time.Now().Add(time.Hour)
		current.Ledger = *current.Ledger.ApplyEntries(entry)
	}
	applyEntry(ledger.Entry{Kind: ledger.KindKeyPublished, Member: firstASN, Router: "r1", ASN: firstASN, SKI: model.SKI{1}})
	applyEntry(ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "first"})
	return current, applyEntry
}

var orderedKeyRevocation = ledger.Entry{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Member: firstASN, SKI: model.SKI{1}}

func TestProgressOfTheLastOrderIncludesEarlierOnesWithKeysLeft(t *testing.T) {
	current, applyEntry := newOrderedState()
	applyEntry(ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "second", Members: []uint32{secondASN}})
	listEarlier := func(id string, caller uint32) []api.OrderProgress {
		return current.describeOrders(api.OrderQuery{ID: id}, caller, federationPresence{}, model.Cycle(testCycle), time.Now()).EarlierUnfinished
	}
	require.Len(t, listEarlier("", 0), 1)
	require.Equal(t, "first", listEarlier("", 0)[0].ID)
	require.Equal(t, 1, listEarlier("", 0)[0].RemainingKeyCount)
	require.Empty(t, listEarlier("second", 0))
	require.Empty(t, listEarlier("", secondASN))
	applyEntry(orderedKeyRevocation)
	require.Empty(t, listEarlier("", 0))
}

func TestProgressOfTheLastOrderIncludesEarlierOnesInTheirPurge(t *testing.T) {
	current, applyEntry := newOrderedState()
	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: "first-r1"})
	applyEntry(orderedKeyRevocation)
	applyEntry(ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "second", Members: []uint32{secondASN}})
	listEarlier := func() []api.OrderProgress {
		return current.describeOrders(api.OrderQuery{}, 0, federationPresence{}, model.Cycle(testCycle), time.Now()).EarlierUnfinished
	}
	require.Len(t, listEarlier(), 1)
	require.Equal(t, api.MemberPurging, listEarlier()[0].Progress[0].State)
	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyFinished, Member: firstASN, ID: "first-r1"})
	require.Empty(t, listEarlier())
}

func TestMemberStaysDoneIfItsCARecordsAnEmergencyAfterTheDeadline(t *testing.T) {
	current, applyEntry := newOrderedState()
	order := current.Ledger.ListOrders()[0]
	applyEntry(orderedKeyRevocation)
	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: order.FormatEmergencyID("r1")})
	require.Equal(t, api.MemberDone, current.describeMemberProgress(&order, firstASN, federationPresence{}).State)
}

func TestRevokedMemberIsDoneAlthoughItsEmergencyIsUnfinished(t *testing.T) {
	current, applyEntry := newOrderedState()
	order := current.Ledger.ListOrders()[0]
	applyEntry(ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: order.FormatEmergencyID("r1")})
	applyEntry(orderedKeyRevocation)
	require.Equal(t, api.MemberPurging, current.describeMemberProgress(&order, firstASN, federationPresence{}).State)
	applyEntry(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: firstASN, Basis: current.Ledger.GetPosition()})
	require.Equal(t, api.MemberDone, current.describeMemberProgress(&order, firstASN, federationPresence{}).State)
}

func TestPresenceIsCompleteOnlyIfEveryReplicaIsCovered(t *testing.T) {
	createAnswer := func(names ...string) api.CAPresence { return api.CAPresence{CoveredReplicas: names} }
	assert.True(t, mergePresence([]api.CAPresence{createAnswer("a"), createAnswer("b"), createAnswer("c")}).isComplete)
	assert.False(t, mergePresence([]api.CAPresence{createAnswer("a"), createAnswer("b"), {}}).isComplete)
	assert.True(t, mergePresence([]api.CAPresence{createAnswer("a", "c"), createAnswer("b"), {}}).isComplete)
	assert.False(t, mergePresence([]api.CAPresence{createAnswer("a", "b"), createAnswer("b"), {}}).isComplete)
}
