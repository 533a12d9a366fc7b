package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestLastHolderOfTheLostEpochTakesTheLeaseOnce(t *testing.T) {
	stored := leaseState{ID: api.LeaseID{Epoch: 1, Counter: 2}, Token: 1, Version: 2}
	isGranted := func(request api.LeaseRequest) bool {
		stored = stored.computeSuccessor(request, 2)
		return stored.Token == request.Token
	}
	require.True(t, isGranted(api.LeaseRequest{Token: 2, ReplacedVersion: stored.Version}))
	require.False(t, isGranted(api.LeaseRequest{Token: 3, Previous: api.LeaseID{Epoch: 1, Counter: 1}}),
		"a superseded process took the lease")
	lastHolder := api.LeaseRequest{Token: 4, Previous: api.LeaseID{Epoch: 1, Counter: 3}}
	require.True(t, isGranted(lastHolder))
	require.False(t, isGranted(api.LeaseRequest{Token: 1, Previous: api.LeaseID{Epoch: 1, Counter: 2}}))
	require.True(t, isGranted(api.LeaseRequest{Token: 5, ReplacedVersion: stored.Version}))
	require.False(t, isGranted(lastHolder))
}

// The trust anchor needs the members' ROAs to repeat a lost revocation together with their copies.
func TestTrustAnchorReadsARecoveredRepositoryBeforeValidatorsDo(t *testing.T) {
	c, members := startCluster(t, firstASN)
	members[0].requestLease(t, createLeaseRequest(members[0].Key, 1))
	members[0].publishSuccessor(t)
	c.requireMirrored(c.newMirror(0), members[0])
	c.killReplicas(allReplicas...)
	c.wipeDisks(1, 2, 3, 4)
	require.NoError(t, Recover(&c.replicas[0].settings, nil))
	for _, replica := range c.replicas {
		replica.settings.Cycle = config.Duration(time.Hour)
	}
	c.startReplicas(allReplicas...)
	mirror := rrdp.NewClient(c.federation.IssueCredentials(0, identity.RoleCA, "ta"), []string{c.getAddress(0)}, testCycle)
	defer mirror.Close()
	c.requireMirrored(mirror, members[0])
	_, err := c.newMirror(0).Sync(t.Context())
	require.ErrorContains(t, err, "RRDP resumes in")
}

func TestRecoveredRepositoryAcceptsWritesBeforeItServesRRDP(t *testing.T) {
	c, members := startCluster(t, firstASN)
	members[0].requestLease(t, createLeaseRequest(members[0].Key, 1))
	members[0].publishSuccessor(t)
	mirror := c.newMirror(0)
	c.requireMirrored(mirror, members[0])
	c.killReplicas(allReplicas...)
	c.wipeDisks(1, 2, 3, 4)
	require.NoError(t, Recover(&c.replicas[0].settings, nil))
	start := time.Now()
	c.startReplicas(allReplicas...)
	members[0].publishSuccessor(t)
	c.requireMirrored(mirror, members[0])
	require.GreaterOrEqual(t, time.Since(start), testCycle)
}
