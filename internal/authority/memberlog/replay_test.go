package memberlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// stampEvents gives events the version of the Unix time seconds.
func stampEvents(seconds int64, events ...authority.Event) []authority.Event {
	return authority.Versions{}.AssignVersions(Fold{}, events, authority.NewVersion(time.Unix(seconds, 0)))
}

// replayEvents returns the state after committed and the replay of lost.
func replayEvents(committed, lost []authority.Event) State {
	state := State{}.ApplyEvents(committed)
	return state.ApplyEvents(authority.PlanReplay(Fold{}, state, authority.Versions{}.ApplyEvents(Fold{}, committed), lost))
}

func TestReplayRevokesOnlyTheTokensThatPrecedeADecommissioning(t *testing.T) {
	enrolRouter := func(seconds int64) []authority.Event {
		return stampEvents(seconds, Author{Now: func() time.Time { return time.Unix(seconds, 0) }}.EnrolRouter(Router{Name: "r1"})...)
	}
	removeRouter := func(seconds int64) []authority.Event { return stampEvents(seconds, Author{}.RemoveRouter("r1")) }
	issue := stampEvents(20, Author{}.IssueToken(JoinToken{Digest: "a", Role: identity.RoleRouter, Name: "r1", CreatedAt: time.Unix(20, 0)}))
	for name, test := range map[string]struct {
		committed, lost []authority.Event
		isRevoked       bool
	}{
		"lost token, later removal":               {removeRouter(30), issue, true},
		"lost token, later removal and enrolment": {slices.Concat(removeRouter(30), enrolRouter(40)), issue, true},
		"lost token, earlier removal":             {removeRouter(10), issue, false},
		"lost token, later change of settings":    {slices.Concat(enrolRouter(10), enrolRouter(30)), issue, false},
		"skipped later removal":                   {slices.Concat(issue, enrolRouter(40)), removeRouter(30), true},
		"skipped earlier removal":                 {slices.Concat(issue, enrolRouter(40)), removeRouter(10), false},
	} {
		require.Equal(t, test.isRevoked, replayEvents(test.committed, test.lost).JoinTokens[0].IsRevoked, name)
	}
}

func TestLostReloadDoesNotOverrideALaterReplacement(t *testing.T) {
	file := Version{Freeze: true}
	edited := Version{Routers: Routers{{Name: "r1"}}, ROAs: ROAs{testPayloads[1]}, ASPAs: ASPAs{{Record: aspa.NewRecord(64500, []uint32{1})}}}
	committed := slices.Concat(stampEvents(10, configuration.SetFreeze(true)), stampEvents(30, configuration.ConfirmItems(State{}, file)...))
	reload := configuration.PlanReload(State{Freeze: FreezeConfigured}, file, edited)
	require.Equal(t, State{Freeze: FreezeConfigured}, replayEvents(committed, stampEvents(20, reload...)))
	require.Empty(t, DescribeDifferences(replayEvents(committed, stampEvents(40, reload...)), edited), "a later reload")
	command := stampEvents(20, Author{Actor: "operator"}.RequestROAs(edited.ROAs, nil)...)
	require.Equal(t, edited.ROAs, replayEvents(committed, command).ROAs, "an earlier command")
}

// mergeEvents returns the state after committed and the merge of a checkpoint that has lost.
func mergeEvents(t *testing.T, committed, lost []authority.Event) State {
	checkpoint := &authority.Commit{Checkpoint: testutil.Must(Fold{}.EncodeState(State{}.ApplyEvents(lost)))}
	checkpoint.SetVersions(authority.Versions{}.ApplyEvents(Fold{}, lost))
	state, _, events, err := authority.MergeCheckpoint(
		Fold{}, State{}.ApplyEvents(committed), authority.Versions{}.ApplyEvents(Fold{}, committed), checkpoint)
	require.NoError(t, err)
	return state.ApplyEvents(events)
}

func TestLostCheckpointDoesNotOverrideALaterReplacement(t *testing.T) {
	for _, file := range []Version{{Freeze: true}, {}} {
		edited := Version{Routers: Routers{{Name: "r1"}}, ROAs: ROAs{testPayloads[1]}, Freeze: !file.Freeze}
		edited.ASPAs = ASPAs{{Record: aspa.NewRecord(64500, []uint32{1})}}
		common := stampEvents(10, configuration.SetFreeze(file.Freeze))
		committed := slices.Concat(common, stampEvents(30, configuration.ConfirmItems(State{}, file)...))
		mergeAt := func(seconds int64, lost []authority.Event) State {
			return mergeEvents(t, committed, slices.Concat(common, stampEvents(seconds, lost...)))
		}
		reload := configuration.PlanReload(State{}.ApplyEvents(common), file, edited)
		require.Empty(t, DescribeDifferences(mergeAt(20, reload), file))
		require.Empty(t, DescribeDifferences(mergeAt(40, reload), edited), "a later reload")
		operator := Author{Actor: "operator"}
		merged := mergeAt(20, append(operator.RequestROAs(edited.ROAs, nil), operator.SetFreeze(edited.Freeze)))
		require.Equal(t, edited.ROAs, merged.ROAs, "an earlier command")
		require.Equal(t, edited.Freeze, merged.IsFrozen(), "an earlier command")
	}
}
