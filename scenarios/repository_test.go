package scenarios

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestCommandsRefuseAnotherMembersServer(t *testing.T) {
	t.Parallel()
	lab := initLab(t, true)
	credentials := newPublishingMember(t, lab, 64501).loadCACredentials()
	var requestCount atomic.Int32
	unauthenticatedServer := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		httpapi.WriteJSON(writer, http.StatusOK, daemon.Health{Identity: identity.Identity{ASN: 64502, Role: identity.RoleCA, Name: "ca"}})
	})
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", credentials.NewServerConfig(true)))
	go func() { _ = httpapi.Serve(t.Context(), listener, unauthenticatedServer, slog.New(slog.DiscardHandler)) }()
	result := labtest.RunCommand(t, "schedule", "freeze", "--server", listener.Addr().String(), "--credentials",
		lab.GetOperatorDirectory(64502))
	require.Zero(t, requestCount.Load())
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "unexpected server identity pathseal://as64501/")
}

func TestAnonymousSnapshotDownloadsAreLimited(t *testing.T) {
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	// The snapshot must exceed the socket buffers, so that an unread download stays in progress.
	m.addPrefix("11.0.0.0/8")
	m.writeROAFile(400_000, func(index int) string { return formatHostPrefix(11, index) })
	m.restartCA()
	require.NoError(t, m.reloadConfig()) // Only a reload deletes the earlier payloads.
	m.waitForROACount(initialCount + 400_000)
	var status api.RepoStatus
	replica := m.FindNode("replica:0")
	require.NoError(t, m.Get(t.Context(), replica, api.PathRepoStatus, &status))
	snapshotPath := fmt.Sprintf("/rrdp/%s/%d/snapshot.xml", status.SessionID, m.getCacheStatus().Serial)

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testutil.Must(os.ReadFile(m.getPath("operator/ca.pem"))))
	anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}}}
	countsByStatus := map[int]int{}
	for range 24 {
		response, err := anonymous.Get("https://" + replica.APIAddress + snapshotPath)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		countsByStatus[response.StatusCode]++
	}
	require.Equal(t, map[int]int{http.StatusOK: 16, http.StatusTooManyRequests: 8}, countsByStatus)
	require.NoError(t, m.Get(t.Context(), replica, snapshotPath, nil), "a client with a certificate is not limited")
}

func TestCorruptReplicaDatabaseIsNamedWithoutAStackTrace(t *testing.T) {
	t.Parallel()
	lab := initLab(t, true)
	replica := lab.FindNode("replica:0")
	path := filepath.Join(lab.ResolvePath(replica.DataDirectory), "replica.db")
	original := testutil.Must(os.ReadFile(path))
	failureCount := 0
	for offset := 0; offset < len(original); offset += os.Getpagesize() {
		corrupt := slices.Clone(original)
		copy(corrupt[offset:], bytes.Repeat([]byte{0xa5}, os.Getpagesize()))
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		// Like "repo run", this opens the database, but it also ends if the page is a free one.
		if result := labtest.RunCommand(t, "repo", "status", "--config", lab.ResolvePath(replica.ConfigFile)); result.ExitCode != 0 {
			failureCount++
			require.NotContains(t, result.Stderr, "goroutine")
			require.Contains(t, result.Stderr, path)
		}
	}
	require.Positive(t, failureCount)
}
