package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

// answers is what a State says, in comparable form.
type answers struct {
	Summary Summary
	Notices Notices
}

func listAnswers(s *State) answers {
	return answers{s.BuildSummary(SummaryQuery{}, startTime), s.GetNotices()}
}

// drawEntry returns an entry about few enough subjects that entries collide.
func drawEntry(random *rand.Rand, position uint64) Entry {
	kinds := []Kind{KindKeyPublished, KindKeyPublished, KindKeyWithdrawn}
	for kind := range rulesByKind {
		kinds = append(kinds, kind)
	}
	slices.Sort(kinds)
	drawSKI := func() model.SKI { return model.SKI{1 + byte(random.IntN(24))} }
	return Entry{
		Kind: kinds[random.IntN(len(kinds))], Member: memberASN + random.Uint32N(2), Router: fmt.Sprint("r", random.IntN(3)),
		ID: fmt.Sprint(random.IntN(16)), Basis: position - random.Uint64N(min(position, 20)+1), Imported: random.IntN(8) == 0,
		SKI: drawSKI(), EnrolmentSKI: drawSKI(), Cause: []Cause{CauseScheduled, CauseEmergency}[random.IntN(2)],
		Subject: fmt.Sprint("subject", random.IntN(3)), IssuedUntil: startTime.Add(time.Duration(random.IntN(600)) * time.Second),
		Proof: []byte{1},
	}
}

// requireNothingUndone checks what request, the only difference between two states, may not change.
func requireNothingUndone(t *testing.T, previous, next *State, request Entry) {
	summary := previous.BuildSummary(SummaryQuery{}, startTime)
	for _, key := range summary.Keys {
		later, _ := next.GetKey(key.Member, key.SKI)
		require.False(t, key.Cause.canReplace(later.Cause), "key %s", key.SKI)
	}
	for _, router := range summary.Routers {
		if router.Quarantine.IsSet() && !next.GetRouter(router.Member, router.Name).Quarantine.IsSet() {
			require.Equal(t, KindQuarantineLifted, request.Kind)
			require.GreaterOrEqual(t, request.Basis, router.Quarantine.Position)
		}
	}
	for _, member := range summary.Members {
		later := next.GetMember(member.ASN)
		require.Subset(t, later.EndedCAKeys, member.EndedCAKeys)
		require.Subset(t, later.RevokedEnrolments, member.RevokedEnrolments)
		for _, ski := range later.CAKeys {
			require.False(t, later.IsCAKeyEnded(ski, later.EnrolmentSKI))
		}
	}
	entries, _ := previous.ListEntries(Query{Kinds: []Kind{KindTLSRevoked, KindRootRetired}}, math.MaxInt)
	for _, entry := range entries {
		require.True(t, entry.Kind != KindTLSRevoked || next.IsTLSRevoked(entry.Subject, entry.IssuedUntil))
		require.True(t, entry.Kind != KindRootRetired || next.IsRootRetired(entry.SKI))
	}
	for _, retired := range next.retired {
		key, _ := next.GetKey(retired.router.member, retired.SKI)
		require.Equal(t, CauseScheduled, key.Cause)
	}
}

func TestRandomAndRepeatedRequestsUndoNothing(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		state := &State{}
		var requests []Entry
		earlierAnswers := map[*State]string{}
		for step := range 300 {
			request := drawEntry(random, state.GetPosition())
			if step > 0 && random.IntN(3) == 0 {
				request = requests[random.IntN(len(requests))]
			}
			requests = append(requests, request)
			request.Time = startTime.Add(time.Duration(step) * time.Second)
			next, _ := state.AppendEntries(anchorCA, request.Time, request)
			if request.Kind == KindKeyPublished || request.Kind == KindKeyWithdrawn {
				next = state.ApplyEntries(request)
			}
			requireNothingUndone(t, state, next, request)
			if step%50 == 0 {
				earlierAnswers[state] = fmt.Sprint(listAnswers(state))
				state.AppendEntries(anchorCA, request.Time, drawEntry(random, 0), drawEntry(random, 0)) // A discarded branch.
			}
			state = next
		}
		for earlier, expected := range earlierAnswers {
			require.Equal(t, expected, fmt.Sprint(listAnswers(earlier)), "a later append has modified an earlier state")
		}
		entries, _ := state.ListEntries(Query{}, math.MaxInt)
		require.Equal(t, listAnswers(state), listAnswers(new(State).ApplyEntries(entries...).ApplyEntries(entries...)))
		var decoded State
		require.NoError(t, decoded.GobDecode(testutil.Must(state.GobEncode())))
		require.Equal(t, listAnswers(state), listAnswers(&decoded))
	}
}
