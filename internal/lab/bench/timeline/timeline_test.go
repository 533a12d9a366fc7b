package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestPhasesCorrectEachClockAndDivideTheCoreTime(t *testing.T) {
	start := time.Unix(1000, 0)
	newHost := func(name string, offset, purgeDelay time.Duration, lastCounters counters) *remoteHost {
		h := &remoteHost{name: name, hasRouters: true, clockOffset: offset}
		h.CoreCount, h.HashSeconds, h.CPUSeconds = 2, purgeDelay.Seconds(), map[string]float64{name: lastCounters[counterRouters]}
		h.Samples = []sample{{Time: start.Add(offset)}, {start.Add(offset + 4*time.Second), lastCounters}}
		h.routers = map[string]*routerTimes{name: {PurgedAt: start.Add(offset + purgeDelay)}}
		return h
	}
	phases, end := summarizePhases([]*remoteHost{
		newHost("fast", time.Hour, time.Second, counters{counterRouters: 2, counterIdle: 6}),
		newHost("slow", -time.Hour, 2*time.Second, counters{counterRouters: 6, counterIOWait: 1}),
	}, start)
	require.Equal(t, start.Add(2*time.Second), end)
	require.Equal(t, []Phase{{
		Name: phasePurge, Percentiles: Percentiles{Count: 2, P50: 1, P90: 2, P99: 2, Max: 2},
		Usage: &Usage{Fabric: Shares{Routers: 0.5, Sending: 0.0625, Disk: 0.0625, Idle: 0.375, CoreSeconds: 8}},
		Last: Last{
			Node: "slow", Host: "slow", CPURatio: 3, HostSlowdown: 2, Shares: Shares{Routers: 0.75, Sending: 0.125, Disk: 0.125, CoreSeconds: 4},
		},
	}}, phases)
}

func TestBenchmarkCoversEveryRouterAndPassesTheAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
	m := labtest.Start(t, "--preset", "small", "--prefixes", "200", "--cycle", "1m")
	var result Result
	labtest.RunJSON(t, &result, "bench", "timeline", m.Directory, "--fresh", "--jobs", "worst,updates,order")
	require.True(t, result.Audit.Passed)
	countRouters := func(job Job) map[string]int {
		counts := map[string]int{}
		for _, phase := range job.Phases {
			counts[phase.Name] = phase.Count
		}
		return counts
	}
	signerCount := len(lab.ListSigningRouters(m))
	worst, order := countRouters(result.Jobs[0]), countRouters(result.Jobs[2])
	require.Equal(t, []int{1, 1, signerCount}, []int{worst[phaseSwitch], worst[phaseDrainGate], worst[phasePurge]})
	require.Positive(t, worst[phaseResign])
	require.Positive(t, result.Jobs[0].VerifyCount)
	require.Positive(t, result.Jobs[0].CPUSeconds["router"])
	require.Equal(t, len(m.Networks)*(len(m.ListNodes(identity.RoleRouter))-1), result.Jobs[1].UpdateDelays.Count)
	require.Equal(t, []int{signerCount, signerCount, signerCount}, []int{order[phaseRouterKey], order[phaseRevoke], order[phasePurge]})
}
