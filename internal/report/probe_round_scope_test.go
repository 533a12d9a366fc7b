package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
)

// drainFixture drains a key of a, in the chain a, b, c, d, e.
type drainFixture struct {
	*islandFixture
	gate api.GateQuery
}

var chainPeers = map[string][]string{"a": {"b"}, "b": {"a", "c"}, "c": {"b", "d"}, "d": {"c", "e"}, "e": {"d"}}

func newDrainFixture() *drainFixture {
	f := &drainFixture{newIslandFixture(), api.GateQuery{Router: "a", Probe: api.Probe{Key: testProbe.Key}}}
	for name, peers := range chainPeers {
		f.sendReport(name, peers...)
	}
	return f
}

// runProbeRound starts the next probe round, and returns its blocking routers or "last" after the given answers. Those are names, with the
// suffix ":routes" for a router that has the key, ":sent" for one that is not quiescent, or both.
func (f *drainFixture) runProbeRound(answers string) string {
	probe := &f.gate.Probe
	probe.PreviousProbeRound, probe.ProbeRound = probe.ProbeRound, probe.ProbeRound+1
	f.SetProbes(64501, []api.GateQuery{f.gate}, f.now, f.now.Add(testCycle))
	for _, text := range strings.Fields(answers) {
		answer := api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: strings.Count(text, ":routes")}
		answer.Quiescent = probe.PreviousProbeRound != 0 && !strings.Contains(text, ":sent")
		f.sequence++
		report := buildSessionReport(text[:1], f.sequence, chainPeers[text[:1]]...)
		report.Answers = []api.ProbeAnswer{answer}
		f.AddReport(report, f.now)
	}
	f.now = f.now.Add(maxReportSkew)
	evidence := f.EvaluateGate(64501, f.gate, f.now)
	if evidence.Quiescent {
		return "last"
	}
	return strings.Join(slices.Sorted(slices.Values(listNames(evidence.BlockingRouters))), " ")
}

func TestProbeRoundAwaitsOnlyRoutersThatMayHaveTheKey(t *testing.T) {
	const heldAtE = "a b c d e:routes"
	for name, rounds := range map[string][][2]string{
		"no failure":                 {{"a b c d e", ""}, {"a b c d e", "last"}},
		"failure before wave 2":      {{"a b c d e", ""}, {"b c d e", "a"}, {"", "a b"}},
		"failure after two waves":    {{heldAtE, "e"}, {heldAtE, "e"}, {"d e:routes", "e"}, {"e", "last"}},
		"a holdout sends the key":    {{heldAtE, "e"}, {heldAtE, "e"}, {"a b c d e:sent", ""}, {"", "d"}},
		"a holdout misses a wave":    {{heldAtE, "e"}, {heldAtE, "e"}, {"a b c d", "e"}, {"d e", ""}, {"d", "last"}},
		"the receiver missed a wave": {{heldAtE, "e"}, {heldAtE, "e"}, {heldAtE, "e"}, {"a b c e:sent", ""}, {"a b c d e", ""}, {"", "c e"}},
		"a released router has it":   {{heldAtE, "e"}, {heldAtE, "e"}, {"a:routes:sent b c d e", "a"}, {"", "a b"}},
	} {
		f := newDrainFixture()
		for index, round := range rounds {
			assert.Equal(t, round[1], f.runProbeRound(round[0]), "%s: wave %d", name, index+1)
		}
	}
}

func TestNewLeaderEndsNoDrainAfterOneProbeRound(t *testing.T) {
	f := newDrainFixture()
	f.gate.Probe.ProbeRound = 7
	assert.Empty(t, f.runProbeRound("a b c d e"))
	assert.Equal(t, "last", f.runProbeRound("a b c d e"))
	assert.False(t, f.EvaluateGate(64501, f.gate, f.now).HasReleasedRouters)
	f.runProbeRound("")
	assert.True(t, f.EvaluateGate(64501, f.gate, f.now).HasReleasedRouters)
}
