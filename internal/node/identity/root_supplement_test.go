package identity

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestRootAloneKeepsMemberRevocationsVerifiableAfterItsReplacement(t *testing.T) {
	root, member := createAuthorities()
	renewAuthority(t, root, member)
	replica := issueRouter(root)
	leaked := testutil.Must(member.IssueCredentials(RoleOperator, "anna"))
	require.NoError(t, member.RevokeLeaves(RoleOperator, "anna"))
	published := testutil.Must(replica.MergeTrustUpdates(nil, member.ExportTrustUpdate()))

	require.NoError(t, root.ReplaceRoot())
	renewAuthority(t, root, member)
	update := slices.Concat(root.RootPEM(), testutil.Must(copyAuthority(t, root).ExportSupplement(nil)))
	published = testutil.Must(replica.MergeTrustUpdates(published, update))

	require.NoError(t, root.RetirePreviousRoot())
	node := issueRouter(root)
	require.NoError(t, node.ApplyTrustUpdate(published))
	_, err := node.current.verifyChain([]*x509.Certificate{leaked.current.chain[0], member.certificate})
	require.ErrorContains(t, err, "is revoked")
}

func TestSupplementRevokesKeyThatTheRevokingRootDidNotKnow(t *testing.T) {
	root := testutil.Must(NewRoot())
	standby, outdated := copyAuthority(t, root), copyAuthority(t, root)
	member := testutil.Must(root.CreateMember(64500))
	require.NoError(t, standby.RevokeMember(64500))
	enrolledAgain := testutil.Must(standby.CreateMember(64500))
	node := issueRouter(root)
	supplement := testutil.Must(standby.ExportSupplement([]RevokedMemberKey{{64500, root.ListMemberKeys()[64500][0], time.Now()}}))
	require.NoError(t, node.ApplyTrustUpdate(slices.Concat(standby.RootPEM(), supplement)))

	renewAuthority(t, outdated, member)
	revocations := node.getMaterial().revocations
	require.True(t, revocations.hasMemberKey(member.certificate))
	require.False(t, revocations.hasMemberKey(enrolledAgain.certificate))
}
