package fleet

import (
	"context"
	"errors"
	"io"
	"net/url"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// roleChangeDelay outlasts the time for which a CA closes its listener between standby and active.
const roleChangeDelay = 500 * time.Millisecond

// ReloadConfigs makes the daemons that include selects apply their configuration files, and returns those that did.
func (f *Fleet) ReloadConfigs(ctx context.Context, include func(identity.Identity) bool) ([]identity.Identity, error) {
	reloadConfig := func(endpoint *Endpoint) ([]identity.Identity, error) {
		if err := endpoint.Post(ctx, daemon.ReloadPath, nil, nil); err != nil {
			return nil, err
		}
		return []identity.Identity{endpoint.GetIdentity()}, nil
	}
	return QueryWithRetry(ctx, f, include, reloadConfig)
}

// QueryWithRetry is Query for an idempotent fetch. It is repeated once after a refused or closed connection.
func QueryWithRetry[T any](
	ctx context.Context, f *Fleet, include func(identity.Identity) bool, fetch func(*Endpoint) ([]T, error),
) ([]T, error) {
	results, err := Query(ctx, f, include, fetch)
	isDisconnected := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
	// net/http exports no error for some ways in which a connection closes.
	requestErr, isRequestErr := errors.AsType[*url.Error](err)
	if !isDisconnected && (!isRequestErr || requestErr.Timeout()) {
		return results, err
	}
	hasWaited := clock.Sleep(ctx, roleChangeDelay)
	if !hasWaited {
		return results, err
	}
	return Query(ctx, f, include, fetch)
}
