package repo

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// stalledDiskSuffix names the stallPath of a slowStore, beside the configuration.
const stalledDiskSuffix = ".stalled-disk"

// requireNoLongPoll checks that a replica answers neither of the requests that a cache waits in.
func (c *cluster) requireNoLongPoll(index int) {
	c.t.Helper()
	_, err := c.fetchFile(index, rrdp.PathWait+"?epoch=0&serial=0&timeout=1s")
	require.Equal(c.t, http.StatusServiceUnavailable, httpapi.GetStatus(err), "%v", err)
	err = c.newHTTPClient(0, identity.RoleCache).Post(c.t.Context(), c.getAddress(index)+"/v1/reports/probes", struct{}{}, nil)
	require.Equal(c.t, http.StatusServiceUnavailable, httpapi.GetStatus(err), "%v", err)
}

func TestLeaderWithStalledDiskGivesUpItsRole(t *testing.T) {
	c, _ := startCluster(t)
	c.killReplicas(allReplicas...)
	for _, replica := range c.replicas {
		require.NoError(t, os.WriteFile(replica.configPath+slowDiskSuffix, nil, 0o600))
	}
	c.startReplicas(allReplicas...)
	leader := c.waitForLeader(allReplicas...)
	stallPath := c.replicas[leader].configPath + stalledDiskSuffix
	require.NoError(t, os.WriteFile(stallPath, nil, 0o600))
	restarted := listOtherReplicas(leader)[0] // Its barrier is the leader's next write.
	c.killReplicas(restarted)
	c.startReplicas(restarted)
	c.waitForAlarm(leader, alarmWriteFailed, "has not completed")
	c.requireNoLongPoll(leader)
	require.NoError(t, os.Remove(stallPath))
	c.waitForLeader(allReplicas...)
	c.waitForNoAlarm(leader, alarmWriteFailed)
}

func TestFollowerThatCannotSendAnswersNoLongPoll(t *testing.T) {
	c, _ := startCluster(t)
	follower := listOtherReplicas(c.waitForLeader(allReplicas...))[0]
	peers := c.replicas[follower].settings.Replicas
	outgoing := mapIndexes(listOtherReplicas(follower), func(index int) string { return peers[index].Address })
	require.NoError(t, c.proxies.SetBlocked("partition", outgoing, true))
	c.waitForStatus(follower, func(status api.RepoStatus) bool { return status.Leader == "" })
	c.requireNoLongPoll(follower)
	c.isolateReplicas()
	c.waitForLeader(allReplicas...)
}

func TestRepublicationPeriodPausesWithoutQuorum(t *testing.T) {
	const cycle = 10 * time.Second
	c, members := startCluster(t, firstASN)
	c.requireMirrored(c.newMirror(0), &testPublisher{testCA: members[0].testCA, objects: objectMap{}})
	c.killReplicas(allReplicas...)
	c.wipeDisks(1, 2)
	require.NoError(t, Recover(&c.replicas[0].settings, []string{"replica3", "replica4"}))
	for _, replica := range c.replicas {
		replica.settings.Cycle = config.Duration(cycle)
	}
	c.startReplicas(0, 1, 2)
	c.waitForLeader(0, 1, 2)
	c.isolateReplicas(2)
	time.Sleep(cycle)
	c.isolateReplicas()
	c.waitForLeader(0, 1, 2)
	_, err := c.fetchFile(0, api.PathNotification)
	require.ErrorContains(t, err, "RRDP resumes in")
}
