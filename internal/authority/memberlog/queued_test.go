package memberlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

func TestQueuedReloadKeepsWhatItsHostDidNotKnowOrEdit(t *testing.T) {
	newASPAs := func(providers ...uint32) ASPAs { return ASPAs{{Record: aspa.NewRecord(64500, providers)}} }
	applied := Version{Routers: Routers{{Name: "r1", Address: "old"}}, ASPAs: newASPAs(1, 2), Freeze: true}
	known := State{Routers: applied.Routers, ASPAs: applied.ASPAs, Freeze: FreezeConfigured}
	state := State{Routers: Routers{{Name: "r1", Address: "old", ASN: 64501}}, ASPAs: newASPAs(1, 2, 3), Freeze: FreezeRequested}
	file := Version{Routers: Routers{{Name: "r1", Address: "new"}}, ASPAs: newASPAs(2, 4)}
	for _, event := range configuration.PlanReload(known, applied, file) {
		state = state.ApplyEvents(RebaseQueued(state, event))
	}
	require.Equal(t, State{Routers: Routers{{Name: "r1", Address: "new", ASN: 64501}}, ASPAs: newASPAs(2, 3, 4), Freeze: FreezeRequested},
		state)
}

func TestConfirmationChangesNothingAndSupersedesLostRemovals(t *testing.T) {
	file := Version{Routers: Routers{{Name: "r1"}}, ROAs: ROAs{testPayloads[1]}, ASPAs: ASPAs{{Record: aspa.NewRecord(64500, []uint32{1})}}}
	state := State{Routers: Routers{{Name: "r1", IsRequested: true}}, ROAs: file.ROAs, RequestedROAs: file.ROAs, ASPAs: file.ASPAs}
	events := authority.Versions{}.AssignVersions(Fold{}, configuration.ConfirmItems(state, file), 20)
	require.Equal(t, state, state.ApplyEvents(events))
	versions := authority.Versions{}.ApplyEvents(Fold{}, events)
	require.EqualValues(t, 20, versions.GetVersion(authority.AllQueuedSubject))
	removals := authority.Versions{}.AssignVersions(Fold{}, configuration.PlanReload(state, file, Version{}), 10)
	require.Len(t, removals, 3)
	require.Empty(t, versions.SelectLater(Fold{}, removals...))
}

func TestMergeOfTwoSeedsKeepsTheItemsOfBoth(t *testing.T) {
	own := State{Routers: Routers{{Name: "r1", Address: "own"}}, ROAs: ROAs{testPayloads[1]}}
	other := State{Routers: Routers{{Name: "r1", Address: "other"}, {Name: "r2"}}, ROAs: ROAs{testPayloads[2]}, Freeze: FreezeRequested}
	merged, _ := Fold{}.MergeState(own, other, func(string) int { return 0 })
	require.Equal(t, State{Routers: Routers{own.Routers[0], other.Routers[1]}, ROAs: testPayloads[1:3], Freeze: FreezeRequested}, merged)
}
