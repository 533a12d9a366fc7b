package identity

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// checkPeer returns the reason for which node refuses peer, or nil.
func checkPeer(node, peer *Credentials) error {
	signature, chain, _ := peer.Sign(nil)
	_, err := node.Verify(nil, signature, chain)
	return err
}

func issueRouter(authority *Authority) *Credentials {
	return testutil.Must(authority.IssueCredentials(RoleRouter, "r1"))
}

func TestRevokedMemberRefusesItsOwnCredentialsAcrossRestarts(t *testing.T) {
	root, member := createAuthorities()
	router, path := issueRouter(member), filepath.Join(t.TempDir(), "updates.pem")
	require.NoError(t, router.PersistTrustUpdates(path))
	changed := router.WatchTrust()
	require.NoError(t, root.RevokeMember(64500), "the root has no record of the member's certificate")
	require.NoError(t, router.ApplyTrustUpdate(root.RootPEM()))
	<-changed
	restarted := issueRouter(member)
	require.NoError(t, restarted.PersistTrustUpdates(path))
	enrolledAgain := testutil.Must(root.CreateMember(64500))
	for _, node := range []*Credentials{router, restarted} {
		require.True(t, node.IsAuthorityRevoked())
		require.ErrorContains(t, checkPeer(node, issueRouter(member)), "revoked")
		require.NoError(t, checkPeer(node, issueRouter(enrolledAgain)))
	}
}

func TestUpdateFromRestoredRootUndoesNoRevocation(t *testing.T) {
	root, first := createAuthorities()
	second, restored, node := testutil.Must(root.CreateMember(64501)), *root, issueRouter(root)
	require.NoError(t, root.RevokeMember(64500))
	require.NoError(t, restored.RevokeMember(64501))
	require.NoError(t, node.ApplyTrustUpdate(root.RootPEM()))
	require.NoError(t, node.ApplyTrustUpdate(restored.RootPEM()))
	require.ErrorContains(t, checkPeer(node, issueRouter(first)), "revoked")
	require.ErrorContains(t, checkPeer(node, issueRouter(second)), "revoked")
}

func TestMemberCannotRevokeAnotherNetwork(t *testing.T) {
	root, member := createAuthorities()
	leaf := testutil.Must(testutil.Must(root.CreateMember(64501)).IssueLeaf(RoleRouter, "r1"))
	peer := testutil.Must(NewCredentials(leaf))
	require.NoError(t, member.RecordCertificate(leaf.CertificatePEM))
	require.NoError(t, member.revokeHolder(peer.Identity().String()))
	require.NoError(t, member.RevokeMember(64501))

	replica := testutil.Must(root.IssueLeaf(RoleRepo, "0"))
	replica.RootPEM = slices.Concat(replica.RootPEM, member.revocationPEM)
	node := testutil.Must(NewCredentials(replica))
	require.ErrorContains(t, node.ApplyTrustUpdate(member.RootPEM()), "no active TLS root")
	require.NoError(t, checkPeer(node, peer))
}

func TestRootReplacementWorksInAnyOrderUntilRetirement(t *testing.T) {
	root, member := createAuthorities()
	for range 2 {
		require.NoError(t, root.RecordCertificate(encodePEM(certificateBlock, member.certificate.Raw)))
		oldNode, oldRoot := issueRouter(member), *root
		require.NoError(t, root.ReplaceRoot())
		require.Error(t, root.ReplaceRoot())
		require.Equal(t, []string{"as64500"}, root.ListPreviousRootHolders())
		renewed := testutil.Must(root.SignMember(testutil.Must(member.CreateRequest()), 64500))
		require.NoError(t, root.RecordCertificate(renewed))
		require.NoError(t, member.InstallCertificate(renewed, root.RootPEM()))
		require.Empty(t, root.ListPreviousRootHolders())
		newNode := issueRouter(member)
		for _, peer := range []*Credentials{newNode, issueRouter(root)} {
			require.NoError(t, checkPeer(oldNode, peer))
			require.NoError(t, checkPeer(peer, oldNode))
		}
		require.NoError(t, oldNode.ApplyTrustUpdate(root.RootPEM()))
		require.True(t, oldNode.IsRootReplaced())
		require.False(t, newNode.IsRootReplaced())

		require.NoError(t, root.RetirePreviousRoot())
		require.NoError(t, oldRoot.ReplaceRoot())
		require.NoError(t, oldRoot.RevokeMember(64500))
		for _, node := range []*Credentials{oldNode, newNode, issueRouter(root)} {
			require.NoError(t, node.ApplyTrustUpdate(root.RootPEM()))
			require.Error(t, node.ApplyTrustUpdate(oldRoot.RootPEM()), "update from a second successor of the retired root")
			require.Error(t, checkPeer(node, issueRouter(&oldRoot)), "second successor of the retired root")
			require.Error(t, checkPeer(node, oldNode))
			require.NoError(t, checkPeer(node, newNode))
		}
	}
}

func FuzzMergeTrustUpdates(f *testing.F) {
	root, member := createAuthorities()
	node := issueRouter(member)
	testutil.Must(0, root.ReplaceRoot())
	testutil.Must(0, root.RevokeMember(64501))
	f.Add(root.RootPEM())
	f.Fuzz(func(t *testing.T, update []byte) {
		if merged, err := node.MergeTrustUpdates(nil, update); err == nil {
			require.Equal(t, merged, testutil.Must(node.MergeTrustUpdates(merged, update)))
		}
	})
}
