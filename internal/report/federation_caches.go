package report

import (
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/identity"
)

// maxAddressLength is that of the longest host name with a port.
const maxAddressLength = 253 + len(":65535")

// ListFederationCaches returns the addresses of the federation's caches that send heartbeats to the leader.
func (c *Client) ListFederationCaches(ctx context.Context) ([]string, error) {
	return postWithFailover[[]string](ctx, c, pathCaches, nil, 0)
}

func (s *Server) listFederationCaches(callerASN uint32) (addresses []string, err error) {
	err = s.useAggregatorAs(callerASN, func(now time.Time) {
		for _, cache := range s.aggregator.listLiveCaches(identity.FederationASN, now) {
			if cache.address != "" {
				addresses = append(addresses, cache.address)
			}
		}
	})
	slices.Sort(addresses)
	return addresses, err
}

// getListenAddress replaces a wildcard host with the cache's address towards the repository. It returns "" while that is unknown.
func (f *Forwarder) getListenAddress() string {
	host, port, err := net.SplitHostPort(f.options.ListenAddress)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return f.options.ListenAddress
	}
	local := f.localAddress.Load()
	if local == nil {
		return ""
	}
	host, _, _ = net.SplitHostPort((*local).String())
	return net.JoinHostPort(host, port)
}

func (f *Forwarder) traceLocalAddress(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { f.localAddress.Store(new(info.Conn.LocalAddr())) },
	})
}

// LacksFederationCache reports whether members' caches send heartbeats to this leader, and none of the federation's does.
func (s *Server) LacksFederationCache() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.aggregator != nil && s.aggregator.lacksFederationCache()
}

func (a *Aggregator) lacksFederationCache() bool {
	var latestAt time.Time
	for _, caches := range a.caches {
		for _, cache := range caches {
			latestAt = clock.SelectLater(latestAt, cache.lastContactAt)
		}
	}
	return len(a.caches) > 0 && len(a.listLiveCaches(identity.FederationASN, latestAt)) == 0
}
