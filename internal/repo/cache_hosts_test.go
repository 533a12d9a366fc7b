package repo

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestCacheHostsAreTheSourcesAndCertifiedHostsOfFederationCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRequest := func(source string, certified ...string) *http.Request {
			return &http.Request{RemoteAddr: source + ":1", TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{DNSNames: certified}}}}
		}
		var hosts cacheHosts
		hosts.recordRequest(newRequest("192.0.2.1", "cache.example"), identity.Identity{Role: identity.RoleCache, Name: "remote"})
		hosts.recordRequest(newRequest("127.0.0.1"), identity.Identity{Role: identity.RoleCache, Name: "local"})
		hosts.recordRequest(newRequest("192.0.2.2"), identity.Identity{ASN: 64500, Role: identity.RoleCache, Name: "member"})
		require.Equal(t, []string{"192.0.2.1", "cache.example"}, hosts.listHosts(newRequest("192.0.2.9"), time.Minute))
		require.Equal(t, []string{"127.0.0.1", "192.0.2.1", "cache.example"}, hosts.listHosts(newRequest("127.0.0.1"), time.Minute))
		time.Sleep(2 * time.Minute)
		require.Empty(t, hosts.listHosts(newRequest("127.0.0.1"), time.Minute))
	})
}

func TestReplicaListsTheCacheHostsThatOtherReplicasHaveSeen(t *testing.T) {
	c, _ := startCluster(t, firstASN)
	cache, ca := c.newHTTPClient(identity.FederationASN, identity.RoleCache), c.newHTTPClient(firstASN, identity.RoleCA)
	c.signalReplicas(syscall.SIGSTOP, 2)
	defer c.signalReplicas(syscall.SIGCONT, 2)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = cache.Post(ctx, c.getAddress(0)+"/v1/reports/probes", struct{}{}, nil) // Any request records its source.
		var hosts []string
		return ca.Get(t.Context(), c.getAddress(1)+api.PathPeerCacheHosts, &hosts) == nil && slices.Contains(hosts, "127.0.0.1")
	}, time.Minute, 10*time.Millisecond)
}
