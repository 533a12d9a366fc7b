package repo

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestEmptyReplicaGetsACompactedSnapshotEvenIfItsFileIsDamaged(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	member.requestLease(t, createLeaseRequest(member.Key, 1))
	listSnapshots := func(index int) []string {
		return testutil.Must(filepath.Glob(filepath.Join(c.getDirectory(index), "snapshot-*")))
	}
	initial := filepath.Base(listSnapshots(0)[0])
	record := bytes.Repeat([]byte{1}, publication.MaxRecordBytes)
	for range compactionBytes/len(record) + 1 {
		testutil.WaitForSuccess(t, testTimeout, func() error { return member.client.WriteRecord(t.Context(), record) })
	}
	wiped := listOtherReplicas(c.waitForLeader(allReplicas...))[0]
	for _, index := range listOtherReplicas(wiped) {
		var paths []string
		testutil.WaitUntil(t, testTimeout, "the log is compacted", func() bool {
			paths = listSnapshots(index)
			return len(paths) == 1 && filepath.Base(paths[0]) != initial
		})
		require.NoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	}
	c.killReplicas(wiped)
	c.wipeDisks(wiped)
	c.startReplicas(wiped)
	position := member.publishSuccessor(t)
	c.waitForStatus(wiped, func(status api.RepoStatus) bool { return status.Leader != "" && status.Serial >= position.Serial })
	c.requireMirrored(c.newMirror(wiped), member)
}
