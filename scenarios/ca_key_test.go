package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func runCARollover(t *testing.T, lab *inventory.Inventory, arguments ...string) (rollover api.CARollover) {
	t.Helper()
	labtest.RunJSON(t, &rollover, append([]string{"ca", "rollover", "--lab", lab.Directory}, arguments...)...)
	return rollover
}

// tryCAKeyReplacement reports false if a fault keeps the rollover from starting. Once started, it must finish.
func tryCAKeyReplacement(t *testing.T, lab *inventory.Inventory, name string) bool {
	tryCommand := func(arguments ...string) bool {
		return labtest.RunCommand(t, append([]string{"ca", "rollover", name, "--lab", lab.Directory}, arguments...)...).ExitCode == 0
	}
	if !tryCommand() {
		return false
	}
	if name == "trust-anchor" {
		testutil.WaitUntil(t, testTimeout, "the rollover can be finished", func() bool { return tryCommand("--finish") })
	}
	waitForCAPhase(t, lab, name, api.CAPhaseDone)
	return true
}

func waitForCAPhase(t *testing.T, lab *inventory.Inventory, name, phase string) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() error {
		result := labtest.RunCommand(t, "ca", "rollover", name, "--status", "--json", "--lab", lab.Directory)
		if !strings.Contains(result.Stdout, fmt.Sprintf(`"phase": %q`, phase)) {
			return fmt.Errorf("expected phase %s: %+v", phase, result)
		}
		return nil
	})
}

// writeCAKeyScenario returns a scenario in which the faults follow each other under churn, beside two router rollovers.
func writeCAKeyScenario(t *testing.T, faults []string) string {
	const faultInterval = 1.8
	var updates, events []string
	for index, fault := range faults {
		at := 0.3 + faultInterval*float64(index)
		events = append(events, fmt.Sprintf(`{"at": %g, "duration": 0.7, %s}`, at, fault))
		updates = append(updates,
			fmt.Sprintf(`[%g, "withdraw", "10.0.0.0/24", 64500, 0], [%g, "announce", "10.0.0.0/24", 64500, %d]`, at, at+0.9, index%3))
	}
	events = append(events, `{"type": "route_churn", "updates": [`+strings.Join(updates, ",")+`]}`,
		`{"at": 0.1, "type": "scheduled_rollover", "router": "r1"}`, `{"at": 3.6, "type": "emergency_rollover", "router": "r2"}`)
	path := filepath.Join(t.TempDir(), "events.json")
	require.NoError(t, os.WriteFile(path,
		[]byte(`{"cycle_count": 60, "stop_when_idle": true, "events": [`+strings.Join(events, ",")+`]}`), 0o600))
	return path
}

// One rollover follows another for the whole scenario, so each fault meets one in progress.
func TestCAKeysAreReplacedWhileEachRoleFails(t *testing.T) {
	t.Parallel()
	for kind, faults := range map[string][]string{
		"crashes": {
			`"type": "crash", "node": "ca:64500", "disk": "wiped"`, `"type": "crash", "node": "ca:ta", "disk": "wiped"`,
			`"type": "crash", "node": "replica:0", "disk": "wiped"`, `"type": "crash", "node": "cache:64502", "disk": "wiped"`,
			`"type": "crash", "node": "router:r5"`,
		},
		"partitions": {
			`"type": "partition", "isolated": ["ca:64500"]`, `"type": "partition", "isolated": ["ca:ta"]`,
			`"type": "partition", "isolated": ["replica:0", "replica:1"]`, `"type": "partition", "isolated": ["cache:64502"]`,
			`"type": "partition", "isolated": ["router:r4"], "scope": "view"`,
		},
	} {
		for _, name := range []string{"64500", "trust-anchor"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				lab := startLab(t, kind == "crashes", "--roas")
				scenarioRun := labtest.StartCommand(t, "lab", "run", lab.Directory, "--events", writeCAKeyScenario(t, faults))
				rolloverCount := 0
				for !scenarioRun.HasExited() {
					if tryCAKeyReplacement(t, lab, name) {
						rolloverCount++
					}
				}
				result := scenarioRun.Wait()
				require.Zero(t, result.ExitCode, "%s%s", result.Stderr, result.Stdout)
				require.Positive(t, rolloverCount)
				t.Logf("%d rollovers", rolloverCount)
			})
		}
	}
}

func sumRouteWork(t *testing.T, lab *inventory.Inventory) (count uint64) {
	for _, router := range lab.ListNodes(identity.RoleRouter) {
		var status api.RouterStatus
		require.NoError(t, lab.Get(t.Context(), router, api.PathRouterStatus, &status))
		count += status.Counters.BestChanges + status.Counters.UpdatesReceived
	}
	return count
}

func TestOverlappingCAKeyRolloversResumeAfterDiskLossAndTouchNoRoute(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	lab := startLab(t, true, "--roas")
	wipeNode := func(id string) {
		labtest.RunJSON(t, nil, "lab", "fault", lab.Directory, "crash", "--node", id, "--disk", "wiped", "--duration", "0.1")
	}
	expected := sumRouteWork(t, lab)
	started := runCARollover(t, lab, "64500", "--staging", "1h")
	waitForCAPhase(t, lab, "64500", api.CAPhaseStage)
	require.Equal(t, api.CAPhaseDistribute, runCARollover(t, lab, "trust-anchor", "--wait").Phase)
	wipeNode("ca:64500")
	wipeNode(inventory.TrustAnchorID)
	waitForCAPhase(t, lab, "64500", api.CAPhaseStage)
	waitForCAPhase(t, lab, "trust-anchor", api.CAPhaseDistribute)
	require.Equal(t, started.NewSKI, runCARollover(t, lab, "AS64500", "--staging", "0s", "--wait").NewSKI)
	require.Equal(t, api.CAPhaseDone, runCARollover(t, lab, "trust-anchor", "--finish", "--wait").Phase)
	labtest.RunJSON(t, nil, "cache", "refresh", "--lab", lab.Directory)
	labtest.RunJSON(t, nil, "health", "--wait", "1m", "--lab", lab.Directory)
	labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
	require.Equal(t, expected, sumRouteWork(t, lab))
	for _, cache := range lab.ListNodes(identity.RoleCache) {
		require.NotContains(t, string(testutil.Must(os.ReadFile(lab.ResolvePath(cache.LogFile)))), "validation_problems", cache.ID)
	}
	for _, arguments := range [][]string{{}, {"64999"}, {"64500", "--finish"}, {"64500", "--staging", "-1s"}} {
		require.Equal(t, 2, labtest.RunCommand(t, append([]string{"ca", "rollover", "--lab", lab.Directory}, arguments...)...).ExitCode,
			arguments)
	}
}

// The standby has its own copy of the authority directory, with only the CA's first key.
func TestStandbyCAContinuesAKeyRollover(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	lab := initLab(t, true, "--roas", "--standby-cas")
	original := inventory.GetNetworkDirectory(64500)
	configPath := lab.ResolvePath(lab.FindNode("ca:64500-standby").ConfigFile)
	require.NoError(t, os.CopyFS(lab.ResolvePath(original+"-standby"), os.DirFS(lab.ResolvePath(original))))
	configText := strings.ReplaceAll(string(testutil.Must(os.ReadFile(configPath))), original+"/", original+"-standby/")
	require.NoError(t, os.WriteFile(configPath, []byte(configText), 0o600))
	labtest.UpLab(t, lab)

	first := runCARollover(t, lab, "64500", "--wait")
	second := runCARollover(t, lab, "64500", "--staging", "1h")
	waitForCAPhase(t, lab, "64500", api.CAPhaseStage)
	resume := pauseNode(t, lab, "ca:64500", syscall.SIGINT)
	finished := runCARollover(t, lab, "64500", "--staging", "0s", "--wait")
	require.Equal(t, [3]any{api.CAPhaseDone, first.NewSKI, second.NewSKI}, [3]any{finished.Phase, finished.OldSKI, finished.NewSKI})
	labtest.RunJSON(t, nil, "rollover", "start", "r1", "--emergency", "--wait", "--lab", lab.Directory)
	resume()
	readKey := func(directory string) string {
		return string(testutil.Must(os.ReadFile(lab.ResolvePath(filepath.Join(directory, ca.KeyFileName)))))
	}
	testutil.WaitUntil(t, testTimeout, "both CAs have stored the last key", func() bool {
		return readKey(original) == readKey(original+"-standby")
	})
	labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
}
