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
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// loadRelease gives replica 0 the stored data directory of a release, and recovers the cluster from it.
func (c *cluster) loadRelease(release string, absentNames ...string) api.RepoStatus {
	archive := testutil.Must(zip.OpenReader("testdata/replica-" + release + ".zip"))
	require.NoError(c.t, errors.Join(os.CopyFS(c.getDirectory(0), archive), archive.Close()))
	status := testutil.Must(ReadStatus(&c.replicas[0].settings))
	require.NoError(c.t, Recover(&c.replicas[0].settings, absentNames))
	return status
}

func hasStartedLedger(status api.RepoStatus) bool {
	return status.Leader != "" && status.FormatVersion == maxFormatVersion
}

func TestDataOfEachReleaseOpensWholeAndStartsTheLedger(t *testing.T) {
	for release, expected := range map[string]struct {
		formatVersion                         byte
		serial                                uint64
		memberCount, routerCount, objectCount int
		publishedKeyCount, revokedMemberCount int
	}{
		"v0.1.0": {initialFormatVersion, 17, 6, 7, 40, 14, 0},
		"v0.2.0": {leaseFormatVersion, 16, 2, 2, 19, 4, 1},
	} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, testCycle)
			stored := c.loadRelease(release)
			require.Equal(t, expected.formatVersion, stored.FormatVersion)
			require.Equal(t, expected.serial, stored.Serial)
			c.startReplicas(allReplicas...)
			c.waitForStatus(4, hasStartedLedger)
			// The ledger of this replica is read back from its disk.
			c.killReplicas(4)
			c.startReplicas(4)
			for _, status := range []api.RepoStatus{stored, c.waitForStatus(4, hasStartedLedger)} {
				require.Equal(t, []int{expected.memberCount, expected.routerCount, expected.objectCount},
					[]int{status.MemberCount, status.RouterCount, status.ObjectCount})
			}

			summary := c.readSummary(4)
			require.False(t, summary.StartedAt.IsZero())
			require.Len(t, summary.Recoveries, 1, "the recovery may have lost a ledger")
			require.Len(t, summary.Members, expected.memberCount+expected.revokedMemberCount)
			revokedCount := 0
			for _, member := range summary.Members {
				require.NotEqual(t, member.IsCertified(), member.IsRevoked())
				revokedCount += len(member.Revocations)
			}
			require.Equal(t, expected.revokedMemberCount, revokedCount)
			require.Len(t, summary.Keys, expected.publishedKeyCount)
			for _, key := range summary.Keys {
				require.True(t, key.IsPublished() && key.Router != "" && key.ASN == key.Member, "%+v", key)
			}
		})
	}
}

func TestLedgerWaitsForEveryReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, testCycle)
	c.loadRelease("v0.2.0", "replica4")
	c.startReplicas(0, 1, 2, 3)
	c.waitForAlarm(0, alarmUpgradeIncomplete, "replica replica4 does not answer")

	serverConfig := testutil.Must(identity.Load(c.replicas[4].settings.TLS)).NewServerConfig(true)
	outdated := testutil.Must(tls.Listen("tcp", c.getAddress(4), serverConfig))
	ctx, stopOutdated := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() {
		stopped <- httpapi.Serve(ctx, outdated, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			httpapi.WriteJSON(writer, http.StatusOK, api.RepoStatus{Name: "replica4", MaxFormatVersion: leaseFormatVersion})
		}), slog.New(slog.DiscardHandler))
	}()
	c.waitForAlarm(0, alarmUpgradeIncomplete, "replica replica4: "+model.UpgradeAdvice)
	operator := c.newOperatorClient(0, 0, 1, 2, 3)
	_, err := operator.AppendEntries(t.Context(), ledger.Entry{Kind: ledger.KindFrozen, Member: firstASN})
	require.ErrorIs(t, err, publication.ErrNoLedger)
	_, err = operator.ReadLedgerSummary(t.Context(), ledger.SummaryQuery{})
	require.ErrorIs(t, err, publication.ErrNoLedger)
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.FormatVersion == leaseFormatVersion })

	stopOutdated()
	require.NoError(t, <-stopped)
	c.startReplicas(4)
	c.waitForStatus(4, hasStartedLedger)
	c.waitForNoAlarm(0, alarmUpgradeIncomplete)
}

func TestLedgerThatARecoveryLostStartsWithoutAbsentReplicas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, testCycle)
	stored := c.loadRelease("v0.2.0", "replica4")
	c.startReplicas(0, 1, 2, 3)
	c.waitForAlarm(0, alarmUpgradeIncomplete, "replica replica4 does not answer")
	operator := c.newOperatorClient(0, 0, 1, 2, 3)
	earlierCopy := publication.LedgerCopy{Epoch: stored.Epoch, Position: 1, State: &ledger.State{}}
	require.Eventually(t, func() bool {
		_, err := operator.UpdateLedgerCopy(t.Context(), earlierCopy, 0)
		return err == nil
	}, testTimeout, 50*time.Millisecond)
	c.startReplicas(4)
	c.waitForStatus(4, hasStartedLedger)
}

func TestReplicasOfTwoReleasesServeTheSameBytes(t *testing.T) {
	previousBinary := testutil.GetPreviousBinary(t)
	c := newCluster(t, testCycle)
	initial := &state{ReplicaNames: c.replicas[0].settings.ListReplicaNames()}
	require.NoError(t, initial.setTrustAnchor(c.anchor.Certificate.Raw))
	require.NoError(t, createRepository(initial, 1, mapIndexes(allReplicas, c.getDirectory)...))
	for _, replica := range c.replicas {
		replica.executable = previousBinary
	}
	c.startReplicas(allReplicas...)
	member := c.enrolMembers(firstASN)[0]
	lease := member.requestLease(t, createLeaseRequest(member.Key, 1)).Lease.LeaseID
	var certificates []routerKey
	publishThrough := func(proposer int) {
		member.client = c.newPublicationClient(firstASN, proposer)
		member.client.SetLease(lease)
		certificates = append(certificates, member.certifyRouter("r1"))
		require.NoError(t, member.publishKeys(t, certificates))
		require.Equal(t, testutil.Must(c.fetchFile(0, api.PathNotification)), testutil.Must(c.fetchFile(4, api.PathNotification)))
	}
	for _, index := range allReplicas[:4] {
		c.killReplicas(index)
		c.replicas[index].executable = ""
		c.startReplicas(index)
		c.waitForLeader(allReplicas...)
		// The replica of the previous release must also be able to load a snapshot, and the new format must wait while it is down.
		c.wipeDisks(4)
		c.waitForAlarm(index, alarmUpgradeIncomplete, "replica")
		c.startReplicas(4)
		c.waitForLeader(allReplicas...)
		for _, proposer := range allReplicas {
			publishThrough(proposer)
		}
	}
	c.killReplicas(4)
	c.replicas[4].executable = ""
	c.startReplicas(4)
	c.waitForStatus(4, hasStartedLedger)
	publishThrough(4)
	require.Len(t, c.readSummary(4).Keys, len(certificates))
}
