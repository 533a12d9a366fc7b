package cachetunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

const testASN = 64500

type tunnelFixture struct {
	*Endpoint
	t          *testing.T
	federation *identitytest.Federation
	address    string
	isNeeded   atomic.Bool
	group      sync.WaitGroup
}

func newTunnelFixture(t *testing.T) *tunnelFixture {
	f := &tunnelFixture{Endpoint: NewEndpoint(), t: t, federation: identitytest.NewFederation(t)}
	f.isNeeded.Store(true)
	credentials := f.federation.IssueCredentials(testASN, identity.RoleRouter, "r1")
	mux := httpapi.NewMux(credentials)
	f.RegisterRoutes(mux, f.isNeeded.Load)
	listener := tls.NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), credentials.NewServerConfig(false))
	f.address = listener.Addr().String()
	f.group.Go(func() { _ = httpapi.Serve(t.Context(), listener, mux, slog.New(slog.DiscardHandler)) })
	t.Cleanup(f.group.Wait)
	return f
}

// startCarrier returns the cache's end of the connection, and the result of Carry.
func (f *tunnelFixture) startCarrier(asn uint32, role identity.Role) (cache net.Conn, result <-chan error) {
	client := httpapi.NewClient(f.federation.IssueCredentials(asn, role, "carrier"), func(identity.Identity) bool { return true })
	cache, dialled := net.Pipe()
	ended := make(chan error, 1)
	f.group.Go(func() {
		defer client.Close()
		ended <- Carry(f.t.Context(), func(ctx context.Context, method, path string, input, output any) error {
			return client.Do(ctx, method, f.address+path, input, output)
		}, dialled)
	})
	return cache, ended
}

func TestBytesCrossInBothDirectionsAtOnce(t *testing.T) {
	f := newTunnelFixture(t)
	cache, result := f.startCarrier(testASN, identity.RoleCA)
	router := testutil.Must(f.Accept(t.Context()))
	sent := make([]byte, 3*maxWriteBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	f.group.Go(func() { _, _ = cache.Write(sent) })
	f.group.Go(func() { _, _ = io.Copy(router, router) })
	received := make([]byte, len(sent))
	testutil.Must(io.ReadFull(cache, received))
	assert.True(t, bytes.Equal(sent, received))
	f.CloseConnection()
	assert.Equal(t, http.StatusGone, httpapi.GetStatus(<-result))
}

func TestEitherEndAndANewConnectionEndTheTunnel(t *testing.T) {
	f := newTunnelFixture(t)
	firstCache, firstResult := f.startCarrier(testASN, identity.RoleCA)
	first := testutil.Must(f.Accept(t.Context()))
	secondCache, _ := f.startCarrier(testASN, identity.RoleCA)
	second := testutil.Must(f.Accept(t.Context()))
	require.Error(t, <-firstResult)
	assert.Empty(t, testutil.Must(io.ReadAll(first)))
	assert.Empty(t, testutil.Must(io.ReadAll(firstCache)))

	f.group.Go(func() {
		_, _ = secondCache.Write([]byte("data"))
		_ = secondCache.Close()
	})
	assert.Equal(t, "data", string(testutil.Must(io.ReadAll(second))), "the end of the first connection does not affect the second")
}

func TestOnlyTheOwnCAOpensATunnelAndOnlyIfItIsNeeded(t *testing.T) {
	f := newTunnelFixture(t)
	getStatus := func(asn uint32, role identity.Role) int {
		_, result := f.startCarrier(asn, role)
		return httpapi.GetStatus(<-result)
	}
	assert.Equal(t, http.StatusForbidden, getStatus(testASN+1, identity.RoleCA))
	assert.Equal(t, http.StatusForbidden, getStatus(testASN, identity.RoleOperator))
	f.isNeeded.Store(false)
	assert.Equal(t, http.StatusConflict, getStatus(testASN, identity.RoleCA))
}

func TestCAConnectsOnlyToACacheThatItsRoutersAccept(t *testing.T) {
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(testASN, identity.RoleCA, "ca")
	isConnected := func(server *identity.Credentials) bool {
		listener := testutil.Must(rtrtest.StartCache(rtr.ServerOptions{Credentials: server}))
		defer listener.Close()
		connection, err := DialCache(t.Context(), credentials, listener.Address, time.Minute)
		return err == nil && connection.Close() == nil
	}
	assert.True(t, isConnected(federation.IssueCredentials(identity.FederationASN, identity.RoleCache, "cache")))
	assert.True(t, isConnected(federation.IssueCredentials(testASN, identity.RoleCache, "cache")))
	assert.False(t, isConnected(federation.IssueCredentials(testASN+1, identity.RoleCache, "cache")))
	assert.False(t, isConnected(federation.IssueCredentials(identity.FederationASN, identity.RoleRepo, "0")))
	assert.False(t, isConnected(nil), "a service without TLS")
}

func TestCacheChoosesNoHostThatTheReplicaHasNotSeen(t *testing.T) {
	hosts := []string{"192.0.2.1", "cache.example"}
	for named, expected := range map[string][]string{
		"192.0.2.1:323":     {"192.0.2.1:323"},
		"cache.example:323": {"cache.example:323"},
		"198.51.100.1:80":   {"192.0.2.1:80", "cache.example:80"},
		"127.0.0.1:80":      {"192.0.2.1:80", "cache.example:80"},
		"invalid":           nil,
	} {
		require.Equal(t, expected, SelectAddresses([]string{named}, hosts), named)
	}
	require.Empty(t, SelectAddresses([]string{"192.0.2.1:323"}, nil))
	require.Equal(t, []string{"127.0.0.2:323"}, SelectAddresses([]string{"127.0.0.2:323"}, []string{"127.0.0.1"}))
}

func TestTunnelAdaptsItsRequestsToTheLinkSpeed(t *testing.T) {
	for bytesPerSecond, expectedMaxBytes := range map[int]int{5000: minWriteBytes, 10 << 20: maxWriteBytes} {
		synctest.Test(t, func(t *testing.T) {
			cache, dialled := net.Pipe()
			go func() {
				_, _ = cache.Write(make([]byte, 4*maxWriteBytes))
				_ = cache.Close()
			}()
			maxBytes := 0
			err := Carry(t.Context(), func(ctx context.Context, _, path string, input, _ any) error {
				if byteCount := len(input.(message).Data); path == pathRead {
					clock.Sleep(ctx, maxWait)
				} else {
					maxBytes = max(maxBytes, byteCount)
					clock.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
				}
				return ctx.Err()
			}, dialled)
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, expectedMaxBytes, maxBytes)
		})
	}
}
