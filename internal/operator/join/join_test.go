package join

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
)

const testASN = 64500

// mockCA certifies every key, unless intercept returns an error.
type mockCA struct {
	token     jointoken.Token
	mutex     sync.Mutex
	keys      []string
	intercept func() error
}

func startMockCA(t *testing.T, serverRole identity.Role, intercept func() error) *mockCA {
	t.Parallel()
	authority := identitytest.NewFederation(t).GetAuthority(testASN)
	credentials := testutil.Must(authority.IssueCredentials(serverRole, "server"))
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", credentials.NewServerConfig(false)))
	m := &mockCA{intercept: intercept, token: jointoken.Token{
		Holder: identity.Identity{ASN: testASN, Role: identity.RoleRouter, Name: "umea"}, Pin: credentials.GetPin(),
		Addresses: []string{listener.Addr().String()},
	}}
	mux := httpapi.NewMux(credentials)
	httpapi.HandleJSON(mux, api.PathJoin, httpapi.AllowPublic, func(_ *http.Request, input api.JoinRequest) (api.JoinResponse, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		request := testutil.Must(x509.ParseCertificateRequest(input.CertificateRequest))
		m.keys = append(m.keys, string(request.RawSubjectPublicKeyInfo))
		return api.JoinResponse{
			CertificatePEM: testutil.Must(authority.SignLeaf(
				identity.LeafRequest{Role: identity.RoleRouter, Name: "umea", PublicKey: request.PublicKey})),
			RootPEM: authority.RootPEM(), Cycle: config.Duration(20 * time.Minute), RouterASN: 64496,
			Caches: []api.JoinCache{{Address: "192.0.2.21:3324", Identity: "pathseal://federation/cache/cache1"}},
		}, m.intercept()
	})
	var group sync.WaitGroup
	group.Go(func() { _ = httpapi.Serve(t.Context(), listener, mux, slog.New(slog.DiscardHandler)) })
	t.Cleanup(group.Wait)
	return m
}

func (m *mockCA) listKeys() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.keys
}

func TestLostResponsesAreRepeatedWithOneKey(t *testing.T) {
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	requestCount := 0
	authority := startMockCA(t, identity.RoleCA, func() error {
		if requestCount++; requestCount == 2 {
			interrupt()
		}
		if requestCount <= 2 {
			panic(http.ErrAbortHandler)
		}
		return nil
	})
	options := Options{Directory: t.TempDir(), Settings: Settings{Listen: "192.0.2.1", Router: RouterSettings{
		Caches: []string{"2001:db8::20", "192.0.2.21"},
		Peers: []router.PeerConfig{
			testutil.Must(ParsePeer("as64501@[2001:db8::2]", router.RoleProvider)), testutil.Must(ParsePeer("64496@r2:1790", router.RolePeer)),
		},
	}}}
	_, err := Run(interrupted, authority.token, options)
	require.ErrorContains(t, err, "repeat the command on this host")
	result := testutil.Must(Run(t.Context(), authority.token, options))
	keys := authority.listKeys()
	require.Equal(t, []string{keys[0], keys[0], keys[0]}, keys)
	require.Len(t, testutil.Must(filepath.Glob(filepath.Join(result.CredentialsDirectory, "*"))), 3)

	settings := testutil.Must(router.LoadConfig(result.ConfigFile))
	require.Equal(t, []any{uint32(64496), netip.MustParseAddr("192.0.2.1"), "192.0.2.1:179", 20 * time.Minute, authority.token.Addresses},
		[]any{settings.ASN, settings.RouterID, settings.Listen, settings.Cycle.Duration(), settings.CAs})
	require.Equal(t, []view.CacheConfig{
		{Address: "[2001:db8::20]:3324"}, {Address: "192.0.2.21:3324", Identity: "pathseal://federation/cache/cache1"},
	}, settings.Caches)
	require.Equal(t, []string{"[2001:db8::2]:179", router.RoleProvider, "r2:1790", router.RoleInternal},
		[]string{settings.Peers[0].Address, settings.Peers[0].Role, settings.Peers[1].Address, settings.Peers[1].Role})
}

func TestAnotherNodeOfTheMemberGetsNoSecret(t *testing.T) {
	impostor := startMockCA(t, identity.RoleRouter, func() error { return nil })
	directory := filepath.Join(t.TempDir(), "new")
	_, err := Run(t.Context(), impostor.token, Options{Directory: directory})
	require.ErrorIs(t, err, identity.ErrPinMismatch)
	require.Empty(t, impostor.listKeys())
	require.NoDirExists(t, directory)
}
