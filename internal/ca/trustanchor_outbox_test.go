package ca_test

import (
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// connectCommands makes commands read the log first, as `federation certify` does.
func (f *fixture) connectCommands(commands anchorCommands) {
	credentials := f.federation.IssueCredentials(0, identity.RoleOperator, "command")
	repository := publication.NewClient(credentials, f.anchorSettings.Repository, testCycle)
	f.t.Cleanup(repository.Close)
	f.waitUntil("the command has read the log", func() bool { return commands.Connect(f.t.Context(), repository) == nil })
}

func TestCommandSeesItsRequestAfterTheTrustAnchorHasCommittedIt(t *testing.T) {
	const asn = testASN + 1
	f := startFixture(t, 0, nil)
	f.connectCommands(f.anchor)
	request := testutil.Must(ca.CreateMemberRequest(filepath.Join(t.TempDir(), ca.KeyFileName), asn))
	testutil.Must(f.anchor.CertifyMember(request, asn, []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}))
	f.waitUntil("the trust anchor has emptied the outbox", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(f.anchorSettings.MembersDirectory.String(), "*.request")))) == 0
	})
	f.waitUntil("the command has submitted the outbox", func() bool { return f.anchor.SubmitRequests(t.Context()) == nil })
	require.True(t, f.anchor.projectState().Members[asn].IsCertified())
}
