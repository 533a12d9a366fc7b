package drain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const fakePeerID = 7

func (r *fakeRouter) GetPeerID() uint64    { return fakePeerID }
func (r *fakeRouter) IsUnresponsive() bool { return r.isUnresponsive }

func (r *fakeRouter) CheckKeyOutput(probe api.Probe) (sendRound uint64, isPending bool) {
	usage := r.usages[probe.Key]
	return usage.SendRound, usage.HasUnconsumedOutput || usage.HasQueuedResigns
}

func (r *fakeRouter) ListSuppliers(probe api.Probe) (Suppliers, bool) {
	return Suppliers{IsRetaining: r.usages[probe.Key].RouteCount > 0}, true
}

func TestRemainderFollowsTheResignsToEveryResponsivePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &fakeRouter{usages: map[model.KeyID]Usage{sentKey: {RouteCount: 5, StoreCount: 5, SendRound: 1}}, consumed: make(chan struct{})}
		tracker := NewTracker(router, model.Cycle(time.Minute), make(chan struct{}, 1))
		probes := []api.Probe{{Key: sentKey, ProbeRound: 1, AllowsRetiredRoutes: true}}
		runPass := func() (remainders []api.Remainder) {
			_, remainders = tracker.AddRemainders(t.Context(), probes, tracker.AnswerProbes(t.Context(), probes, time.Now()), time.Now())
			time.Sleep(remainderDelay)
			return remainders
		}
		// settleRound returns the remainders after the delay and the barrier.
		settleRound := func() []api.Remainder {
			runPass()
			runPass()
			return runPass()
		}
		expected := []api.Remainder{{ASN: sentKey.ASN, ProbeRound: 1, IsRetaining: true, BlockedPeerIDs: []uint64{fakePeerID}}}
		assert.Empty(t, settleRound(), "the peer is only slow")
		router.isUnresponsive = true
		assert.Equal(t, expected, runPass())
		router.isUnresponsive = false
		assert.Empty(t, runPass(), "the peer has resumed")
		close(router.consumed)
		expected[0].BlockedPeerIDs = nil
		assert.Equal(t, expected, settleRound())

		for _, step := range []struct {
			usage       Usage
			isQuiescent bool
		}{
			{Usage{RouteCount: 5, StoreCount: 5, SendRound: 1}, true},
			{Usage{RouteCount: 4, StoreCount: 5, SendRound: 1}, false},
			{Usage{RouteCount: 4, StoreCount: 6, SendRound: 1}, false},
			{Usage{RouteCount: 4, StoreCount: 6, SendRound: 2}, false},
			{Usage{RouteCount: 4, StoreCount: 6, SendRound: 2}, true},
		} {
			router.usages[sentKey] = step.usage
			probes[0].PreviousProbeRound, probes[0].ProbeRound = probes[0].ProbeRound, probes[0].ProbeRound+1
			expected[0].ProbeRound, expected[0].Quiescent = probes[0].ProbeRound, step.isQuiescent
			assert.Equal(t, expected, settleRound(), "%+v", step.usage)
		}
		router.usages[sentKey] = Usage{RouteCount: 3, StoreCount: 6, SendRound: 2, HasQueuedResigns: true}
		assert.Empty(t, settleRound())
	})
}
