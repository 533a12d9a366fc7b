package identity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestRevocationWithAFutureTimeOrdersLaterCredentialsWithoutPostdatingThem(t *testing.T) {
	var root *Authority
	// Every bubble starts at the same time, so the second one is the corrected clock.
	synctest.Test(t, func(t *testing.T) {
		root = testutil.Must(NewRoot())
		time.Sleep(5 * time.Hour)
		require.NoError(t, root.RevokeLeaves(RoleOperator, "anna"))
		require.NoError(t, root.RevokeMember(64500))
	})
	synctest.Test(t, func(t *testing.T) {
		node, otherHost := issueRouter(root), copyAuthority(t, root)
		operator := testutil.Must(root.IssueCredentials(RoleOperator, "anna"))
		memberRouter := issueRouter(testutil.Must(root.CreateMember(64500)))
		require.NoError(t, checkPeer(node, operator))
		require.NoError(t, checkPeer(node, memberRouter))

		require.NoError(t, otherHost.RevokeLeaves(RoleOperator, "anna"))
		require.NoError(t, otherHost.RevokeMember(64500))
		require.NoError(t, node.ApplyTrustUpdate(otherHost.ExportTrustUpdate()))
		require.ErrorContains(t, checkPeer(node, operator), "revoked")
		require.ErrorContains(t, checkPeer(node, memberRouter), "revoked")
	})
}
