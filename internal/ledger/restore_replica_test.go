package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestReturningReplicaRestoresNoReplacedDecision(t *testing.T) {
	operator := Writer{Identity: "pathseal://as64500/operator/ann", Member: 64500}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	appendDecision := func(state *State, kind Kind, router string) *State {
		now = now.Add(time.Minute)
		next, refusals := state.AppendEntries(operator, now, Entry{Kind: kind, Member: 64500, Router: router, Basis: state.GetPosition()})
		require.Nil(t, refusals[0])
		return next
	}
	superseded := appendDecision(appendDecision(new(State), KindQuarantined, "umea"), KindQuarantined, "kiruna")
	current := appendDecision(appendDecision(new(State).BeginEpoch(2), KindQuarantined, "umea"), KindQuarantineLifted, "umea")
	admitted := current.AdmitRestoredEntries(0, now, superseded.ListLostEntries(current))
	require.Len(t, admitted, 1)
	require.Equal(t, operator.Identity, admitted[0].Writer)
	current = current.ApplyEntries(admitted...)
	require.True(t, current.GetRouter(64500, "kiruna").Quarantine.IsSet())
	require.False(t, current.GetRouter(64500, "umea").Quarantine.IsSet())
	require.Empty(t, current.AdmitRestoredEntries(0, now, superseded.ListLostEntries(current)))
}

func (l *testLedger) restoreFromReplica(superseded *State) {
	l.now = l.now.Add(time.Second)
	l.State = l.ApplyEntries(l.AdmitRestoredEntries(0, l.now, superseded.ListLostEntries(l.State))...)
}

func TestRestoredKeysOfAnEndedEnrolmentAreRevokedAndNotRetired(t *testing.T) {
	retired, active, current := model.SKI{1}, model.SKI{2}, model.SKI{3}
	for _, isEnrolledAgain := range []bool{false, true} {
		l := newTestLedger(t)
		recovered := l.BeginEpoch(recoveryEpoch)
		l.retireKey("r1", retired)
		l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: active})
		l.requireCode("", anchorCA, Entry{Kind: KindMemberRevoked, EnrolmentSKI: model.SKI{0xca}})
		expected := l.getKey(active).Revocation.At
		if isEnrolledAgain {
			l.requireCode("", anchorCA,
				Entry{Kind: KindMemberCertified, SKI: model.SKI{0xcb}, EnrolmentSKI: model.SKI{0xcb}, Basis: l.GetPosition()})
			l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: current})
		}
		superseded := l.State
		l.State = recovered
		l.requireCode("", anchorCA, Entry{Kind: KindMemberRevoked, EnrolmentSKI: model.SKI{0xca}, OccurredAt: expected})
		l.restoreFromReplica(superseded)
		require.Empty(t, l.listRetiredSKIs())
		require.Equal(t, CauseScheduled, l.getKey(retired).Cause)
		require.Equal(t, []any{CauseMember, expected}, []any{l.getKey(active).Cause, l.getKey(active).Revocation.At})
		require.False(t, l.IsKeyRevoked(memberASN, current))
		require.Empty(t, l.AdmitRestoredEntries(0, l.now, superseded.ListLostEntries(l.State)))
	}
}

func TestRestoredKeyIsNotRetiredAfterALaterEmergency(t *testing.T) {
	ski := model.SKI{1}
	for _, isRepublishedFirst := range []bool{false, true} {
		l := newTestLedger(t)
		recovered := l.BeginEpoch(recoveryEpoch)
		if !isRepublishedFirst {
			l.requireCode("", memberOperator, Entry{Kind: KindEmergencyRequested, Router: "r1", ID: "earlier"})
		}
		l.requireCode("", memberCA, Entry{Kind: KindKeyCertified, Router: "r1", SKI: ski})
		l.retireKey("r1", ski)
		require.Equal(t, []model.SKI{ski}, l.listRetiredSKIs())
		superseded := l.State
		l.State = recovered
		l.requireCode("", memberOperator, Entry{Kind: KindEmergencyRequested, Router: "r1", ID: "later"})
		if isRepublishedFirst {
			l.observeKey(KindKeyPublished, "r1", ski)
			l.State = l.ApplyEntries(Entry{Time: l.now, Kind: KindKeyRevoked, Member: memberASN, SKI: ski, Cause: CauseUnknown})
			l.observeKey(KindKeyWithdrawn, "r1", ski)
		}
		l.restoreFromReplica(superseded)
		require.Equal(t, CauseScheduled, l.getKey(ski).Cause)
		assert.Empty(t, l.listRetiredSKIs(), "isRepublishedFirst: %t", isRepublishedFirst)
	}
}

func TestRestoredEmergencyOnARetiredKeyKeepsItsTime(t *testing.T) {
	ski := model.SKI{1}
	for _, causes := range [][]Cause{{CauseScheduled}, {CauseUnknown, CauseScheduled}} {
		l := newTestLedger(t)
		l.observeKey(KindKeyPublished, "r1", ski)
		recovered := l.BeginEpoch(recoveryEpoch)
		for _, cause := range causes {
			l.State = l.ApplyEntries(Entry{Time: l.now, Kind: KindKeyRevoked, Member: memberASN, SKI: ski, Cause: cause})
		}
		l.observeKey(KindKeyWithdrawn, "r1", ski)
		l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseEmergency})
		superseded, expected := l.State, l.now
		l.State = recovered
		l.restoreFromReplica(superseded)
		assert.Equal(t, expected, l.getKey(ski).ReportedStolenAt, causes)
	}
}

func TestLostEndOfAFreezeDoesNotUndoAFreezeOfTheNewEpoch(t *testing.T) {
	l := newTestLedger(t)
	l.requireCode("", memberOperator, Entry{Kind: KindFrozen, Basis: l.GetPosition()})
	recovered := l.BeginEpoch(recoveryEpoch)
	l.requireCode("", memberOperator, Entry{Kind: KindUnfrozen, Basis: l.GetPosition()})
	superseded := l.State
	l.State = recovered
	l.requireCode("", memberOperator, Entry{Kind: KindFrozen, Basis: l.GetPosition()})
	l.restoreFromReplica(superseded)
	require.True(t, l.GetMember(memberASN).Freeze.IsSet())
}

func TestEmergencyThatIsRestoredAfterTheFederationsRevocationKeepsItsStart(t *testing.T) {
	l, ski := newTestLedger(t), model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", ski)
	recovered := l.BeginEpoch(recoveryEpoch)
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseEmergency})
	superseded, expected := l.State, l.now
	l.State = recovered
	l.requireCode("", anchorCA, Entry{Kind: KindKeyRevokedByFederation, SKI: ski, Proof: []byte{1}})
	l.restoreFromReplica(superseded)
	require.Equal(t, expected, l.getKey(ski).Revocation.SuspectedAt)
	require.Empty(t, l.AdmitRestoredEntries(0, l.now, superseded.ListLostEntries(l.State)))
}

func TestReplicaRestoresAnUnknownCauseAsUnknown(t *testing.T) {
	ski := model.SKI{1}
	for _, isRepublishedFirst := range []bool{false, true} {
		l := newTestLedger(t)
		recovered := l.BeginEpoch(recoveryEpoch)
		revocation := Entry{Time: l.now, Writer: WriterRepository, Kind: KindKeyRevoked, Member: memberASN, SKI: ski, Cause: CauseUnknown}
		superseded := l.ApplyEntries(revocation)
		l.State = recovered
		if isRepublishedFirst {
			l.State = l.ApplyEntries(revocation)
			require.Empty(t, superseded.ListLostEntries(l.State))
		}
		l.restoreFromReplica(superseded)
		require.Equal(t, CauseUnknown, l.getKey(ski).Cause)
	}
}

func TestRestoredRevocationKeepsTheASNOfItsLostPublication(t *testing.T) {
	l := newTestLedger(t)
	recovered := l.BeginEpoch(recoveryEpoch)
	l.observeKey(KindKeyPublished, "r1", model.SKI{1})
	superseded := l.ApplyEntries(Entry{
		Time: l.now, Writer: WriterRepository, Kind: KindKeyRevoked, Member: memberASN, SKI: model.SKI{1}, Cause: CauseUnknown,
	})
	l.State = recovered
	l.restoreFromReplica(superseded)
	require.EqualValues(t, memberASN, l.getKey(model.SKI{1}).ASN)
}
