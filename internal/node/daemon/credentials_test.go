package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestTrustUpdateIsAppliedWithoutDiskAndStoredLater(t *testing.T) {
	federation, directory := identitytest.NewFederation(t), t.TempDir()
	node := testutil.Must(New(identity.RoleRouter, Common{DataDirectory: config.Path(directory), Cycle: config.Duration(5 * time.Second),
		TLS: federation.IssueFiles(64500, identity.RoleRouter, "r1")}))
	t.Cleanup(node.Close)
	result := make(chan error)
	go func() { result <- node.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	path := filepath.Join(directory, trustUpdateFileName)
	require.NoError(t, os.Mkdir(path, 0o700)) // Every write now fails.

	root := federation.GetAuthority(identity.FederationASN)
	require.NoError(t, root.RevokeMember(64500))
	require.NoError(t, node.Credentials.ApplyTrustUpdate(root.RootPEM()))
	require.True(t, node.Credentials.IsAuthorityRevoked())

	require.NoError(t, os.Remove(path))
	testutil.WaitUntil(t, time.Minute, "the revocation is stored", func() bool {
		stored, _ := os.ReadFile(path)
		return root.IsPublishedIn(stored)
	})
}

func TestStartRemovesTemporaryFilesOfInterruptedWrites(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data[1]")
	require.NoError(t, os.Mkdir(directory, 0o700))
	statePath, temporaryPath := filepath.Join(directory, "routers.json"), filepath.Join(directory, ".routers.json.tmp123")
	require.NoError(t, os.WriteFile(statePath, nil, 0o600))
	require.NoError(t, os.WriteFile(temporaryPath, nil, 0o600))
	testutil.Must(New(identity.RoleRouter, Common{DataDirectory: config.Path(directory)})).Close()
	require.FileExists(t, statePath)
	require.NoFileExists(t, temporaryPath)
}
