package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/cachetunnel"
	"pathseal.example/pathseal/internal/node/daemon"
)

// alarmCacheTunnelFailed (warning) means that the CA cannot connect a router that has only standard caches to a cache of the federation.
// Drains then give that router only their fixed wait. Action: Start the federation's caches, and let the CA reach their `listen`, or name
// them in its `[[cache]]`.
const alarmCacheTunnelFailed = "cache_tunnel_failed"

// cacheTunnel connects a router that has only standard caches to a Pathseal cache, so that it can report.
type cacheTunnel struct {
	member    *member
	link      *routerLink
	isRunning atomic.Bool
	// hasFailed means that the latest attempt has raised the alarm.
	hasFailed atomic.Bool
}

// clearAlarm ends the alarm if this tunnel has raised it. Another that still fails raises it again with its next attempt.
func (t *cacheTunnel) clearAlarm() {
	if t.hasFailed.Swap(false) {
		t.member.Daemon.Alarms.Clear(alarmCacheTunnelFailed)
	}
}

// start opens one connection, unless one is open. When that has ended, the link calls the router, whose status may ask for the next.
// That call comes later after an early end, which bounds the rate of attempts.
func (t *cacheTunnel) start(ctx context.Context, client routerClient) {
	if t.isRunning.Swap(true) {
		return
	}
	m := t.member
	m.links.Go(func() {
		cycle := m.Settings.Cycle.Duration()
		retryAt := time.Now().Add(min(model.Cycle(cycle).PollInterval(), 10*time.Second))
		cache, err := m.dialFederationCache(ctx)
		if err == nil {
			t.clearAlarm()
			err = cachetunnel.Carry(ctx, client.sendRequest, cache)
			m.Daemon.Logger.Debug("cache tunnel ended", "router", t.link.settings.Name, "error", err)
		} else if ctx.Err() == nil {
			t.hasFailed.Store(true)
			m.Daemon.Alarms.Raise(alarmCacheTunnelFailed, daemon.SeverityWarning,
				fmt.Sprintf("router %s has only standard caches, and the CA cannot carry its reports: %v", t.link.settings.Name, err))
		}
		clock.Sleep(ctx, time.Until(retryAt))
		t.isRunning.Store(false)
		t.link.requests.notifyConsumer()
	})
}

// dialFederationCache tries, in a random order, the caches that the leader names and those of the configuration.
func (m *member) dialFederationCache(ctx context.Context) (net.Conn, error) {
	timeout := computeCallTimeout(m.Settings.Cycle.Duration())
	listContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses, listErr := m.gates.client.ListFederationCaches(listContext)
	for _, cache := range m.GetLoadedConfig().Caches {
		addresses = append(addresses, cache.Address)
	}
	err := errors.New("the repository names no cache of the federation")
	if listErr != nil {
		err = fmt.Errorf("list the federation's caches: %w", listErr)
	}
	for _, index := range rand.Perm(len(addresses)) { //nolint:gosec // The order only spreads the load.
		var connection net.Conn
		if connection, err = cachetunnel.DialCache(ctx, m.Daemon.Credentials, addresses[index], timeout); err == nil {
			return connection, nil
		}
	}
	return nil, err
}
