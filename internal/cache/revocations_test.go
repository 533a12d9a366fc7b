package cache

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func addRecords(store *revocationStore, cause revocation.Cause, lifetime time.Duration, ids ...model.KeyID) {
	var records []*revocation.Record
	for _, id := range ids {
		records = append(records, &revocation.Record{KeyID: id, Cause: cause, RevokedAt: revocation.TruncateTime(time.Now()),
			ExpiresAt: revocation.TruncateTime(time.Now().Add(lifetime))})
	}
	store.AddBatch(revocation.Batch{Records: revocation.AppendRecords(nil, records)}, records)
}

// startFollower returns the channel whose elements, the positions of a replica, each end one read of the records.
func (f *cacheFixture) startFollower() chan<- model.Position {
	positions := make(chan model.Position, 1)
	readChanges := func(ctx context.Context, _ string, wait time.Duration) (position model.Position, err error) {
		select {
		case position = <-positions:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		return position, ctx.Err()
	}
	replicas := failover.NewGroup([]string{"replica"}, testCycle)
	go (&revocationFollower{fetcher: f.fetcher, replicas: replicas, readChanges: readChanges, isPushed: true}).run(f.t.Context())
	return positions
}

func TestRecordRemovesItsKeyAtOnceDuringAnOutageAndOnlyUnderItsASN(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.startCache(true)
		positions := f.startFollower()
		f.setSyncFault(0, errors.New("no quorum"))
		addRecords(f.records, revocation.CauseEmergency, testLifetime, model.KeyID{ASN: 1, SKI: f.keys[0]}, model.KeyID{ASN: 1, SKI: f.keys[1]})
		positions <- model.Position{}
		f.expectKeysAfter(0, f.keys[1])

		f.setSyncFault(0, nil)
		nextKey := f.members[0].addRouterKey()
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(time.Second, nextKey, f.keys[1])
		f.expectAlarms()
	})
}

func TestRecordWaitsBrieflyForTheKeysThatPrecededIt(t *testing.T) {
	for _, readDuration := range []time.Duration{time.Second, time.Minute} {
		runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
			f.startCache(false)
			positions := f.startFollower()
			f.setSyncFault(readDuration, nil)
			nextKey := f.members[0].addRouterKey()
			f.publishPoint(f.members[0].reissueManifest(testLifetime))
			addRecords(f.records, revocation.CauseEmergency, testLifetime, model.KeyID{ASN: 1, SKI: f.keys[0]})
			positions <- f.position
			f.expectKeysAfter(time.Second/2, f.keys[:]...)
			if timeout := model.Cycle(testCycle).RefreshTimeout(); readDuration > timeout {
				f.expectKeysAfter(timeout, f.keys[1])
			}
			f.expectKeysAfter(readDuration, nextKey, f.keys[1])
		})
	}
}

func TestKeyIsRetiredForThePreviousReleaseUntilAnEmergency(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		id := model.KeyID{ASN: 1, SKI: f.keys[0]}
		expected := []rtr.RetiredKey{{KeyID: id, RevokedAt: time.Now().UTC()}}
		addRecords(f.records, revocation.CauseScheduled, testLifetime, id)
		f.startCache(true)
		assert.Equal(t, expected, f.expectKeysAfter(time.Second, f.keys[1]).RetiredKeys)
		addRecords(f.records, revocation.CauseEmergency, testLifetime, id)
		f.startFollower() <- f.position
		assert.Empty(t, f.expectKeysAfter(model.Cycle(testCycle).RefreshTimeout(), f.keys[1]).RetiredKeys)
	})
}

func TestStoreKeepsItsCursorThroughARestartAndDropsExpiredBatches(t *testing.T) {
	path := filepath.Join(t.TempDir(), revocationFileName)
	store := testutil.Must(openRevocationStore(path))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		store.file.Run(ctx, func(err error) { assert.NoError(t, err) })
	}()
	live := model.KeyID{ASN: 1 << 20}
	addRecords(store, revocation.CauseScheduled, 2*time.Hour, live)
	for asn := range uint32(minCompactedRecordCount) {
		addRecords(store, revocation.CauseScheduled, time.Hour, model.KeyID{ASN: asn})
	}
	addRecords(store, revocation.CauseEmergency, 2*time.Hour, live)
	require.NoError(t, store.removeExpiredBatches(ctx, time.Now()))
	require.NoError(t, store.file.WaitUntilSaved(ctx))
	require.Len(t, store.GetLog().Set, minCompactedRecordCount+1)
	require.Equal(t, store.GetLog(), testutil.Must(openRevocationStore(path)).GetLog())

	require.NoError(t, store.removeExpiredBatches(ctx, time.Now().Add(90*time.Minute)))
	cancel()
	<-stopped
	restarted := testutil.Must(openRevocationStore(path))
	require.Equal(t, store.GetLog(), restarted.GetLog())
	require.Len(t, restarted.GetLog().Set, 1)
	require.Equal(t, revocation.CauseEmergency, restarted.GetLog().FindRecord(live).Cause)
	require.Len(t, testutil.Must(restarted.ListBatches(restarted.GetLog().Set)), 2)
}

func TestRoutersGetTheBatchOfARevocationOnlyWhileItsKeyIsPublished(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		distributor := &batchDistributor{publisher: f.publisher, store: f.records}
		addRecords(f.records, revocation.CauseEmergency, testLifetime, model.KeyID{ASN: 1, SKI: f.keys[0]})
		addRecords(f.records, revocation.CauseScheduled, testLifetime, model.KeyID{ASN: 2, SKI: f.keys[1]})
		addRecords(f.records, revocation.CauseEmergency, testLifetime, model.KeyID{ASN: 2})
		require.False(t, distributor.updateBatches())
		require.False(t, distributor.updateBatches(), "the batch is not saved yet")
		require.NoError(t, f.records.file.Flush())
		require.True(t, distributor.updateBatches())
		require.Len(t, distributor.batches, 1)
		require.Equal(t, f.keys[0], distributor.batches[0].Records[0].SKI)

		f.records.addRenewedBatch(revocation.Batch{
			Records: revocation.AppendRecords(nil, distributor.batches[0].Records), Signatures: make([]revocation.Signature, 1)})
		require.False(t, distributor.updateBatches(), "the renewed batch is not saved yet")
		require.NoError(t, f.records.file.Flush())
		require.True(t, distributor.updateBatches())
		require.Len(t, distributor.batches, 2)
		require.False(t, distributor.updateBatches())

		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(time.Second)
		require.True(t, distributor.updateBatches())
		require.Empty(t, distributor.batches)
	})
}
