// Package mutants shows that the audit and the tests can fail. It builds copies of the product with one bug each,
// and runs the same scenario or test on each copy and on the unmodified build.
package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/labtest"
)

var runsLabs = flag.Bool("labs", false, "build each mutant and audit a lab of it")

func TestMain(m *testing.M) { labtest.Main(m) }

// edit replaces the only occurrence of original in file, which is relative to internal/.
type edit struct{ file, original, replacement string }

// mutant is a bug, and a scenario in which the audit must report a violation of promise whose cause contains cause.
type mutant struct {
	name     string
	edits    []edit
	scenario string
	promise  checker.Promise
	cause    string
	// format is empty if the bug applies to both signature formats.
	format string
}

const formatPacked, formatBGPsec = "packed", "bgpsec"

func (m *mutant) listFormats() []string {
	if m.format != "" {
		return []string{m.format}
	}
	return []string{formatPacked, formatBGPsec}
}

// testMutant is a bug that no scenario reveals, and the test in directory, which is relative to internal/, that must fail on it.
type testMutant struct {
	name            string
	edits           []edit
	directory, test string
}

// writeOverlay writes the edited files, and returns a file for "go build -overlay".
func writeOverlay(t *testing.T, edits []edit) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for index, e := range edits {
		path, err := filepath.Abs(filepath.Join("../internal", e.file))
		require.NoError(t, err)
		source := path
		if edited, exists := replacements[path]; exists {
			source = edited
		}
		text, err := os.ReadFile(source)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(text), e.original),
			"occurrences of %q in %s; update mutants/mutants_test.go", e.original, e.file)
		replacements[path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(text), e.original, e.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

// auditScenario runs the nodes from binary, and the scenario and the audit from the unmodified build.
func (m *mutant) auditScenario(t *testing.T, binary, format string) (report audit.Report, result labtest.Result) {
	lab := labtest.InitLab(t, "--topology", "../scenarios/topology", "--cycle", "3s", "--signature-format", format)
	labtest.UpLabWithBinary(t, lab, binary)
	result = labtest.RunCommand(t, "lab", "run", lab.Directory, "--events", m.scenario, "--json")
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report), result.Stderr)
	return report, result
}

func TestEachMutationStillApplies(t *testing.T) {
	for _, m := range slices.Concat(mutants, packedMutants) {
		t.Run(m.name, func(t *testing.T) {
			writeOverlay(t, m.edits)
			require.FileExists(t, m.scenario)
		})
	}
	for _, m := range slices.Concat(testMutants, packedTestMutants) {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.edits) })
	}
	for _, m := range issueMutants {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.edits) })
	}
}

func TestAuditPassesOnTheUnmodifiedBuild(t *testing.T) {
	skipWithoutLabs(t)
	isStarted := map[string]bool{}
	for _, m := range slices.Concat(mutants, packedMutants) {
		for _, format := range m.listFormats() {
			name := filepath.Base(m.scenario) + "/" + format
			if isStarted[name] {
				continue
			}
			isStarted[name] = true
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				_, result := m.auditScenario(t, labtest.GetBinary(t), format)
				require.Zero(t, result.ExitCode, "%s%s", result.Stderr, result.Stdout)
			})
		}
	}
}

func TestAuditFailsOnEachMutant(t *testing.T) {
	skipWithoutLabs(t)
	for _, m := range slices.Concat(mutants, packedMutants) {
		binary := filepath.Join(t.TempDir(), "pathseal")
		overlay := writeOverlay(t, m.edits)
		buildOnce := sync.OnceValue(func() error { return labtest.BuildBinary(binary, "-overlay", overlay) })
		for _, format := range m.listFormats() {
			t.Run(m.name+"/"+format, func(t *testing.T) {
				t.Parallel()
				require.NoError(t, buildOnce())
				report, result := m.auditScenario(t, binary, format)
				require.True(t, slices.ContainsFunc(report.Violations, func(v checker.Violation) bool {
					return v.Promise == m.promise && strings.Contains(v.Cause, m.cause)
				}), "expected a violation of %s with %q: %v", m.promise, m.cause, report.Violations)
				require.Equal(t, 1, result.ExitCode)
				t.Logf("%d violations of %s", report.Promises[m.promise.String()].Violations, m.promise)
			})
		}
	}
}

func skipWithoutLabs(t *testing.T) {
	if !*runsLabs {
		t.Skip("run 'make mutants'")
	}
}

func (m *testMutant) runTest(t *testing.T, flags ...string) string {
	arguments := append([]string{"test", "-count", "1", "-v", "-run", "^" + m.test + "$"}, flags...)
	output, _ := exec.CommandContext(t.Context(), "go", append(arguments, filepath.Join("../internal", m.directory))...).CombinedOutput()
	return string(output)
}

func TestNamedTestFailsOnEachMutant(t *testing.T) {
	skipWithoutLabs(t)
	for _, m := range slices.Concat(testMutants, packedTestMutants) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, m.runTest(t), "--- PASS: "+m.test)
			require.Contains(t, m.runTest(t, "-overlay", writeOverlay(t, m.edits)), "--- FAIL: "+m.test)
		})
	}
}
