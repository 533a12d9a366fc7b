package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/simulator"
)

var seedCount = flag.Uint64("seeds", 0, "build the simulator with each mutant, and run up to this many seeds on it")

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
			var overlay struct{ Replace map[string]string }
			require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(writeOverlay(t, m.edits))), &overlay))
			executable := testutil.Must(simulator.Build(t.TempDir(), overlay.Replace))
			for seed := uint64(1); seed <= *seedCount; seed++ {
				directory := testutil.Must(simulator.CreateDirectory())
				result, err := executable.RunScenario(t.Context(), scenario.Generate(scenario.ProfilePromised, seed), directory)
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, err)
				if len(result.Findings) > 0 {
					t.Logf("seed %d: %v", seed, result.Findings)
					return
				}
			}
			t.Errorf("no finding in %d seeds", *seedCount)
		})
	}
}
