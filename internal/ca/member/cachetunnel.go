package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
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
	// sentUpdate is the trust update that the router's process from routerStartedAt has applied. The running attempt owns both.
	sentUpdate      []byte
	routerStartedAt time.Time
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
			t.sendTrustUpdate(ctx, client)
		}
		clock.Sleep(ctx, time.Until(retryAt))
		t.isRunning.Store(false)
		t.link.requests.notifyConsumer()
	})
}

// sendTrustUpdate gives the router the TLS revocations that a tunnel would have carried. The next attempt repeats a failed call.
func (t *cacheTunnel) sendTrustUpdate(ctx context.Context, client routerClient) {
	update := t.member.Daemon.Credentials.GetTrustUpdate()
	if len(update) == 0 || bytes.Equal(update, t.sentUpdate) && client.status.StartedAt.Equal(t.routerStartedAt) {
		return
	}
	if err := cachetunnel.SendTrustUpdate(ctx, client.sendRequest, update); err != nil {
		t.member.Daemon.Logger.Debug("TLS revocations not sent", "router", t.link.settings.Name, "error", err)
	} else {
		t.sentUpdate, t.routerStartedAt = update, client.status.StartedAt
	}
}

// dialFederationCache tries, in a random order, the caches that the leader names and those of the configuration.
// Only the replica to which a cache reports knows its host, so each replica's answer can add addresses.
// If none of them works, the replicas ask each other, since the CA may not reach that one.
func (m *member) dialFederationCache(ctx context.Context) (net.Conn, error) {
	timeout := computeCallTimeout(m.Settings.Cycle.Duration())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hostLists := make(chan []string, 2*len(m.Settings.Repository))
	requestHosts := func(path string) {
		for _, replica := range m.Settings.Repository {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				var hosts []string
				_ = m.replicaClient.Get(ctx, strings.TrimSuffix(replica, "/")+path, &hosts) // Another replica may answer.
				hostLists <- hosts
			}()
		}
	}
	requestHosts(api.PathCacheHosts)
	listContext, cancelList := context.WithTimeout(ctx, timeout)
	defer cancelList()
	named, listErr := m.gates.client.ListFederationCaches(listContext)
	err := errors.New("the repository names no cache of the federation")
	if listErr != nil {
		err = fmt.Errorf("list the federation's caches: %w", listErr)
	}
	isTried := map[string]bool{}
	for answerCount := range cap(hostLists) {
		if answerCount == len(m.Settings.Repository) {
			if len(named) == 0 {
				break
			}
			requestHosts(api.PathPeerCacheHosts)
		}
		addresses := cachetunnel.SelectAddresses(named, <-hostLists)
		for _, cache := range m.GetLoadedConfig().Caches {
			addresses = append(addresses, cache.Address)
		}
		for _, index := range rand.Perm(len(addresses)) { //nolint:gosec // The order only spreads the load.
			if address := addresses[index]; !isTried[address] {
				isTried[address] = true
				var connection net.Conn
				if connection, err = cachetunnel.DialCache(ctx, m.Daemon.Credentials, address, timeout); err == nil {
					return connection, nil
				}
			}
		}
	}
	return nil, err
}
