package anchor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki"
)

func TestRemovalDeadlineCountsFromFirstAnnouncementAcrossTakeovers(t *testing.T) {
	f := newOriginsFixture(t)
	current := f.member.Certificate
	f.certifyMember(f.member.Key, firstPrefix)
	in := memberInputs{issueCertificate: func(subject *rpki.Certificate, template rpki.CATemplate) (*rpki.Certificate, error) {
		return f.anchor.IssueCACertificate(subject.GetCAKey(), template)
	}}
	var record anchorRecord
	isDelayedAfter := func(elapsed time.Duration) bool {
		gate := removalGate{timeout: 7 * day, inherited: &record}
		require.NoError(t, gate.startPass(in, map[uint32]*rpki.Certificate{originsASN: current}))
		isDelayed := gate.delayReplacement(originsASN, current, f.member.Certificate, f.now.Add(elapsed))
		record = record.replaceRemovals(gate.pending)
		return isDelayed
	}
	require.True(t, isDelayedAfter(30*day))
	require.True(t, isDelayedAfter(37*day))
	require.False(t, isDelayedAfter(37*day+time.Second))
}
