package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestReloadSignalDuringStartIsHandledOnceTheDaemonRuns(t *testing.T) {
	isReloaded := false
	command := newRunCommand(func(ctx context.Context, _ string) error {
		delivered, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		<-delivered.Done()
		stop()
		node, err := daemon.New(identity.RoleRouter, daemon.Common{DataDirectory: config.Path(t.TempDir())})
		require.NoError(t, err)
		defer node.Close()
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		node.SetReloadHook(func() error {
			isReloaded = true
			cancel()
			return nil
		})
		return node.Run(ctx)
	})
	command.SetArgs([]string{"--config", "unused.toml"})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.True(t, isReloaded)
}
