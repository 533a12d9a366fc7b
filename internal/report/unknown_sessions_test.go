package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
)

func (f *islandFixture) sendChangedReport(change func(*api.RouterReport), name string, peers ...string) {
	f.sequence++
	report := buildSessionReport(name, f.sequence, peers...)
	change(&report)
	f.AddReport(report, f.now)
}

func TestStageGateOfAStartingSignerCoversEveryIsland(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("b", "c", "foreign")
	f.sendReport("c", "b")
	f.sendChangedReport(func(report *api.RouterReport) { report.Details.HasPendingSessions = true }, "a")
	assert.Equal(t, "a b c", f.listAwaited())
	assert.Equal(t, 2, f.getStageEvidence().NonReportingCount, "b's peer, and the enrolled router that cannot report")

	f.sendReport("a")
	assert.Equal(t, "a", f.listAwaited())
	assert.Zero(t, f.getStageEvidence().NonReportingCount)
}

func TestStoppedSignerDoesNotLeaveItsIsland(t *testing.T) {
	f := newIslandFixture()
	f.sendChangedReport(func(report *api.RouterReport) { report.Position = testPosition }, "a", "b")
	f.killRouter("a")
	f.now = f.now.Add(3 * testCycle)
	f.sendReport("b", "c")
	f.sendReport("c", "b")
	assert.Equal(t, "b c", f.listAwaited())
}

func TestForgottenSessionLingersForTheRoutersOwnTimers(t *testing.T) {
	f := newIslandFixture()
	linger := 2 * f.cycle.SessionLinger()
	f.sendChangedReport(func(report *api.RouterReport) { report.Details.SessionLinger = linger }, "a", "foreign")
	countAfter := func(delay time.Duration) int {
		f.now = f.now.Add(delay)
		f.sendChangedReport(func(report *api.RouterReport) { report.Incarnation = 1 }, "a")
		return f.getStageEvidence().NonReportingCount
	}
	assert.Equal(t, 1, countAfter(time.Second))
	assert.Equal(t, 1, countAfter(linger-time.Second))
	assert.Zero(t, countAfter(time.Minute))
}

func TestReinstalledRoutersMayHaveHadASessionWithEachOther(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b:retained")
	f.sendReport("d", "c:retained")
	for _, name := range []string{"b", "c"} {
		f.sendChangedReport(func(report *api.RouterReport) { report.Details.MayHaveForgottenSessions = true }, name)
	}
	assert.Contains(t, f.listAwaited(), "d")
	f.sendReport("c")
	assert.NotContains(t, f.listAwaited(), "d")
}

func TestKilledSignerWithoutBGPsecSessionsHoldsNoDrain(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a")
	f.now = f.now.Add(testCycle / 2)
	gate := api.GateQuery{Router: "a", Probe: testProbe}
	assert.Equal(t, 1, f.EvaluateGate(64501, gate, f.now).BlockingRouterCount, "it may be cut off")
	f.killRouter("a")
	f.now = f.now.Add(maxSnapshotAge)
	evidence := f.EvaluateGate(64501, gate, f.now)
	assert.Zero(t, evidence.BlockingRouterCount+evidence.NonReportingCount)
}

func TestOnlyAForeignPeerThatPrecedesTheKeyDelaysAStartingSigner(t *testing.T) {
	f := newIslandFixture()
	hasKey := func(report *api.RouterReport) { report.Position = testPosition }
	f.sendChangedReport(func(report *api.RouterReport) { report.Details.HasPendingSessions = true }, "a")
	f.sendReport("b", "foreign")
	f.sendChangedReport(hasKey, "c", "foreign")
	f.getStageEvidence()
	f.sendChangedReport(hasKey, "b", "foreign")
	assert.Equal(t, []string{"b"}, listNames(f.getStageEvidence().NonReporting))
	f.sendChangedReport(hasKey, "c", "foreign", "a")
	assert.Equal(t, []string{"b", "c"}, listNames(f.getStageEvidence().NonReporting), "c is known to be in the island")
}
