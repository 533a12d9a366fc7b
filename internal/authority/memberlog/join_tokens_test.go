package memberlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestReplayedEventsNeitherFreeNorRebindAToken(t *testing.T) {
	author, now := Author{Member: 64500}, time.Unix(1800000000, 0).UTC()
	issue := author.IssueToken(JoinToken{Digest: "a", CreatedAt: now, ExpiresAt: now.Add(time.Hour), CreatorChain: [][]byte{{1}}})
	issued := State{}.ApplyEvents([]authority.Event{issue})
	state := issued.ApplyEvents([]authority.Event{
		author.UseToken("a", TokenUse{Address: "first"}), issue, author.UseToken("a", TokenUse{Address: "second"}),
		author.UseToken("unknown", TokenUse{}),
	})
	require.Equal(t, JoinTokens{{Digest: "a", CreatedAt: now, ExpiresAt: now.Add(time.Hour), Use: &TokenUse{Address: "first"}}},
		state.JoinTokens)
	require.Nil(t, issued.JoinTokens[0].Use, "a state is immutable")
	require.Equal(t, state, testutil.Must(Fold{}.DecodeState(testutil.Must(Fold{}.EncodeState(state)))))

	state = state.ApplyEvents([]authority.Event{author.IssueToken(JoinToken{Digest: "b", CreatedAt: now.Add(time.Hour)})})
	require.Len(t, state.JoinTokens, 1, "an issue drops the expired tokens")
}

func TestDecommissioningRevokesOnlyTheRoutersEarlierTokens(t *testing.T) {
	author := Author{Member: 64500}
	issueToken := func(digest string, role identity.Role, name string) authority.Event {
		return author.IssueToken(JoinToken{Digest: digest, Role: role, Name: name, ExpiresAt: time.Unix(1, 0)})
	}
	state := State{}.ApplyEvents([]authority.Event{
		issueToken("earlier", identity.RoleRouter, "r1"), issueToken("other", identity.RoleRouter, "r2"),
		issueToken("cache", identity.RoleCache, "r1"), author.RemoveRouter("r1"), issueToken("later", identity.RoleRouter, "r1"),
	})
	require.Len(t, state.JoinTokens, 4)
	for _, token := range state.JoinTokens {
		require.Equal(t, token.Digest == "earlier", token.IsRevoked, token.Digest)
	}
}

func TestFileNeedNotListARequestedRouter(t *testing.T) {
	author, state := Author{Member: 64500}, State{Routers: Routers{{Name: "joined", IsRequested: true}}}
	for _, file := range []Version{{}, {Routers: Routers{{Name: "joined"}}}} {
		require.Empty(t, DescribeDifferences(state, file))
		require.Empty(t, author.PlanReplacement(state, file))
	}
	file := Version{Routers: Routers{{Name: "joined", Address: "192.0.2.1:8443"}}}
	require.Equal(t, []string{"change router joined from (dials_ca) to (192.0.2.1:8443)"}, DescribeDifferences(state, file))
	require.Equal(t, file.Routers, state.ApplyEvents(author.PlanReplacement(state, file)).Routers)
}
