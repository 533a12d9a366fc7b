package rollover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/compliance"
)

func TestStageGateStopsWaitingForTheFallbackOnceTheRouterHasNoUsableKey(t *testing.T) {
	for name, removeKey := range map[string]func(*harness){
		"revoked":     func(h *harness) { h.RevokeKey(h.FindKey(h.router.SigningSKI), Cause{Emergency: true}, h.now) },
		"lost":        func(h *harness) { h.router = api.SigningKeyStatus{} },
		"another ASN": func(h *harness) { h.Policy.ASN++ },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.blockedEvidence = createBlockingRouterEvidence()
			h.blockedEvidence.ProtectedCount = 0
			id := h.holdInPhase(api.PhaseStage)
			h.runFor(3*testCycle, testCycle/10)
			h.checkPhase(id, api.PhaseStage)
			removeKey(h)
			h.runFor(3*testCycle, testCycle/10)
			h.checkPhase(id, api.PhaseDone)
			require.Equal(t, h.GetRollover(id, h.now).NewSKI, h.router.SigningSKI)
		})
	}
}

func TestShortestRecordKeepsTheRevokedKeyThatTheRouterHolds(t *testing.T) {
	h := newHarness(t)
	h.unreachable = true
	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.repository.Record = h.UpdateRecord(api.LeaseID{Counter: h.lastID}, 1)
	h.restartFrom(emptyDisk)
	require.Equal(t, []model.SKI{h.router.SigningSKI}, h.ListStoppedKeys())
	require.Equal(t, h.router.SigningSKI, h.GetStatus(h.now).RevokedSigningSKI)
}

func TestKeyThatOnlyTheLedgerKnowsAsRevokedIsStopped(t *testing.T) {
	h := newHarness(t)
	ski := model.SKI{1}
	h.ObserveRouter(api.SigningKeyStatus{DeliveredSKI: ski, SigningSKI: ski}, h.now)
	revocation := ledger.Entry{Position: 1, Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Member: testASN, SKI: ski, Time: h.now}
	h.ApplyLedger(NewLedger(new(ledger.State).ApplyEntries(revocation), testASN), h.now)
	require.Equal(t, []model.SKI{ski}, h.ListStoppedKeys())
}

func TestKeyOfAPreemptedSwitchGetsAnActivationEntry(t *testing.T) {
	for _, isUnreachable := range []bool{true, false} {
		h := newHarness(t)
		h.holdInPhase(api.PhaseSwitch)
		ski := h.router.DeliveredSKI
		activatedAt := h.router.ActivatedAt
		h.unreachable = isUnreachable
		h.startRequest(api.RolloverRequest{Emergency: true})
		h.runFor(testCycle, time.Minute)
		h.unblockAll()
		h.checkIdle()
		entries := h.ListEntries(NewLedger(&ledger.State{}, testASN))
		index := slices.IndexFunc(entries, func(entry ledger.Entry) bool { return entry.Kind == ledger.KindKeyActivated && entry.SKI == ski })
		require.GreaterOrEqual(t, index, 0, "unreachable: %t", isUnreachable)
		require.WithinDuration(t, activatedAt, entries[index].OccurredAt, time.Second)
		require.Equal(t, ski, h.FindKey(h.router.SigningSKI).PreviousSKI)
	}
}

func TestExternalRouterIsStoppedAfterASwitchToARevokedKey(t *testing.T) {
	h := newExternalHarness(t)
	ski := h.enrolKey()
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseSwitch)
	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.confirmKey(ski)
	require.Equal(t, []model.SKI{ski}, h.ListStoppedKeys())
	require.Equal(t, ski, h.GetStatus(h.now).RevokedSigningSKI)
	h.checkPublished(ski, false)
}

func TestSuccessorRepeatsAnEmergencyThatOnlyTheRouterKnows(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.isCutOff = true
	h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
	h.router.SuspectedSKIs = h.ListSuspectedKeys()
	h.isCutOff = false
	h.restartFrom(emptyDisk)
	h.checkPublished(ski, false)
	require.True(t, h.FindKey(ski).RevokedBy.Emergency)
	h.checkIdle()
}

func TestKeyOfAPreemptedSwitchIsReportedWhileItsRouterDoesNotAnswer(t *testing.T) {
	h := newHarness(t)
	h.holdInPhase(api.PhaseSwitch)
	offered, standby := h.router.DeliveredSKI, h.GetStatus(h.now).StandbySKI
	state := &ledger.State{}
	for _, ski := range []model.SKI{offered, standby} {
		state = state.ApplyEntries(ledger.Entry{Kind: ledger.KindKeyPublished, Time: h.now, Member: testASN, ASN: testASN, SKI: ski})
	}
	h.unreachable = true
	h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
	h.runFor(testCycle, time.Minute)
	for _, entry := range h.ListEntries(NewLedger(state, testASN)) {
		entry.Time = h.now
		state = state.ApplyEntries(entry)
	}
	var reported []model.SKI
	for _, row := range compliance.BuildReport(state.BuildSummary(ledger.SummaryQuery{}, h.now), time.Time{}, time.Time{}).Keys {
		reported = append(reported, row.SKI)
	}
	require.Contains(t, reported, offered)
	require.NotContains(t, reported, standby)
}

func TestEmergencyDuringAnUnpublishedScheduledRevocationIsReportedFromItsRequest(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		h := newHarness(t)
		ski := h.router.SigningSKI
		publication := ledger.Entry{Kind: ledger.KindKeyPublished, Time: h.now, Member: testASN, ASN: testASN, SKI: ski}
		state := new(ledger.State).ApplyEntries(publication)
		appendEntries := func() {
			state, _ = state.AppendEntries(ledger.Writer{Member: testASN, IsCA: true}, h.now, h.ListEntries(NewLedger(state, testASN))...)
		}
		h.holdInPhase(api.PhaseDrain)
		h.isCutOff = true
		h.RevokeKey(h.FindKey(ski), Cause{Actor: "operator"}, h.now)
		if isRecorded {
			appendEntries()
		}
		h.now = h.now.Add(3 * time.Hour)
		requestedAt := h.now
		h.startRequest(api.RolloverRequest{Emergency: true})
		appendEntries()
		key, _ := state.GetKey(testASN, ski)
		require.Equal(t, ledger.CauseEmergency, key.Cause)
		rows := compliance.BuildReport(state.BuildSummary(ledger.SummaryQuery{}, h.now), time.Time{}, time.Time{}).Emergencies
		require.Len(t, rows, 1, "scheduled revocation recorded: %t", isRecorded)
		require.WithinDuration(t, requestedAt, rows[0].StartedAt, 0)
	}
}
