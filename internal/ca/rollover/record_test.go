package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

var emptyDisk = []byte("{}")

func TestNothingIsClaimedBeforeTheAcknowledgement(t *testing.T) {
	h := newHarness(t)
	key := h.FindKey(h.router.SigningSKI)
	h.isCutOff = true
	id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	status := h.GetStatus(h.now)
	require.True(t, status.QuarantinePending && !status.Quarantined && !status.Current.Durable, "%+v", status)
	require.Equal(t, api.KeyRevoking, h.DescribeKey(key).State)
	require.Equal(t, []model.SKI{key.SKI}, h.ListStoppedKeys())
	_, isUnpublished := h.FindUnpublishedRevocation(h.now)
	require.True(t, isUnpublished)

	h.isCutOff = false
	h.runSteps()
	h.checkPhase(id, api.PhaseDone)
	require.True(t, h.GetStatus(h.now).Quarantined)
	require.Equal(t, api.KeyRevoked, h.DescribeKey(key).State)
}

func TestRouterRevealsAQuarantineThatNeverReachedTheRepository(t *testing.T) {
	h := newHarness(t)
	h.isCutOff = true
	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.router.StoppedSKIs = h.ListStoppedKeys()
	h.isCutOff = false
	h.restartFrom(emptyDisk)
	require.True(t, h.GetStatus(h.now).Quarantined)
	require.Empty(t, h.repository.Published)
}

func TestRecordedEmergencySurvivesDiskLossInEveryPhase(t *testing.T) {
	for _, phase := range waitingPhases {
		h := newHarness(t)
		compromised := h.router.SigningSKI
		h.blockedPhase = phase
		id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.checkPhase(id, phase)
		h.restartFrom(emptyDisk)
		h.unblockAll()
		h.checkPhase(id, api.PhaseDone)
		h.checkPublished(compromised, false)
		h.checkIdle()
	}
}

func TestOutdatedCopyOfAnEmergencyHasNoEffect(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase = api.PhaseStage
	id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
	record := h.repository.Record
	h.unblockAll()
	h.repository.Record = record
	h.restartFrom(emptyDisk)
	h.checkPhase(id, api.PhaseDone)
	h.checkIdle()
	require.Len(t, h.router.History, 2)
}

func TestSuccessorContinuesASwitchThatTheRecordLacks(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseStage)
	record := h.repository.Record
	h.blockedPhase = api.PhaseDrain
	h.runSteps()
	h.repository.Record = record
	h.restartFrom(emptyDisk)
	h.unblockAll()
	h.checkPhase(id, api.PhaseDone)
	h.checkIdle()
	require.Len(t, h.router.History, 2)
}

func TestStandbyIsStagedAgainAfterTheManifestExpired(t *testing.T) {
	h := newHarness(t)
	h.runFor(8*day, day)
	h.nonReportingCount = 1
	h.repository.IsExpired = true
	h.restartFrom(h.copyDisk())
	h.checkPhaseDuration(h.startRequest(api.RolloverRequest{}), api.PhaseStage, 2*testCycle)
}

func TestChangedASNReplacesBothKeys(t *testing.T) {
	h := newHarness(t)
	h.Policy.ASN++
	h.runSteps()
	h.checkIdle()
	for _, material := range h.repository.Published {
		require.Equal(t, h.Policy.ASN, material.ASN)
	}
}

func TestAgeSurvivesTheLossOfDiskAndRecord(t *testing.T) {
	for _, source := range []string{"record", "router", "certificate"} {
		h := newHarness(t)
		expected := h.GetStatus(h.now).ActivatedAt
		h.runFor(10*day, day)
		h.router.SwitchedAt = h.now // The router restarts.
		if source != "record" {
			h.repository.Record = nil
		}
		if source != "router" {
			h.router.ActivatedAt = time.Time{}
		}
		h.restartFrom(emptyDisk)
		key := h.FindKey(h.router.SigningSKI)
		require.WithinRange(t, key.ActivatedAt, expected.Add(-time.Second), expected, source)
		require.Equal(t, source == "certificate", key.ActivationEstimated)
	}
}

func TestRouterThatKeepsLosingKeysIsSuspended(t *testing.T) {
	h := newHarness(t)
	h.events = nil
	for range 1000 {
		h.router = api.SigningKeyStatus{}
		h.runFor(testCycle/100, testCycle)
		if h.now.Sub(testStart) < testCycle {
			require.LessOrEqual(t, h.countEvents(api.EventSigningSwitched), 4)
		}
	}
	h.restartFrom(emptyDisk)
	h.runFor(10*day, day)
	require.Equal(t, MaxReplacements, h.countEvents(api.EventSigningSwitched))
	require.True(t, h.GetStatus(h.now).ReplacementSuspended)
	require.Len(t, h.repository.Published, 1, "only the standby remains")
	h.startRequest(api.RolloverRequest{})
	h.checkIdle()
}

func TestOccasionalKeyLossIsAlwaysRepaired(t *testing.T) {
	h := newHarness(t)
	for range 2 * MaxReplacements {
		h.router = api.SigningKeyStatus{}
		h.runSteps()
		h.checkIdle()
		require.False(t, h.IsLosingKeys(h.now))
		h.runFor(3*testCycle, day)
	}
}
