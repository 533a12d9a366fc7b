package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestSignalReloadIgnoresTheResultOfAnEarlierReload(t *testing.T) {
	settings := Common{DataDirectory: config.Path(t.TempDir())}
	node := testutil.Must(New(identity.RoleRouter, settings))
	defer node.Close()
	ctx, stop := QueueReloadSignals(t.Context())
	defer stop()
	result := make(chan error, 1)
	node.SetReloadHook(func() error {
		go func() { result <- SignalReload(ctx, settings, os.Getpid()) }()
		require.Equal(t, syscall.SIGHUP, <-getReloadSignals(ctx))
		return nil
	})
	node.reloadOnSignal()
	node.SetReloadHook(func() error {
		select { // A sender that accepts the first result returns within this time.
		case err := <-result:
			result <- err
		case <-time.After(25 * reloadPollInterval):
		}
		return errors.New("invalid file")
	})
	node.reloadOnSignal()
	require.ErrorContains(t, <-result, "invalid file")
	<-node.reloadResultWritten
}

func TestRunReturnsAfterItHasStoredTheResultOfAReload(t *testing.T) {
	settings := Common{DataDirectory: config.Path(t.TempDir())}
	_, stop := QueueReloadSignals(t.Context()) // The runtime's signal handling must not start inside the bubble.
	defer stop()
	synctest.Test(t, func(t *testing.T) {
		node := &Daemon{settings: settings, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
		node.WriteLogger = node.Logger
		node.initialize()
		signals, earlierWrite := make(chan os.Signal, 1), make(chan struct{})
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), reloadSignalsKey{}, signals))
		node.SetReloadHook(func() error { cancel(); return nil })
		node.reloadResultWritten = earlierWrite
		time.AfterFunc(trustFlushTimeout/2, func() { close(earlierWrite) })
		signals <- syscall.SIGHUP
		require.NoError(t, node.Run(ctx))
		require.FileExists(t, settings.getReloadResultPath())
	})
}
