package ca_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ca/member"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/repo"
)

const (
	testASN   = 64500
	testCycle = 3 * time.Second
)

var roles = ca.Roles{TrustAnchor: anchor.Role, Member: member.Role}

var testPrefix = netip.MustParsePrefix("198.51.100.0/22")

// fixture runs a repository replica, the trust anchor and one member CA in this process, on real
// sockets and disks. The member's routers and cache are the mocks of fabric_test.go.
type fixture struct {
	t              *testing.T
	federation     *identitytest.Federation
	host           string
	lastPort       int
	anchor         anchorCommands
	anchorSettings ca.Config
	memberSettings ca.Config
	replica        *testProcess
	anchorProcess  *testProcess
	member         *testProcess
	operator       *httpapi.Client
	fabric         *mockFabric
}

// testProcess is a daemon that can be stopped and started.
type testProcess struct {
	t          *testing.T
	run        func(context.Context, string) error
	settings   any
	common     *daemon.Common
	configPath string
	stopDaemon func()
}

// startFixture returns once each of routerCount routers has a key and a staged standby.
func startFixture(t *testing.T, routerCount int, configure func(*ca.Config)) *fixture {
	t.Parallel()
	// A loopback address of its own keeps the ports of a stopped daemon free.
	f := &fixture{t: t, federation: identitytest.NewFederation(t),
		host: fmt.Sprintf("127.%d.%d.%d", 150+rand.N(50), rand.N(256), 1+rand.N(254))}
	f.operator = f.newClient(testASN, identity.RoleOperator)
	replicaSettings := &repo.Config{Common: f.createCommon(0, identity.RoleRepo)}
	replicaSettings.Replicas = []repo.ReplicaConfig{{Name: "repo", Address: replicaSettings.APIListen}}
	anchorDirectory := t.TempDir()
	f.anchor.TrustAnchor = testutil.Must(anchor.CreateTrustAnchor(anchorDirectory, []string{"https://" + replicaSettings.APIListen}))
	f.replica = f.createProcess(repo.Run, replicaSettings, &replicaSettings.Common)
	f.startEpoch(1)

	f.anchorSettings = f.createSettings(0, anchorDirectory)
	f.memberSettings = f.createSettings(testASN, t.TempDir())
	f.anchorSettings.TrustAnchor = true
	f.anchorSettings.MembersDirectory = config.Path(filepath.Join(anchorDirectory, ca.MembersDirectoryName))
	f.enrolMember()
	f.fabric = startMockFabric(f)
	for range routerCount {
		f.memberSettings.Routers = append(f.memberSettings.Routers, f.fabric.startRouter())
	}
	if configure != nil {
		configure(&f.memberSettings)
	}
	f.anchorProcess = f.createProcess(roles.Run, &f.anchorSettings, &f.anchorSettings.Common)
	f.member = f.createProcess(roles.Run, &f.memberSettings, &f.memberSettings.Common)
	f.anchorProcess.startDaemon()
	f.member.startDaemon()
	f.waitUntilIdle()
	return f
}

func (f *fixture) allocateAddress() string {
	f.lastPort++
	return fmt.Sprintf("%s:%d", f.host, 7300+f.lastPort)
}

func (f *fixture) createCommon(asn uint32, role identity.Role) daemon.Common {
	return daemon.Common{
		DataDirectory: config.Path(filepath.Join(f.t.TempDir(), "data")), Cycle: config.Duration(testCycle), LogLevel: "error",
		APIListen: f.allocateAddress(), TLS: f.federation.IssueFiles(asn, role, string(role)),
	}
}

func (f *fixture) createSettings(asn uint32, keyDirectory string) ca.Config {
	return ca.Config{
		Common: f.createCommon(asn, identity.RoleCA), ASN: asn, SilenceTimeout: config.Duration(time.Minute),
		Repository:      []string{f.replica.formatURL("")},
		KeyFile:         config.Path(filepath.Join(keyDirectory, ca.KeyFileName)),
		CertificateFile: config.Path(filepath.Join(keyDirectory, ca.CertificateFileName)),
	}
}

func (f *fixture) enrolMember() {
	request := testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
	f.installCertificate(testutil.Must(f.anchor.CertifyMember(request, testASN, []netip.Prefix{testPrefix})))
}

func (f *fixture) installCertificate(certificatePEM []byte) {
	require.NoError(f.t,
		ca.InstallCertificate(f.memberSettings.KeyFile.String(), f.memberSettings.CertificateFile.String(), certificatePEM))
}

// startEpoch replaces the repository with an empty one.
func (f *fixture) startEpoch(epoch uint64) {
	f.replica.replaceDisk("")
	options := repo.InitOptions{ReplicaNames: []string{"repo"}, TrustAnchor: f.anchor.GetCertificate().Raw, Epoch: epoch}
	require.NoError(f.t, repo.Init(options, f.replica.getDataDirectory()))
	f.replica.startDaemon()
}

func (f *fixture) newClient(asn uint32, role identity.Role) *httpapi.Client {
	client := httpapi.NewClient(f.federation.IssueCredentials(asn, role, "test"), identity.AcceptAny)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) createProcess(run func(context.Context, string) error, settings any, common *daemon.Common) *testProcess {
	return &testProcess{f.t, run, settings, common, filepath.Join(f.t.TempDir(), "config.toml"), func() {}}
}

// startTask runs task until the returned function is called or the test ends.
func startTask(t *testing.T, task func(context.Context) error) (stopTask func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := task(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

func (p *testProcess) startDaemon() {
	require.NoError(p.t, config.Write(p.configPath, p.settings))
	p.stopDaemon = startTask(p.t, func(ctx context.Context) error { return p.run(ctx, p.configPath) })
}

func (p *testProcess) getDataDirectory() string { return p.common.DataDirectory.String() }

func (p *testProcess) formatURL(path string) string { return p.common.APIListen + path }

// replaceDisk stops the daemon and replaces its data directory with a copy of source, or removes it if source is "".
func (p *testProcess) replaceDisk(source string) {
	p.stopDaemon()
	require.NoError(p.t, os.RemoveAll(p.getDataDirectory()))
	if source != "" {
		require.NoError(p.t, os.CopyFS(p.getDataDirectory(), os.DirFS(source)))
	}
}

func (f *fixture) reloadMember() error {
	require.NoError(f.t, config.Write(f.member.configPath, f.member.settings))
	return f.postRequest(daemon.ReloadPath, nil, nil)
}

func (f *fixture) postRequest(path string, input, output any) error {
	return f.operator.Post(f.t.Context(), f.member.formatURL(path), input, output)
}

// queryMember returns the zero T if the request fails.
func queryMember[T any](f *fixture, path string) (result T) {
	_ = f.operator.Get(f.t.Context(), f.member.formatURL(path), &result)
	return result
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) || f.t.Failed() {
			f.t.Fatalf("timeout waiting until %s; alarms: %+v; keys: %+v",
				description, queryMember[daemon.Health](f, daemon.HealthPath).Alarms, queryMember[[]api.Key](f, api.PathKeys))
		}
	}
}

// waitUntilIdle waits until the validated keys are exactly each enrolled router's signing key and staged standby.
func (f *fixture) waitUntilIdle() {
	f.t.Helper()
	f.waitUntil("every router is idle", func() bool {
		statuses := queryMember[[]api.RolloverStatus](f, api.PathRollovers)
		return len(statuses) == len(f.memberSettings.Routers) && len(f.fabric.validateMirror().RouterKeys) == 2*len(statuses) &&
			!slices.ContainsFunc(statuses, func(status api.RolloverStatus) bool {
				return status.Current != nil || !status.StandbyStaged || !f.fabric.hasKey(status.StandbySKI) ||
					!f.fabric.hasKey(status.ActiveSKI) || status.ActiveSKI != f.fabric.getStatus(status.Router).SigningSKI
			})
	})
}

func (f *fixture) waitForAlarm(code string) (found daemon.Alarm) {
	f.t.Helper()
	f.waitUntil("alarm "+code+" is raised", func() bool {
		return slices.ContainsFunc(queryMember[daemon.Health](f, daemon.HealthPath).Alarms, func(alarm daemon.Alarm) bool {
			found = alarm
			return alarm.Code == code
		})
	})
	return found
}

// runRollover starts a rollover, by default of router r1, and waits for phase.
func (f *fixture) runRollover(request api.RolloverRequest, phase string) (result api.Rollover) {
	f.t.Helper()
	request.Router = cmp.Or(request.Router, "r1")
	require.NoError(f.t, f.postRequest(api.PathRollovers, request, &result))
	return f.waitForPhase(result.ID, phase)
}

func (f *fixture) waitForPhase(id, phase string) (result api.Rollover) {
	f.t.Helper()
	f.waitUntil("the rollover is in phase "+phase, func() bool {
		result = queryMember[api.Rollover](f, api.PathRollovers+"/"+id+"?phase="+result.Phase)
		return result.Phase == phase
	})
	return result
}

func (f *fixture) holdInPhase(phase string) api.Rollover {
	f.t.Helper()
	f.fabric.blockPhases(phase)
	return f.runRollover(api.RolloverRequest{AllKeys: phase == api.PhaseStage}, phase)
}
