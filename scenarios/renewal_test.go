package scenarios

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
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
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
)

const shortLifetime = 2 * time.Minute

// startPairLab starts the routers a, of AS64500, and b, of AS64501.
func startPairLab(t *testing.T, initArguments ...string) *testLab {
	l := initPair(t, 10, append([]string{"--cycle", "10s"}, initArguments...)...)
	labtest.UpLab(t, l.Inventory)
	l.runJSON(nil, "health", "--wait", "1m")
	return l
}

func startShortLivedLab(t *testing.T, initArguments ...string) *testLab {
	return startPairLab(t, append(initArguments, "--certificate-lifetime", shortLifetime.String())...)
}

// logLine has the fields of a node's log that these tests read.
type logLine struct {
	Time                       time.Time
	Level, Msg, Actor, Request string
	Status                     int
	text                       string
}

func (l *testLab) readLog(node *inventory.Node, since time.Time) (lines []logLine) {
	for text := range bytes.Lines(testutil.Must(os.ReadFile(l.ResolvePath(node.LogFile)))) {
		line := logLine{text: string(text)}
		if json.Unmarshal(text, &line) == nil && !line.Time.Before(since) {
			lines = append(lines, line)
		}
	}
	return lines
}

func (l *testLab) fetchHealth(node *inventory.Node) (health daemon.Health) {
	require.NoError(l.t, l.Get(l.t.Context(), node, daemon.HealthPath, &health), node.ID)
	return health
}

func TestFederationRunsFiveLifetimesWithoutACommand(t *testing.T) {
	t.Parallel()
	// The memberships last ten cycles at least, so the default cycle renews only the TLS certificates, on otherwise idle connections.
	for name, flags := range map[string][]string{
		"standbys": {"--standby-cas", "--dial-cas"}, "hosted": {"--hosted-cas", "--standby-cas"}, "idle": {"--cycle", "10m"},
	} {
		t.Run(name, func(t *testing.T) {
			if !labtest.RunOnVirtualTime(t) {
				checkFiveLifetimes(t, startShortLivedLab(t, flags...), name != "idle")
			}
		})
	}
}

func checkFiveLifetimes(t *testing.T, l *testLab, hasShortMemberships bool) {
	startedAt := time.Now()
	time.Sleep(5 * shortLifetime)

	for _, node := range l.FilterNodes(func(*inventory.Node) bool { return true }) {
		health := l.fetchHealth(node)
		assert.Empty(t, health.Alarms, node.ID)
		assert.True(t, health.Ready && health.StartTime.Before(startedAt), "%s: %+v", node.ID, health)
		if node.HostedBy != "" { // Its process has its log.
			continue
		}
		counts := map[string]int{}
		for _, line := range l.readLog(node, startedAt) {
			counts[line.Msg]++
			// An alarm, and the end of a BGP or RTR session, is a warning.
			if line.Level != "INFO" {
				t.Errorf("%s: %s", node.ID, line.text)
			}
		}
		assert.Zero(t, counts["cache synchronized"]+counts["BGP session established"], node.ID)
		assert.GreaterOrEqual(t, counts["TLS certificate renewed"], 5, node.ID)
		if isMemberCA := node.Role == identity.RoleCA && node.ASN != identity.FederationASN; hasShortMemberships &&
			(isMemberCA || node.Role == identity.RoleHostedCA) {
			assert.GreaterOrEqual(t, counts["membership renewed"], 5, node.ID)
		}
	}
	var members []api.Member
	require.NoError(t, l.Get(t.Context(), l.FindNode("ca:ta"), api.PathMembers, &members))
	for _, member := range members {
		assert.Equal(t, hasShortMemberships, time.Until(member.ExpiresAt) <= shortLifetime, member.ASN)
		assert.Greater(t, time.Until(member.ExpiresAt), shortLifetime/2, member.ASN)
	}
	l.runJSON(nil, "rollover", "start", "a", "--wait")
	labtest.RunJSON(t, nil, "lab", "audit", l.Directory)
}

func TestNodesRegainARenewalThatTheyHaveLostWithTheirDisks(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startShortLivedLab(t)
	certificatePath := filepath.Join(filepath.Dir(l.ResolvePath(l.FindNode("router:a").ConfigFile)), "tls", "cert.pem")
	original := testutil.Must(os.ReadFile(certificatePath))
	restoreAuthority := l.backUpAuthority(64501)
	time.Sleep(shortLifetime + time.Second)

	// Every certificate of this backup has expired.
	restored := l.FindNode("ca:64501")
	l.killNode(restored)
	restoreAuthority()
	require.NoError(t, l.supervisor.WipeData(t.Context(), restored))
	l.startNode(restored)
	l.runJSON(nil, "health", "--wait", "1m")

	for _, id := range []string{"router:a", "cache:64500", "replica:0", "ca:64500", "ca:ta"} {
		node := l.FindNode(id)
		l.killNode(node)
		restartedAt := time.Now()
		l.startNode(node)
		for _, line := range l.readLog(node, restartedAt) {
			assert.NotContains(t, line.text, "_certificate_", "%s starts with its stored renewals", id)
		}
		l.killNode(node)
		require.NoError(t, l.supervisor.WipeData(t.Context(), node))
		l.startNode(node)
		l.runJSON(nil, "health", "--wait", "1m")
	}
	// A cold start needs all five replicas, so no CA can answer.
	replicas := l.ListNodes(identity.RoleRepo)
	require.NoError(t, l.supervisor.KillNodes(t.Context(), replicas...))
	require.NoError(t, l.supervisor.WipeData(t.Context(), replicas[1], replicas[2]))
	require.NoError(t, l.supervisor.StartNodes(t.Context(), replicas...))
	l.runJSON(nil, "health", "--wait", "1m")
	labtest.RunJSON(t, nil, "config", "check", l.ResolvePath(l.FindNode("router:a").ConfigFile))
	assert.Equal(t, original, testutil.Must(os.ReadFile(certificatePath)), "a node leaves its [tls] files alone")

	// A node that was down for a whole lifetime has no valid renewal.
	router := l.FindNode("router:b")
	l.killNode(router)
	time.Sleep(shortLifetime + time.Second)
	restartedAt := time.Now()
	require.NoError(t, l.supervisor.StartNodes(t.Context(), router))
	l.waitForLogText(router, restartedAt, "issue it again")
}

func (l *testLab) backUpAuthority(asn uint32) (restore func()) {
	authority, backup := l.ResolvePath(inventory.GetNetworkDirectory(asn)), filepath.Join(l.t.TempDir(), "backup")
	require.NoError(l.t, os.CopyFS(backup, os.DirFS(authority)))
	return func() {
		require.NoError(l.t, errors.Join(os.RemoveAll(authority), os.CopyFS(authority, os.DirFS(backup))))
	}
}

func TestRouterWithoutCachesRenewsThroughTheRelay(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startShortLivedLab(t)
	router, blockedAt := l.FindNode("router:a"), time.Now()
	l.blockConnections(func(connection inventory.Connection) bool {
		return connection.Source == router.ID && connection.Kind == inventory.KindRTR
	})
	time.Sleep(shortLifetime + 10*time.Second)
	l.waitForLogText(router, blockedAt, "TLS certificate renewed")
	var view api.ViewStatus
	l.runJSON(&view, "view", "show", "a")
	assert.EqualValues(t, "fresh", view.State)
	l.waitForAlarm(router, "caches_unreachable")
}

func (l *testLab) waitForLogText(node *inventory.Node, since time.Time, text string) {
	l.t.Helper()
	testutil.WaitUntil(l.t, shortLifetime, node.ID+" logs "+text, func() bool {
		return slices.ContainsFunc(l.readLog(node, since), func(line logLine) bool { return strings.Contains(line.text, text) })
	})
}

// issueCredentials runs "tls issue" in the authority directory of network asn, and returns the directory of the result.
func (l *testLab) issueCredentials(asn uint32, role, name string, flags ...string) string {
	directory := l.t.TempDir()
	authority := l.ResolvePath(inventory.GetNetworkDirectory(asn))
	labtest.RunJSON(l.t, nil, append([]string{"tls", "issue", authority, role, name, "--output", directory}, flags...)...)
	return directory
}

// runWithCredentials runs a command at the CAs of AS64500.
func (l *testLab) runWithCredentials(directory string, arguments ...string) labtest.Result {
	for _, node := range l.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA && node.ASN == 64500 }) {
		arguments = append(arguments, "--server", node.APIAddress)
	}
	return labtest.RunCommand(l.t, append(arguments, "--credentials", directory)...)
}

func (l *testLab) listCertificateStates() map[string]string {
	var certificates []api.TLSCertificate
	l.runJSON(&certificates, "tls", "list")
	states := map[string]string{}
	for _, certificate := range certificates {
		states[fmt.Sprintf("%d/%s/%s", certificate.ASN, certificate.Role, certificate.Name)] = certificate.State
	}
	return states
}

// loadCredentials returns credentials that do not follow later changes of the files.
func loadCredentials(directory string) *identity.Credentials {
	readFile := func(name string) []byte { return testutil.Must(os.ReadFile(filepath.Join(directory, name))) }
	return testutil.Must(identity.NewCredentials(identity.Leaf{
		RootPEM: readFile("ca.pem"), CertificatePEM: readFile("cert.pem"), KeyPEM: readFile("key.pem"),
	}))
}

func TestOperatorsAreRenewedOnUseAndNamedBeforeTheyExpire(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startPairLab(t, "--standby-cas")
	const lifetime = 3 * time.Minute
	issue := func(role, name string, flags ...string) string {
		return l.issueCredentials(64500, role, name, append(flags, "--lifetime", lifetime.String())...)
	}
	operator, viewer, guest := issue("operator", "anna"), issue("viewer", "wall"), issue("operator", "guest", "--no-renewal")
	issue("operator", "absent")
	unwritten := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(unwritten, os.DirFS(operator)))
	useCredentials := func(directories ...string) {
		for _, directory := range directories {
			result := l.runWithCredentials(directory, "tls", "list")
			require.Zero(t, result.ExitCode, result.Stderr)
		}
	}
	time.Sleep(lifetime / 2)
	useCredentials(operator, viewer, guest)
	assert.Greater(t, time.Until(loadCredentials(operator).Expiry()), lifetime-10*time.Second)

	// The standby has neither issued nor renewed anything, and its log has all of it.
	l.runJSON(nil, "ca", "takeover", "ca-64500-standby")
	time.Sleep(lifetime / 3)
	alarm := l.waitForAlarm(l.FindNode("ca:64500-standby"), "tls_operator_expiring")
	assert.Regexp(t, `^2 operators.*"guest".*"absent"`, alarm.Text)
	assert.Contains(t, l.runWithCredentials(guest, "tls", "list").Stderr, "warning: the credentials in")
	time.Sleep(lifetime / 4)
	useCredentials(operator, viewer, unwritten)
	result := l.runWithCredentials(guest, "tls", "list")
	assert.Equal(t, 2, result.ExitCode)
	assert.Contains(t, result.Stderr, "expired at")
	assert.Subset(t, l.listCertificateStates(), map[string]string{
		"64500/operator/anna": "valid", "64500/viewer/wall": "valid", "64500/operator/guest": "expired", "64500/operator/absent": "expired",
		"64500/authority/": "valid", "0/authority/": "valid",
	})
	l.runJSON(nil, "health", "--wait", "1m")
}

func TestRevokedIdentityCannotRenew(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startShortLivedLab(t, "--standby-cas")
	compromised := l.issueCredentials(64500, "operator", "anna", "--lifetime", shortLifetime.String())
	original := loadCredentials(compromised)
	cas := l.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA && node.ASN == 64500 })
	time.Sleep(shortLifetime / 2)
	require.Zero(t, l.runWithCredentials(compromised, "key", "list").ExitCode)
	renewed := loadCredentials(compromised)
	require.True(t, renewed.Expiry().After(original.Expiry()))
	restoreAuthority := l.backUpAuthority(64500)
	require.NoError(t, l.supervisor.BackUpData(t.Context(), "early", cas...))

	l.runJSON(nil, "tls", "revoke", "operator", "anna", "--asn", "64500")
	assert.NotZero(t, l.runWithCredentials(compromised, "key", "list").ExitCode, "the revocation covers the renewal")
	assert.Equal(t, "revoked", l.listCertificateStates()["64500/operator/anna"])

	// Both hosts return from before the revocation, and the other one takes over.
	require.NoError(t, l.supervisor.KillNodes(t.Context(), cas...))
	restoreAuthority()
	require.NoError(t, l.supervisor.RestoreData(t.Context(), "early", cas...))
	l.startNode(cas[1])
	addresses := []string{cas[1].APIAddress, l.FindNode("replica:0").APIAddress}
	for deadline := time.Now().Add(shortLifetime / 2); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, credentials := range []*identity.Credentials{original, renewed} {
			require.ErrorContains(t, renewal.Renew(t.Context(), credentials, renewal.SendToServers(credentials, addresses)), "is revoked")
		}
	}
	l.runJSON(nil, "rollover", "start", "a", "--wait")

	// New credentials for the name are renewed, and give the old ones nothing.
	reissued := l.issueCredentials(64500, "operator", "anna", "--lifetime", shortLifetime.String())
	time.Sleep(shortLifetime / 2)
	credentials := loadCredentials(reissued)
	require.NoError(t, renewal.Renew(t.Context(), credentials, renewal.SendToServers(credentials, addresses[:1])))
	require.ErrorContains(t, renewal.Renew(t.Context(), renewed, renewal.SendToServers(renewed, addresses[:1])), "is revoked")

	labtest.RunJSON(t, nil, "federation", "revoke", l.ResolvePath(inventory.GetNetworkDirectory(0)), "--asn", "64501")
	revokedAt := time.Now()
	l.waitForLogText(l.FindNode("ca:64501"), revokedAt, `"membership not renewed"`)
	time.Sleep(shortLifetime)
	for _, node := range l.FilterNodes(func(node *inventory.Node) bool { return node.ASN == 64501 }) {
		for _, line := range l.readLog(node, revokedAt) {
			assert.NotContains(t, []string{"membership renewed", "TLS certificate renewed"}, line.Msg, node.ID)
		}
	}
}
