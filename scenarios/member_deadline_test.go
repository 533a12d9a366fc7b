package scenarios

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// runEmergencyUntilPurge returns the progress lines of an emergency up to its purge phase, and the rollover at that time.
func (l *memberLab) runEmergencyUntilPurge(flags ...string) (progress string, rollover *api.Rollover) {
	command := labtest.StartCommand(l.t,
		append([]string{"rollover", "start", "r4", "--emergency", "--wait", "--lab", l.Directory}, flags...)...)
	progress = command.WaitForStderr("r4: purge")
	command.Stop(syscall.SIGKILL)
	status := getRolloverStatus(l.t, l.Inventory, "r4")
	if status.Current == nil {
		return progress, status.Last
	}
	return progress, status.Current
}

func TestRouterOfAnotherMemberDoesNotDelayAnEmergency(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	const cycle = 20 * time.Second
	for name, prepareLab := range map[string]func(*memberLab){
		"stopped in another island": func(lab *memberLab) { lab.killNode(lab.FindNode("router:r8")) },
		"in the fallback":           func(lab *memberLab) { (&starLab{lab.testLab}).cutOffRouters("router:r5") },
		"cut off": func(lab *memberLab) {
			// Without a fallback, r5 keeps its BGPsec session and stays in the island.
			star := &starLab{lab.testLab}
			star.editConfig("router:r5", "name = 'r4'\n", "name = 'r4'\nrequire_bgpsec = true\n")
			star.runJSON(nil, "config", "reload", "router", "r5")
			star.cutOffRouters("router:r5")
		},
		"standard_rtr": func(lab *memberLab) {
			other := lab.FindNode("ca:64506")
			editSettings(lab.testLab, other, func(settings *ca.Config) { settings.Routers[0].StandardRTR = true })
			require.NoError(lab.t, lab.Post(lab.t.Context(), other, daemon.ReloadPath, nil, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			lab := startMemberLab(t, cycle)
			prepareLab(lab)
			for _, flags := range [][]string{{"--all-keys"}, nil} {
				progress, rollover := lab.runEmergencyUntilPurge(flags...)
				limit := cycle * 3 / 10
				if name == "cut off" || name == "in the fallback" {
					limit += lab.HoldTime.Duration() - cycle/10 // A stall lasts the hold time, which exceeds 0.1 cycle.
				}
				if name == "cut off" {
					require.Equal(t, api.DrainStalled, rollover.DrainResult)
					require.GreaterOrEqual(t, rollover.RevocationAcknowledgedAt.Sub(rollover.StartedAt), lab.HoldTime.Duration())
				}
				require.WithinRange(t, rollover.RevocationAcknowledgedAt, rollover.StartedAt, rollover.StartedAt.Add(limit))
				assert.Contains(t, progress, "revoked key "+rollover.OldSKI.String())
				if rollover.AllKeys && name == "cut off" {
					assert.Regexp(t, "stage: .*held by r5 .*deadline ", progress)
				}
			}
		})
	}
}

func TestScheduledDrainWaitsWhileAllRoutersAreSilent(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	oldSKI := lab.waitUntilIdle().ActiveSKI
	heal := lab.blockConnections(func(connection inventory.Connection) bool { return connection.Kind == inventory.KindRRDP })
	lab.runJSON(nil, "rollover", "start", "r4")
	lab.waitForStatus("all five routers of the island are skipped", func(status api.RolloverStatus) bool {
		require.NotNil(t, status.Current, "the rollover finished without evidence")
		return status.Current.Phase == api.PhaseDrain && status.Current.SkippedCount == 5
	})
	require.Equal(t, daemon.SeverityWarning, lab.waitForAlarm(lab.ca, "gate_held").Severity)
	assert.Regexp(t, "(?s)drain: 5 of 5 routers are silent; check the caches.*skipped r5", lab.runCommand("rollover", "status", "r4").Stdout)
	heal()
	lab.waitForRevocation(oldSKI)
}

func TestStatusExplainsAGateThatACutOffRouterHolds(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	connections := scenario.ListCutConnections(lab.Inventory, scenario.ScopeView, lab.FindNode("router:r5"))
	lab.blockConnections(func(connection inventory.Connection) bool { return slices.Contains(connections, connection) })
	lab.runJSON(nil, "rollover", "start", "r4")
	blockingRouter := lab.waitForStatus("r5 is named as silent", func(status api.RolloverStatus) bool {
		require.NotNil(t, status.Current, "no holdout had the cause %q", api.CauseSilent)
		return len(status.Current.BlockingRouters) == 1 && status.Current.BlockingRouters[0].Cause == api.CauseSilent
	}).Current.BlockingRouters[0]
	assert.Contains(t, blockingRouter.NextStep, "cache")
	assert.NotZero(t, blockingRouter.WaitEndsAt)
	assert.Equal(t, "r5", lab.waitUntilIdle().Last.Skipped[0].Router)
}

func TestEmergencyOnAStoppedRouterStaysInTheHistory(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	oldSKI := lab.waitUntilIdle().ActiveSKI
	lab.killNode(lab.router)
	require.Regexp(t, "(?s)none delivered; the router was unreachable.*no re-sign",
		lab.runCommand("rollover", "start", "r4", "--emergency", "--wait").Stdout)
	lab.startNode(lab.router)
	lab.waitUntilIdle()
	assert.Regexp(t, "emergency +"+oldSKI.String()[:12]+" +- +after .*done; the router was unreachable; no re-sign",
		lab.runCommand("rollover", "list", "r4").Stdout)
}
