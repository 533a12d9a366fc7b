// Package scenarios runs the shipped scenario files on labs, of real processes or on virtual time.
package scenarios

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"runtime"
	"slices"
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
	for _, path := range paths {
		for _, variant := range listVariants(path) {
			name := fmt.Sprintf("%s/%s/push=%v", strings.TrimSuffix(path, ".json"), variant.format, variant.push)
			group.Go(func() error {
				t.Run(name, func(t *testing.T) { checkScenario(t, path, variant) })
				return nil
			})
		}
	}
	_ = group.Wait()
}

type labVariant struct {
	format string
	push   bool
}

var signatureFormats = []string{"packed", "bgpsec", "mixed"}

var mainScenarios = []string{"path-rollovers.json", "forgeries.json", "replay.json"}

// needsRealProcesses selects the main scenarios with mixed formats, and a scenario that needs a re-sign to take time.
func needsRealProcesses(path string, variant labVariant) bool {
	return slices.Contains(mainScenarios, path) && variant.format == "mixed" || path == "revocation-during-resign.json"
}

// listVariants runs each scenario with push in both formats, and without push in a format that its name selects.
// The main ones also run with mixed formats.
func listVariants(path string) []labVariant {
	variants := []labVariant{{"packed", true}, {"bgpsec", true}}
	isMain := slices.Contains(mainScenarios, path)
	for index, format := range signatureFormats {
		if isMain && format == "mixed" {
			variants = append(variants, labVariant{format, true})
		}
		if index == int(crc32.ChecksumIEEE([]byte(path))%3) {
			variants = append(variants, labVariant{format, false})
		}
	}
	return variants
}

func runInBothFormats(t *testing.T, test func(t *testing.T, formatFlag string)) {
	t.Parallel()
	for _, format := range []string{"packed", "bgpsec"} {
		t.Run(format, func(t *testing.T) { test(t, "--signature-format="+format) })
	}
}

func checkScenario(t *testing.T, path string, variant labVariant) {
	if !needsRealProcesses(path, variant) && labtest.RunOnVirtualTime(t) {
		return
	}
	if _, warnings, err := scenario.Load(path); err != nil || len(warnings) > 0 {
		t.Fatalf("error %v, warnings %q", err, warnings)
	}
	var report audit.Report
	directory := startLab(t, variant.push, "--signature-format", variant.format).Directory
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
