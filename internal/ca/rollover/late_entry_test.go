package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyWithOnlyADurationEndsAfterIt(t *testing.T) {
	r := api.Rollover{Emergency: true, Phase: api.PhaseDone, StartedAt: time.Now(), TotalSeconds: 2}
	_, finish := DescribeEmergency(r, testASN)
	require.Equal(t, r.StartedAt.Add(2*time.Second), finish.OccurredAt)
}

func TestPendingRevocationIsRecordedAfterTheFederations(t *testing.T) {
	now := time.Now().UTC()
	requestedAt, suspectedAt := now.Add(-time.Hour), now.Add(-3*time.Hour)
	for expected, cause := range map[time.Time]Cause{
		requestedAt: {Actor: "ann", Emergency: true},
		suspectedAt: {Actor: "ann", Emergency: true, Justification: api.Justification{SuspectedAt: suspectedAt}},
		{}:          {Actor: "federation", Emergency: true}, // The CA's clock is behind.
	} {
		var machine Machine
		key := &Key{State: api.KeyActive}
		key.SKI = model.SKI{1}
		key.markRevoked(cause, requestedAt)
		machine.Keys = []*Key{key}
		state := new(ledger.State).ApplyEntries(
			ledger.Entry{Kind: ledger.KindKeyRevokedByFederation, Time: now, Member: testASN, SKI: key.SKI, Actor: "federation"})
		for _, entry := range machine.listKeyEntries(NewLedger(state, testASN)) {
			entry.Member = testASN
			state, _ = state.AppendEntries(ledger.Writer{Member: testASN, IsCA: true}, now, entry)
		}
		recorded, _ := state.GetKey(testASN, key.SKI)
		require.Equal(t, expected, recorded.Revocation.SuspectedAt)
		require.Empty(t, machine.listKeyEntries(NewLedger(state, testASN)))
	}
}

func TestRepeatedRequestAddsItsSuspicionToAPendingRevocation(t *testing.T) {
	now := time.Now().UTC()
	suspectedAt := now.Add(-3 * time.Hour)
	for _, firstCause := range []Cause{{Actor: "ann", Emergency: true}, {Actor: ActorSchedule}} {
		var machine Machine
		key := &Key{State: api.KeyActive}
		key.SKI = model.SKI{1}
		key.markRevoked(firstCause, now.Add(-time.Minute))
		machine.Keys = []*Key{key}
		for _, justification := range []api.Justification{{Reason: "leaked", SuspectedAt: suspectedAt}, {SuspectedAt: now.Add(-time.Hour)}, {}} {
			machine.RequestRevocation(key, Cause{Actor: "bob", Emergency: true, Justification: justification}, now)
		}
		entries := machine.listKeyEntries(NewLedger(new(ledger.State), testASN))
		require.Len(t, entries, 1)
		require.Equal(t, ledger.CauseEmergency, entries[0].Cause)
		require.Equal(t, suspectedAt, entries[0].SuspectedAt)
		require.Equal(t, "leaked", entries[0].Reason)
	}
}

func TestKeyRevocationIsRecordedBeforeALaterEmergency(t *testing.T) {
	h := newHarness(t)
	status := h.GetStatus(h.now)
	h.RequestRevocation(h.FindKey(status.StandbySKI), Cause{Actor: "operator", Emergency: true}, h.now)
	h.runSteps()
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	state := h.appendEntries(new(ledger.State))
	standby, _ := state.GetKey(testASN, status.StandbySKI)
	active, _ := state.GetKey(testASN, status.ActiveSKI)
	require.IsIncreasing(t,
		[]uint64{0, standby.Revocation.Position, state.FindRequest(testASN, ledger.KindEmergencyRequested, id), active.Revocation.Position})
}

func TestReturnOfARestoredRouterToItsPreviousKeyIsRecorded(t *testing.T) {
	h := newHarness(t)
	backup := h.router
	h.holdInPhase(api.PhaseDrain)
	state := h.appendEntries(new(ledger.State))
	isResumed := func(key *ledger.Key) bool { return !key.ResumedAt.IsZero() }
	require.Empty(t, state.ListKeys(isResumed))
	h.router = backup
	h.unblockAll()
	h.restartFrom(h.copyDisk())
	state = h.appendEntries(state)
	resumed := state.ListKeys(isResumed)
	require.Len(t, resumed, 1)
	require.Equal(t, backup.SigningSKI, resumed[0].SKI)
	require.Empty(t, h.ListEntries(NewLedger(state, testASN)))
}

func TestOnlyADrainedKeyOfARecoveryGetsTheScheduledCauseAfterItsPublication(t *testing.T) {
	for _, expected := range []ledger.Cause{ledger.CauseScheduled, ledger.CauseUnknown} {
		h := newHarness(t)
		key := h.FindKey(h.router.SigningSKI)
		if expected == ledger.CauseScheduled {
			h.router = api.SigningKeyStatus{}
		} else {
			h.repository.RevokedSerials[key.Serial] = true
		}
		h.restartFrom(h.copyDisk())
		h.checkPublished(key.SKI, false)
		recorded, _ := h.appendEntries(new(ledger.State).ApplyEntries(
			ledger.Entry{Kind: ledger.KindKeyRevoked, Time: h.now, Member: testASN, SKI: key.SKI, Cause: ledger.CauseUnknown},
		)).GetKey(testASN, key.SKI)
		require.Equal(t, expected, recorded.Cause)
	}
}

func TestScheduledCauseOfARecoverySurvivesARestart(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.router = api.SigningKeyStatus{}
	h.restartFrom(h.copyDisk())
	h.checkPublished(ski, false)
	for _, disk := range [][]byte{h.copyDisk(), emptyDisk} {
		h.restartFrom(disk)
		recorded, _ := h.appendEntries(new(ledger.State).ApplyEntries(
			ledger.Entry{Kind: ledger.KindKeyRevoked, Time: h.now, Member: testASN, SKI: ski, Cause: ledger.CauseUnknown},
		)).GetKey(testASN, ski)
		require.Equal(t, ledger.CauseScheduled, recorded.Cause)
	}
}
