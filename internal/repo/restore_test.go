package repo

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestReturningReplicasRestoreWritesThatRecoveryLeftOut(t *testing.T) {
	c, members := startCluster(t, firstASN, firstASN+1)
	stopped, running := members[0], members[1]
	stolenKey := stopped.certifyRouter("umea")
	require.NoError(t, stopped.publishKeys(t, []routerKey{stolenKey}))
	c.requireMirrored(c.newMirror(3), stopped)
	c.killReplicas(3)
	c.wipeDisks(4)
	require.NoError(t, stopped.publishKeys(t, []routerKey{stopped.certifyRouter("umea")}, stolenKey))
	previous := running.publishSuccessor(t)

	c.killReplicas(allReplicas...)
	c.wipeDisks(0)
	require.NoError(t, Recover(&c.replicas[3].settings, []string{"replica1", "replica2"}))
	c.startReplicas(0, 3, 4)
	laterObjects := running.issueSuccessor(running.objects)
	running.objects = nil
	running.publishObjects(t, laterObjects)

	c.startReplicas(1, 2)
	for _, index := range []int{1, 2} {
		c.waitForStatus(index, func(status api.RepoStatus) bool { return status.Epoch > previous.Epoch })
		require.Eventually(t, func() bool {
			return len(testutil.Must(filepath.Glob(filepath.Join(c.getDirectory(index), "superseded-*")))) == 0
		}, testTimeout, 50*time.Millisecond)
	}
	c.requireMirrored(c.newMirror(0), stopped)
	c.requireMirrored(c.newMirror(0), running)
	require.True(t, slices.ContainsFunc(c.readSummary(0).Keys, func(key ledger.Key) bool {
		return key.SKI == stolenKey.getSKI() && key.IsRevoked() && !key.IsPublished()
	}))
}
