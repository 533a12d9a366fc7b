package anchor

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRevocationBeforeTheFirstReadOfTheMirrorKeepsTheMembersROAs(t *testing.T) {
	f := newOriginsFixture(t)
	f.now = time.Now()
	f.certifyMember(f.member.Key, firstPrefix, secondPrefix)
	f.publishROA(firstPrefix, secondPrefix)

	federation := identitytest.NewFederation(t)
	replica := federation.IssueCredentials(0, identity.RoleRepo, "0")
	mux := httpapi.NewMux(replica)
	httpapi.HandleQuery(mux, fmt.Sprint(api.PathMemberObjects, originsASN), httpapi.AllowPublic,
		func(*http.Request) (map[string][]byte, error) { return f.objects, nil })
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, replica.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	node := newOfflineDaemon(t).Node
	node.Ledger = follower.New(filepath.Join(t.TempDir(), "ledger"), 0)
	node.Repository = publication.NewClient(federation.IssueCredentials(0, identity.RoleCA, "anchor"),
		[]string{listener.Addr().String()}, 10*time.Minute)
	defer node.Repository.Close()
	keeper := &originKeeper{node: node, selector: newOriginSelector(f.cycle)}
	keeper.resumeOnce.Do(func() {})
	keeper.exchangeReturns = func(returns returnNumbers) returnNumbers { return returns }

	retained, err := keeper.SelectROAs(t.Context(), publisher.RetentionInput{Current: []*rpki.Certificate{f.member.Certificate}})
	require.NoError(t, err)
	require.Len(t, retained[originsASN], 2)
}
