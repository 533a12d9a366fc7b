package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReturningReplicaRestoresNoReplacedDecision(t *testing.T) {
	operator := Writer{Identity: "pathseal://as64500/operator/ann", Member: 64500}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	appendDecision := func(state *State, kind Kind, router string) *State {
		now = now.Add(time.Minute)
		next, refusals := state.AppendEntries(operator, now, Entry{Kind: kind, Member: 64500, Router: router, Basis: state.GetPosition()})
		require.Nil(t, refusals[0])
		return next
	}
	superseded := appendDecision(appendDecision(new(State), KindQuarantined, "umea"), KindQuarantined, "kiruna")
	current := appendDecision(appendDecision(new(State).BeginEpoch(2), KindQuarantined, "umea"), KindQuarantineLifted, "umea")
	admitted := current.AdmitRestoredEntries(now, superseded.ListLostEntries(current))
	require.Len(t, admitted, 1)
	require.Equal(t, operator.Identity, admitted[0].Writer)
	current = current.ApplyEntries(admitted...)
	require.True(t, current.GetRouter(64500, "kiruna").Quarantine.IsSet())
	require.False(t, current.GetRouter(64500, "umea").Quarantine.IsSet())
	require.Empty(t, current.AdmitRestoredEntries(now, superseded.ListLostEntries(current)))
}
