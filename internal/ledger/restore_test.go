package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

const recoveryEpoch = 1_800_000_000_000

// restoreEntries pushes the lost entries of known as a member's CA does.
func (l *testLedger) restoreEntries(known *State) {
	lost := known.ListLostEntries(l.State)
	for index := range lost {
		lost[index].Writer = memberCA.Identity
	}
	l.State = l.ApplyEntries(l.AdmitRestoredEntries(memberCA.Member, l.now, lost)...)
}

func listDecisions(s *State) (decisions []decisionID) {
	entries, _ := s.ListEntries(Query{}, math.MaxInt)
	for _, entry := range entries {
		if _, isReversible := entry.getCondition(); isReversible {
			decisions = append(decisions, entry.getDecisionID())
		}
	}
	return decisions
}

func TestCopiesOfAnyAgeRestoreEachDecisionOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newTestLedger(t)
		decide := func() {
			pairIndex := random.IntN(len(opposedKinds))
			entry := Entry{Kind: opposedKinds[pairIndex][random.IntN(2)], Basis: l.GetPosition(), Router: []string{"r1", "r1", ""}[pairIndex]}
			l.requireCode("", memberCA, entry)
		}
		copies := []*State{l.State}
		for range 12 {
			decide()
			copies = append(copies, l.State)
		}
		restoreCopy := func(known *State) {
			if random.IntN(2) == 0 {
				l.restoreEntries(known)
			} else {
				l.State = l.ApplyEntries(l.AdmitRestoredEntries(0, l.now, known.ListLostEntries(l.State))...)
			}
		}
		latest := l.State
		l.State = copies[random.IntN(len(copies))].BeginEpoch(recoveryEpoch)
		restoreCopy(copies[random.IntN(len(copies))])
		restoreCopy(latest)
		require.Equal(t, listDecisions(latest), listDecisions(l.State), "seed %d", seed)

		for range 3 {
			decide()
		}
		expected := listDecisions(l.State)
		restoreCopy(copies[random.IntN(len(copies))])
		require.Equal(t, expected, listDecisions(l.State), "seed %d", seed)
	}
}

func TestLostDecisionDoesNotUndoOneOfTheNewEpoch(t *testing.T) {
	l := newTestLedger(t)
	recovered := l.BeginEpoch(recoveryEpoch)
	l.requireCode("", memberCA, Entry{Kind: KindDecommissioned, Router: "r1"})
	known := l.State
	l.State = recovered
	l.requireCode("", memberCA, Entry{Kind: KindDecommissioned, Router: "r1"})
	l.requireCode("", memberCA, Entry{Kind: KindRecommissioned, Router: "r1", Basis: l.GetPosition()})
	l.restoreEntries(known)
	require.False(t, l.GetRouter(memberASN, "r1").Decommission.IsSet())
}

func TestMemberRestoresRetiredKeysAndRevocationsByTheFederation(t *testing.T) {
	l := newTestLedger(t)
	published, lost, compromised := model.SKI{1}, model.SKI{2}, model.SKI{3}
	l.observeKey(KindKeyPublished, "r1", published)
	recovered := l.BeginEpoch(recoveryEpoch)
	l.retireKey("r1", published)
	l.retireKey("r1", lost)
	l.observeKey(KindKeyPublished, "r2", compromised)
	l.requireCode("", anchorCA, Entry{Kind: KindKeyRevokedByFederation, SKI: compromised, Proof: []byte{1}})
	known := l.State
	l.State = recovered
	l.restoreEntries(known)
	require.Equal(t, []model.SKI{lost}, l.listRetiredSKIs(), "a key that the recovered repository publishes is not withdrawn yet")
	require.Equal(t, known.GetNotices().Revoked, l.GetNotices().Revoked)
	require.Equal(t, CauseFederation, l.getKey(compromised).Cause)

	l.requireCode(CodeForbidden, otherCA, Entry{Kind: KindKeyRevokedByFederation, SKI: published, Proof: []byte{1}, Imported: true})
	l.requireCode(CodeForbidden, memberOperator, Entry{Kind: KindKeyRevokedByFederation, SKI: published, Proof: []byte{1}, Imported: true})
}

func TestEarlierRequestDoesNotUndoASecondFreeze(t *testing.T) {
	l := newTestLedger(t)
	l.requireCode("", memberOperator, Entry{Kind: KindFrozen, Basis: l.GetPosition()})
	basis := l.GetPosition()
	for range 2 {
		l.requireCode("", memberOperator, Entry{Kind: KindFrozen, Basis: basis})
		require.Equal(t, basis+1, l.GetPosition())
	}
	l.requireCode(CodeSuperseded, memberOperator, Entry{Kind: KindUnfrozen, Basis: basis})
}
