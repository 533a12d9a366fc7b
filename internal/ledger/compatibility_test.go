package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

// The first release with a ledger adds a notice for every KindKeyRevokedByFederation, and later ones only for the first.
func TestEarlierSuspicionIsNoSecondRevocationByTheFederation(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", ski)
	revocation := Entry{Kind: KindKeyRevokedByFederation, SKI: ski, Proof: []byte{1}}
	l.requireCode("", anchorCA, revocation)
	revocation.SuspectedAt = startTime.Add(-time.Hour)
	l.requireCode("", anchorCA, revocation)
	position := l.GetPosition()
	l.requireCode("", anchorCA, revocation)
	require.Equal(t, position, l.GetPosition())

	entries, _ := l.ListEntries(Query{Kinds: []Kind{KindKeyRevokedByFederation}}, math.MaxInt)
	require.Len(t, entries, 1)
	require.Equal(t, CauseFederation, l.getKey(ski).Cause)
	require.Equal(t, revocation.SuspectedAt, l.getKey(ski).Revocation.SuspectedAt)
}

// The first release with a ledger lists such a key as retired, and later ones do not.
func TestRevocationOfAnotherMembersKeyIsNotRecordedAsScheduled(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.State = l.ApplyEntries(Entry{Time: l.now, Kind: KindKeyPublished, Member: otherASN, ASN: memberASN, SKI: ski})
	l.retireKey("r1", ski)
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseScheduled})
	key, _ := l.GetKey(memberASN, ski)
	require.Equal(t, CauseUnknown, key.Cause)
}

// listNoticeChanges reports, for each of entries, whether it changes the notices and so advances the repository's serial.
func (l *testLedger) listNoticeChanges(entries ...Entry) (changes []bool) {
	for _, entry := range entries {
		l.now = l.now.Add(time.Second)
		entry.Time = l.now
		var reloaded State
		require.NoError(l.t, reloaded.GobDecode(testutil.Must(l.GobEncode())))
		l.State = reloaded.ApplyEntries(entry)
		changes = append(changes, l.GetNoticesVersion() == l.GetPosition())
	}
	return changes
}

// The expected changes in the next two tests are those of the first release with a ledger, which has admitted such entries.
func TestStoredRetirementOfAnotherMembersKeyOnlyAdvancesTheSerial(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", ski)
	require.Equal(t, []bool{false, false, true}, l.listNoticeChanges(
		Entry{Kind: KindKeyPublished, Member: otherASN, ASN: memberASN, SKI: ski},
		Entry{Kind: KindKeyWithdrawn, Member: otherASN, SKI: ski},
		Entry{Kind: KindKeyRevoked, Member: otherASN, SKI: ski, Cause: CauseScheduled}))
	require.Empty(t, l.listRetiredSKIs())
	quarantine := Entry{Kind: KindQuarantined, Member: otherASN, Router: "r2"}
	require.Equal(t, []bool{true, false}, l.listNoticeChanges(quarantine, quarantine))
}

func TestStoredEventTimesBefore1970KeepTheirOrder(t *testing.T) {
	for _, test := range []struct {
		quarantineYear, revocationYear int
		isRetired                      bool
	}{{1969, 1960, false}, {1960, 1969, true}, {-1, 0, true}, {0, 0, true}} {
		l := newTestLedger(t)
		ski := model.SKI{1}
		l.observeKey(KindKeyPublished, "r1", ski)
		getTime := func(year int) time.Time { return time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC) }
		require.Equal(t, []bool{false, false, test.isRetired}, l.listNoticeChanges(
			Entry{Kind: KindQuarantined, Member: memberASN, Router: "r1", OccurredAt: getTime(test.quarantineYear)},
			Entry{Kind: KindKeyRevoked, Member: memberASN, SKI: ski, Cause: CauseScheduled, OccurredAt: getTime(test.revocationYear)},
			Entry{Kind: KindKeyWithdrawn, Member: memberASN, SKI: ski}), test)
	}
	l := newTestLedger(t)
	l.observeKey(KindKeyPublished, "r1", model.SKI{1})
	require.Equal(t, []bool{false, false}, l.listNoticeChanges(
		Entry{Kind: KindKeyRevoked, Member: memberASN, SKI: model.SKI{1}, Cause: CauseScheduled, OccurredAt: time.Time{}.Add(-day)},
		Entry{Kind: KindKeyWithdrawn, Member: memberASN, SKI: model.SKI{1}}), "a revocation before the zero time")
}
