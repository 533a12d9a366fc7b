package anchor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

func TestRemovalDeadlineCountsFromFirstAnnouncementAcrossTakeovers(t *testing.T) {
	f := newOriginsFixture(t)
	current := f.member.Certificate
	f.certifyMember(f.member.Key, firstPrefix)
	var record anchorRecord
	isDelayedAfter := func(elapsed time.Duration) bool {
		gate := removalGate{timeout: 7 * day, pending: record.listRemovals()}
		gate.startPass()
		isDelayed := gate.delayReplacement(originsASN, current, f.member.Certificate, f.now.Add(elapsed))
		record = newAnchorRecord(gate.pending)
		return isDelayed
	}
	require.True(t, isDelayedAfter(30*day))
	require.True(t, isDelayedAfter(37*day))
	require.False(t, isDelayedAfter(37*day+time.Second))
}
