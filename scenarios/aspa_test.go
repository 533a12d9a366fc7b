package scenarios

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

// signingNetworkCount is the number of networks in the topology that have a CA.
const signingNetworkCount = 6

// waitForASPAState waits for the state of the route that r2 gets from its customer r4 to the prefix of r4's customer r5.
func waitForASPAState(t *testing.T, lab *inventory.Inventory, expected string) {
	t.Helper()
	testutil.WaitForSuccess(t, time.Minute, func() error {
		detail, err := lab.FetchRoutes(t.Context(), lab.FindNode("router:r2"), netip.MustParsePrefix("10.3.0.0/24"))
		if err == nil && !slices.ContainsFunc(detail.Routes, func(route api.Route) bool {
			return route.Peer == "r4" && route.ASPAState == expected && route.Best == (expected != "invalid")
		}) {
			err = fmt.Errorf("routes are %+v, expected one from r4 that is %s", detail.Routes, expected)
		}
		return err
	})
}

func requireASPACounts(t *testing.T, lab *inventory.Inventory, expected int) {
	t.Helper()
	for _, router := range lab.FilterNodes(func(node *inventory.Node) bool { return node.Signing }) {
		var view api.ViewStatus
		require.NoError(t, lab.Get(t.Context(), router, api.PathView, &view))
		require.Equal(t, expected, view.ASPACount, router.Name)
	}
}

func TestLabWithASPAsKeepsThePromises(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{
		{"standby/takeovers.json", "--standby-cas"}, {"ca-faults.json"}, {"emergency-interrupts.json", "--hosted-cas"},
	} {
		t.Run(arguments[0], func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			lab := startLab(t, true, append([]string{"--aspa"}, arguments[1:]...)...)
			requireASPACounts(t, lab, signingNetworkCount)
			labtest.RunJSON(t, nil, "lab", "run", lab.Directory, "--events", arguments[0])
			labtest.RunJSON(t, nil, "ca", "rollover", "ca-64503", "--staging", "0s", "--wait", "--lab", lab.Directory)
			testutil.Must(supervisor.NewClient(lab).WaitForConvergence(t.Context()))
			requireASPACounts(t, lab, signingNetworkCount)
			waitForASPAState(t, lab, "valid")
		})
	}
}

func TestASPACommandsNameTheRoutesAtRiskBeforeAChange(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"--roas"}, {"--hosted-cas", "--dial-cas"}} {
		t.Run(flags[0], func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			lab := startLab(t, true, flags...)
			runCommand := func(expectedCode int, expectedText string, arguments ...string) {
				t.Helper()
				result := labtest.RunCommand(t, slices.Concat([]string{"aspa", "--asn", "64503", "--lab", lab.Directory}, arguments)...)
				require.Equal(t, expectedCode, result.ExitCode, "%v: %+v", arguments, result)
				require.Regexp(t, expectedText, result.Stdout+result.Stderr)
			}
			runCommand(1, `reject the [1-9]\d* routes that router r5 advertises to its provider AS64502`, "set", "64999")
			runCommand(1, `router r9 advertises to its provider AS64501`, "set", "64505", "--asn", "64506")
			runCommand(0, "would have the providers: AS64502", "set", "64502", "--dry-run")
			runCommand(2, "its own provider", "set", "64503")
			runCommand(2, "has not certified AS64500", "set", "1", "--customer", "64500")
			waitForASPAState(t, lab, "unknown")

			runCommand(0, "has the providers: AS64502 AS64999", "set", "AS64999,64502")
			runCommand(0, "has the providers: AS64500 AS64501", "add", "64501", "64500", "--asn", "64502")
			waitForASPAState(t, lab, "valid")
			runCommand(1, "AS64502", "remove", "64502")
			runCommand(2, "AS1 is not a listed provider", "remove", "1")
			runCommand(0, "Risk: ", "remove", "64502", "--force")
			waitForASPAState(t, lab, "invalid")
			runCommand(0, `AS64503 +yes +AS64999\n`, "list")
			runCommand(0, "has no ASPA", "withdraw")
			waitForASPAState(t, lab, "unknown")

			require.NoError(t, supervisor.NewClient(lab).KillNodes(t.Context(), lab.FindNode("router:r5")))
			runCommand(1, "the providers of router r5 are unknown", "set", "64502")
		})
	}
}

func TestReloadRefusesAnASPAThatOmitsAProviderInUse(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startLab(t, true, "--standby-cas")
	labtest.RunJSON(t, nil, "aspa", "set", "64500", "64501", "--asn", "64502", "--lab", lab.Directory)
	for _, name := range []string{"64503", "64503-standby"} {
		path := lab.ResolvePath(lab.FindNode("ca:" + name).ConfigFile)
		original := string(testutil.Must(os.ReadFile(path)))
		reloadWith := func(table string) labtest.Result {
			require.NoError(t, os.WriteFile(path, []byte(original+table), 0o600))
			return labtest.RunCommand(t, "config", "reload", "ca", "ca-"+name, "--lab", lab.Directory)
		}
		require.Contains(t, reloadWith("[[aspa]]\nproviders = []\n").Stderr, "AS 0 states that there are none")
		require.Contains(t, reloadWith("[[aspa]]\nproviders = [64999]\n").Stderr, "router r5 advertises to its provider AS64502")
		waitForASPAState(t, lab, "unknown")
		require.Zero(t, reloadWith("[[aspa]]\nproviders = [64999, 64502]\n").ExitCode)
		waitForASPAState(t, lab, "valid")
		require.Zero(t, reloadWith("").ExitCode)
		waitForASPAState(t, lab, "unknown")
	}
}

func TestRouterWithoutCachesGetsASPAsThroughTheRelay(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startLab(t, true, "--aspa")
	connections := slices.DeleteFunc(lab.ListBlockableConnections(), func(connection inventory.Connection) bool {
		return connection.Source != "router:r2" || connection.Kind != inventory.KindRTR
	})
	require.NotEmpty(t, connections)
	require.NoError(t, supervisor.NewClient(lab).BlockConnections(t.Context(), "caches", connections))
	labtest.RunJSON(t, nil, "aspa", "set", "0", "--force", "--asn", "64503", "--lab", lab.Directory)
	waitForASPAState(t, lab, "invalid")
}
