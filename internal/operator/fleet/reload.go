package fleet

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// roleChangeDelay outlasts the time for which a CA closes its listener between standby and active.
const roleChangeDelay = 500 * time.Millisecond

// ReloadConfigs makes the daemons that include selects apply their configuration files, and returns those that did.
// A reload is idempotent, so it is repeated once after a refused or closed connection.
func (f *Fleet) ReloadConfigs(ctx context.Context, include func(identity.Identity) bool) ([]identity.Identity, error) {
	reloadConfig := func(endpoint *Endpoint) ([]identity.Identity, error) {
		if err := endpoint.Post(ctx, daemon.ReloadPath, nil, nil); err != nil {
			return nil, err
		}
		return []identity.Identity{endpoint.GetIdentity()}, nil
	}
	nodes, err := Query(ctx, f, include, reloadConfig)
	isDisconnected := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
	if !isDisconnected {
		return nodes, err
	}
	hasWaited := clock.Sleep(ctx, roleChangeDelay)
	if !hasWaited {
		return nodes, err
	}
	return Query(ctx, f, include, reloadConfig)
}
