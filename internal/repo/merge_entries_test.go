package repo

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestStandbyPushesOnlyItsOwnEntriesFromBeforeTheRecovery(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	c.recoverFromBackup(c.takeBackup())
	members[0].requestLease(t, createLeaseRequest(members[0].Key, 1))
	standby := c.newPublicationClient(firstASN, allReplicas...)
	newEntry := func(kind ledger.Kind, asn uint32, router string, age time.Duration) ledger.Entry {
		return ledger.Entry{Kind: kind, Member: asn, Router: router, Time: time.Now().Add(-age), OccurredAt: time.Now().Add(-age)}
	}
	ski := model.SKI{1}
	lost := []ledger.Entry{
		newEntry(ledger.KindQuarantined, firstASN, "lifted", time.Hour), newEntry(ledger.KindQuarantineLifted, firstASN, "lifted", time.Minute),
		newEntry(ledger.KindQuarantined, firstASN, "kept", time.Hour), newEntry(ledger.KindQuarantineLifted, firstASN, "kept", -2*time.Hour),
		newEntry(ledger.KindQuarantined, secondASN, "foreign", time.Hour), newEntry(ledger.KindMemberRevoked, firstASN, "", time.Hour),
		// The trust anchor's key that has signed this one is unknown.
		{Kind: ledger.KindKeyRevokedByFederation, Member: firstASN, SKI: ski, Proof: []byte{1}},
	}
	testutil.WaitForSuccess(t, testTimeout, func() error { return standby.PushEntries(t.Context(), lost) })
	summary := c.readSummary(0)
	isQuarantined := map[string]bool{}
	for _, router := range summary.Routers {
		isQuarantined[router.Name] = router.Quarantine.IsSet()
	}
	require.Equal(t, map[string]bool{"lifted": false, "kept": true}, isQuarantined)
	require.True(t, summary.Members[0].IsCertified())
	require.Len(t, summary.Keys, 1)
	require.True(t, summary.Keys[0].SKI == ski && summary.Keys[0].Cause == ledger.CauseEmergency)
}

func TestOnlyACAWithoutLogsTakesTheLeaseBackAfterARecovery(t *testing.T) {
	t.Parallel()
	previous := api.LeaseID{Epoch: 1, Counter: 1}
	takenOver := leaseState{ID: previous, Token: 1, Version: 1}.computeSuccessor(api.LeaseRequest{Token: 2, ReplacedVersion: 1}, 2)
	for _, readsLogs := range []bool{false, true} {
		next := takenOver.computeSuccessor(api.LeaseRequest{Token: 3, Previous: previous, ReadsLogs: readsLogs}, 2)
		require.Equal(t, readsLogs, next.Token == takenOver.Token)
	}
}

func TestCAReturnsItsEntriesAfterARollbackEvenIfThePositionHasCaughtUp(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(allReplicas...)
	images := mapIndexes(allReplicas, c.backUpDisk)
	for index, image := range images { // A disk image keeps the inode of a stamp file that is deleted later.
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(c.getDirectory(index), "stamp-*"))) {
			imagePath := filepath.Join(image, filepath.Base(path))
			require.NoError(t, errors.Join(os.Remove(imagePath), os.Link(path, imagePath)))
		}
	}
	c.startReplicas(allReplicas...)
	quarantineRouters := func(names ...string) {
		for _, name := range names {
			requireAppended(t, members[0].client, ledger.Entry{Kind: ledger.KindQuarantined, Member: firstASN, Router: name})
		}
	}
	quarantineRouters("lost")
	holder := follower.New(filepath.Join(t.TempDir(), "ledger"), firstASN)
	holder.SetRepository(members[0].client)
	testutil.WaitForSuccess(t, testTimeout, func() error { return holder.Synchronize(t.Context()) })

	c.killReplicas(allReplicas...)
	require.Error(t, holder.Synchronize(t.Context()))
	for index, image := range images { // The files keep their inodes.
		for _, file := range testutil.Must(os.ReadDir(image)) {
			source, path := filepath.Join(image, file.Name()), filepath.Join(c.getDirectory(index), file.Name())
			if _, err := os.Stat(path); err != nil {
				require.NoError(t, os.Link(source, path))
			}
			require.NoError(t, os.WriteFile(path, testutil.Must(os.ReadFile(source)), 0o600))
		}
	}
	c.startReplicas(allReplicas...)
	quarantineRouters("later", "latest")
	testutil.WaitForSuccess(t, testTimeout, func() error { return holder.Synchronize(t.Context()) })
	require.Len(t, c.readSummary(0).Routers, 3)
	require.Len(t, holder.GetView().ListRouters(firstASN), 3)
}
