package identity

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func renewAuthority(t *testing.T, root, member *Authority) {
	certificate := testutil.Must(root.SignMember(testutil.Must(member.CreateRequest()), member.asn))
	require.NoError(t, root.RecordCertificate(certificate))
	require.NoError(t, member.InstallCertificate(certificate, root.RootPEM()))
}

func TestRevokedMemberKeyStaysRevokedWhenOutdatedRootCertifiesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, member := createAuthorities()
		node := issueRouter(root)
		outdated, standby := copyAuthority(t, root), copyAuthority(t, root)
		renewAuthority(t, root, member)
		revoking := copyAuthority(t, root)
		request := testutil.Must(member.CreateRequest())
		isKnown, isRevoked := revoking.LookUpRequestKey(request)
		require.True(t, isKnown)
		require.False(t, isRevoked)

		require.NoError(t, revoking.RevokeMember(64500))
		require.NoError(t, node.ApplyTrustUpdate(revoking.ExportTrustUpdate()))
		time.Sleep(time.Minute)
		renewAuthority(t, outdated, member)
		require.ErrorContains(t, checkPeer(node, issueRouter(member)), "revoked")
		require.NoError(t, checkPeer(node, issueRouter(testutil.Must(outdated.CreateMember(64500)))))

		require.NoError(t, standby.ImportRevocations(revoking.ExportTrustUpdate()))
		_, isRevoked = standby.LookUpRequestKey(request)
		require.True(t, isRevoked)
	})
}

func TestMemberRevocationReachesNewNodeAfterRootReplacement(t *testing.T) {
	root, member := createAuthorities()
	renewAuthority(t, root, member)
	replica := issueRouter(root)
	leaked := testutil.Must(member.IssueCredentials(RoleOperator, "anna"))
	otherHost := copyAuthority(t, member)
	require.NoError(t, otherHost.RevokeLeaves(RoleOperator, "anna"))
	published := testutil.Must(replica.MergeTrustUpdates(nil, otherHost.ExportTrustUpdate()))

	require.NoError(t, root.ReplaceRoot())
	renewAuthority(t, root, member)
	published = testutil.Must(replica.MergeTrustUpdates(published, root.ExportTrustUpdate()))
	require.NoError(t, replica.ApplyTrustUpdate(published))
	require.False(t, member.IsPublishedIn(published))
	published = testutil.Must(replica.MergeTrustUpdates(published, member.ExportTrustUpdate()))
	require.True(t, member.IsPublishedIn(published))
	require.True(t, otherHost.IsPublishedIn(published))

	require.NoError(t, root.RetirePreviousRoot())
	node := issueRouter(root)
	require.NoError(t, node.ApplyTrustUpdate(published))
	_, err := node.current.verifyChain([]*x509.Certificate{leaked.current.chain[0], member.certificate})
	require.ErrorContains(t, err, "is revoked")
}

func TestRootRecordsAMemberThatItCreatesSoThatItCanBeRenewed(t *testing.T) {
	root := testutil.Must(NewRoot())
	isRecorded, _ := root.LookUpRequestKey(testutil.Must(testutil.Must(root.CreateMember(64500)).CreateRequest()))
	require.True(t, isRecorded)
}

func TestNewRootRepeatsTheRevocationsOfThePreviousOne(t *testing.T) {
	root := testutil.Must(NewRoot())
	testutil.Must(root.CreateMember(64500))
	keys := root.ListMemberKeys()[64500]
	require.NoError(t, root.RevokeMember(64500))
	require.NoError(t, root.ReplaceRoot())
	require.True(t, HasMemberRevocation(root.ExportTrustUpdate(), 64500))
	require.True(t, HasMemberRevocation(root.ExportTrustUpdate(), 64500, keys...))
}
