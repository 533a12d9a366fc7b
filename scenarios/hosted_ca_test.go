package scenarios

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// TestHostedCAsKeepThePromises has a subtest for every scenario file if -run selects subtests, as with TestHostedCAs/json.
func TestHostedCAsKeepThePromises(t *testing.T) {
	t.Parallel()
	cases := [][]string{
		{"standby/takeovers.json", "--standby-cas"}, {"standby/takeovers.json", "--standby-cas", "--dial-cas"}, {"ca-faults.json"},
		{"emergency-interrupts.json"}, {"majority-lost.json"}, {"quorum-loss.json"},
	}
	if strings.Contains(flag.Lookup("test.run").Value.String(), "/") {
		for _, path := range testutil.Must(filepath.Glob("*.json")) {
			cases = append(cases, []string{path, "--standby-cas"}, []string{path, "--push=false"})
		}
	}
	for _, arguments := range cases {
		t.Run(filepath.Base(strings.Join(arguments, "")), func(t *testing.T) {
			if !needsRealProcesses(arguments[0], labVariant{}) && labtest.RunOnVirtualTime(t) {
				return
			}
			lab := startLab(t, !slices.Contains(arguments, "--push=false"), append(arguments[1:], "--hosted-cas")...)
			var report audit.Report
			labtest.RunJSON(t, &report, "lab", "run", lab.Directory, "--events", arguments[0])
			require.Empty(t, report.Warnings)
			for promise, counts := range report.Promises {
				require.NotZero(t, counts.Checked, "the audit checked nothing for %s", promise)
			}
			for _, rollover := range report.Rollovers {
				require.False(t, rollover.Overridden && !rollover.Emergency, "a gate of %s was overridden", rollover.Router)
			}
		})
	}
}

type hostedLab struct {
	*testLab
	active, standby *inventory.Node
}

func startHostedLab(t *testing.T) hostedLab {
	lab := startLab(t, true, "--hosted-cas", "--standby-cas")
	return hostedLab{newTestLab(t, lab), lab.FindNode("ca:hosted"), lab.FindNode("ca:hosted-standby")}
}

func (l hostedLab) listServers() string { return l.active.APIAddress + "," + l.standby.APIAddress }

func (l hostedLab) buildFederationCommand(name string, arguments ...string) []string {
	return append([]string{"federation", name, l.ResolvePath("federation"), "--server", l.listServers()}, arguments...)
}

func (l hostedLab) buildOperatorCommand(asn uint32, servers string, arguments ...string) []string {
	return append(arguments, "--server", servers, "--credentials", l.GetOperatorDirectory(asn))
}

func (l hostedLab) requireRefusal(exitCode int, text string, arguments []string) {
	l.t.Helper()
	result := labtest.RunCommand(l.t, arguments...)
	require.Contains(l.t, result.Stderr, text)
	require.Equal(l.t, exitCode, result.ExitCode)
}

// getState returns the state of member asn at process, or "" if that does not know it.
func (l hostedLab) getState(process *inventory.Node, asn uint32) string {
	var members []api.HostedMember
	_ = l.Get(l.t.Context(), process, api.PathHostedMembers, &members) // The callers wait for a state.
	if index := slices.IndexFunc(members, func(member api.HostedMember) bool { return member.ASN == asn }); index >= 0 {
		return members[index].State
	}
	return ""
}

func (l hostedLab) waitForState(process *inventory.Node, asn uint32, expected string) {
	l.t.Helper()
	testutil.WaitUntil(l.t, labTimeout, fmt.Sprintf("AS%d is %s at %s", asn, expected, process.ID),
		func() bool { return l.getState(process, asn) == expected })
}

func (l hostedLab) getAuthorityDirectory(process *inventory.Node, asn uint32) string {
	return filepath.Join(filepath.Dir(l.ResolvePath(process.ConfigFile)), "hosted", ca.FormatMemberDirectoryName(asn))
}

func TestMemberMovesToItsOwnCAAndBackWithoutLosingARoute(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const asn = 64502
	l, directory := startHostedLab(t), t.TempDir()
	hosted := l.FindNode("ca:64502")
	resolve := func(name string) string { return filepath.Join(directory, name) }
	host, _, _ := net.SplitHostPort(hosted.APIAddress)
	settings := ca.Config{
		Common: daemon.Common{DataDirectory: "data", Cycle: l.Cycle, APIListen: host + ":1443", TLS: identity.NewFiles("tls")},
		ASN:    asn, KeyFile: ca.KeyFileName, CertificateFile: ca.CertificateFileName, SilenceTimeout: l.HoldTime + l.RestartTime,
		EventLogFile: config.Path(l.ResolvePath(l.FindNode("ca:64502-standby").EventLog)), // The audit reads it.
	}
	for _, replica := range l.ListNodes(identity.RoleRepo) {
		settings.Repository = append(settings.Repository, replica.APIAddress)
	}
	require.NoError(t, config.Write(resolve("ca.toml"), &settings))
	var key struct{ Recipient string }
	labtest.RunJSON(t, &key, "ca", "backup-key", resolve("backup.key"))
	runAt := func(servers string, arguments ...string) {
		t.Helper()
		labtest.RunJSON(t, nil, l.buildOperatorCommand(asn, servers, arguments...)...)
	}
	var roas, laterROAs []api.ROA
	labtest.RunJSON(t, &roas, l.buildOperatorCommand(asn, l.listServers(), "roa", "list")...)

	labtest.RunJSON(t, nil, l.buildFederationCommand("export", "--asn=64502", "--recipient", key.Recipient, "-o", resolve("export"))...)
	l.requireRefusal(1, "nothing was deleted", l.buildFederationCommand("release", "--asn=64502"))
	labtest.RunJSON(t, nil, "ca", "restore", resolve("export"), "--config", resolve("ca.toml"), "--identity", resolve("backup.key"))
	labtest.RunJSON(t, nil, "tls", "issue", directory, "ca", "own", "--output", resolve("tls"))
	labtest.StartCommand(t, "ca", "run", "--config", resolve("ca.toml"))
	runAt(settings.APIListen, "health", "--wait=1m")
	time.Sleep(3 * l.Cycle.Duration())
	require.Equal(t, api.LeaseActive, l.getState(l.active, asn), "the hosted CA did not renew its lease beside a standby")
	heal := l.blockConnections(func(connection inventory.Connection) bool { return connection.Source == hosted.ID })
	runAt(l.listServers(), "rollover", "start", "r4") // It cannot switch, so the move happens during it.
	runAt(settings.APIListen, "ca", "takeover")
	l.waitForState(l.active, asn, api.LeaseStandby)
	heal()
	events := testutil.Must(os.ReadFile(l.ResolvePath(hosted.EventLog)))
	require.NoError(t, os.Link(settings.EventLogFile.String(), resolve("events.jsonl")))
	labtest.RunJSON(t, nil, l.buildFederationCommand("release", "--asn=64502")...)
	for _, process := range []*inventory.Node{l.active, l.standby} {
		require.Len(t, testutil.Must(os.ReadDir(l.getAuthorityDirectory(process, asn))), 1, "more than the version remains")
	}
	require.NoDirExists(t, l.ResolvePath(hosted.DataDirectory))
	require.NoError(t, os.WriteFile(l.ResolvePath(hosted.EventLog), events, 0o600))
	require.NoError(t, os.Link(resolve("events.jsonl"), settings.EventLogFile.String()))
	l.requireRefusal(1, "does not host the CA of AS64502", l.buildOperatorCommand(asn, l.listServers(), "roa", "list"))
	runAt(settings.APIListen, "rollover", "start", "r4", "--wait")

	l.requireRefusal(2, "give its backup with --backup", l.buildFederationCommand("host", "--asn=64502", "--replace"))
	labtest.RunJSON(t, nil, "ca", "backup", resolve("import"), "--config", resolve("ca.toml"), "--recipient", key.Recipient)
	for otherASN, text := range map[string]string{"64501": "AS64501 is already hosted", "64504": "expected rsync"} {
		l.requireRefusal(2, text, l.buildFederationCommand("host", "--asn", otherASN, "--backup", resolve("import"),
			"--identity", resolve("backup.key")))
	}
	require.NoError(t, config.Write(l.ResolvePath(hosted.ConfigFile), &ca.HostedSettings{EventLogFile: "events.jsonl"}))
	labtest.RunJSON(t, nil, l.buildFederationCommand("host", "--asn=64502", "--backup", resolve("import"),
		"--identity", resolve("backup.key"))...)
	// The command returns once the files are stored, and the CA starts in the background.
	testutil.WaitUntil(t, labTimeout, "the hosted CA has started", func() bool { return l.getState(l.active, asn) != api.HostedStopped })
	require.Equal(t, api.LeaseStandby, l.getState(l.active, asn))
	runAt(l.active.APIAddress, "ca", "takeover")
	runAt(l.listServers(), "rollover", "start", "r4", "--wait")

	labtest.RunJSON(t, &laterROAs, l.buildOperatorCommand(asn, l.listServers(), "roa", "list")...)
	require.NotEmpty(t, roas)
	require.Equal(t, roas, laterROAs)
	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "audit", l.Directory)
	// The last takeover retires its predecessor's standby key: within the next rollover if that is already queued, and otherwise in its own.
	isSwitch := func(rollover api.Rollover) bool { return !rollover.NewSKI.IsZero() }
	cleanups := slices.DeleteFunc(slices.Clone(report.Rollovers), isSwitch)
	require.Len(t, report.Rollovers, 3+len(cleanups))
	require.LessOrEqual(t, len(cleanups), 1)
	for _, cleanup := range cleanups {
		require.Equal(t, []string{"r4", "recovery", api.PhaseDone}, []string{cleanup.Router, cleanup.Actor, cleanup.Phase})
		require.False(t, cleanup.Emergency || slices.ContainsFunc(report.Rollovers, func(rollover api.Rollover) bool {
			return isSwitch(rollover) && (rollover.OldSKI == cleanup.OldSKI || rollover.NewSKI == cleanup.OldSKI)
		}), "the cleanup %+v is an emergency, or retires a key that has signed", cleanup)
	}
}

func TestHostedMemberReachesTheStandbyAndLeavesWithItsRevocation(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const asn = 64600
	l := startHostedLab(t)
	l.killNode(l.standby)
	labtest.RunJSON(t, nil, l.buildFederationCommand("host", "--asn=64600", "--prefix=192.0.2.0/24")...)
	labtest.RunJSON(t, nil, l.buildFederationCommand("host", "--asn=64600", "--prefix=192.0.2.0/24")...)
	l.requireRefusal(2, "already a member", l.buildFederationCommand("host", "--asn=64600", "--prefix=198.51.100.0/24"))
	require.Empty(t, testutil.Must(os.ReadDir(l.ResolvePath("federation/staging"))), "the federation's directory has a member's keys")
	labtest.RunJSON(t, nil, "tls", "issue", l.getAuthorityDirectory(l.active, asn), "operator", "anna", "-o", l.GetOperatorDirectory(asn))
	addROA := l.buildOperatorCommand(asn, l.listServers(), "roa", "add", "198.51.100.0/24")
	l.requireRefusal(2, "has not certified prefix 198.51.100.0/24", addROA)
	labtest.RunJSON(t, nil, l.buildFederationCommand("host", "--asn=64600", "--prefix=192.0.2.0/24,198.51.100.0/24", "--replace")...)
	labtest.RunJSON(t, nil, addROA...)

	l.startNode(l.standby)
	l.waitForState(l.standby, asn, api.HostedStopped)
	l.killNode(l.active)
	var roas []api.ROA
	labtest.RunJSON(t, &roas, l.buildOperatorCommand(asn, l.listServers(), "roa", "list")...)
	require.Len(t, roas, 1)

	labtest.RunJSON(t, nil, "federation", "revoke", l.ResolvePath("federation"), "--asn=64600")
	l.waitForState(l.standby, asn, api.HostedRevoked)
	labtest.RunJSON(t, nil, l.buildFederationCommand("release", "--asn=64600")...)
	l.startNode(l.active)
	l.waitForState(l.active, asn, api.HostedReleased)
	labtest.RunJSON(t, nil, l.buildFederationCommand("host", "--asn=64600", "--prefix=192.0.2.0/24")...)
	l.requireRefusal(1, "revoked", addROA)
}

func TestHostedMemberReachesOnlyItsOwnCA(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startHostedLab(t)
	other := "AS64501@" + l.active.APIAddress
	l.requireRefusal(1, "unexpected server identity", l.buildOperatorCommand(64502, other, "roa", "list"))
	labtest.RunJSON(t, nil, l.buildOperatorCommand(identity.FederationASN, other, "roa", "list")...)
	l.requireRefusal(1, "not authorized", l.buildOperatorCommand(identity.FederationASN, other, "roa", "remove", "10.1.0.0/24"))
	l.requireRefusal(1, "standby of the hosted CAs", l.buildOperatorCommand(64502, l.standby.APIAddress, "ca", "takeover"))
	for _, path := range []string{api.PathHostedMembers, api.PathHostedMembers + "/64502"} {
		require.Equal(t, http.StatusForbidden, httpapi.GetStatus(l.Post(t.Context(), l.active, path, nil, nil)), "an operator reached the keys")
	}
	for serverName, paths := range map[string][]string{
		"as64501.invalid": {api.PathROAs, api.PathRollovers, api.PathLease},
		"as64502.invalid": {api.PathHostedMembers, api.PathHostedMembers + "/64502"},
		"":                {api.PathHostedMembers, api.PathHostedMembers + "/64502"},
	} {
		client := httpapi.NewClient(testutil.Must(l.LoadOperatorCredentials(64502)), identity.AcceptAny)
		client.GetTransport().TLSClientConfig.ServerName = serverName
		for _, path := range append(paths, "/debug/pprof/heap") {
			for _, method := range []string{http.MethodGet, http.MethodPost} {
				err := client.Do(t.Context(), method, l.active.APIAddress+path, nil, nil)
				require.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, httpapi.GetStatus(err), "%s %s at %q", method, path, serverName)
			}
		}
		client.Close()
	}
}

func TestDamagedOrFloodedHostedCADelaysNoOtherEmergency(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := newTestLab(t, startLab(t, true, "--hosted-cas"))
	process, damaged, flooded := l.FindNode("ca:hosted"), l.FindNode("ca:64501"), l.FindNode("ca:64500")
	l.killNode(process)
	statePath := filepath.Join(l.ResolvePath(damaged.DataDirectory), "routers.json")
	require.NoError(t, os.WriteFile(statePath, []byte("{"), 0o600))
	l.startNode(process)
	require.Contains(t, l.waitForAlarm(process, "hosted_ca_failed").Text, "AS64501 ("+statePath)
	l.waitForAlarm(damaged, "hosted_ca_failed")

	const floodDuration = 10 * time.Second
	var answerCount atomic.Int64
	var flood sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), floodDuration)
	defer cancel()
	for range 8 {
		flood.Go(func() {
			for ctx.Err() == nil {
				if l.Get(ctx, flooded, api.PathFreeze, nil) == nil {
					answerCount.Add(1)
				}
			}
		})
	}
	var rollover api.Rollover
	l.runJSON(&rollover, "rollover", "start", "r4", "--emergency", "--wait")
	require.Equal(t, api.PhaseDone, rollover.Phase)
	require.NoError(t, ctx.Err(), "the emergency outlasted the flood")
	flood.Wait()
	require.InDelta(t, 2048+100*floodDuration.Seconds(), answerCount.Load(), 200)

	require.NoError(t, os.Remove(statePath))
	testutil.WaitForSuccess(t, labTimeout, func() error { return l.Get(t.Context(), damaged, daemon.ReadyPath, nil) })
	l.runJSON(nil, "rollover", "start", "r3", "--wait")
}

func TestHostingProcessesRepairEachOthersCopyOfAMembersKeys(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startHostedLab(t)
	getKeyPath := func(process *inventory.Node, asn uint32) string {
		return filepath.Join(l.getAuthorityDirectory(process, asn), ca.KeyFileName)
	}
	time.Sleep(3 * l.Cycle.Duration()) // No other change is left to send.
	for asn, process := range map[uint32]*inventory.Node{64500: l.standby, 64501: l.active} {
		path := getKeyPath(process, asn)
		expected := testutil.Must(os.ReadFile(path))
		for _, damageFile := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
			require.NoError(t, damageFile(path))
			testutil.WaitUntil(t, labTimeout, path+" is repaired", func() bool {
				content, _ := os.ReadFile(path)
				return slices.Equal(content, expected)
			})
		}
	}
	require.NoError(t, os.Remove(getKeyPath(l.active, 64502)))
	require.NoError(t, os.Remove(getKeyPath(l.standby, 64502)))
	testutil.WaitUntil(t, labTimeout, "the standby names the missing file", func() bool {
		return slices.ContainsFunc(l.fetchHealth(l.standby).Alarms, func(alarm daemon.Alarm) bool {
			return alarm.Code == "hosted_ca_failed" && strings.Contains(alarm.Text, getKeyPath(l.standby, 64502))
		})
	})
}

func TestKeysThatAFailedCommandHasStagedDoNotBlockALaterOne(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const asn = 64600
	l, outdated := startHostedLab(t), t.TempDir()
	staged := l.ResolvePath("federation/staging/as64600")
	hostMember := l.buildFederationCommand("host", "--asn=64600", "--prefix=192.0.2.0/24")
	labtest.RunJSON(t, nil, hostMember...)
	labtest.RunJSON(t, nil, "tls", "issue", l.getAuthorityDirectory(l.active, asn), "operator", "anna", "-o", l.GetOperatorDirectory(asn))
	require.NoError(t, os.CopyFS(outdated, os.DirFS(l.getAuthorityDirectory(l.active, asn))))
	revokeMember := []string{"federation", "revoke", l.ResolvePath("federation"), "--asn=64600"}
	for _, change := range [][]string{l.buildOperatorCommand(asn, l.listServers(), "ca", "rollover", "--wait"), revokeMember} {
		require.NoError(t, os.CopyFS(staged, os.DirFS(outdated)))
		labtest.RunJSON(t, nil, change...)
		labtest.RunJSON(t, nil, hostMember...)
	}
	require.NoError(t, os.CopyFS(staged, os.DirFS(outdated)))
	labtest.RunJSON(t, nil, revokeMember...)
	l.waitForState(l.active, asn, api.HostedRevoked)
	labtest.RunJSON(t, nil, l.buildFederationCommand("release", "--asn=64600")...)
	require.NoDirExists(t, staged)
}

func TestHostingProcessThatCannotCreateDataDirectoriesCarriesOutAnEmergency(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startHostedLab(t)
	directory := l.ResolvePath(l.FindNode("ca:64502-standby").DataDirectory)
	require.NoError(t, os.Symlink("missing", filepath.Dir(directory)))
	labtest.RunJSON(t, nil, l.buildOperatorCommand(0, l.standby.APIAddress, "ca", "takeover")...)
	l.waitForState(l.standby, 64502, api.LeaseActive)
	// The command fails, because the CA cannot store its request.
	labtest.RunCommand(t, l.buildOperatorCommand(64502, l.standby.APIAddress, "rollover", "start", "r4", "--emergency")...)
	testutil.WaitUntil(t, labTimeout, "the emergency is done", func() bool {
		var statuses []api.RolloverStatus
		_ = l.Get(t.Context(), l.FindNode("ca:64502-standby"), api.PathRollovers, &statuses)
		return slices.ContainsFunc(statuses, func(status api.RolloverStatus) bool {
			return status.Last != nil && status.Last.Emergency && status.Last.Phase == api.PhaseDone
		})
	})
	require.NoError(t, os.Remove(filepath.Dir(directory)))
	testutil.WaitForSuccess(t, labTimeout, func() error { _, err := os.Stat(filepath.Join(directory, "routers.json")); return err })
}
