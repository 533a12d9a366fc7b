package anchor

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRevocationBeforeTheFirstReadOfTheMirrorKeepsTheMembersROAs(t *testing.T) {
	f := newOriginsFixture(t)
	f.now = time.Now()
	f.certifyMember(f.member.Key, firstPrefix, secondPrefix)
	f.publishROA(firstPrefix, secondPrefix)

	f.revokeMember()

	federation := identitytest.NewFederation(t)
	replica := federation.IssueCredentials(0, identity.RoleRepo, "0")
	mux := httpapi.NewMux(replica)
	httpapi.HandleQuery(mux, fmt.Sprint(api.PathMemberObjects, originsASN), httpapi.AllowPublic,
		func(*http.Request) (map[string][]byte, error) { return f.objects, nil })
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, replica.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	a := newOfflineDaemon(t)
	a.Repository = publication.NewClient(federation.IssueCredentials(0, identity.RoleCA, "anchor"),
		[]string{listener.Addr().String()}, 10*time.Minute)
	defer a.Repository.Close()
	a.Publisher = publisher.New(publisher.Options{Issuer: f.anchor})
	a.log, a.provisional = testutil.Must(a.openLog()), &f.state
	renewer := &originRetainer{anchor: a, selector: newOriginSelector(f.cycle)}

	retained, err := renewer.SelectROAs(t.Context(), publisher.RetentionInput{})
	require.NoError(t, err)
	require.Len(t, retained[originsASN], 2)
}
