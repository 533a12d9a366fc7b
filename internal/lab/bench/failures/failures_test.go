package failures

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestEveryKindOfFailureStandsThroughoutAndSparesTheSigners(t *testing.T) {
	m := labtest.InitLab(t, "--preset", "small", "--prefixes", "200")
	for seed := range uint64(20) {
		drawn, faultCount, err := drawScenario(m, Options{Seed: seed, RolloverCount: 50, Duration: time.Minute})
		require.NoError(t, err)
		require.NoError(t, drawn.Validate())
		isRolling := map[uint32]bool{}
		for _, event := range drawn.Events[faultCount : faultCount+50] {
			isRolling[m.FindNode("router:"+event.Router).ASN] = true
		}
		for _, at := range []float64{0, 0.1, 0.4} {
			kinds := map[string]bool{}
			for _, event := range drawn.Events[:faultCount] {
				nodes, err := m.SelectNodes(append(event.Isolated, event.Node)[0])
				require.NoError(t, err)
				isHarmless := nodes[0].Role == "cache" && event.Scope != scenario.ScopeAll || event.Scope == scenario.ScopeCacheRouter
				require.True(t, isHarmless || !isRolling[nodes[0].ASN], "%+v", event)
				if event.At <= at && at < event.At+*event.Duration {
					kinds[event.Type+" "+event.Scope+" "+describeRole(event, nodes[0])] = true
				}
			}
			require.Len(t, kinds, 8, "seed %d, cycle %v", seed, at)
		}
	}
}

func describeRole(event scenario.Event, node *inventory.Node) string {
	if event.Scope == scenario.ScopeAll {
		return "network"
	}
	return string(node.Role)
}

func TestBenchmarkTimesAFederationWideEmergencyAndPassesTheAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
	m := labtest.Start(t, "--preset", "small", "--prefixes", "200", "--cycle", "10s")
	var result Result
	labtest.RunJSON(t, &result, "bench", "failures", "--lab", m.Directory, "--seed", "1", "--federation-wide", "--duration", "2s")
	require.True(t, result.Passed)
	order := result.FederationWide
	require.Equal(t, 2*len(m.FilterNodes(func(node *inventory.Node) bool { return node.Signing })), order.KeyCount)
	require.Zero(t, order.RemainingKeyCount)
	require.Less(t, order.Answering.Count, order.All.Count)
	require.Positive(t, order.Answering.MedianSeconds)
}

func TestBenchmarkTimesEveryRolloverAndPassesTheAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
	m := labtest.Start(t, "--preset", "small", "--prefixes", "200", "--cycle", "5s")
	var result Result
	labtest.RunJSON(t, &result, "bench", "failures", "--lab", m.Directory, "--seed", "1", "--rollovers", "12", "--duration", "6s")
	require.True(t, result.Passed)
	require.Equal(t, 12, result.Scheduled.Count+result.Emergency.Count)
	require.Positive(t, result.Scheduled.MedianSeconds)
	require.GreaterOrEqual(t, result.Scheduled.P99Seconds, result.Scheduled.MedianSeconds)
}
