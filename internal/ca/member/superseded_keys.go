package member

import (
	"context"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
)

// eraseStoredKeys runs in a standby until routersFileName has no private key. The process may have delivered one
// as the lease's holder while its disk refused the write that erases it.
func eraseStoredKeys(ctx context.Context, n *ca.Node) error {
	file := ca.NewStateFile[memberState](n.Settings, routersFileName, n.Daemon.Alarms, alarmRouterStateNotSaved)
	state, err := file.LoadState()
	if err != nil {
		n.Daemon.Logger.Warn("the standby cannot check its state for private keys", "error", err)
	}
	isChanged := false
	for _, router := range state.Routers {
		isChanged = router != nil && router.ErasePrivateKeys() || isChanged
	}
	for isChanged && file.SaveState(state) != nil {
		isChanged = clock.Sleep(ctx, computeMaxRetryDelay(n.Settings.Cycle.Duration()))
	}
	<-ctx.Done()
	return nil
}
