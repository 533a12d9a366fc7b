package compliance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// history is a ledger with a clock.
type history struct {
	state *ledger.State
	now   time.Time
}

// newHistory has routerCount routers. Router i has the active key i, from 1.
func newHistory(routerCount byte) *history {
	h := &history{&ledger.State{}, getDay(0)}
	h.addEntry(0, 0, ledger.Entry{Kind: ledger.KindHistoryImported})
	h.addEntry(0, 0xca, ledger.Entry{Kind: ledger.KindMemberCertified, EnrolmentSKI: model.SKI{0xca}})
	for index := range routerCount {
		h.addEntry(0, index+1, ledger.Entry{Kind: ledger.KindKeyPublished, ExpiresAt: getDay(90)})
		h.addEntry(0, index+1, ledger.Entry{Kind: ledger.KindKeyActivated})
	}
	return h
}

// addEntry advances the clock by delay, and appends entry about the key and the router with the given index.
func (h *history) addEntry(delay time.Duration, index byte, entry ledger.Entry) {
	h.now = h.now.Add(delay)
	entry.Time, entry.Member, entry.SKI, entry.Router = h.now, memberASN, model.SKI{index}, fmt.Sprint("r", index)
	key, _ := h.state.GetKey(memberASN, entry.SKI)
	if entry.Kind == ledger.KindKeyPublished || entry.Kind == ledger.KindKeyWithdrawn && key.IsPublished() {
		h.state = h.state.ApplyEntries(entry)
	} else {
		h.state, _ = h.state.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, h.now, entry)
	}
}

func (h *history) buildReport(from, to time.Time) *Report {
	return BuildReport(h.state.BuildSummary(ledger.SummaryQuery{From: from}, h.now), from, to)
}

var (
	emergencyRequest     = ledger.Entry{Kind: ledger.KindEmergencyRequested, ID: "a"}
	emergencyRevocation  = ledger.Entry{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency}
	keyWithdrawal        = ledger.Entry{Kind: ledger.KindKeyWithdrawn}
	emergencyFinish      = ledger.Entry{Kind: ledger.KindEmergencyFinished, ID: "a"}
	federationRevocation = ledger.Entry{Kind: ledger.KindKeyRevokedByFederation, Proof: []byte{1}}
)

func TestFederationRevocationKeepsTheMembersJustification(t *testing.T) {
	h := newHistory(1)
	revocation := emergencyRevocation
	revocation.SuspectedAt, revocation.Actor, revocation.Reason = h.now, "ann", "found in an archive"
	h.addEntry(3*time.Hour, 1, revocation)
	h.addEntry(time.Second, 1, keyWithdrawal)
	expected := h.buildReport(time.Time{}, time.Time{}).Emergencies
	require.Equal(t, Exceeded, expected[0].Verdict)
	expected[0].Cause = ledger.CauseFederation
	h.addEntry(time.Minute, 1, federationRevocation)
	require.Equal(t, expected, h.buildReport(time.Time{}, time.Time{}).Emergencies)
}

func TestUnfinishedEmergencyIsInEveryLaterPeriod(t *testing.T) {
	h := newHistory(2)
	for _, entry := range []ledger.Entry{emergencyRequest, emergencyRevocation, keyWithdrawal} {
		h.addEntry(time.Minute, 1, entry)
	}
	h.now = getDay(3)
	report := h.buildReport(getDay(2), time.Time{})
	require.Len(t, report.Emergencies, 1)
	require.Equal(t, Unknown, report.Emergencies[0].Verdict)
	h.addEntry(0, 1, federationRevocation)
	h.now = getDay(5)
	require.True(t, h.buildReport(getDay(4), time.Time{}).Compliant)
}

func TestEndOfPeriodShortensNoEmergency(t *testing.T) {
	h := newHistory(1)
	for _, entry := range []ledger.Entry{emergencyRequest, emergencyRevocation, keyWithdrawal, emergencyFinish} {
		h.addEntry(30*time.Minute, 1, entry)
	}
	row := h.buildReport(time.Time{}, getDay(0).Add(time.Hour)).Emergencies[0]
	require.Equal(t, Exceeded, row.Verdict)
	require.InDelta(t, 5400, row.Seconds, 0)
}

// requireExceededRows checks that report has, as exceeded, each exceeded row of reference that overlaps its period.
func requireExceededRows(t *testing.T, reference, report *Report, description string) {
	t.Helper()
	for _, rows := range [][2][]Entry{{reference.Keys, report.Keys}, {reference.Emergencies, report.Emergencies}} {
		for _, expected := range rows[0] {
			if expected.Verdict == Exceeded && report.overlapsPeriod(expected.StartedAt, expected.EndedAt) {
				require.True(t, slices.ContainsFunc(rows[1], func(row Entry) bool {
					return row.SKI == expected.SKI && row.Verdict == Exceeded
				}),
					"%s: %+v is not in %+v", description, expected, rows[1])
			}
		}
	}
}

func TestNoLaterEntryOrPeriodHidesAnExceededRow(t *testing.T) {
	entries := []ledger.Entry{
		emergencyRequest, emergencyRevocation, keyWithdrawal, emergencyFinish, federationRevocation,
		{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseScheduled}, memberRevocation,
	}
	delays := []time.Duration{time.Second, 10 * time.Minute, 40 * time.Minute, 3 * time.Hour, 11 * 24 * time.Hour}
	exceededCount := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHistory(2)
		drawTime := func() time.Time { return getDay(0).Add(time.Duration(random.Int64N(int64(h.now.Sub(getDay(0)))))) }
		for step := range 10 {
			description := fmt.Sprintf("seed %d, step %d", seed, step)
			h.now = h.now.Add(delays[random.IntN(len(delays))])
			previous := h.buildReport(time.Time{}, time.Time{})
			entry := entries[random.IntN(len(entries))]
			if entry.ID != "" {
				entry.ID = fmt.Sprint(random.IntN(2))
			}
			if random.IntN(2) == 0 {
				entry.SuspectedAt = h.now.Add(-delays[random.IntN(len(delays))])
			}
			if random.IntN(10) == 0 {
				h.state = h.state.BeginEpoch(uint64(step) + 2)
			}
			h.addEntry(0, 1+byte(random.IntN(2)), entry)
			complete := h.buildReport(time.Time{}, time.Time{})
			requireExceededRows(t, previous, complete, description)
			requireExceededRows(t, complete, h.buildReport(drawTime(), time.Time{}), description)
			requireExceededRows(t, complete, h.buildReport(time.Time{}, drawTime()), description)
			exceededCount += complete.CountEntries(Exceeded)
		}
	}
	require.Positive(t, exceededCount)
}

var memberRevocation = ledger.Entry{Kind: ledger.KindMemberRevoked, EnrolmentSKI: model.SKI{0xca}}

func TestMemberRevocationLastsUntilItsKeysLeaveTheViews(t *testing.T) {
	h := newHistory(1)
	revocation := memberRevocation
	revocation.OccurredAt = h.now.Add(time.Hour)
	h.addEntry(90*time.Minute, 0, revocation)
	require.Equal(t, Unknown, h.buildReport(time.Time{}, time.Time{}).Emergencies[0].Verdict)
	h.addEntry(time.Hour, 1, keyWithdrawal)
	row := h.buildReport(time.Time{}, time.Time{}).Emergencies[0]
	require.Equal(t, []any{Exceeded, revocation.OccurredAt, h.now}, []any{row.Verdict, row.StartedAt, row.EndedAt})
}

func TestFinishAfterTheMembersRevocationExtendsNoEmergency(t *testing.T) {
	h := newHistory(1)
	for _, entry := range []ledger.Entry{emergencyRequest, emergencyRevocation, keyWithdrawal, memberRevocation} {
		h.addEntry(time.Minute, 1, entry)
	}
	expected := h.buildReport(time.Time{}, time.Time{}).Emergencies
	h.addEntry(3*time.Hour, 1, emergencyFinish)
	require.Equal(t, expected, h.buildReport(time.Time{}, time.Time{}).Emergencies)
}

func TestRepeatedRevocationRecordsAnEarlierSuspicion(t *testing.T) {
	for expectedNoticeCount, revocation := range []ledger.Entry{emergencyRevocation, federationRevocation} {
		h := newHistory(1)
		h.addEntry(3*time.Hour, 1, revocation)
		h.addEntry(time.Second, 1, keyWithdrawal)
		revocation.SuspectedAt, revocation.Reason = getDay(0), "found in an archive"
		h.addEntry(time.Minute, 1, revocation)
		position := h.state.GetPosition()
		h.addEntry(time.Minute, 1, revocation)
		require.Equal(t, position, h.state.GetPosition())
		row := h.buildReport(time.Time{}, time.Time{}).Emergencies[0]
		require.Equal(t, []any{Exceeded, getDay(0), revocation.Reason}, []any{row.Verdict, row.StartedAt, row.Reason})
		require.Len(t, h.state.GetNotices().Revoked, expectedNoticeCount)
	}
}

func TestEmergencyOnARetiredKeyStartsAtItsOwnTime(t *testing.T) {
	for _, revocations := range [][]ledger.Entry{{emergencyRevocation}, {federationRevocation}, {emergencyRevocation, federationRevocation}} {
		h := newHistory(2)
		h.addEntry(time.Hour, 1, ledger.Entry{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseScheduled})
		h.addEntry(time.Second, 1, keyWithdrawal)
		h.now = getDay(2)
		for _, revocation := range revocations {
			h.addEntry(time.Hour, 1, revocation)
		}
		rows := h.buildReport(getDay(2), time.Time{}).Emergencies
		require.Len(t, rows, 1)
		require.Equal(t, getDay(2).Add(time.Hour), rows[0].StartedAt)
		require.Equal(t, Compliant, rows[0].Verdict)
	}
}

// newUpgradedHistory has a ledger that starts on day 10 with entry, and the import of a revoked enrolment from day 1.
func newUpgradedHistory(entry ledger.Entry) *history {
	h := &history{now: getDay(10)}
	entry.Time, entry.Member = h.now, memberASN
	h.state = new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindStarted, Time: h.now}, entry)
	revocation := memberRevocation
	revocation.Imported, revocation.Estimated, revocation.OccurredAt = true, true, getDay(1).Add(-time.Hour)
	h.addEntry(time.Minute, 0, revocation)
	return h
}

func TestMemberRevocationBeforeTheLedgerHasOneEstimatedRow(t *testing.T) {
	h := newUpgradedHistory(ledger.Entry{Kind: ledger.KindMemberRevoked, Imported: true})
	rows := h.buildReport(time.Time{}, time.Time{}).Emergencies
	require.Len(t, rows, 1)
	require.Equal(t, []any{getDay(1), getDay(10), Unknown, true}, []any{rows[0].StartedAt, rows[0].EndedAt, rows[0].Verdict, rows[0].Imported})
}

func TestNewEnrolmentHidesNoRevocationBeforeTheLedger(t *testing.T) {
	ski := model.SKI{0xcb}
	h := newUpgradedHistory(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: ski, EnrolmentSKI: ski, OccurredAt: getDay(5)})
	h.addEntry(0, 0, ledger.Entry{Kind: ledger.KindHistoryImported})
	h.addEntry(0, 1, ledger.Entry{Kind: ledger.KindKeyPublished, ExpiresAt: getDay(90)})
	h.addEntry(0, 1, ledger.Entry{Kind: ledger.KindKeyActivated})
	report := h.buildReport(time.Time{}, time.Time{})
	require.Len(t, report.Emergencies, 1)
	require.Len(t, report.Missing, 1)
	require.True(t, h.buildReport(getDay(6), time.Time{}).Compliant)
}

// enrolMember certifies the CA key with the given index as a new enrolment.
func (h *history) enrolMember(t *testing.T, delay time.Duration, index byte) {
	h.addEntry(delay, index, ledger.Entry{Kind: ledger.KindMemberCertified, EnrolmentSKI: model.SKI{index}, Basis: h.state.GetPosition()})
	require.Equal(t, model.SKI{index}, h.state.GetMember(memberASN).EnrolmentSKI)
}

func TestLaterEnrolmentExtendsNoRevocationBeforeTheLedger(t *testing.T) {
	ski := model.SKI{0xcb}
	for isImportedFirst, endedAt := range map[bool]time.Time{true: getDay(5), false: getDay(10)} {
		h := newUpgradedHistory(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: ski, EnrolmentSKI: ski, OccurredAt: getDay(5)})
		if isImportedFirst { // Otherwise the ledger may also lack the history of the enrolment of day 5.
			h.addEntry(0, 0, ledger.Entry{Kind: ledger.KindHistoryImported})
		}
		h.enrolMember(t, time.Hour, 0xcc)
		h.addEntry(0, 0, ledger.Entry{Kind: ledger.KindHistoryImported})
		report := h.buildReport(time.Time{}, time.Time{})
		require.Equal(t, []time.Time{getDay(5), endedAt}, []time.Time{report.Emergencies[0].EndedAt, report.Missing[0].To})
	}
}

func TestEmergencyEndsAtTheFirstNewEnrolment(t *testing.T) {
	h := newHistory(1)
	h.addEntry(time.Minute, 1, emergencyRequest)
	h.addEntry(time.Minute, 1, keyWithdrawal)
	h.enrolMember(t, time.Minute, 0xcb)
	h.addEntry(2*time.Hour, 1, emergencyFinish)
	h.enrolMember(t, time.Hour, 0xcc)
	h.requireOnlyEmergency(t, getDay(0).Add(time.Minute), getDay(0).Add(3*time.Minute), Compliant)
}

func TestRepeatedMemberRevocationHasNoRow(t *testing.T) {
	h := newHistory(1)
	h.addEntry(time.Minute, 0, memberRevocation)
	expected := h.buildReport(time.Time{}, time.Time{}).Emergencies
	h.addEntry(0, 0, ledger.Entry{Kind: ledger.KindMemberRevoked, ID: "a", Basis: h.state.GetPosition()})
	require.Len(t, h.state.GetMember(memberASN).Revocations, 2)
	require.Equal(t, expected, h.buildReport(time.Time{}, time.Time{}).Emergencies)
}

func TestRevocationThatWasPublishedBeforeItsEntryStartsAtItsRequest(t *testing.T) {
	h := newHistory(1)
	revocation := emergencyRevocation
	revocation.OccurredAt = h.now.Add(time.Hour)
	h.addEntry(3*time.Hour, 1, keyWithdrawal)
	h.state = h.state.ApplyEntries(
		ledger.Entry{Time: h.now, Kind: ledger.KindKeyRevoked, Cause: ledger.CauseUnknown, Member: memberASN, SKI: model.SKI{1}})
	h.addEntry(time.Second, 1, revocation)
	row := h.buildReport(time.Time{}, time.Time{}).Emergencies[0]
	require.Equal(t, []any{Exceeded, revocation.OccurredAt, 7200.0}, []any{row.Verdict, row.StartedAt, row.Seconds})
}

func TestEarlierSuspicionOfARolloverHidesOnlyItsOwnRevocations(t *testing.T) {
	h := newHistory(1)
	standbyRevocation := emergencyRevocation
	standbyRevocation.Time, standbyRevocation.Member = h.now.Add(time.Minute), memberASN
	standbyRevocation.Router, standbyRevocation.SKI = "r1", model.SKI{9}
	h.state = h.state.ApplyEntries(standbyRevocation)
	request, revocation := emergencyRequest, emergencyRevocation
	request.SuspectedAt, revocation.SuspectedAt = h.now, h.now
	h.addEntry(2*time.Minute, 1, request)
	revocation.OccurredAt = h.now.Add(-time.Second)
	for _, entry := range []ledger.Entry{revocation, keyWithdrawal, emergencyFinish} {
		h.addEntry(time.Second, 1, entry)
	}
	rows := h.buildReport(time.Time{}, time.Time{}).Emergencies
	require.Len(t, rows, 2)
	require.Equal(t, standbyRevocation.SKI, rows[1].SKI)
}

func TestRestoredGapKeepsItsUnknownStartAndItsEnd(t *testing.T) {
	for name, gap := range map[string]ledger.Entry{
		"with an end":                    {ExpiresAt: getDay(2)},
		"without an end":                 {},
		"restored by an earlier release": {OccurredAt: getDay(3), ExpiresAt: getDay(2)},
	} {
		original, recovered := newHistory(1), newHistory(1)
		gap.Kind, gap.ID = ledger.KindHistoryGap, "a"
		original.addEntry(48*time.Hour, 1, gap)
		recovered.addEntry(96*time.Hour, 1, original.state.ListLostEntries(recovered.state)[0])
		missing := recovered.buildReport(time.Time{}, getDay(1)).Missing
		require.Equal(t, []Omission{{memberASN, ledger.Gap{Router: "r1", To: getDay(2)}}}, missing, name)
	}
}
