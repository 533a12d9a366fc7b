package ledger

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

func requireEncodable(t *testing.T, state *State) {
	t.Helper()
	entries, _ := state.ListEntries(Query{}, math.MaxInt)
	_, err := json.Marshal([]any{entries, listAnswers(state)})
	require.NoError(t, err)
	_, err = state.GobEncode()
	require.NoError(t, err)
}

func TestEveryAcceptedTimeCanBeEncoded(t *testing.T) {
	for _, text := range []string{
		"2027-01-01T00:00:00+24:00", "2026-01-01T00:00:00-00:01", "0000-01-01T00:00:00+23:00", "9999-12-31T23:59:59-23:00",
	} {
		instant := testutil.Must(time.Parse(time.RFC3339, text))
		l := newTestLedger(t)
		l.requireCode("", memberCA, Entry{
			Kind: KindKeyRevoked, SKI: model.SKI{1}, Cause: CauseEmergency, SuspectedAt: instant, OccurredAt: instant, ExpiresAt: instant,
		})
		l.State, _ = l.AppendEntries(memberCA, l.now,
			Entry{Kind: KindTLSRevoked, Member: memberASN, Subject: memberOperator.Identity, IssuedUntil: instant})
		requireEncodable(t, l.State)
	}
}

func TestStoredEntryWithAnInvalidZoneOffsetBecomesEncodable(t *testing.T) {
	instant := startTime.In(time.FixedZone("", 24*3600))
	stored := State{position: 1, log: entryLog{tail: []Entry{
		{Position: 1, Time: startTime, Kind: KindTLSRevoked, Member: memberASN, Subject: memberOperator.Identity, IssuedUntil: instant},
	}}}
	var decoded State
	require.NoError(t, decoded.GobDecode(testutil.Must(stored.GobEncode())))
	requireEncodable(t, &decoded)
	require.True(t, decoded.IsTLSRevoked(memberOperator.Identity, startTime))
	require.False(t, decoded.IsTLSRevoked(memberOperator.Identity, startTime.Add(time.Second)))
}

func TestMemberCannotRetireAnotherMembersKey(t *testing.T) {
	l, ski := newTestLedger(t), model.SKI{1}
	l.observeKey(KindKeyPublished, "a", ski)
	l.State = l.ApplyEntries(
		Entry{Time: l.now.Add(time.Second), Kind: KindKeyPublished, Member: otherASN, ASN: memberASN, SKI: ski},
		Entry{Time: l.now.Add(time.Second), Kind: KindKeyWithdrawn, Member: otherASN, SKI: ski})
	l.requireCode("", otherCA, Entry{Kind: KindKeyRevoked, Member: otherASN, SKI: ski, Cause: CauseScheduled})
	require.Empty(t, l.listRetiredSKIs())
}

func TestMemberCannotNameAnotherMembersOperatorAsActor(t *testing.T) {
	for actor, expected := range map[string]string{
		"pathseal://as64501/operator/bo":  memberCA.Identity,
		"pathseal://as645000/operator/bo": memberCA.Identity,
		memberOperator.Identity:           memberOperator.Identity,
		"schedule":                        "schedule",
	} {
		l := newTestLedger(t)
		l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: model.SKI{1}, Cause: CauseEmergency, Actor: actor})
		require.Equal(t, expected, l.getKey(model.SKI{1}).Revocation.Actor)
	}
}

func TestOnlyTheOwnerOfAKeyGetsTheFederationsJustification(t *testing.T) {
	l, ski := newTestLedger(t), model.SKI{1}
	l.observeKey(KindKeyPublished, "a", ski)
	l.requireCode("", otherCA, Entry{Kind: KindKeyCertified, Member: otherASN, Router: "b", SKI: ski})
	l.requireCode("", anchorCA, Entry{Kind: KindKeyRevokedByFederation, SKI: ski, Proof: []byte{1}, Reason: "theft", SuspectedAt: startTime})
	require.Equal(t, "theft", l.getKey(ski).Revocation.Reason)
	copied, _ := l.GetKey(otherASN, ski)
	require.Equal(t, Decision{Position: l.GetPosition(), At: l.now}, copied.Revocation)
}
