package repo

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	// slowDiskSuffix names a file, beside the configuration, that selects slowStore for a test replica.
	slowDiskSuffix = ".slow-disk"
	slowWriteDelay = 2*minElectionTimeout + 2*tickInterval
)

// slowStore delays each write for longer than any election timer of testCycle, and blocks it while stallPath exists.
type slowStore struct {
	logStore
	stallPath string
}

func (s slowStore) SaveWrite(write *consensus.Write) error {
	time.Sleep(slowWriteDelay)
	for _, err := os.Stat(s.stallPath); err == nil; _, err = os.Stat(s.stallPath) {
		time.Sleep(tickInterval)
	}
	return s.logStore.SaveWrite(write)
}

func runReplicaOnSlowDisk(configPath string) {
	settings := testutil.Must(LoadConfig(configPath))
	r := testutil.Must(openReplica(testutil.Must(daemon.New(identity.RoleRepo, settings.Common)), settings))
	r.storage = slowStore{r.storage, configPath + stalledDiskSuffix}
	panic(r.serveRequests(context.Background(), configPath, settings))
}

func TestReplicasServeWhenWritesOutlastElectionTimeout(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(allReplicas...)
	for _, replica := range c.replicas {
		require.NoError(t, os.WriteFile(replica.configPath+slowDiskSuffix, nil, 0o600))
	}
	c.startReplicas(allReplicas...)
	leader := c.waitForLeader(allReplicas...)
	members[0].publishSuccessor(t)
	c.killReplicas(leader)
	c.requireMirrored(c.newMirror(listOtherReplicas(leader)...), members[0])
}
