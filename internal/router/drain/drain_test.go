package drain

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

var sentKey, otherKey = model.KeyID{ASN: 1}, model.KeyID{ASN: 2}

// fakeRouter has one session, which was sent sentKey and whose peer reads once consumed is closed.
type fakeRouter struct {
	usages   map[model.KeyID]Usage
	pinCount int
	consumed chan struct{}
	// probeError is the result of ProbePeer.
	probeError     error
	hasLostSession bool
}

func (r *fakeRouter) PinKeys(ids []model.KeyID)               { r.pinCount += len(ids) }
func (r *fakeRouter) UnpinKeys(ids []model.KeyID)             { r.pinCount -= len(ids) }
func (r *fakeRouter) MayHaveLostSession() bool                { return r.hasLostSession }
func (r *fakeRouter) ListSessions() []Session                 { return []Session{r} }
func (r *fakeRouter) HasSentKey(id model.KeyID) bool          { return id == sentKey }
func (r *fakeRouter) WaitInputConsumed(context.Context) error { return nil }
func (r *fakeRouter) ProbePeer(context.Context) error         { return r.probeError }

func (r *fakeRouter) GetUsages(probes []api.Probe) (usages []Usage) {
	for _, probe := range probes {
		usages = append(usages, r.usages[probe.Key])
	}
	return usages
}

func (r *fakeRouter) WaitOutputConsumed(ctx context.Context) error {
	select {
	case <-r.consumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestJoinerIsQuiescentOnlyIfItCannotHaveForwardedTheKey(t *testing.T) {
	for name, test := range map[string]struct {
		key                   model.KeyID
		storeCount, sendRound uint64
		hasLostSession        bool
		expected              bool
	}{
		"never seen":     {key: otherKey, expected: true},
		"stored":         {key: otherKey, storeCount: 1},
		"sent":           {key: sentKey, sendRound: 1},
		"lost a session": {key: otherKey, hasLostSession: true},
	} {
		router := &fakeRouter{
			usages:         map[model.KeyID]Usage{test.key: {StoreCount: test.storeCount, SendRound: test.sendRound}},
			consumed:       make(chan struct{}),
			hasLostSession: test.hasLostSession,
		}
		close(router.consumed)
		tracker := NewTracker(router, model.Cycle(time.Minute), make(chan struct{}, 1))
		probes := []api.Probe{{Key: test.key, ProbeRound: 2, PreviousProbeRound: 1}}
		tracker.AnswerProbes(t.Context(), probes, time.Now())
		tracker.WaitForBarriers()
		expected := []api.ProbeAnswer{{Key: test.key, ProbeRound: 2, Quiescent: test.expected}}
		assert.Equal(t, expected, tracker.AnswerProbes(t.Context(), probes, time.Now()), name)
	}
}

func TestCountProbeShowsAStalledPeerThatWasSentTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &fakeRouter{consumed: make(chan struct{})}
		tracker := NewTracker(router, model.Cycle(time.Minute), make(chan struct{}, 1))
		answerProbes := func(probes ...api.Probe) []api.ProbeAnswer {
			countRoutes := func(model.KeyID) int { return 7 }
			tracker.AnswerCountProbes(t.Context(), probes, countRoutes)
			tracker.WaitForBarriers()
			return tracker.AnswerCountProbes(t.Context(), probes, countRoutes)
		}
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 1, RouteCount: 7},
			{Key: otherKey, ProbeRound: 2, RouteCount: 7, Quiescent: true}},
			answerProbes(api.Probe{Key: sentKey, ProbeRound: 1}, api.Probe{Key: otherKey, ProbeRound: 2}))
		close(router.consumed)
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 3, RouteCount: 7, Quiescent: true}},
			answerProbes(api.Probe{Key: sentKey, ProbeRound: 3}))
		router.probeError = context.DeadlineExceeded
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 4, RouteCount: 7}}, answerProbes(api.Probe{Key: sentKey, ProbeRound: 4}),
			"the peer has stalled with no output outstanding")
	})
}

func TestAnswersFollowBarriersAndLateArrivals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &fakeRouter{usages: map[model.KeyID]Usage{otherKey: {RouteCount: 3, StoreCount: 3}}, consumed: make(chan struct{})}
		tracker := NewTracker(router, model.Cycle(time.Minute), make(chan struct{}, 1))
		answerProbes := func(probes ...api.Probe) []api.ProbeAnswer {
			tracker.AnswerProbes(t.Context(), probes, time.Now())
			synctest.Wait()
			return tracker.AnswerProbes(t.Context(), probes, time.Now())
		}
		probes := []api.Probe{{Key: sentKey, ProbeRound: 1}, {Key: otherKey, ProbeRound: 1}}
		assert.Equal(t, []api.ProbeAnswer{{Key: otherKey, ProbeRound: 1, RouteCount: 3}}, answerProbes(probes...))
		router.usages[otherKey] = Usage{RouteCount: 0, StoreCount: 3}
		assert.Equal(t, []api.ProbeAnswer{{Key: otherKey, ProbeRound: 1}}, answerProbes(probes...), "the stalled peer was never sent this key")
		close(router.consumed)
		assert.Len(t, answerProbes(probes...), 2)

		router.usages[otherKey] = Usage{RouteCount: 0, StoreCount: 4}
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 2, Quiescent: true}, {Key: otherKey, ProbeRound: 2}},
			answerProbes(api.Probe{Key: sentKey, ProbeRound: 2, PreviousProbeRound: 1},
				api.Probe{Key: otherKey, ProbeRound: 2, PreviousProbeRound: 1}))

		time.Sleep(2 * time.Minute)
		answerProbes()
		assert.Zero(t, router.pinCount)
		assert.True(t, tracker.IsIdle())
	})
}

func TestUnconsumedResignsHoldOnlyTheSenderAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &fakeRouter{usages: map[model.KeyID]Usage{sentKey: {StoreCount: 3, SendRound: 1}}, consumed: make(chan struct{})}
		tracker := NewTracker(router, model.Cycle(time.Minute), make(chan struct{}, 1))
		answerProbeRound := func(round uint64) []api.ProbeAnswer {
			probes := []api.Probe{{Key: sentKey, ProbeRound: round, PreviousProbeRound: round - 1}}
			tracker.AnswerProbes(t.Context(), probes, time.Now())
			synctest.Wait()
			return tracker.AnswerProbes(t.Context(), probes, time.Now())
		}
		assert.Empty(t, answerProbeRound(1))
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 2, RouteCount: 1, Quiescent: true}}, answerProbeRound(2))
		close(router.consumed)
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 3, Quiescent: true}}, answerProbeRound(3))

		router.consumed = make(chan struct{})
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 4, Quiescent: true}}, answerProbeRound(4),
			"the peer stalls after the re-signs")
		router.usages[sentKey] = Usage{StoreCount: 4, SendRound: 1}
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 5}}, answerProbeRound(5), "the router stored the key and did not send it")
		router.usages[sentKey] = Usage{StoreCount: 4, SendRound: 2}
		assert.Equal(t, []api.ProbeAnswer{{Key: sentKey, ProbeRound: 6, RouteCount: 1}}, answerProbeRound(6), "the peer was sent the key again")
	})
}
