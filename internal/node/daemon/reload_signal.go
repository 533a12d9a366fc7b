package daemon

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

type reloadSignalsKey struct{}

// QueueReloadSignals keeps SIGHUP from ending the process until stop is called. A signal that
// arrives while no daemon runs is handled by the next Daemon.Run with the returned context.
func QueueReloadSignals(parent context.Context) (ctx context.Context, stop func()) {
	if getReloadSignals(parent) != nil {
		return parent, func() {}
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return context.WithValue(parent, reloadSignalsKey{}, signals), func() { signal.Stop(signals) }
}

func getReloadSignals(ctx context.Context) chan os.Signal {
	signals, _ := ctx.Value(reloadSignalsKey{}).(chan os.Signal)
	return signals
}
