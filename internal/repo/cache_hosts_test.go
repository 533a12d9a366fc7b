package repo

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
