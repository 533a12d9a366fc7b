package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
