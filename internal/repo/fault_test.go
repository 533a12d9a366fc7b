package repo

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestAcknowledgedWriteSurvivesLossOfAnyTwoReplicas(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(allReplicas...)
	backups := mapIndexes(allReplicas, c.backUpDisk)
	c.startReplicas(allReplicas...)
	for _, wiped := range allReplicas {
		for _, restored := range allReplicas[wiped+1:] {
			c.waitForLeader(allReplicas...)
			members[0].publishSuccessor(t)
			c.wipeDisks(wiped, restored)
			c.requireMirrored(c.newMirror(allReplicas...), members[0])
			c.restoreDisk(restored, backups[restored])
			c.startReplicas(wiped, restored)
			c.requireMirrored(c.newMirror(wiped), members[0])
			c.requireMirrored(c.newMirror(restored), members[0])
		}
	}
}

func TestRestoredReplicaFormsNoQuorumWithLaggingReplicas(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(2)
	backup := c.backUpDisk(2)
	c.startReplicas(2)
	c.waitForLeader(allReplicas...)
	c.isolateReplicas(3, 4)
	members[0].publishSuccessor(t)
	c.restoreDisk(2, backup)
	c.isolateReplicas(0, 1)
	c.startReplicas(2)
	c.requireUnavailable(2, "replica0, replica1 to answer")
	c.requireUnavailable(3, "quorum")
	c.isolateReplicas()
	c.requireMirrored(c.newMirror(2), members[0])
}

func TestColdStartWaitsForEveryReplicaAndToleratesTwoLostDisks(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(3, 4)
	expected := members[0].publishSuccessor(t)
	c.killReplicas(0)
	c.wipeDisks(1, 2)
	c.startReplicas(1, 2, 3, 4)
	c.requireUnavailable(3, "for replica0 to answer")
	c.startReplicas(0)
	if actual := c.requireMirrored(c.newMirror(1), members[0]).Attestation.Position; actual != expected {
		t.Errorf("position is %+v, expected %+v", actual, expected)
	}
}

func TestRecoverStartsNewEpochAfterLossOfMajority(t *testing.T) {
	c, members := startCluster(t, firstASN)
	members[0].publishSuccessor(t)
	mirror := c.newMirror(0)
	before := c.requireMirrored(mirror, members[0])
	if Recover(&c.replicas[0].settings, nil) == nil {
		t.Fatal("Recover has changed the data directory of a running replica")
	}
	c.killReplicas(allReplicas...)
	c.wipeDisks(1, 2, 3)
	require.NoError(t, Recover(&c.replicas[0].settings, []string{"replica3", "replica4"}))
	c.startReplicas(0, 1, 2)
	after := c.requireMirrored(mirror, members[0])
	if after.Attestation.Position.Epoch <= before.Attestation.Position.Epoch || len(after.Changes) != 0 {
		t.Errorf("update has position %+v and %d changes, expected a later epoch and none", after.Attestation.Position, len(after.Changes))
	}
	members[0].publishSuccessor(t)
	c.startReplicas(3, 4)
	c.requireMirrored(c.newMirror(3), members[0])
	c.requireMirrored(c.newMirror(4), members[0])
}

func TestReplaceRetiresLeaderAndAdmitsSuccessor(t *testing.T) {
	c, members := startCluster(t, firstASN)
	index := c.waitForLeader(allReplicas...)
	others := listOtherReplicas(index)
	replaced := c.replicas[index]
	replacement := api.ReplicaReplacement{OldName: replaced.settings.Name, NewName: "successor"}
	testutil.WaitForSuccess(t, testTimeout, func() error {
		return c.operator.Post(t.Context(), c.getAddress(others[0])+api.PathRepoReplace, replacement, nil)
	})
	c.requireUnavailable(index, "replaced")
	members[0].publishSuccessor(t)

	c.wipeDisks(index)
	replaced.settings.TLS = c.federation.IssueFiles(0, identity.RoleRepo, replacement.NewName)
	for _, replica := range c.replicas {
		replica.settings.Replicas[index].Name = replacement.NewName
		require.NoError(t, config.Write(replica.configPath, replica.settings))
	}
	c.signalReplicas(syscall.SIGHUP, others...)
	waitForSuccessors := func(expected ...string) {
		mirror := c.newMirror(others[3])
		testutil.WaitUntil(t, testTimeout, "the repository names only running successors", func() bool {
			update, err := mirror.Sync(t.Context())
			return err == nil && slices.Equal(update.SuccessorReplicas, expected)
		})
	}
	waitForSuccessors()
	c.startReplicas(index)
	c.waitForLeader(allReplicas...)
	waitForSuccessors(replacement.NewName)
	c.killReplicas(others[:2]...)
	members[0].publishSuccessor(t)
	c.requireMirrored(c.newMirror(index), members[0])
}

func TestReplacementThatLeavesNoQuorumIsRefused(t *testing.T) {
	c, members := startCluster(t, firstASN)
	leader := c.waitForLeader(allReplicas...)
	followers := listOtherReplicas(leader)
	replaceReplica := func(index int) error {
		name := c.replicas[index].settings.Name
		replacement := api.ReplicaReplacement{OldName: name, NewName: "next-" + name}
		return c.operator.Post(t.Context(), c.getAddress(leader)+api.PathRepoReplace, replacement, nil)
	}
	for _, index := range followers[:2] {
		testutil.WaitForSuccess(t, testTimeout, func() error { return replaceReplica(index) })
	}
	require.Equal(t, http.StatusConflict, httpapi.GetStatus(replaceReplica(followers[2])))
	testutil.WaitForSuccess(t, testTimeout, func() error { return replaceReplica(followers[0]) })
	mistyped := api.ReplicaReplacement{OldName: c.replicas[followers[0]].settings.Name, NewName: c.replicas[leader].settings.Name}
	testutil.WaitUntil(t, testTimeout, "another successor of a retired replica is refused", func() bool {
		err := c.operator.Post(t.Context(), c.getAddress(leader)+api.PathRepoReplace, mistyped, nil)
		require.Error(t, err)
		return httpapi.GetStatus(err) == http.StatusBadRequest
	})
	members[0].publishSuccessor(t)
}

func TestRetiredFollowerIsNotReady(t *testing.T) {
	c, _ := startCluster(t)
	followers := listOtherReplicas(c.waitForLeader(allReplicas...))
	c.waitForNoAlarm(followers[0], alarmNoQuorum) // That of a slow start lasts until the next check.
	replacement := api.ReplicaReplacement{OldName: c.replicas[followers[0]].settings.Name, NewName: "successor"}
	testutil.WaitForSuccess(t, testTimeout, func() error {
		return c.operator.Post(t.Context(), c.getAddress(followers[1])+api.PathRepoReplace, replacement, nil)
	})
	if c.waitForAlarm(followers[0], alarmNoQuorum).Ready {
		t.Error("a retired replica is ready")
	}
}

func TestBlankReplicasServeNothingUntilInit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, testCycle)
	c.startReplicas(allReplicas...)
	c.requireUnavailable(1, "repo init")
	c.killReplicas(0)
	c.initRepository(0)
	if Init(InitOptions{ReplicaNames: []string{"replica0"}, TrustAnchor: c.anchor.Certificate.Raw}, c.getDirectory(0)) == nil {
		t.Fatal("Init has overwritten a repository")
	}
	c.startReplicas(0)
	member := c.enrolMembers(firstASN)[0]
	member.publishSuccessor(t)

	c.waitForLeader(allReplicas...)
	c.wipeDisks(0)
	c.isolateReplicas(0)
	c.startReplicas(0)
	c.requireUnavailable(0, "waiting for a leader")
	c.isolateReplicas()
	c.requireMirrored(c.newMirror(0), member)
}

// limitFileSize makes every write of the replicas fail at file offsets from byteCount on.
func (c *cluster) limitFileSize(byteCount uint64, indexes ...int) {
	for _, index := range indexes {
		limit := unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY}
		require.NoError(c.t, unix.Prlimit(c.replicas[index].command.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
	}
}

func TestFullDiskAcknowledgesNothingAndLosesNothing(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	leader := c.waitForLeader(allReplicas...)
	c.limitFileSize(0, leader)
	member.publishSuccessor(t)
	c.waitForAlarm(leader, alarmWriteFailed)

	others := listOtherReplicas(leader)
	c.limitFileSize(0, others[:2]...)
	next := member.issueSuccessor(member.objects)
	if _, err := member.client.Publish(t.Context(), publication.DiffObjects(member.objects, next)); err == nil {
		t.Fatal("a write was acknowledged although three of five disks are full")
	}
	if c.waitForAlarm(others[3], alarmNoQuorum).Ready {
		t.Error("a replica without a quorum is ready")
	}
	c.limitFileSize(unix.RLIM_INFINITY, others...)
	member.publishObjects(t, next)

	c.killReplicas(allReplicas...)
	c.startReplicas(allReplicas...)
	c.requireMirrored(c.newMirror(leader), member)
}
