package repo

import (
	"archive/zip"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestDataDirectoryOfTheFirstReleaseOpensWhole(t *testing.T) {
	archive, settings := testutil.Must(zip.OpenReader("testdata/replica-v0.1.0.zip")), &Config{}
	settings.DataDirectory = config.Path(t.TempDir())
	require.NoError(t, errors.Join(os.CopyFS(settings.DataDirectory.String(), archive), archive.Close()))
	status := testutil.Must(ReadStatus(settings))
	require.Equal(t, []int{17, 6, 7, 40}, []int{int(status.Serial), status.MemberCount, status.RouterCount, status.ObjectCount})
	require.Equal(t, initialFormatVersion, status.FormatVersion)
}

func TestNewFormatWaitsForEveryRunningReplica(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, request := members[0], createLeaseRequest(members[0].Key, 1)
	member.client = c.newPublicationClient(firstASN, 0, 1, 2, 3)
	c.killReplicas(4)
	c.waitForLeader(0, 1, 2, 3)
	outdated := testutil.Must(tls.Listen("tcp", c.getAddress(4), testutil.Must(identity.Load(c.replicas[4].settings.TLS)).NewServerConfig(true)))
	ctx, stopOutdated := context.WithCancel(t.Context())
	go func() {
		_ = httpapi.Serve(ctx, outdated, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			httpapi.WriteJSON(writer, http.StatusOK, map[string]string{"name": "replica4"})
		}), slog.New(slog.DiscardHandler))
	}()
	member.publishSuccessor(t)
	_, err := member.client.RequestLease(t.Context(), request)
	require.ErrorContains(t, err, "replica replica4 cannot read format version 2")
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.FormatVersion == initialFormatVersion })
	stopOutdated()
	require.True(t, member.requestLease(t, request).Granted)
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.FormatVersion == maxFormatVersion })
}

func TestReplicasOfTwoReleasesServeTheSameBytes(t *testing.T) {
	previousBinary := testutil.GetPreviousBinary(t)
	c := newCluster(t, testCycle)
	c.initRepository(allReplicas...)
	for _, replica := range c.replicas {
		replica.executable = previousBinary
	}
	c.startReplicas(allReplicas...)
	member := c.enrolMembers(firstASN)[0]
	for _, index := range allReplicas[:4] {
		c.killReplicas(index)
		c.replicas[index].executable = ""
		c.startReplicas(index)
		c.waitForLeader(allReplicas...)
		// The replica of the previous release must also be able to load a snapshot.
		c.wipeDisks(4)
		c.startReplicas(4)
		c.waitForLeader(allReplicas...)
		for _, proposer := range allReplicas {
			member.client = c.newPublicationClient(firstASN, proposer)
			member.publishSuccessor(t)
			require.Equal(t, testutil.Must(c.fetchFile(0, api.PathNotification)), testutil.Must(c.fetchFile(4, api.PathNotification)))
		}
	}
	// A replica that misses the change of format stops instead of ignoring what it cannot read.
	c.killReplicas(4)
	member.client = c.newPublicationClient(firstASN, 0)
	require.True(t, member.requestLease(t, createLeaseRequest(member.Key, 1)).Granted)
	c.startReplicas(4)
	require.Error(t, c.replicas[4].command.Wait())
	require.Contains(t, c.replicas[4].log.String(), "format version 2")
	c.replicas[4].command, c.replicas[4].executable = nil, ""
	c.startReplicas(4)
	c.waitForStatus(4, func(status api.RepoStatus) bool {
		return status.Leader != "" && status.FormatVersion == maxFormatVersion
	})
}
