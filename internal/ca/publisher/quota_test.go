package publisher

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
)

func TestRefusedCertificateDelaysNoRevocationOrManifest(t *testing.T) {
	var hasQuota atomic.Bool
	p := createWithProxy(t, func(replica *repo.Config, ca *identity.Credentials) string {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: replica.APIListen})
		client := httpapi.NewClient(ca, identity.AcceptRole(0, identity.RoleRepo))
		t.Cleanup(client.Close)
		proxy.Transport = client.HTTP.Transport
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if !hasQuota.Load() && bytes.Contains(body, []byte("/new.cer")) {
				http.Error(writer, "quota", http.StatusTooManyRequests)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(writer, request)
		}))
		server.Listener = tls.NewListener(server.Listener, testutil.Must(identity.Load(replica.TLS)).NewServerConfig(false))
		server.Start()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	})
	var refusedNames []string
	synchronize := func(certificates map[string][]byte) error {
		p.SetDesired(&Desired{
			Certificates:       certificates,
			Acknowledge:        func(context.Context, model.Position) { refusedNames = nil },
			AcknowledgePartial: func(_ context.Context, _ model.Position, names []string) { refusedNames = names },
		})
		_, err := p.synchronizePoint(t.Context(), func(context.Context, ReadBack) error { return nil })
		return err
	}
	_, kept := createDesired(p.GetIssuer(), time.Now())
	_, revoked := createDesired(p.GetIssuer(), time.Now())
	_, added := createDesired(p.GetIssuer(), time.Now())
	p.RequestReadBack()
	require.NoError(t, synchronize(map[string][]byte{"kept.cer": kept.Raw, "revoked.cer": revoked.Raw}))

	next := map[string][]byte{"kept.cer": kept.Raw, "new.cer": added.Raw}
	for range 4 {
		require.True(t, isQuotaError(synchronize(next)))
		require.Equal(t, []string{"new.cer"}, refusedNames)
		require.Len(t, p.validatePoint(t).RouterKeys, 1)
		require.EqualValues(t, 2, p.GetStatus().PublicationCount, "a repeated refusal must not replace the manifest")
	}

	testutil.Must(p.readBack(t.Context()))
	p.isReadBackNeeded.Store(false)
	p.point.Load().manifestExpiresAt = time.Now()
	require.True(t, isQuotaError(synchronize(next)))
	require.EqualValues(t, 3, p.GetStatus().PublicationCount, "a manifest that is due must be replaced")

	hasQuota.Store(true)
	require.NoError(t, synchronize(next))
	require.Empty(t, refusedNames)
	require.Len(t, p.validatePoint(t).RouterKeys, 2)
}
