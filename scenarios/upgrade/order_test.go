package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// Every router and the CAs of all members but AS64500 keep the previous release.
func TestFederationEmergencyOfTwoReleasesNamesThePreviousCAs(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t)
	before := f.waitUntilIdle()
	arguments := []string{"rollover", "start", "--all", "--emergency", "--as-federation", "--deadline", "60s", "--lab", f.Directory}
	replicas := f.ListNodes(identity.RoleRepo)
	for _, nodes := range [][]*inventory.Node{nil, append([]*inventory.Node{f.FindNode(inventory.TrustAnchorID)}, replicas[1:]...)} {
		for _, node := range nodes {
			f.stopNode(node)()
			f.waitUntilIdle()
		}
		result := labtest.RunCommand(t, arguments...)
		require.Equal(t, 1, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, "every replica to be upgraded from v0.3.0")
	}
	for _, node := range slices.Concat(replicas[:1], f.ListNodes(identity.RoleCache), []*inventory.Node{f.getCA("r1")}) {
		f.stopNode(node)()
	}
	f.waitUntilIdle()
	var progress api.OrderProgress
	testutil.WaitUntil(t, 2*cycle, "the logs have started", func() bool {
		return labtest.RunCommand(t, append(arguments, "--dry-run")...).Stdout != ""
	})
	labtest.RunJSON(t, &progress, arguments...)
	for _, member := range progress.Progress {
		assert.Equal(t, member.ASN != 64500, member.ManualCause == api.ManualPreviousCA, member.ASN)
	}

	// The previous release has received the order and stored it, so its successor finds it there.
	f.stopNode(f.getCA("r3"))()
	labtest.RunJSON(t, &progress, append(arguments, "--wait")...)
	require.True(t, progress.IsRepeated)
	for _, member := range progress.Progress {
		assert.Equal(t, member.ASN > 64501, member.OverdueKeyCount == member.KeyCount, member.ASN)
	}
	testutil.WaitUntil(t, 4*cycle, "every router has a new key", func() bool {
		for name, status := range f.waitUntilIdle() {
			if status.ActiveSKI == before[name].ActiveSKI || status.ActiveSKI == before[name].StandbySKI {
				return false
			}
		}
		return true
	})
	var audit struct {
		LossSeconds map[string]float64 `json:"route_loss_seconds"`
	}
	labtest.RunJSON(t, &audit, "lab", "audit", f.Directory)
	assert.Zero(t, audit.LossSeconds["emergency"])
}
