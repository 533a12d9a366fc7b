package reverse

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

const testASN = 64500

var discardLogger = slog.New(slog.DiscardHandler)

func startTask(t *testing.T, task func(context.Context) error) (stopTask func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = task(ctx) })
	t.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

type testCA struct {
	*Registry
	address string
	stopCA  func()
}

func startCA(t *testing.T, credentials *identity.Credentials, address string) *testCA {
	mux := httpapi.NewMux(credentials)
	registry := NewRegistry(mux, RegistryOptions{Credentials: credentials, MaxRouterCount: 2})
	listener := tls.NewListener(httpapi.QueueHandshakes(testutil.Must(net.Listen("tcp", address))), credentials.NewServerConfig(false))
	stopRegistry := startTask(t, registry.Run)
	stopServer := startTask(t, func(ctx context.Context) error { return httpapi.Serve(ctx, listener, mux, discardLogger) })
	return &testCA{registry, listener.Addr().String(), func() { stopServer(); stopRegistry() }}
}

// callRouter returns the router's answer: its label, the caller and the input.
func (c *testCA) callRouter(ctx context.Context, name string) (answer string, err error) {
	client := httpapi.Client{HTTP: &http.Client{Transport: c.NewTransport(name)}}
	err = client.Post(ctx, "router/echo", "input", &answer)
	return answer, err
}

func (c *testCA) waitForAnswer(t *testing.T, name, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		answer, _ := c.callRouter(t.Context(), name)
		return answer == expected
	}, time.Minute, 10*time.Millisecond)
}

type testRouter struct {
	*Dialer
	outage     atomic.Pointer[error]
	stopRouter func()
}

func startRouter(t *testing.T, credentials *identity.Credentials, label string, addresses ...string) *testRouter {
	return startRouterInDirectory(t, credentials, label, t.TempDir(), addresses...)
}

func startRouterInDirectory(t *testing.T, credentials *identity.Credentials, label, directory string, addresses ...string) *testRouter {
	mux := httpapi.NewMux(credentials)
	allowCA := httpapi.AllowSameNetwork(identity.RoleCA)
	httpapi.HandleJSON(mux, "POST /echo", allowCA, func(request *http.Request, input string) (string, error) {
		return label + " " + httpapi.GetCaller(request).Name + " " + input, nil
	})
	router := &testRouter{}
	router.Dialer = NewDialer(DialerOptions{
		Credentials: credentials, Handler: mux, Logger: discardLogger, Cycle: time.Millisecond,
		DataDirectory:  LoadInstance(filepath.Join(directory, "id")),
		ObserveOutages: func(err error) { router.outage.Store(&err) },
	})
	router.SetAddresses(addresses)
	router.stopRouter = startTask(t, router.Run)
	return router
}

func (r *testRouter) waitForOutage(t *testing.T, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.NotNil(collector, r.outage.Load())
		require.ErrorContains(collector, *r.outage.Load(), expected)
	}, time.Minute, 10*time.Millisecond)
}

func TestEachCACallsTheRouterUnderItsOwnIdentity(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	first := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "first"), "127.0.0.1:0")
	second := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "second"), "127.0.0.1:0")
	router := startRouter(t, federation.IssueCredentials(testASN, identity.RoleRouter, "r1"), "r1", first.address, second.address)
	first.waitForAnswer(t, "r1", "r1 first input")
	second.waitForAnswer(t, "r1", "r1 second input")
	_, err := first.callRouter(t.Context(), "r2")
	require.ErrorIs(t, err, ErrNotConnected)

	kept, _, _ := second.findConnection("r1")
	router.SetAddresses([]string{second.address})
	first.waitForAnswer(t, "r1", "")
	current, _, _ := second.findConnection("r1")
	require.Same(t, kept, current)
}

func TestRouterDialsARestartedCA(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(testASN, identity.RoleCA, "ca")
	authority := startCA(t, credentials, "127.0.142.1:0")
	router := startRouter(t, federation.IssueCredentials(testASN, identity.RoleRouter, "r1"), "r1", authority.address)
	authority.waitForAnswer(t, "r1", "r1 ca input")
	authority.stopCA()
	router.waitForOutage(t, "connection refused")
	startCA(t, credentials, authority.address).waitForAnswer(t, "r1", "r1 ca input")
	testutil.WaitForSuccess(t, time.Minute, func() error { return *router.outage.Load() })
}

func TestSecondProcessIsRefusedWhileTheFirstAnswers(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	credentials := federation.IssueCredentials(testASN, identity.RoleRouter, "r1")
	first := startRouter(t, credentials, "first", authority.address)
	authority.waitForAnswer(t, "r1", "first ca input")
	startRouter(t, credentials, "second", authority.address).waitForOutage(t, `router "r1" is already connected`)
	require.Equal(t, "first ca input", testutil.Must(authority.callRouter(t.Context(), "r1")))
	address, _ := authority.FindDuplicate("r1")
	require.Equal(t, "127.0.0.1", address)
	first.stopRouter()
	authority.waitForAnswer(t, "r1", "second ca input")
}

func TestCopyThatWinsAReconnectionIsReportedUntilTheKeyIsReplaced(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	credentials := federation.IssueCredentials(testASN, identity.RoleRouter, "r1")
	// connectRouter returns once the connection has ended again, so that no process is refused.
	connectRouter := func(router *testRouter, label string) (isDuplicated bool) {
		router.SetAddresses([]string{authority.address})
		authority.waitForAnswer(t, "r1", label+" ca input")
		_, isDuplicated = authority.FindDuplicate("r1")
		router.SetAddresses(nil)
		authority.waitForAnswer(t, "r1", "")
		return isDuplicated
	}
	require.False(t, connectRouter(startRouter(t, credentials, "first"), "first"))
	restarted := startRouter(t, credentials, "restarted")
	require.False(t, connectRouter(restarted, "restarted"))
	require.False(t, connectRouter(restarted, "restarted"))
	require.False(t, connectRouter(startRouter(t, credentials, "copy"), "copy"))
	require.True(t, connectRouter(restarted, "restarted"))
	require.True(t, connectRouter(startRouter(t, credentials, "later"), "later"))
	require.False(t, connectRouter(startRouter(t, federation.IssueCredentials(testASN, identity.RoleRouter, "r1"), "joined"), "joined"))
}

func TestCopyThatConnectsForAStoppedRouterIsReportedAtItsReturn(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	credentials := federation.IssueCredentials(testASN, identity.RoleRouter, "r1")
	runRouter := func(label, directory string) (isDuplicated bool) {
		router := startRouterInDirectory(t, credentials, label, directory, authority.address)
		authority.waitForAnswer(t, "r1", label+" ca input")
		_, isDuplicated = authority.FindDuplicate("r1")
		router.stopRouter()
		authority.waitForAnswer(t, "r1", "")
		return isDuplicated
	}
	require.False(t, runRouter("first", t.TempDir()))
	directory := t.TempDir()
	require.False(t, runRouter("reinstalled", directory))
	require.False(t, runRouter("restarted", directory))
	require.False(t, runRouter("copy", t.TempDir()))
	require.True(t, runRouter("returned", directory))
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	credentials := federation.IssueCredentials(testASN, identity.RoleRouter, "r1")
	silent, _, err := NewDialer(DialerOptions{Credentials: credentials}).openConnection(t.Context(), authority.address)
	require.NoError(t, err)
	defer func() { _ = silent.Close() }()
	testutil.WaitForSuccess(t, time.Minute, func() error {
		_, err := authority.waitForConnection(t.Context(), "r1")
		return err
	})
	startRouter(t, credentials, "restarted", authority.address)
	authority.waitForAnswer(t, "r1", "restarted ca input")
	_, isDuplicated := authority.FindDuplicate("r1")
	require.False(t, isDuplicated)
}

func TestOnlyARouterAndACAOfOneNetworkConnect(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	cache := startCA(t, federation.IssueCredentials(testASN, identity.RoleCache, "cache"), "127.0.0.1:0")
	startRouter(t, federation.IssueCredentials(testASN+1, identity.RoleRouter, "r1"), "", authority.address).
		waitForOutage(t, "unexpected server identity")
	startRouter(t, federation.IssueCredentials(testASN, identity.RoleRouter, "r1"), "", cache.address).
		waitForOutage(t, "unexpected server identity")
	startRouter(t, federation.IssueCredentials(testASN, identity.RoleCache, "r1"), "", authority.address).waitForOutage(t, "is not authorized")
	client := httpapi.NewClient(federation.IssueCredentials(testASN+1, identity.RoleRouter, "r1"), identity.AcceptAny)
	defer client.Close()
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(client.Post(t.Context(), authority.address+Path, nil, nil)))
}

func TestRenewalReplacesTheConnectionAndRevocationEndsIt(t *testing.T) {
	t.Parallel()
	issuer, directory := identitytest.NewFederation(t).GetAuthority(testASN), t.TempDir()
	issueFiles := func(role identity.Role) identity.Files {
		return testutil.Must(issuer.IssueFiles(filepath.Join(directory, string(role)), role, string(role)))
	}
	caCredentials := testutil.Must(identity.Load(issueFiles(identity.RoleCA)))
	routerCredentials := testutil.Must(identity.Load(issueFiles(identity.RoleRouter)))
	authority := startCA(t, caCredentials, "127.0.0.1:0")
	router := startRouter(t, routerCredentials, "r1", authority.address)
	authority.waitForAnswer(t, "router", "r1 ca input")
	for _, role := range []identity.Role{identity.RoleRouter, identity.RoleCA} {
		previous, _, _ := authority.findConnection("router")
		issueFiles(role)
		require.Eventually(t, func() bool {
			assert.Equal(t, "r1 ca input", testutil.Must(authority.callRouter(t.Context(), "router")))
			current, _, _ := authority.findConnection("router")
			return current != nil && current != previous
		}, time.Minute, time.Millisecond)
	}

	require.NoError(t, issuer.RevokeLeaves(identity.RoleRouter, "router"))
	issueFiles(identity.RoleCA) // Its ca.pem has the revocation.
	authority.waitForAnswer(t, "router", "")
	router.waitForOutage(t, "bad certificate")
	_, err := authority.callRouter(t.Context(), "router")
	require.ErrorIs(t, err, ErrNotConnected)
}

func TestConnectionIsKeptIfTheCertificateIsReplacedBeforeItsHandshake(t *testing.T) {
	t.Parallel()
	federation, directory := identitytest.NewFederation(t), t.TempDir()
	issuer := federation.GetAuthority(testASN)
	authority := startCA(t, federation.IssueCredentials(testASN, identity.RoleCA, "ca"), "127.0.0.1:0")
	credentials := testutil.Must(identity.Load(testutil.Must(issuer.IssueFiles(directory, identity.RoleRouter, "r1"))))
	// The proxy forwards only the first connection.
	proxy := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	startRouter(t, credentials, "r1", proxy.Addr().String())
	downstream := testutil.Must(proxy.Accept())
	require.NoError(t, proxy.Close())
	previous := credentials.GetCertificate()
	testutil.Must(issuer.IssueFiles(directory, identity.RoleRouter, "r1"))
	isReplaced := func() bool { return !bytes.Equal(previous, credentials.GetCertificate()) }
	testutil.WaitUntil(t, time.Minute, "the certificate is replaced", isReplaced)
	upstream := testutil.Must(net.Dial("tcp", authority.address))
	defer func() { _, _ = upstream.Close(), downstream.Close() }()
	go func() { _, _ = io.Copy(upstream, downstream) }()
	go func() { _, _ = io.Copy(downstream, upstream) }()
	for range 3 {
		authority.waitForAnswer(t, "r1", "r1 ca input")
	}
}

func TestRouterThatSentNoInstancesOverlapsWithNoOther(t *testing.T) {
	returned := instances{newInstance(), newInstance()}
	require.False(t, returned.overlapsWith(readInstances(http.Header{}), time.Now().Add(time.Second)))
}
