package scenarios

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestROACommandsChangeWhichRoutesAreAccepted(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--hosted-cas=true", "--hosted-cas=false"} {
		t.Run(flag, func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			l := newTestLab(t, startLab(t, true, flag))
			authority, receiver, prefix := l.FindNode("ca:64502"), l.FindNode("router:r1"), netip.MustParsePrefix("10.2.0.0/25")
			runROA := func(arguments ...string) (roas []api.ROA) {
				l.runJSON(&roas, append([]string{"roa", "--asn=64502"}, arguments...)...)
				return roas
			}
			waitForBestCount := func(expected int) {
				t.Helper()
				testutil.WaitUntil(t, labTimeout, "the number of best routes changes", func() bool {
					return getRouteSummary(t, l.Inventory, receiver.Name).Best.Sum() == expected
				})
			}
			configured, bestCount := runROA("list"), getRouteSummary(t, l.Inventory, receiver.Name).Best.Sum()
			l.runJSON(nil, "route", "announce", "r3", prefix.String()) // The prefix is another member's, so the route is invalid.
			time.Sleep(l.Cycle.Duration())
			waitForBestCount(bestCount)
			added := runROA("add", prefix.String(), "--max-length=26", "--origin=AS64501")
			require.Equal(t, []api.ROA{{Prefix: prefix, MaxLength: 26, ASN: 64501}}, added)
			waitForBestCount(bestCount + 1)

			// Neither a restart from an empty disk nor the file undoes the command, or disagrees with it.
			l.killNode(authority)
			require.NoError(t, l.supervisor.WipeData(t.Context(), authority))
			l.startNode(authority)
			require.Len(t, runROA("list"), len(configured)+1)
			if authority.HostedBy == "" {
				var changes []string
				l.runJSON(&changes, "ca", "apply-config", authority.Name)
				require.Empty(t, changes)
			}
			var health daemon.Health
			require.NoError(t, l.Get(t.Context(), authority, daemon.HealthPath, &health))
			require.False(t, slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { return alarm.Code == "config_differs" }))

			listPath := filepath.Join(t.TempDir(), "roas.txt")
			require.NoError(t, os.WriteFile(listPath, []byte("10.2.1.0/25\n10.9.0.0/24\n"), 0o600))
			for text, arguments := range map[string][]string{
				"has not certified prefix 10.9.0.0/24": {"add", "--file", listPath},
				"max_length 23 of 10.2.0.0/24":         {"add", "10.2.0.0/24", "--max-length=23"},
				"no ROA for 10.2.1.0/24 matches":       {"remove", prefix.String(), "10.2.1.0/24", "--max-length=26"},
				"expected at least one PREFIX":         {"remove"},
			} {
				result := l.runCommand(append([]string{"roa", "--asn=64502"}, arguments...)...)
				require.Contains(t, result.Stderr, text)
				require.Equal(t, 2, result.ExitCode)
			}
			require.Len(t, runROA("remove", prefix.String()), 1)
			waitForBestCount(bestCount)
			require.Equal(t, configured, runROA("list"))
		})
	}
}

func TestSupersededCAAnswersNoChangeFromItsOldState(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const asn = 64502
	l := newTestLab(t, startLab(t, true, "--standby-cas"))
	superseded, successor := l.FindNode("ca:64502"), l.FindNode("ca:64502-standby")
	buildCommand := func(server *inventory.Node, arguments string) []string {
		return append(strings.Fields(arguments), "--server", server.APIAddress, "--credentials", l.GetOperatorDirectory(asn))
	}
	labtest.RunJSON(t, nil, buildCommand(superseded, "aspa set 64500 64501 64998 --force")...)
	l.blockConnections(func(connection inventory.Connection) bool { return connection.Source == superseded.ID })
	for _, arguments := range []string{
		"ca takeover", "aspa remove 64998 --force", "aspa add 64999", "roa add 10.2.0.0/25", "ca enrol-router added --dials-ca",
	} {
		labtest.RunJSON(t, nil, buildCommand(successor, arguments)...)
	}
	for _, arguments := range []string{
		"aspa add 64998", "aspa remove 64999 --force", "roa remove 10.2.0.0/25", "ca decommission-router added",
	} {
		result := labtest.RunCommand(t, buildCommand(superseded, arguments)...)
		assert.Equal(t, 1, result.ExitCode, "%s: %+v", arguments, result)
		assert.Contains(t, result.Stderr, "this CA has not reached the repository; nothing was changed", arguments)
	}
}
