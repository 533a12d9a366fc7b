package compliance

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
)

// randomHistory is a history of seeded entries that keeps each of its states as a disk to recover from.
type randomHistory struct {
	*history
	random *rand.Rand
	states []*ledger.State
}

func (h *randomHistory) drawDelay() time.Duration {
	delays := []time.Duration{time.Second, 10 * time.Minute, 40 * time.Minute, 3 * time.Hour, 11 * 24 * time.Hour}
	return delays[h.random.IntN(len(delays))]
}

func (h *randomHistory) drawPeriod() (from, to time.Time) {
	drawTime := func(start time.Time) time.Time {
		return start.Add(time.Duration(h.random.Int64N(int64(h.now.Sub(start)))))
	}
	from = drawTime(getDay(0))
	return from, drawTime(from)
}

func (h *randomHistory) addRandomEntry() {
	entries := []ledger.Entry{
		emergencyRequest, emergencyRevocation, keyWithdrawal, emergencyFinish, federationRevocation,
		{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseScheduled}, memberRevocation,
	}
	entry, index := entries[h.random.IntN(len(entries))], 1+byte(h.random.IntN(2))
	if entry.ID != "" {
		entry.ID = fmt.Sprint(index)
	}
	if h.random.IntN(2) == 0 && entry.Cause != ledger.CauseScheduled && entry.Kind != ledger.KindKeyWithdrawn &&
		entry.Kind != ledger.KindEmergencyFinished {
		entry.SuspectedAt = h.now.Add(-h.drawDelay())
	}
	h.states = append(h.states, h.state)
	h.addEntry(0, index, entry)
}

// restoreEntries restores the entries of known as a returning replica does. The CA's next publication then withdraws its keys again.
func (h *randomHistory) restoreEntries(known *ledger.State) {
	h.now = h.now.Add(time.Second)
	h.state = h.state.ApplyEntries(h.state.AdmitRestoredEntries(0, h.now, known.ListLostEntries(h.state))...)
	for _, key := range known.ListKeys(func(key *ledger.Key) bool { return !key.IsPublished() }) {
		h.addEntry(time.Second, key.SKI[0], keyWithdrawal)
	}
}

// requireRows checks that report has a row for each row of reference that overlaps its period, and that exceeded rows stay so.
func requireRows(t *testing.T, reference, report *Report, description string) {
	t.Helper()
	requireExceededRows(t, reference, report, description)
	for _, rows := range [][2][]Entry{{reference.Keys, report.Keys}, {reference.Emergencies, report.Emergencies}} {
		for _, expected := range rows[0] {
			hasRow := slices.ContainsFunc(rows[1], func(row Entry) bool { return row.SKI == expected.SKI })
			if !hasRow && report.overlapsPeriod(expected.StartedAt, expected.EndedAt) {
				t.Fatalf("%s, from %s to %s: %+v is not in %+v", description, report.From, report.To, expected, rows[1])
			}
		}
	}
}

// buildReference returns the complete report, in which the rows without an end last until now.
func (h *history) buildReference() *Report {
	report := h.buildReport(time.Time{}, time.Time{})
	for _, rows := range [][]Entry{report.Keys, report.Emergencies} {
		for index := range rows {
			rows[index].EndedAt = cmp.Or(rows[index].EndedAt, h.now)
		}
	}
	return report
}

// requireRowsInAnyPeriod compares reference with the complete report and with that of a random period. It modifies reference.
func (h *randomHistory) requireRowsInAnyPeriod(t *testing.T, reference *Report, description string) {
	t.Helper()
	complete, partial := h.buildReference(), h.buildReport(h.drawPeriod())
	requireRows(t, reference, complete, description)
	requireRows(t, complete, partial, description)
	// The emergency of a key that had left the views has no duration, so an earlier suspicion moves it to another period.
	reference.Emergencies = slices.DeleteFunc(reference.Emergencies, func(row Entry) bool { return row.Seconds == 0 })
	requireRows(t, reference, partial, description)
}

func TestNoLaterEntryRecoveryOrPeriodDropsARow(t *testing.T) {
	lostExceededCount := 0
	for seed := range uint64(1000) {
		h := &randomHistory{history: newHistory(2), random: rand.New(rand.NewPCG(seed, 0))}
		for step := range 1 + h.random.IntN(10) {
			h.now = h.now.Add(h.drawDelay())
			reference := h.buildReference()
			h.addRandomEntry()
			h.requireRowsInAnyPeriod(t, reference, fmt.Sprintf("seed %d, step %d", seed, step))
		}
		reference, known := h.buildReference(), h.state
		h.now = h.now.Add(h.drawDelay())
		h.state = h.states[h.random.IntN(len(h.states))].BeginEpoch(2)
		unrestored := h.buildReport(time.Time{}, time.Time{})
		require.False(t, unrestored.Compliant, "seed %d: the report does not show the recovery", seed)
		lostExceededCount += max(0, reference.CountEntries(Exceeded)-unrestored.CountEntries(Exceeded))
		h.restoreEntries(known)
		h.requireRowsInAnyPeriod(t, reference, fmt.Sprintf("seed %d, after the recovery", seed))
	}
	require.Greater(t, lostExceededCount, 100)
}

func TestEmergencyOnAKeyWithAnUnpublishedScheduledRevocationStartsAtItsSuspicion(t *testing.T) {
	h := newHistory(1)
	h.addEntry(time.Minute, 1, ledger.Entry{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseScheduled})
	h.addEntry(3*time.Hour, 1, emergencyRevocation)
	h.addEntry(time.Minute, 1, keyWithdrawal)
	require.InDelta(t, 60, h.buildReference().Emergencies[0].Seconds, 0)
	repeated := emergencyRevocation
	repeated.SuspectedAt = h.now.Add(-2 * time.Hour)
	h.addEntry(time.Minute, 1, repeated)
	require.InDelta(t, 7200, h.buildReference().Emergencies[0].Seconds, 0)
}
