package ledger

import (
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestKeyIsWithheldOnlyIfARecoveryHasLostItsWithdrawal(t *testing.T) {
	recoveredAt := time.Now()
	newEntry := func(kind Kind, cause Cause, member uint32, age time.Duration) Entry {
		return Entry{Kind: kind, Cause: cause, Member: member, ASN: 1, Router: "r1", SKI: model.SKI{1}, Time: recoveredAt.Add(-age)}
	}
	emergency, scheduled := newEntry(KindKeyRevoked, CauseEmergency, 1, time.Minute), newEntry(KindKeyRevoked, CauseScheduled, 1, time.Minute)
	for name, test := range map[string]struct {
		entries                     []Entry
		withheldCount, retiredCount int
	}{
		"unrevoked":          {},
		"emergency":          {[]Entry{emergency}, 1, 0},
		"unknown cause":      {[]Entry{newEntry(KindKeyRevoked, CauseUnknown, 1, time.Minute)}, 1, 0},
		"scheduled":          {[]Entry{scheduled}, 1, 1},
		"later quarantine":   {[]Entry{scheduled, newEntry(KindQuarantined, "", 1, time.Second)}, 1, 0},
		"withdrawn":          {entries: []Entry{emergency, newEntry(KindKeyWithdrawn, "", 1, -time.Minute)}},
		"after the recovery": {entries: []Entry{newEntry(KindKeyRevoked, CauseEmergency, 1, -time.Minute)}},
		"other member": {entries: []Entry{
			newEntry(KindKeyPublished, "", 2, time.Hour), newEntry(KindKeyRevoked, CauseEmergency, 2, time.Minute),
		}},
	} {
		state := new(State).ApplyEntries(newEntry(KindKeyPublished, "", 1, time.Hour)).ApplyEntries(test.entries...)
		notices := state.DeriveNotices(recoveredAt)
		require.Len(t, notices.Withheld, test.withheldCount, name)
		require.Len(t, notices.Retired, test.retiredCount, name)
		require.Equal(t, test.withheldCount == 0, notices.Version == state.GetNoticesVersion(), name)
	}
}

func TestEachEndOfOriginsChangesTheDerivedNotices(t *testing.T) {
	first := new(State).ApplyEntries(Entry{Kind: KindOriginsEnded, Member: 1, Subject: "7"})
	second := first.ApplyEntries(Entry{Kind: KindOriginsEnded, Member: 1, Subject: "9"})
	// A returning replica restores an earlier end.
	notices := second.ApplyEntries(Entry{Kind: KindOriginsEnded, Member: 1, Subject: "8"}).DeriveNotices(time.Time{})
	require.Equal(t, map[uint32]*big.Int{1: big.NewInt(9)}, notices.EndedManifests)
	require.NotEqual(t, first.DeriveNotices(time.Time{}).Version, notices.Version)
	require.Zero(t, second.GetNoticesVersion(), "replicas of earlier releases do not advance the serial")
}
