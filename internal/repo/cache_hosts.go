package repo

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// peerCacheHostsTimeout is half of a CA's shortest timeout for the request.
const peerCacheHostsTimeout = time.Second

// cacheHosts records where the federation's caches are, by evidence that a cache cannot choose. A CA opens a cache tunnel to no other host.
// It is safe for concurrent use.
type cacheHosts struct {
	mutex  sync.Mutex
	byName map[string]cacheOrigin
}

type cacheOrigin struct {
	source    netip.Addr
	certified []string
	seenAt    time.Time
}

func parseSourceAddress(request *http.Request) netip.Addr {
	source, _ := netip.ParseAddrPort(request.RemoteAddr) // A TCP connection always has one.
	return source.Addr().Unmap().WithZone("")
}

// recordRequest takes a request that caller has sent to this replica itself.
func (c *cacheHosts) recordRequest(request *http.Request, caller identity.Identity) {
	if caller.Role != identity.RoleCache || !caller.IsFederation() {
		return
	}
	origin := cacheOrigin{parseSourceAddress(request), identity.ListHosts(request.TLS.PeerCertificates[0]), time.Now()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byName == nil {
		c.byName = map[string]cacheOrigin{}
	}
	c.byName[caller.Name] = origin
}

// listHosts omits the loopback address unless request comes from this machine too.
func (c *cacheHosts) listHosts(request *http.Request, maxAge time.Duration) (hosts []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, origin := range c.byName {
		if time.Since(origin.seenAt) > maxAge {
			delete(c.byName, name)
			continue
		}
		hosts = append(hosts, origin.certified...)
		if !origin.source.IsLoopback() || parseSourceAddress(request).IsLoopback() {
			hosts = append(hosts, origin.source.String())
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (r *replica) serveCacheHosts(request *http.Request) ([]string, error) {
	return r.cacheHosts.listHosts(request, r.cycle.FreshnessLimit()), nil
}

// servePeerCacheHosts serves a CA that cannot reach the replicas to which the caches report.
func (r *replica) servePeerCacheHosts(request *http.Request) ([]string, error) {
	ctx, cancel := context.WithTimeout(request.Context(), peerCacheHostsTimeout)
	defer cancel()
	peers := r.listPeers()
	answers := make([][]string, len(peers))
	var requests sync.WaitGroup
	for index, peer := range peers {
		requests.Go(func() { _ = r.transport.client.Get(ctx, peer.Address+api.PathCacheHosts, &answers[index]) })
	}
	requests.Wait()
	hosts := slices.Concat(answers...)
	if !parseSourceAddress(request).IsLoopback() {
		hosts = slices.DeleteFunc(hosts, func(host string) bool { return net.ParseIP(host).IsLoopback() })
	}
	slices.Sort(hosts)
	return slices.Compact(hosts), nil
}
