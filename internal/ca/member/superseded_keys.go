package member

import (
	"context"
	"errors"
	"io/fs"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/daemon"
)

// eraseStoredKeys runs in a standby until routersFileName has no private key. The process may have delivered one
// as the lease's holder while its disk refused the write that erases it.
func eraseStoredKeys(ctx context.Context, n *ca.Node) error {
	return eraseKeysInStateFile(ctx, n.Settings, n.Daemon)
}

func eraseKeysInStateFile(ctx context.Context, settings *ca.Config, process *daemon.Daemon) error {
	file := ca.NewStateFile[memberState](settings, routersFileName, process.Alarms, alarmRouterStateNotSaved)
	state, err := file.LoadState()
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		process.Logger.Warn("the standby cannot check its state for private keys", "error", err)
	} else if err != nil {
		return err // The content is invalid, so the process would exit at its takeover.
	}
	isChanged := false
	for _, router := range state.Routers {
		isChanged = router != nil && router.ErasePrivateKeys() || isChanged
	}
	for isChanged && file.SaveState(state) != nil {
		isChanged = clock.Sleep(ctx, computeMaxRetryDelay(settings.Cycle.Duration()))
	}
	<-ctx.Done()
	return nil
}
