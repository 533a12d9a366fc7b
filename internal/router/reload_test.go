package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// newIdleRouter returns a configured router whose tasks do not run.
func newIdleRouter(t *testing.T) *router {
	h := newHarness(t, time.Hour)
	require.NoError(t, config.Write(h.configPath, h.config))
	loaded := testutil.Must(loadConfigFiles(h.configPath))
	process := testutil.Must(daemon.New(identity.RoleRouter, loaded.Common))
	t.Cleanup(process.Close)
	r := newRouter(process, loaded.Config, h.configPath)
	t.Cleanup(r.close)
	r.lifetime = t.Context()
	require.NoError(t, r.openFiles())
	t.Cleanup(r.stations.Close)
	require.NoError(t, r.applyConfig(loaded))
	return r
}

// requireReturnWhileLocked calls unlock once work has returned or timed out.
func requireReturnWhileLocked(t *testing.T, unlock, work func()) {
	t.Helper()
	defer unlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	testutil.ReceiveValue(t, time.Minute, done)
}

func TestReloadLocksNoPeerWhileAViewIsApplied(t *testing.T) {
	r := newIdleRouter(t)
	r.views.switchMutex.Lock()
	result := make(chan error, 1)
	go func() { result <- r.reloadConfig() }()
	requireReturnWhileLocked(t, r.views.switchMutex.Unlock, func() {
		for range 50 {
			time.Sleep(5 * time.Millisecond)
			for _, p := range r.peers.listPeers() {
				p.policyMutex.Lock()
				p.policyMutex.Unlock() //nolint:gocritic,staticcheck // A session's start waits in the same way.
			}
		}
	})
	require.NoError(t, <-result)
}

func TestLinkFailureDoesNotWaitForAPolicyChange(t *testing.T) {
	p := newIdleRouter(t).peers.listPeers()[0]
	p.policyMutex.Lock()
	requireReturnWhileLocked(t, p.policyMutex.Unlock, func() { p.failIfAttached([]uint32{1}) })
}
