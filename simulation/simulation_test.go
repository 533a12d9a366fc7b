// Package simulation runs the whole federation on virtual time. See docs/simulation.md.
package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/simulator"
)

var (
	profile      = flag.String("profile", string(scenario.ProfilePromised), "for TestNewSeeds: promised, unrestricted, restores or rotations")
	seedCount    = flag.Int("seeds", 0, "number of seeds that TestNewSeeds runs")
	firstSeed    = flag.Uint64("seed", 0, "first seed of TestNewSeeds (default: a random one)")
	scenarioPath = flag.String("scenario", "", "file that TestScenarioFile runs")
	shouldReduce = flag.Bool("reduce", true, "reduce each failing scenario")
	shouldKeep   = flag.Bool("keep", false, "keep the lab and the log of a run that passes, too")
)

// runTimeout ends a run in which virtual time has stopped. It is real time, and far above what a busy machine needs.
const runTimeout = 15 * time.Minute

var buildDirectory string

var buildSimulator = sync.OnceValues(func() (simulator.Executable, error) { return simulator.Build(buildDirectory, nil) })

func TestMain(m *testing.M) {
	buildDirectory = testutil.Must(os.MkdirTemp("", "pathseal-simulator-"))
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	m.Run()
}

func getSimulator(t *testing.T) simulator.Executable {
	executable, err := buildSimulator()
	require.NoError(t, err)
	return executable
}

// runScenario removes the run's directory unless shouldKeepDirectory returns true.
func runScenario(t *testing.T, s scenario.Scenario, shouldKeepDirectory func(string, scenario.Result) bool) scenario.Result {
	executable, directory := getSimulator(t), testutil.Must(simulator.CreateDirectory())
	timeout := runTimeout + s.MinDuration.Duration()/50
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		timeout = max(timeout, time.Until(deadline)/2) // At the idle priority of 'make test', a run can get almost no CPU time.
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	result, err := executable.RunScenario(ctx, s, directory)
	if shouldKeepDirectory(directory, result) {
		t.Logf("the lab and the log are in %s", directory)
	} else {
		require.NoError(t, os.RemoveAll(directory))
	}
	require.NoError(t, err)
	return result
}

// requireNoFinding prints a reduced scenario if s fails.
func requireNoFinding(t *testing.T, s scenario.Scenario) scenario.Result {
	result := runScenario(t, s, func(_ string, result scenario.Result) bool { return *shouldKeep || len(result.Findings) > 0 })
	t.Logf("%d steps, %v of virtual time, %d acknowledged commands, %d revoked keys, %d returned writes",
		len(s.Steps), result.VirtualDuration.Round(time.Second), result.AcknowledgedCount, result.RevokedKeyCount, result.ReturnedCount)
	if len(result.Findings) == 0 {
		return result
	}
	if rule := result.Findings[0].Rule; *shouldReduce && s.MinDuration == 0 {
		s = scenario.Reduce(s, func(candidate scenario.Scenario) bool {
			candidateResult := runScenario(t, candidate, func(string, scenario.Result) bool { return false })
			if candidateResult.ViolatesRule(rule) {
				result = candidateResult
			}
			return candidateResult.ViolatesRule(rule)
		})
	}
	for _, finding := range result.Findings {
		t.Errorf("FINDING %s", finding)
	}
	t.Fatalf("save this scenario as FILE, and run it with 'make simulate SIMULATE=\"-scenario FILE\"':\n%s", s.Format())
	return result
}

func runSeeds(t *testing.T, profile scenario.Profile, first uint64, count int) {
	for index := range uint64(count) {
		t.Run(fmt.Sprintf("%s-%d", profile, first+index), func(t *testing.T) {
			t.Parallel()
			requireNoFinding(t, scenario.Generate(profile, first+index))
		})
	}
}

func TestNewSeeds(t *testing.T) {
	if *seedCount == 0 || *scenarioPath != "" {
		t.Skip("'make simulate' runs this test")
	}
	require.Contains(t, scenario.Profiles, scenario.Profile(*profile))
	if *firstSeed == 0 {
		*firstSeed = 1 + rand.Uint64N(1e9)
	}
	runSeeds(t, scenario.Profile(*profile), *firstSeed, *seedCount)
}

func TestScenarioFile(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("needs -scenario FILE")
	}
	requireNoFinding(t, loadScenario(*scenarioPath))
}

// fixedSeedCount is the number of seeds of each 'make test'.
const fixedSeedCount = 8

func TestFixedSeeds(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	runSeeds(t, scenario.ProfilePromised, 1, fixedSeedCount)
}

// TestNoRestoreOrRecoveryUndoesAWrite checks, against the model of holders, that no start, takeover or restore undoes a decision, that
// no router accepts a key whose revocation it has, and that a recovery loses only the writes that no holder has.
func TestNoRestoreOrRecoveryUndoesAWrite(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var returnedCount, recordCount atomic.Int64
	t.Cleanup(func() {
		require.Positive(t, returnedCount.Load(), "writes that a holder had to return")
		require.Positive(t, recordCount.Load(), "records that a router had to keep")
	})
	for seed := uint64(1); seed <= 4; seed++ { // The last has hosted CAs.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := requireNoFinding(t, scenario.Generate(scenario.ProfileRestores, seed))
			returnedCount.Add(int64(result.ReturnedCount))
			recordCount.Add(int64(result.RecordCount))
		})
	}
}

// TestSavedScenarios runs the scenarios that have found bugs.
func TestSavedScenarios(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	paths := testutil.Must(filepath.Glob("testdata/*.json"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			requireNoFinding(t, loadScenario(path))
		})
	}
}

func loadScenario(path string) scenario.Scenario {
	return testutil.Must(scenario.Parse(testutil.Must(os.ReadFile(path))))
}

func TestScenarioDeterminesTheLog(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var logs [2][]string
	for index := range logs {
		runScenario(t, scenario.Generate(scenario.ProfilePromised, max(*firstSeed, 2)), func(directory string, _ scenario.Result) bool {
			log := string(testutil.Must(os.ReadFile(filepath.Join(directory, simulator.LogFileName))))
			log = regexp.MustCompile(`"pid":\d+`).ReplaceAllString(strings.ReplaceAll(log, directory, ""), "")
			logs[index] = strings.Split(log, "\n")
			return false
		})
	}
	require.Greater(t, len(logs[0]), 100)
	require.Equal(t, logs[0], logs[1])
}

func TestVirtualHost(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	output, err := getSimulator(t).NewCommand(t.Context(), "-test.run=^TestHost", "-test.v", "-test.timeout=10m").CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "--- PASS: TestHost")
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the simulator")
	}
}
