package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/simulator"
)

var (
	seedCount = flag.Uint64("seeds", 0, "build the simulator with each mutant, and run the seeds up to this one on it")
	firstSeed = flag.Uint64("seed", 1, "first seed to run on each mutant")
)

// TestSimulatorFindsMutants measures the generator, which does not know the mutants' scenarios. It forges no UPDATE,
// so the mutants of P1 are left out.
func TestSimulatorFindsMutants(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	isStarted := map[string]bool{}
	for _, m := range mutants {
		if m.promise == checker.P1 || isStarted[fmt.Sprint(m.edits)] {
			continue
		}
		isStarted[fmt.Sprint(m.edits)] = true
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			executable := buildSimulator(t, m.edits)
			for seed := *firstSeed; seed <= *seedCount; seed++ {
				if result := runScenario(t, executable, scenario.Generate(scenario.ProfilePromised, seed)); len(result.Findings) > 0 {
					t.Logf("seed %d: %v", seed, result.Findings)
					return
				}
			}
			t.Errorf("no finding in %d seeds", *seedCount)
		})
	}
}

// TestSimulatorFindsKnownIssues counts a seed only if the mutant shows the issue's symptom, and the unmodified build has no finding.
func TestSimulatorFindsKnownIssues(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	unmodified := buildSimulator(t, nil)
	for _, m := range issueMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			executable := buildSimulator(t, m.edits)
			for seed := *firstSeed; seed <= *seedCount; seed++ {
				s := scenario.Generate(m.profile, seed)
				if slices.ContainsFunc(m.neededActions, func(action scenario.Action) bool {
					return !s.HasStep(func(step scenario.Step) bool { return step.Action == action })
				}) || m.needsHostedCAs && !slices.Contains(s.LabFlags, "--hosted-cas") {
					continue
				}
				result := runScenario(t, executable, s)
				t.Logf("%s seed %d: %v", m.profile, seed, result.Findings)
				if slices.ContainsFunc(result.Findings, func(finding scenario.Finding) bool {
					return strings.HasSuffix(finding.Rule, m.rule) && strings.Contains(finding.Detail, m.detail)
				}) {
					require.Empty(t, runScenario(t, unmodified, s).Findings, "findings of the unmodified build")
					return
				}
			}
			t.Errorf("no finding of %s up to seed %d", m.rule, *seedCount)
		})
	}
}

func buildSimulator(t *testing.T, edits []edit) simulator.Executable {
	var overlay struct{ Replace map[string]string }
	require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(writeOverlay(t, edits))), &overlay))
	return testutil.Must(simulator.Build(t.TempDir(), overlay.Replace))
}

func runScenario(t *testing.T, executable simulator.Executable, s scenario.Scenario) scenario.Result {
	directory := testutil.Must(simulator.CreateDirectory())
	result, err := executable.RunScenario(t.Context(), s, directory)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, err)
	return result
}
