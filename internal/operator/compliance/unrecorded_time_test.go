package compliance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

func (h *history) requireOnlyEmergency(t *testing.T, startedAt, endedAt time.Time, verdict string) {
	t.Helper()
	rows := h.buildReport(time.Time{}, time.Time{}).Emergencies
	require.Len(t, rows, 1)
	require.Equal(t, []any{startedAt, endedAt, verdict}, []any{rows[0].StartedAt, rows[0].EndedAt, rows[0].Verdict})
}

func TestMemberRevocationWithoutARequestCountsFromTheEnrolment(t *testing.T) {
	h := newHistory(1)
	h.now = getDay(2)
	revocation := memberRevocation
	revocation.Time, revocation.Member, revocation.Actor = h.now, memberASN, ledger.WriterRepository
	h.state = h.state.ApplyEntries(revocation)
	h.addEntry(0, 1, keyWithdrawal)
	h.requireOnlyEmergency(t, getDay(0), getDay(2), Unknown)
	h.addEntry(time.Hour, 0xcb, ledger.Entry{Kind: ledger.KindMemberCertified, EnrolmentSKI: model.SKI{0xcb}, Basis: h.state.GetPosition()})
	require.True(t, h.state.GetMember(memberASN).IsCertified())
	h.requireOnlyEmergency(t, getDay(0), getDay(2), Unknown)
}

func TestMemberRevocationWithoutAPublicationLastsUntilTheLedgerStarts(t *testing.T) {
	h := &history{now: getDay(10)}
	h.state = new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindStarted, Time: h.now},
		ledger.Entry{Kind: ledger.KindMemberRevoked, Time: h.now, Member: memberASN, Actor: ledger.WriterRepository, Imported: true})
	revocation := memberRevocation
	revocation.Imported, revocation.OccurredAt = true, getDay(9)
	h.addEntry(time.Minute, 0, revocation)
	h.requireOnlyEmergency(t, getDay(9), getDay(10), Unknown)
}

func TestImportedEmergencyWithoutAFinishTimeIsExceededOnlyByItsKey(t *testing.T) {
	for validity, verdict := range map[time.Duration]string{time.Minute: Unknown, 2 * time.Hour: Exceeded} {
		started := new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindStarted, Time: getDay(2)})
		h, recovered := &history{started, getDay(3)}, &history{started, getDay(4)}
		request, revocation := emergencyRequest, emergencyRevocation
		request.Imported, request.OccurredAt, revocation.OccurredAt = true, getDay(1), getDay(1).Add(validity)
		for _, entry := range []ledger.Entry{request, revocation, emergencyFinish} {
			h.addEntry(0, 1, entry)
		}
		h.requireOnlyEmergency(t, getDay(1), getDay(3), verdict)
		for _, entry := range h.state.ListLostEntries(recovered.state) {
			recovered.addEntry(0, 1, entry)
		}
		recovered.requireOnlyEmergency(t, getDay(1), getDay(3), verdict)
	}
}

func TestKeyRevocationThatWasPublishedDuringALaterEmergencyKeepsItsRow(t *testing.T) {
	h := newHistory(1)
	request, revocation := emergencyRequest, emergencyRevocation
	request.SuspectedAt, request.OccurredAt = h.now, h.now.Add(2*time.Minute)
	revocation.SuspectedAt, revocation.OccurredAt = h.now, h.now.Add(time.Minute)
	h.now = h.now.Add(3 * time.Minute)
	revocation.Time, revocation.Member, revocation.Router, revocation.SKI = h.now, memberASN, "r1", model.SKI{9}
	h.state = h.state.ApplyEntries(
		ledger.Entry{Kind: ledger.KindKeyRevoked, Time: h.now, Member: memberASN, SKI: revocation.SKI, Cause: ledger.CauseUnknown}, revocation)
	for _, entry := range []ledger.Entry{request, emergencyRevocation, keyWithdrawal, emergencyFinish} {
		h.addEntry(time.Second, 1, entry)
	}
	rows := h.buildReport(time.Time{}, time.Time{}).Emergencies
	require.Len(t, rows, 2)
	require.Equal(t, revocation.SKI, rows[1].SKI)
}

func TestResumedKeyCountsUntilItLeavesTheViews(t *testing.T) {
	for resumptionDay, verdict := range map[float64]string{29: Unknown, 31: Exceeded} {
		h := newHistory(1)
		h.state = h.state.ApplyEntries(
			ledger.Entry{Kind: ledger.KindKeyActivated, Time: getDay(28), Member: memberASN, Router: "r1", SKI: model.SKI{2}})
		h.now = getDay(32)
		h.addEntry(0, 1, ledger.Entry{Kind: ledger.KindKeyResumed, OccurredAt: getDay(resumptionDay)})
		h.addEntry(0, 1, keyWithdrawal)
		row := h.buildReport(time.Time{}, time.Time{}).Keys[0]
		require.Equal(t, []any{getDay(0), getDay(32), verdict}, []any{row.StartedAt, row.EndedAt, row.Verdict})
	}
}

func TestKeyWithAnEstimatedReplacementCountsUntilItLeavesTheViews(t *testing.T) {
	for switchDay, verdict := range map[float64]string{25: Unknown, 31: Exceeded} {
		h := newHistory(1)
		h.state = h.state.ApplyEntries(ledger.Entry{
			Kind: ledger.KindKeyActivated, Time: getDay(switchDay), Member: memberASN, Router: "r1", SKI: model.SKI{2}, Estimated: true,
		})
		h.now = getDay(35)
		h.addEntry(0, 1, keyWithdrawal)
		row := h.buildReport(time.Time{}, time.Time{}).Keys[0]
		require.Equal(t, []any{getDay(0), getDay(35), verdict}, []any{row.StartedAt, row.EndedAt, row.Verdict})
	}
}
