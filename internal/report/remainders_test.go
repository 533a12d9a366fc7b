package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
)

// remainderFixture is a drainFixture of a scheduled rollover in an island that allows retired routes.
type remainderFixture struct {
	*drainFixture
	t *testing.T
}

// sendAnswer takes a router's name and any of: "!x" if peer x is unresponsive, "<x" if x supplies routes, ">x" if x has not consumed
// its output, "retains", "changed", "busy" for routes without a remainder, and "strict".
func (f remainderFixture) sendAnswer(text string) {
	words, probe := strings.Split(text, ":"), f.gate.Probe
	f.sequence++
	report := buildSessionReport(words[0], f.sequence, chainPeers[words[0]]...)
	report.Details.AllowsRetiredRoutes = !slices.Contains(words, "strict")
	remainder := api.Remainder{
		ASN: probe.Key.ASN, ProbeRound: probe.ProbeRound, IsRetaining: slices.Contains(words, "retains"),
		Quiescent: probe.PreviousProbeRound != 0 && !slices.Contains(words, "changed"),
	}
	lists := map[byte]*[]uint64{'!': &report.Details.UnresponsivePeerIDs, '<': &remainder.SupplierIDs, '>': &remainder.BlockedPeerIDs}
	for _, word := range words[1:] {
		if list := lists[word[0]]; list != nil {
			*list = append(*list, api.ComputeReporterID(64501, word[1:]))
		}
	}
	answer := api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, Quiescent: probe.PreviousProbeRound != 0}
	if remainder.IsRetaining || len(remainder.SupplierIDs)+len(remainder.BlockedPeerIDs) > 0 {
		answer.RouteCount, report.Details.Remainders = 1, []api.Remainder{remainder}
	} else if slices.Contains(words, "busy") {
		answer.RouteCount = 1
	}
	report.Answers = []api.ProbeAnswer{answer}
	f.AddReport(report, f.now)
}

// runProbeRound is that of drainFixture with the answers of sendAnswer.
func (f remainderFixture) runProbeRound(answers string) string {
	probe := &f.gate.Probe
	probe.PreviousProbeRound, probe.ProbeRound = probe.ProbeRound, probe.ProbeRound+1
	f.SetProbes(64501, []api.GateQuery{f.gate}, f.now, f.now.Add(testCycle))
	for _, text := range strings.Fields(answers) {
		f.sendAnswer(text)
	}
	f.now = f.now.Add(maxReportSkew)
	evidence := f.EvaluateGate(64501, f.gate, f.now)
	if evidence.Quiescent {
		assert.True(f.t, evidence.LeavesRetiredRoutes)
		return "last"
	}
	return strings.Join(slices.Sorted(slices.Values(listNames(evidence.BlockingRouters))), " ")
}

func newRemainderFixture(t *testing.T) remainderFixture {
	f := remainderFixture{newDrainFixture(), t}
	for name := range chainPeers {
		f.sendAnswer(name)
	}
	f.gate.AllowsRetiredRoutes, f.now = true, f.now.Add(2*time.Second)
	return f
}

func TestScheduledDrainSkipsOnlyWhatAFailureExplains(t *testing.T) {
	const behindC = "a b:!c:>c d:!c:<c e:<d"
	for name, rounds := range map[string][][2]string{
		"hung transit router":              {{behindC, ""}, {behindC, "last"}},
		"two hung routers":                 {{"a b:!c:>c e:!d:<d", ""}, {"a b:!c:>c e:!d:<d", "last"}},
		"retained routes":                  {{"a b c d:retains e:<d", ""}, {"a b c d:retains e:<d", "last"}},
		"routes still change":              {{behindC, ""}, {"a b:!c:>c d:!c:<c:changed e:<d", ""}, {behindC, "last"}},
		"one peer still hears it":          {{"a b:!c:>c d:<c e:<d", "b c d e"}},
		"it reports":                       {{"a b:!c:>c c:!b:!d:busy d:!c:<c e:<d", "b c d e"}},
		"a busy router behind it":          {{"a b:!c:>c d:!c:<c e:busy", "e"}},
		"a live supplier does not re-sign": {{"a b:!c:>c:<a d:!c:<c e:<d", "b"}},
		"routers supply each other":        {{"a:<b b:!c:>c:<a d:!c:<c e:<d", "a b"}},
		"a router of another release":      {{"a b:!c:>c d:!c:<c e:<d:strict", "b c d e"}},
	} {
		f := newRemainderFixture(t)
		for index, round := range rounds {
			assert.Equal(t, round[1], f.runProbeRound(round[0]), "%s: wave %d", name, index+1)
		}
	}
}

func TestEmergencyAwaitsTheRoutersThatAScheduledDrainHasSkipped(t *testing.T) {
	f := newRemainderFixture(t)
	assert.Empty(t, f.runProbeRound("a b c d:!e"))
	assert.Empty(t, f.runProbeRound("a b c d:!e:>e:changed"))
	f.gate.AllowsRetiredRoutes = false
	assert.Equal(t, "e", f.runProbeRound("a b c d:!e"))
}
