package rollover

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

var waitingPhases = []string{api.PhasePublish, api.PhaseStage, api.PhaseSwitch, api.PhaseDrain, api.PhaseRevoke, api.PhasePurge}

func TestScheduledRolloverEvents(t *testing.T) {
	h := newHarness(t)
	h.checkIdle()
	before := h.GetStatus(h.now)
	h.events = nil
	result := h.GetRollover(h.startRequest(api.RolloverRequest{}), h.now)
	if result.Phase != api.PhaseDone || result.OldSKI != before.ActiveSKI || result.NewSKI != before.StandbySKI {
		t.Errorf("result is %+v, expected a finished rollover from %s to %s", result, before.ActiveSKI, before.StandbySKI)
	}
	h.checkIdle()
	expected := []string{
		api.EventRolloverStarted, api.EventPublicationRequested, api.EventPublicationAcknowledged, api.EventSigningSwitched,
		api.EventRevocationRequested, api.EventRevocationAcknowledged, api.EventRolloverFinished,
	}
	if !slices.EqualFunc(h.events, expected, func(event api.KeyEvent, eventType string) bool {
		return event.Type == eventType &&
			!event.Emergency
	}) {
		t.Errorf("events are %+v, expected %v", h.events, expected)
	}
}

func TestDrainNeedsAQuiescentProbeRoundAfterAZeroProbeRound(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	var previous api.GateQuery
	for _, quiescent := range []bool{true, false, true} {
		h.checkPhase(id, api.PhaseDrain)
		h.ApplyEvidence(previous, api.GateEvidence{Quiescent: true}, h.now) // An outdated answer changes nothing.
		gate := h.ListGates(h.now)[0]
		if gate.Probe.PreviousProbeRound != previous.Probe.ProbeRound {
			t.Fatalf("PreviousWave is %d, expected %d", gate.Probe.PreviousProbeRound, previous.Probe.ProbeRound)
		}
		h.ApplyEvidence(gate, api.GateEvidence{Quiescent: quiescent}, h.now)
		h.Advance(h.now)
		previous = gate
	}
	h.checkPhase(id, api.PhaseRevoke)
}

func TestHeldDrainKeepsItsKeyPublishedAndDoesNotStopTheSchedule(t *testing.T) {
	h := newHarness(t)
	oldSKI := h.router.SigningSKI
	h.holdInPhase(api.PhaseDrain)
	for range 80 {
		h.runFor(day, testCycle*6)
		require.False(t, h.GetStatus(h.now).Overdue)
	}
	h.checkPublished(oldSKI, true)
	require.NotNil(t, h.FindHeldRollover(h.now))
	h.unblockAll()
	h.checkIdle()
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

func TestDrainOfADecommissionedRouterIsOverriddenAfter144Cycles(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	h.Policy.Decommissioned = true
	h.runFor(143*testCycle, testCycle/2)
	h.checkPhaseDuration(id, api.PhaseDrain, testCycle)
	require.True(t, h.GetRollover(id, h.now).Overridden)
}

func TestDependentBlockingRouterIsNamedAndOverridden144CyclesBeforeTheExpiry(t *testing.T) {
	h := newHarness(t)
	h.Policy.Frozen = true
	h.runFor(80*day, day)
	overrideAt := h.FindKey(h.router.SigningSKI).ExpiresAt.Add(-144 * testCycle)
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(overrideAt.Sub(h.now)-time.Second, testCycle/2)
	held := h.FindHeldRollover(h.now)
	require.Equal(t, "r9", held.BlockingRouters[0].Router)
	require.WithinDuration(t, h.now.Add(time.Second), held.BlockingRouters[0].WaitEndsAt, time.Millisecond)
	h.runFor(2*time.Second, testCycle)
	h.checkPhase(id, api.PhaseDone)
	require.Equal(t, 1, h.countEvents(api.EventGateOverridden))
	require.True(t, h.GetRollover(id, h.now).Overridden)
}

func TestDowntimeDoesNotOverrideAGate(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(2*day, 2*day)
	h.checkPhase(id, api.PhaseDrain)
}

func TestIslandOfUnknownExtentGetsTwoCyclesForStageAndDrain(t *testing.T) {
	h := newHarness(t)
	h.nonReportingCount = 1
	id := h.startRequest(api.RolloverRequest{AllKeys: true})
	for _, phase := range []string{api.PhaseStage, api.PhaseDrain} {
		h.runFor(2*testCycle-time.Minute, day)
		h.checkPhase(id, phase)
		h.runFor(time.Minute+time.Second, day)
	}
	h.checkPhase(id, api.PhaseDone)
}

func TestRequestsQueueAndAreIdempotent(t *testing.T) {
	h := newHarness(t)
	h.holdInPhase(api.PhaseDrain)
	for range 2 {
		h.checkPhase(h.startRequest(api.RolloverRequest{ID: "second"}), api.PhaseQueued)
	}
	h.unblockAll()
	h.checkPhase("second", api.PhaseDone)
	if count := len(h.router.History); count != 3 {
		t.Errorf("the router received %d keys, expected 3", count)
	}
	h.blockedPhase = api.PhaseDrain
	for range maxUnfinishedRollovers {
		h.startRequest(api.RolloverRequest{})
	}
	if _, err := h.RequestRollover(api.RolloverRequest{}, "operator", h.now); !errors.Is(err, ErrQueueFull) {
		t.Errorf("error is %v, expected ErrQueueFull", err)
	}
	h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDrain)
}

func TestEmergencyPreemptsEveryPhase(t *testing.T) {
	for index, phase := range waitingPhases {
		t.Run(phase, func(t *testing.T) {
			h := newHarness(t)
			scheduledID := h.holdInPhase(phase)
			compromised := slices.Clone(h.router.History)
			emergencyID := h.startRequest(api.RolloverRequest{Emergency: true})
			if phase == api.PhasePublish || phase == api.PhaseRevoke {
				h.unblockAll() // The bound assumes a repository quorum.
			}
			h.runFor(testCycle/5+time.Second, testCycle/10)
			for _, ski := range compromised {
				h.checkPublished(ski, false)
			}
			h.unblockAll()
			h.checkPhase(emergencyID, api.PhaseDone)
			if index < slices.Index(waitingPhases, api.PhaseDrain) {
				h.checkPhase(scheduledID, api.PhasePreempted)
			} else {
				h.checkPhase(scheduledID, api.PhaseDone)
			}
			h.checkIdle()
		})
	}
}

func TestOnlyAnEmergencyMarksItsProbes(t *testing.T) {
	h := newHarness(t)
	h.holdInPhase(api.PhaseDrain)
	isMarked := func(query api.GateQuery) bool { return query.Probe.Emergency }
	if slices.ContainsFunc(h.ListGates(h.now), isMarked) {
		t.Error("a scheduled rollover sent an emergency probe")
	}
	h.startRequest(api.RolloverRequest{Emergency: true})
	if !slices.ContainsFunc(h.ListGates(h.now), isMarked) {
		t.Error("an emergency rollover sent no emergency probe")
	}
}

func TestEmergencyWaitsForItsGatesUntilTheirDeadlines(t *testing.T) {
	for phase, deadline := range map[string]time.Duration{api.PhaseStage: testCycle / 10, api.PhaseDrain: testCycle / 10} {
		h := newHarness(t)
		standby := h.GetStatus(h.now).StandbySKI
		h.blockedPhase = phase
		id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.checkPublished(standby, false)
		h.runFor(deadline-time.Second, day)
		h.checkPhase(id, phase)
		h.runFor(time.Hour, day)
		if result := h.GetRollover(id, h.now); !result.IsFinished() || result.TotalSeconds > deadline.Seconds()+0.001 {
			t.Errorf("with a held %s gate the result is %+v, expected it to finish after %s", phase, result, deadline)
		}
	}
}

func TestBlockingRouterDelaysAnEmergencyPurgeByAtMostTwoCycles(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase = api.PhasePurge
	id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.runFor(2*testCycle-time.Second, time.Second)
	h.checkPhase(id, api.PhasePurge)
	h.runFor(2*time.Second, time.Second)
	if result := h.GetRollover(id, h.now); result.Phase != api.PhaseDone || result.BlockingRouterCount != 1 {
		t.Errorf("the result is %+v, expected phase done with 1 holdout", result)
	}
}

func TestEmergencyRevokesTheKeyOfAnUnreachableRouter(t *testing.T) {
	h := newHarness(t)
	compromised := h.router.SigningSKI
	h.unreachable = true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(6*time.Second, time.Second)
	h.checkPhase(id, api.PhaseDone)
	h.checkPublished(compromised, false)
	h.unblockAll()
	h.checkIdle()
}

func TestEmergencyWaitsATenthOfACycleFromTheFirstTimeoutOfACall(t *testing.T) {
	for timeoutAge, expectedWait := range map[time.Duration]time.Duration{0: testCycle / 10, testCycle: maxContactTimeout} {
		h := newHarness(t)
		h.unreachable = true
		h.ObserveTimeout(h.now.Add(-timeoutAge))
		id := h.startRequest(api.RolloverRequest{Emergency: true})
		h.runFor(expectedWait-time.Second, time.Second)
		h.checkPhase(id, api.PhaseStage)
		h.runFor(2*time.Second, time.Second)
		h.checkPhase(id, api.PhaseDone)
	}
}

func TestQuarantineSurvivesEveryDiskFault(t *testing.T) {
	h := newHarness(t)
	backup := h.copyDisk()
	h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true}), api.PhaseDone)
	for _, disk := range [][]byte{h.copyDisk(), backup, []byte("{}")} {
		h.restartFrom(disk)
		h.runFor(10*day, day)
		if len(h.router.History) != 1 || len(h.repository.Published) != 0 {
			t.Fatalf("the quarantined router has received %d keys and %d are published, expected 1 and 0", len(h.router.History),
				len(h.repository.Published))
		}
	}
	h.startRequest(api.RolloverRequest{})
	h.checkIdle()
}

func TestRecoveryInEveryPhase(t *testing.T) {
	for _, phase := range waitingPhases {
		for _, fault := range []string{"intact", "wiped", "restored", "router wiped", "router restored"} {
			t.Run(phase+"/"+fault, func(t *testing.T) {
				h := newHarness(t)
				backup := h.copyDisk()
				routerBackup := h.router
				id := h.holdInPhase(phase)
				switch fault {
				case "intact":
					h.restartFrom(h.copyDisk())
					h.checkPhase(id, phase)
				case "wiped":
					h.restartFrom([]byte("{}"))
				case "restored":
					h.restartFrom(backup)
				case "router wiped":
					h.router = api.SigningKeyStatus{}
				default:
					h.router = routerBackup
				}
				h.unblockAll()
				h.checkIdle()
				if h.GetRollover(id, h.now) != nil {
					h.checkPhase(id, api.PhaseDone)
					h.checkPublished(routerBackup.SigningSKI, false)
				}
			})
		}
	}
}

func TestEmergencyRevokesAStandbyOfUnknownHistory(t *testing.T) {
	h := newHarness(t)
	standby := h.GetStatus(h.now).StandbySKI
	h.unreachable = true
	h.restartFrom(h.copyDisk())
	h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(6*time.Second, time.Second)
	h.checkPublished(standby, false)
}

func TestStandbyOfUnknownHistoryIsNeverActivated(t *testing.T) {
	h := newHarness(t)
	standby := h.GetStatus(h.now).StandbySKI
	h.router = api.SigningKeyStatus{}
	h.restartFrom(h.copyDisk())
	h.checkIdle()
	h.checkPublished(standby, false)
}

func TestDecommissionDrainsBeforeItRevokes(t *testing.T) {
	h := newHarness(t)
	h.Policy.Decommissioned = true
	h.runFor(10*testCycle, testCycle)
	h.checkPublished(h.router.SigningSKI, true)
	h.router = api.SigningKeyStatus{}
	h.runSteps()
	if len(h.repository.Published) != 0 || !h.IsRemovable() {
		t.Errorf("%d keys are published after the router stopped, expected 0", len(h.repository.Published))
	}
}

func TestScheduleRollsBetweenDay21AndDay28(t *testing.T) {
	const rolloverCount = 700
	h := newHarness(t)
	var countsByDay [7]int
	for len(h.router.History) <= rolloverCount {
		switchedAt := h.router.SwitchedAt
		for h.router.SwitchedAt.Equal(switchedAt) {
			h.runFor(10*day, 10*day)
		}
		age := h.router.SwitchedAt.Sub(switchedAt)
		if age < 21*day || age >= 28*day {
			t.Fatalf("a key rolled at the age of %s", age)
		}
		countsByDay[age/day-21]++
	}
	if slices.Min(countsByDay[:]) < 70 || slices.Max(countsByDay[:]) > 130 {
		t.Errorf("rollovers per day are %v, expected about 100 each", countsByDay)
	}
	if len(h.Keys) != 2+testPolicy.HistoryLimit || len(h.Rollovers) != testPolicy.HistoryLimit {
		t.Errorf("the state has grown to %d keys and %d rollovers", len(h.Keys), len(h.Rollovers))
	}
}

func TestFreezeMakesAKeyOverdueButNeverExpired(t *testing.T) {
	h := newHarness(t)
	h.Policy.Frozen = true
	h.runFor(82*day, day)
	if status := h.GetStatus(h.now); !status.Overdue || len(h.router.History) != 1 {
		t.Fatalf("status is %+v, expected the first key to be overdue", status)
	}
	h.runFor(2*day, day)
	h.checkIdle()
	if remaining := h.FindKey(h.router.SigningSKI).ExpiresAt.Sub(h.now); remaining < 30*day {
		t.Errorf("the key in use expires in %s, expected at least 30 days", remaining)
	}
}

func TestRouterClockSkewDoesNotDistortARollover(t *testing.T) {
	for _, skew := range []time.Duration{-5 * time.Minute, 5 * time.Minute} {
		h := newHarness(t)
		h.routerClockSkew = skew
		result := h.GetRollover(h.startRequest(api.RolloverRequest{}), h.now)
		h.checkIdle()
		if result.ResignSeconds <= 0 || result.ResignSeconds > result.TotalSeconds {
			t.Errorf("with a skew of %s the result is %+v, expected a re-sign time within the total", skew, result)
		}
	}
}

func TestRestartWithAnEarlierClockDelaysNothing(t *testing.T) {
	for _, request := range []api.RolloverRequest{{}, {Emergency: true}} {
		h := newHarness(t)
		h.blockedPhase = map[bool]string{false: api.PhaseStage, true: api.PhaseDrain}[request.Emergency]
		id := h.startRequest(request)
		h.now = h.now.Add(-5 * time.Minute)
		h.restartFrom(h.copyDisk())
		if request.Emergency {
			h.runFor(testCycle/10, day)
		} else {
			h.unblockAll()
		}
		h.checkPhase(id, api.PhaseDone)
	}
}
