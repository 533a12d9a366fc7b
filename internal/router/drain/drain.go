// Package drain owns a router's answers to the probes of drain gates.
//
// A router answers zero only when no usable route depends on the key, it has processed the input
// that it had received, and every peer that was sent the key has consumed the re-signs. That covers the
// peers whose answers no gate awaits, and the routes that a peer stores but does not use yet. The answer
// is local to the router's sessions, so it holds for any topology, route reflectors included.
package drain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxRememberedProbeRounds bounds the probe rounds kept per key. Only the previous probe round is ever asked about,
// but caches may list different probe rounds for a while.
const maxRememberedProbeRounds = 8

// Parameters of ComputePause.
const (
	pausePerProbe        = 200 * time.Microsecond
	pausePerSquaredProbe = time.Microsecond
	maxPause             = 3 * time.Second
	checksPerPause       = 10
	minCheckInterval     = 10 * time.Millisecond
)

// maxEmergencyProbeCount bounds the probes that are answered without a pause, because any member can declare emergencies.
const maxEmergencyProbeCount = 16

// Usage is what depends on a key at one moment.
type Usage struct {
	// RouteCount counts usable routes and, for the router's own key, advertisements still to be replaced.
	RouteCount int
	// StoreCount rises whenever a usable route with the key is stored.
	StoreCount uint64
	// SendRound rises with the first route under the key that is sent after the earlier ones were consumed.
	SendRound uint64
	// HasUnconsumedOutput means that a peer has yet to consume a route under the key.
	HasUnconsumedOutput bool
	// HasQueuedResigns means that a peer may still have routes with the key whose replacements are not dequeued.
	HasQueuedResigns bool
	// HasPendingRoutes means that a route with the key awaits another key, and may become usable.
	HasPendingRoutes bool
}

// activity changes whenever the router stores or sends a route under a key.
type activity struct{ storeCount, sendRound uint64 }

// Router is the part of a router that a Tracker observes.
type Router interface {
	// PinKeys keeps the keys' StoreCount monotonic until UnpinKeys.
	PinKeys([]model.KeyID)
	UnpinKeys([]model.KeyID)
	// GetUsages returns the usage of each probe's key, which is valid until the next call. In a first probe round, a RouteCount suffices.
	GetUsages([]api.Probe) []Usage
	// ListSessions returns the sessions that carry BGPsec in either direction.
	ListSessions() []Session
	// MayHaveLostSession reports whether the router has restarted, or such a session has ended, so recently that a peer may have its routes.
	MayHaveLostSession() bool
}

// probeRoundState is the progress of one probe round towards an answer of zero.
type probeRoundState struct {
	round uint64
	// zeroRound is the round since which nothing has depended on the key, at storeCount, or 0.
	zeroRound, storeCount uint64
	// isInputConsumed means that input barriers started in zeroRound or later have passed.
	isInputConsumed bool
	// firstActivity is that at the first answer which was zero or quiescent, if isFlushed.
	isFlushed     bool
	firstActivity activity
}

type keyState struct {
	lastProbedAt time.Time
	rounds       []probeRoundState
	// dequeuedRound is the round since which no re-sign of the routes up to sendRound has been queued, or 0.
	dequeuedRound, sendRound uint64
	// areResignsConsumed means that output barriers started in dequeuedRound or later have passed.
	// It outlasts the probe round, so a peer that fails afterwards delays no answer.
	areResignsConsumed bool
}

func (k *keyState) findProbeRound(round uint64) *probeRoundState {
	for index := len(k.rounds) - 1; index >= 0; index-- {
		if k.rounds[index].round == round {
			return &k.rounds[index]
		}
	}
	return nil
}

// Tracker answers probes. One goroutine owns it.
type Tracker struct {
	router   Router
	cycle    model.Cycle
	keys     map[model.KeyID]*keyState
	barriers barriers
	// nextExpiryAt is no later than the time at which trackKeys forgets a key.
	nextExpiryAt time.Time
	// outputChecks has an element for each current probe with CountOnly.
	outputChecks map[api.Probe]*outputCheck
}

// NewTracker returns a tracker that signals progressed when AnswerProbes may have a new result.
func NewTracker(router Router, cycle model.Cycle, progressed chan<- struct{}) *Tracker {
	return &Tracker{router: router, cycle: cycle, keys: map[model.KeyID]*keyState{}, barriers: barriers{progressed: progressed}}
}

// IsIdle reports whether the tracker remembers no key.
func (t *Tracker) IsIdle() bool { return len(t.keys) == 0 }

// WaitForBarriers returns when all barriers have ended, as they do with the context of AnswerProbes.
func (t *Tracker) WaitForBarriers() { t.barriers.group.Wait() }

// AnswerProbes returns the answers that are ready, and starts the barriers that the others need.
// It does not block, so a stalled session delays only the keys that it was sent.
func (t *Tracker) AnswerProbes(ctx context.Context, probes []api.Probe, now time.Time) (answers []api.ProbeAnswer) {
	keys := t.trackKeys(probes, now)
	// Every usage is read before any barrier of this round starts.
	usages := t.router.GetUsages(probes)
	t.barriers.beginRound(t.router.ListSessions())
	answers = slices.Grow(answers, len(probes))
	for index, probe := range probes {
		if answer, isReady := t.answerProbe(ctx, probe, keys[index], usages[index]); isReady {
			answers = append(answers, answer)
		}
	}
	return answers
}

func (t *Tracker) answerProbe(ctx context.Context, probe api.Probe, key *keyState, usage Usage) (answer api.ProbeAnswer, isReady bool) {
	state := key.findProbeRound(probe.ProbeRound)
	if state == nil {
		key.rounds = append(key.rounds[max(len(key.rounds)-maxRememberedProbeRounds, 0):], probeRoundState{round: probe.ProbeRound})
		state = &key.rounds[len(key.rounds)-1]
	}
	answer = api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: usage.RouteCount}
	if usage.RouteCount > 0 {
		state.zeroRound = 0
	} else {
		isInputConsumed, areResignsConsumed := t.checkInputConsumed(ctx, state, usage), t.checkResignsConsumed(ctx, probe.Key, key, usage)
		if !isInputConsumed || usage.HasUnconsumedOutput || usage.HasPendingRoutes || !areResignsConsumed && probe.PreviousProbeRound == 0 {
			return answer, false
		}
		if !areResignsConsumed {
			// A peer may still have a route. Without an answer, the next probe round would await all the router's other peers too.
			answer.RouteCount = 1
		}
	}
	current := activity{usage.StoreCount, usage.SendRound}
	switch previous := key.findProbeRound(probe.PreviousProbeRound); {
	case probe.PreviousProbeRound == 0, usage.HasUnconsumedOutput:
	case previous != nil && previous.isFlushed:
		answer.Quiescent = previous.firstActivity == current
	case answer.RouteCount > 0:
		answer.Quiescent = previous != nil
	default: // The router has joined the island since the previous probe round, or had not finished it.
		answer.Quiescent = current == activity{} && !t.router.MayHaveLostSession()
	}
	if !state.isFlushed && (answer.RouteCount == 0 || answer.Quiescent) {
		state.isFlushed, state.firstActivity = true, current
	}
	return answer, true
}

// checkInputConsumed starts the input barriers that a router without routes under the key lacks for this probe round.
func (t *Tracker) checkInputConsumed(ctx context.Context, state *probeRoundState, usage Usage) bool {
	if state.zeroRound == 0 || state.storeCount != usage.StoreCount {
		state.zeroRound, state.storeCount, state.isInputConsumed = t.barriers.round, usage.StoreCount, false
	}
	state.isInputConsumed = state.isInputConsumed || t.barriers.checkInputPassed(ctx, state.zeroRound)
	return state.isInputConsumed
}

// checkResignsConsumed starts the output barriers that a router without routes under the key lacks.
func (t *Tracker) checkResignsConsumed(ctx context.Context, id model.KeyID, key *keyState, usage Usage) bool {
	if key.sendRound != usage.SendRound {
		key.dequeuedRound, key.sendRound, key.areResignsConsumed = 0, usage.SendRound, false
	}
	switch {
	case key.areResignsConsumed:
	case usage.HasQueuedResigns, usage.HasUnconsumedOutput:
		key.dequeuedRound = 0 // The barriers must start after the dequeue, and when any further route would change SendRound.
	default:
		key.dequeuedRound = cmp.Or(key.dequeuedRound, t.barriers.round)
		key.areResignsConsumed = t.barriers.checkOutputPassed(ctx, id, key.dequeuedRound)
	}
	return key.areResignsConsumed
}

// trackKeys returns the state of each probe's key. It remembers a key for a cycle after its last probe,
// since the list is empty after a leader change.
func (t *Tracker) trackKeys(probes []api.Probe, now time.Time) []*keyState {
	var added, expired []model.KeyID
	keys := make([]*keyState, len(probes))
	for index, probe := range probes {
		if keys[index] = t.keys[probe.Key]; keys[index] == nil {
			keys[index] = &keyState{}
			t.keys[probe.Key], added = keys[index], append(added, probe.Key)
		}
		keys[index].lastProbedAt = now
	}
	t.router.PinKeys(added)
	if now.Before(t.nextExpiryAt) {
		return keys
	}
	t.nextExpiryAt = now.Add(time.Duration(t.cycle))
	for id, key := range t.keys {
		if expiresAt := key.lastProbedAt.Add(time.Duration(t.cycle)); now.After(expiresAt) {
			delete(t.keys, id)
			expired = append(expired, id)
		} else {
			t.nextExpiryAt = clock.SelectEarlier(t.nextExpiryAt, expiresAt)
		}
	}
	t.router.UnpinKeys(expired)
	return keys
}

// ComputePause returns how long a router lets signals of progress coalesce after AnswerProbes. Each call visits
// every probe, and every probe causes signals, so without a pause the CPU time is quadratic in the probe count.
// Each call also makes a report for three caches and the leader, whose load grows with the routers times the probes.
// Every checkInterval of the pause, it checks whether it may have passed all probes.
func ComputePause(probeCount int, cycle model.Cycle) (pause, checkInterval time.Duration) {
	pause = time.Duration(probeCount)*pausePerProbe + time.Duration(probeCount*probeCount)*pausePerSquaredProbe
	pause = min(pause, maxPause, cycle.PollInterval()/10).Truncate(time.Millisecond)
	return pause, min(pause, max(pause/checksPerPause, minCheckInterval))
}

// FindSlowestProbe returns the probe with the most routes, or else one without an answer, or nil if all have answers of zero.
// answers is a result of AnswerProbes for probes.
func FindSlowestProbe(probes []api.Probe, answers []api.ProbeAnswer) (slowest *api.Probe) {
	maxRouteCount := 0
	for index := range probes {
		if probe := &probes[index]; len(answers) > 0 && answers[0].ProbeRound == probe.ProbeRound && answers[0].Key == probe.Key {
			if answers[0].RouteCount > maxRouteCount {
				slowest, maxRouteCount = probe, answers[0].RouteCount
			}
			answers = answers[1:]
		} else if maxRouteCount == 0 {
			slowest = probe
		}
	}
	return slowest
}

// SplitProbes separates the probes that are answered during a pause too from the others.
func SplitProbes(probes []api.Probe) (emergencies, others []api.Probe) {
	for _, probe := range probes {
		if probe.Emergency {
			emergencies = append(emergencies, probe)
		}
	}
	if len(emergencies) == 0 || len(emergencies) > maxEmergencyProbeCount {
		return nil, probes
	}
	return emergencies, slices.DeleteFunc(slices.Clone(probes), func(probe api.Probe) bool { return probe.Emergency })
}

// HaveSameVerdicts reports whether two lists of answers differ at most in the size of non-zero counts.
func HaveSameVerdicts(x, y []api.ProbeAnswer) bool {
	return slices.EqualFunc(x, y, func(left, right api.ProbeAnswer) bool {
		left.RouteCount, right.RouteCount = min(left.RouteCount, 1), min(right.RouteCount, 1)
		return left == right
	})
}
