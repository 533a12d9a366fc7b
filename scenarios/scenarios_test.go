// Package scenarios runs the shipped scenario files on labs of real processes.
package scenarios

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
}

func initLab(t *testing.T, push bool, initArguments ...string) *inventory.Inventory {
	t.Helper()
	skipIfShort(t)
	return labtest.InitLab(t, append(initArguments, "--topology", "topology", "--cycle", "3s", fmt.Sprintf("--push=%v", push))...)
}

func startLab(t *testing.T, push bool, initArguments ...string) *inventory.Inventory {
	t.Helper()
	lab := initLab(t, push, initArguments...)
	labtest.UpLab(t, lab)
	return lab
}

func runWithAndWithoutPush(t *testing.T, test func(t *testing.T, push bool)) {
	t.Parallel()
	for _, push := range []bool{true, false} {
		t.Run(fmt.Sprint("push=", push), func(t *testing.T) {
			t.Parallel()
			test(t, push)
		})
	}
}

func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("*.json")
	if len(paths) == 0 {
		t.Fatalf("found no scenario files: %v", err)
	}
	var group errgroup.Group
	// With three-second cycles, the heartbeats and reports of two idle labs nearly saturate a core.
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, push := range []bool{false, true} {
		for _, path := range paths {
			group.Go(func() error {
				t.Run(fmt.Sprintf("%s/push=%v", strings.TrimSuffix(path, ".json"), push), func(t *testing.T) { checkScenario(t, path, push) })
				return nil
			})
		}
	}
	_ = group.Wait()
}

func checkScenario(t *testing.T, path string, push bool) {
	if _, warnings, err := scenario.Load(path); err != nil || len(warnings) > 0 {
		t.Fatalf("error %v, warnings %q", err, warnings)
	}
	var report audit.Report
	directory := startLab(t, push).Directory
	labtest.RunJSON(t, &report, "lab", "run", directory, "--events", path)
	var replicas []api.RepoStatus
	labtest.RunJSON(t, &replicas, "repo", "status", "--lab", directory)
	if epoch := replicas[0].Epoch; (epoch > 1) != (path == "majority-lost.json") {
		t.Errorf("the epoch is %d, expected a new one only after the loss of a majority", epoch)
	}
	for promise, counts := range report.Promises {
		if counts.Checked == 0 {
			t.Errorf("the audit checked nothing for %s", promise)
		}
	}
	for _, rollover := range report.Rollovers {
		if rollover.Overridden && !rollover.Emergency {
			t.Errorf("a gate of the scheduled rollover of %s was overridden", rollover.Router)
		}
	}
	// Warnings include an injected UPDATE that had no effect.
	for _, warning := range report.Warnings {
		t.Errorf("audit warning: %+v", warning)
	}
}
