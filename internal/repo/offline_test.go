package repo

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/store"
)

// createStoppedReplica returns a function that runs Recover on a new data directory. Each letter of names is one replica.
func createStoppedReplica(t *testing.T, names string) (recoverWith func(names string) error) {
	directory := t.TempDir()
	require.NoError(t, Init(InitOptions{ReplicaNames: strings.Split(names, ""), TrustAnchor: newTestAnchor().Certificate.Raw}, directory))
	return newRecoveryFunction(directory)
}

func newRecoveryFunction(directory string) func(names string) error {
	return func(names string) error {
		var settings Config
		settings.DataDirectory = config.Path(directory)
		for _, name := range names {
			settings.Replicas = append(settings.Replicas, ReplicaConfig{Name: string(name)})
		}
		return Recover(&settings, nil)
	}
}

func TestRecoverRefusesToRemoveAMajorityOfTheReplicas(t *testing.T) {
	t.Parallel()
	recoverWith := createStoppedReplica(t, "abcdefg")
	require.ErrorContains(t, recoverWith("abc"), "removes 4 of 7 replicas")
	require.ErrorContains(t, recoverWith("abcxy"), "removes 4 of 7 replicas")
	require.ErrorContains(t, recoverWith("abc"), "list 7 replicas under any names")
	require.NoError(t, recoverWith("abcde"))
	require.ErrorContains(t, recoverWith("a"), "removes 6 of 7 replicas")
	require.ErrorContains(t, recoverWith("abc"), "removes 4 of 7 replicas", "the five replicas have not served")
	require.NoError(t, recoverWith("tuvwxyz"), "a backup can be recovered under new names")
}

func TestRecoverAcceptsASecondShrinkAfterTheFirstHasServed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, Init(InitOptions{ReplicaNames: strings.Split("abcdefg", ""), TrustAnchor: newTestAnchor().Certificate.Raw}, directory))
	recoverWith := newRecoveryFunction(directory)
	require.NoError(t, recoverWith("abcde"))
	require.NoError(t, useDirectory(directory, func(storage *store.Store, disk consensus.DiskState) error {
		disk.Entries = []raftpb.Entry{{Term: 2, Index: 2}} // The empty entry of the epoch's first leader.
		return storage.SaveWrite(&consensus.Write{DiskState: disk})
	}))
	require.ErrorContains(t, recoverWith("a"), "removes 4 of 5 replicas")
	require.NoError(t, recoverWith("abc"))
}

func TestRecoverRevertsAnEnlargementThatHasNotServed(t *testing.T) {
	t.Parallel()
	recoverWith := createStoppedReplica(t, "abc")
	require.NoError(t, recoverWith("abcdefg"))
	require.NoError(t, recoverWith("abcdefg"))
	require.NoError(t, recoverWith("abc"))
}

func TestRecoverCountsTheReplicasOfAnEpochThatHasServed(t *testing.T) {
	c, _ := startCluster(t, firstASN)
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.MemberCount == 1 })
	c.killReplicas(allReplicas...)
	require.NoError(t, useDirectory(c.getDirectory(0), func(_ *store.Store, disk consensus.DiskState) error {
		content := testutil.Must(replayLog(disk))
		content.PreviousReplicaNames = []string{"a", "b", "c"}
		require.Equal(t, content.ReplicaNames, content.listLastServingReplicas(disk))
		return nil
	}))
}

func TestOfflineCommandsOfRootLeaveFilesToTheDirectoryOwner(t *testing.T) {
	const serviceID = 65534
	directory := t.TempDir()
	if err := os.Chown(directory, serviceID, serviceID); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	require.NoError(t, Init(InitOptions{ReplicaNames: []string{"a"}, TrustAnchor: newTestAnchor().Certificate.Raw}, directory))
	require.NoError(t, newRecoveryFunction(directory)("a"))
	entries := testutil.Must(os.ReadDir(directory))
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		require.EqualValues(t, serviceID, testutil.Must(entry.Info()).Sys().(*syscall.Stat_t).Uid, entry.Name())
	}
}

func TestStatusAndRecoveryCreateNoDataDirectory(t *testing.T) {
	var settings Config
	settings.DataDirectory = config.Path(t.TempDir())
	expected := testutil.Must(ReadStatus(&settings))
	settings.DataDirectory += "/missing"
	require.Equal(t, expected, testutil.Must(ReadStatus(&settings)))
	require.ErrorContains(t, Recover(&settings, nil), "holds no repository")
	require.NoDirExists(t, settings.DataDirectory.String())
}
