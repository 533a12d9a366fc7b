package identity

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestOpenConnectionIsRefusedAfterPeerCertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, member := createAuthorities()
		node := issueRouter(member)
		state := tls.ConnectionState{PeerCertificates: issueRouter(member).current.chain}
		time.Sleep(leafLifetime)
		require.NoError(t, node.CheckRevocation(state))
		time.Sleep(time.Second)
		require.ErrorContains(t, node.CheckRevocation(state), "expired")
		require.ErrorContains(t, node.CheckLeafRevocation(state), "expired")
	})
}

func TestTrustUpdateDoesNotWaitForSaveInProgress(t *testing.T) {
	root, member := createAuthorities()
	node := issueRouter(member)
	require.NoError(t, node.PersistTrustUpdates(filepath.Join(t.TempDir(), "updates.pem")))
	require.NoError(t, root.RevokeMember(64500))
	node.saveMutex.Lock()
	defer node.saveMutex.Unlock()
	results := make(chan error, 2)
	go func() {
		results <- node.ApplyTrustUpdate(root.RootPEM())
		results <- node.RetainFileRevocations()
	}()
	for range cap(results) {
		require.NoError(t, testutil.ReceiveValue(t, time.Minute, results))
	}
	require.True(t, node.IsAuthorityRevoked())
	require.NoFileExists(t, node.updatePath)
}
