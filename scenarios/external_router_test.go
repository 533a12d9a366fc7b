package scenarios

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
)

// externalRouter holds the scripts that operate r4 as an external router.
type externalRouter struct {
	*memberLab
	directory string
	settings  ca.RouterConfig
}

func (r *externalRouter) writeScript(name, body string) config.Path {
	path := filepath.Join(r.directory, name)
	require.NoError(r.t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh -e\ncd %q\n%s\n", r.directory, body), 0o700))
	return config.Path(path)
}

// createRequest generates the router's next key and returns the path of its request.
func (r *externalRouter) createRequest() string {
	path := filepath.Join(r.directory, "request.pem")
	require.NoError(r.t, os.WriteFile(path, testutil.Must(exec.Command("sh", r.settings.RequestCommand.String()).Output()), 0o600))
	return path
}

func (r *externalRouter) reloadCA(settings ca.RouterConfig) {
	editSettings(r.testLab, r.ca, func(member *ca.Config) { member.Routers = []ca.RouterConfig{settings} })
	require.NoError(r.t, r.Post(r.t.Context(), r.ca, daemon.ReloadPath, nil, nil))
}

// prepareReloadCommand returns a shell command that reloads the router $PATHSEAL_ROUTER. No real process can reach a
// node on virtual time, so there the command leaves the reload to a goroutine.
func (r *externalRouter) prepareReloadCommand() string {
	if !labtest.IsOnVirtualTime() {
		return fmt.Sprintf(`%q config reload router "$PATHSEAL_ROUTER" --lab %q`, labtest.GetBinary(r.t), r.Directory)
	}
	var group sync.WaitGroup
	r.t.Cleanup(group.Wait)
	group.Go(func() {
		for clock.Sleep(r.t.Context(), 5*time.Millisecond) {
			if os.Remove(filepath.Join(r.directory, "reload-r4")) == nil {
				assert.Zero(r.t, r.runCommand("config", "reload", "router", "r4").ExitCode)
			}
		}
	})
	return `touch "reload-$PATHSEAL_ROUTER"`
}

// startExternalRouter gives r4 a key file and a standard RTR cache, and enrols its first key by hand.
func startExternalRouter(t *testing.T, initArguments ...string) *externalRouter {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("requires openssl")
	}
	r := &externalRouter{memberLab: startMemberLab(t, 3*time.Second, initArguments...), directory: t.TempDir()}
	r.settings = ca.RouterConfig{
		Name: "r4", External: true,
		RequestCommand: r.writeScript("request",
			"openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout next.pem -subj /CN=r4"),
		SwitchCommand: r.writeScript("switch", "cp next.pem key.pem; "+r.prepareReloadCommand()),
		StopCommand:   r.writeScript("stop", `touch "stopped-$PATHSEAL_SKI"`),
	}
	expectedRoutes := getRouteSummary(t, r.Inventory, "r5")
	requestPath := r.createRequest()
	keyPath := filepath.Join(r.directory, "key.pem")
	require.NoError(t, os.Rename(filepath.Join(r.directory, "next.pem"), keyPath))
	cacheNode := r.FindNode("cache:64502")
	address := r.allocateAddress()
	defer r.recordFault(inventory.FaultRecord{Type: inventory.FaultTypeSetup})()
	r.killNode(r.router)
	r.killNode(cacheNode)
	editSettings(r.testLab, cacheNode, func(settings *cache.Config) { settings.TCPListen = address })
	editSettings(r.testLab, r.router, func(settings *router.Config) {
		settings.SigningKeyFile = config.Path(keyPath)
		settings.Caches = []view.CacheConfig{{Address: address, Transport: "tcp"}}
	})
	r.reloadCA(ca.RouterConfig{Name: "r4", External: true})
	r.startNode(cacheNode)
	r.startNode(r.router)

	require.Equal(t, daemon.SeverityWarning, r.waitForAlarm(r.ca, "operator_action_needed").Severity)
	assert.Equal(t, 2, r.runCommand("rollover", "enrol", "r4", r.settings.StopCommand.String()).ExitCode)
	var key api.EnrolledKey
	r.runJSON(&key, "rollover", "enrol", "r4", requestPath)
	assert.Contains(t, r.waitForCause(api.WaitConfirmation).WaitReason, "pathseal rollover confirm r4 "+key.SKI.String())
	r.runJSON(nil, "rollover", "confirm", "r4", key.SKI.String())
	testutil.WaitUntil(t, labTimeout, "r5 has its signed routes again", func() bool {
		return getRouteSummary(t, r.Inventory, "r5") == expectedRoutes
	})
	r.reloadCA(r.settings)
	return r
}

// watchUnderChurn flaps a prefix at r1, and fails the test if r4 or r5 loses a valid route before stop is called.
func (r *externalRouter) watchUnderChurn() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	expectedCounts := map[string]int{}
	for _, name := range []string{"r4", "r5"} {
		expectedCounts[name] = getRouteSummary(r.t, r.Inventory, name).Best.Valid
	}
	var group sync.WaitGroup
	group.Go(func() {
		for index := 0; clock.Sleep(ctx, 50*time.Millisecond); index++ {
			assert.Zero(r.t, r.runCommand("route", []string{"announce", "withdraw"}[index%2], "r1", "198.51.100.0/24").ExitCode)
			for name, expectedCount := range expectedCounts {
				var status api.RouterStatus
				assert.NoError(r.t, r.Get(context.Background(), r.FindNode("router:"+name), api.PathRouterStatus, &status))
				assert.GreaterOrEqual(r.t, status.Routes.Best.Valid, expectedCount, name)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func TestExternalRouterRollsWithoutLossOrAlarm(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	defer r.watchUnderChurn()()
	var own api.Rollover
	r.runJSON(nil, "rollover", "start", "r2")
	r.runJSON(&own, "rollover", "start", "r4", "--wait")
	assert.Equal(t, own.NewSKI, r.fetchSigningStatus().SigningSKI)
	assert.Equal(t, api.DrainUnconfirmed, own.DrainResult)
	assert.Zero(t, own.SkippedCount)
	assert.Contains(t, own.RevokedSKIs, own.OldSKI)

	other := getRolloverStatus(t, r.Inventory, "r2").Last
	assert.GreaterOrEqual(t, other.RevocationAcknowledgedAt.Sub(other.SigningSwitchedAt), 2*r.Cycle.Duration(), "the fixed wait for r4")
	status := r.waitUntilIdle()
	assert.Equal(t, 21*24*time.Hour, status.DueAt.Sub(status.ActivatedAt))
	waitForMember(r.memberLab, daemon.HealthPath, "the CA has no alarm", func(health daemon.Health) bool { return len(health.Alarms) == 0 })
}

func TestEmergencyOnAnExternalRouterReplacesBothKeys(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	before := r.waitForStatus("r4 has a next key", func(status api.RolloverStatus) bool { return !status.StandbySKI.IsZero() })
	r.runJSON(nil, "rollover", "start", "r4", "--emergency", "--wait")
	r.waitForRevocation(before.ActiveSKI)
	r.waitForRevocation(before.StandbySKI)
	assert.Contains(t, r.runCommand("rollover", "enrol", "r4", filepath.Join(r.directory, "request.pem")).Stderr, "certified before")

	activeSKI := r.waitForStatus("r4 has a key", func(status api.RolloverStatus) bool { return !status.ActiveSKI.IsZero() }).ActiveSKI
	r.runJSON(nil, "rollover", "start", "r4", "--emergency", "--quarantine", "--wait")
	testutil.WaitForSuccess(t, labTimeout, func() error { return os.Remove(filepath.Join(r.directory, "stopped-"+activeSKI.String())) })
}
