package tlsrevocation

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

// Each of thousands of hosted CAs would otherwise parse and verify the whole update after every revocation by any member.
func TestOnlyTheHostingProcessReturnsTheRevocationsThatItsCAsShare(t *testing.T) {
	federation := identitytest.NewFederation(t)
	host, root := federation.IssueCredentials(0, identity.RoleHostedCA, "host"), federation.GetAuthority(identity.FederationASN)
	hosted := testutil.Must(host.NewDependent(testutil.Must(federation.GetAuthority(1).IssueLeaf(identity.RoleCA, "ca"))))
	federation.IssueCredentials(0, identity.RoleCache, "cache")
	require.NoError(t, root.RevokeLeaves(identity.RoleCache, "cache"))
	require.NoError(t, host.ApplyTrustUpdate(root.ExportTrustUpdate()))
	for credentials, isPushExpected := range map[*identity.Credentials]bool{host: true, hosted: false} {
		repository, process := &fakeRepository{}, &daemon.Daemon{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, ExchangeUpdate(t.Context(), process, api.Trust{}, repository.AddTrust))
		require.Equal(t, isPushExpected, repository.trust.TLSUpdate != nil)
	}
}
