package publisher

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestTakeoverReportsAROAChangeOnlyForAStandbysReload(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	published, configured := createPayloads(1), createPayloads(2)
	require.NoError(t, (&roaSigner{Publisher: p}).publishTestROAs(t.Context(), published))
	isChangeReported := func() (isReported bool) {
		p.SetROAChangeObserver(func(context.Context) { isReported = true })
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // No goroutine would publish the update.
		_ = (&roaSigner{Publisher: p, isTakeover: true, hadManifest: true}).synchronizeROAs(ctx, &configured)
		return isReported
	}
	require.False(t, isChangeReported())
	p.SetROAs(published)
	p.SetROAs(configured)
	require.True(t, isChangeReported())
}

func TestStandbysChangeBelongsToTheFirstEpochThatFollowsIt(t *testing.T) {
	var changes ROAChanges
	changes.recordPayloads(createPayloads(1))
	require.False(t, changes.ObserveEpoch(1))
	changes.recordPayloads(createPayloads(2))
	require.False(t, changes.ObserveEpoch(0))
	require.True(t, changes.ObserveEpoch(2))
	changes.recordPayloads(createPayloads(2))
	require.False(t, changes.ObserveEpoch(3))
}
