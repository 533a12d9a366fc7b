package upgrade

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// waitForRoute waits until a router's route to prefix is valid in format.
func (f *fabric) waitForRoute(name, prefix string, format model.SignatureFormat) {
	f.t.Helper()
	testutil.WaitForSuccess(f.t, 2*cycle, func() error {
		detail, err := f.FetchRoutes(f.t.Context(), f.FindNode("router:"+name), netip.MustParsePrefix(prefix))
		isExpected := func(route api.Route) bool {
			return route.Best && route.State == "valid" && route.SignatureFormat == format
		}
		if err == nil && !slices.ContainsFunc(detail.Routes, isExpected) {
			err = fmt.Errorf("%s has %+v, expected a valid route in the format %q", name, detail.Routes, format)
		}
		return err
	})
}

func TestPackedIslandOfTwoReleasesKeepsEveryRoute(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t, "--signature-format", "bgpsec")
	startedAt := time.Now()
	stopChurn := f.startChurn()
	upgradeNode := func(id string) {
		f.stopNode(f.FindNode(id))()
		testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), f.FindNode(id), daemon.ReadyPath, nil) })
		f.waitUntilIdle()
	}
	for _, node := range slices.Concat(f.ListNodes(identity.RoleRepo), f.ListNodes(identity.RoleCache)) {
		upgradeNode(node.ID)
	}
	// r5, the customer of r4, stays on the previous release.
	for _, name := range []string{"r1", "r2", "r3", "r4"} {
		upgradeNode("router:" + name)
		path := f.ResolvePath(f.FindNode("router:" + name).ConfigFile)
		require.NoError(t, os.WriteFile(path, append([]byte("signature_format = 'packed'\n"), testutil.Must(os.ReadFile(path))...), 0o600))
		labtest.RunJSON(t, nil, "config", "reload", "router", name, "--lab", f.Directory)
	}
	const prefixOfR3, prefixOfR4, prefixOfR5 = "10.1.0.0/24", "10.2.0.0/24", "10.3.0.0/24"
	f.waitForRoute("r4", prefixOfR3, model.FormatPacked)
	f.waitForRoute("r5", prefixOfR3, model.FormatPacked)
	f.waitForRoute("r5", prefixOfR4, model.FormatPacked)
	f.waitForRoute("r3", prefixOfR5, model.FormatBGPsec)
	f.runStep(func() {
		for _, name := range []string{"r3", "r4", "r5"} {
			f.startRollover(api.RolloverRequest{Router: name})
		}
	})

	upgradeNode("router:r5")
	f.waitForRoute("r5", prefixOfR3, model.FormatPacked)
	stopChurn()
	testutil.Must(f.supervisor.WaitForConvergence(t.Context()))
	labtest.RunJSON(t, nil, "lab", "audit", f.Directory)
	f.checkTransitions(startedAt)
}
