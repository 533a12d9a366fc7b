package drain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// This file describes what keeps a router from answering zero, so that the leader can tell whether that is only a failed router.

// remainderDelay is how long the routes under a key stay unchanged before a remainder. Most drains end without one.
const remainderDelay = 200 * time.Millisecond

// maxRemainderCount bounds the work of one pass. A cache forwards no more answers with routes.
const maxRemainderCount = 256

// Suppliers holds the fields of an api.Remainder that describe the received routes.
type Suppliers struct {
	PeerIDs     []uint64
	IsRetaining bool
}

// remainderState follows the routes under one key. It outlasts the probe rounds.
type remainderState struct {
	// usage is that of the latest AnswerProbes, and observed that at changedAt.
	usage, observed Usage
	changedAt       time.Time
	// changeCount rises whenever the router has stored, removed or sent a route under the key.
	changeCount uint64
	outputs     map[Session]*sessionOutput
}

// sessionOutput is the progress of one session since the received routes last changed.
type sessionOutput struct {
	// dequeuedRound is the round since which nothing has been pending, or 0.
	sendRound, dequeuedRound uint64
	isConsumed               bool
}

// AddRemainders follows AnswerProbes with the same probes, and takes its result. It returns the sorted remainders,
// and the answers with one for each of those.
func (t *Tracker) AddRemainders(ctx context.Context, probes []api.Probe, answers []api.ProbeAnswer, now time.Time,
) (completed []api.ProbeAnswer, remainders []api.Remainder) {
	unvisited := answers
	for _, probe := range probes {
		isAnswered := len(unvisited) > 0 && unvisited[0].Key == probe.Key && unvisited[0].ProbeRound == probe.ProbeRound
		isZero := isAnswered && unvisited[0].RouteCount == 0
		if isAnswered {
			unvisited = unvisited[1:]
		}
		if isZero || !probe.AllowsRetiredRoutes || len(remainders) == maxRemainderCount {
			continue
		}
		if remainder, isReady := t.findRemainder(ctx, probe, now); isReady {
			remainders = append(remainders, remainder)
			if !isAnswered {
				answers = append(answers, api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: 1})
			}
		}
	}
	slices.SortFunc(remainders, api.CompareRemainders)
	return answers, remainders
}

func (t *Tracker) findRemainder(ctx context.Context, probe api.Probe, now time.Time) (remainder api.Remainder, isReady bool) {
	key := t.keys[probe.Key]
	state := &key.remainder
	if state.changeCount == 0 || state.usage.RouteCount != state.observed.RouteCount || state.usage.StoreCount != state.observed.StoreCount {
		state.observed, state.changedAt, state.outputs = state.usage, now, nil
		state.changeCount++
	}
	if now.Sub(state.changedAt) < remainderDelay || state.usage.HasPendingRoutes {
		return remainder, false
	}
	blockedPeerIDs, isConsumed := t.checkResponsivePeers(ctx, probe, state)
	if !isConsumed {
		return remainder, false
	}
	suppliers, areKnown := t.router.ListSuppliers(probe)
	if !areKnown || len(suppliers.PeerIDs)+len(blockedPeerIDs) == 0 && !suppliers.IsRetaining {
		return remainder, false
	}
	if current := key.findProbeRound(probe.ProbeRound); current != nil && current.firstChangeCount == 0 {
		current.firstChangeCount = state.changeCount
	}
	previous := key.findProbeRound(probe.PreviousProbeRound)
	slices.Sort(suppliers.PeerIDs)
	slices.Sort(blockedPeerIDs)
	return api.Remainder{
		ASN: probe.Key.ASN, ProbeRound: probe.ProbeRound, SupplierIDs: suppliers.PeerIDs, IsRetaining: suppliers.IsRetaining,
		BlockedPeerIDs: blockedPeerIDs, Quiescent: previous != nil && previous.firstChangeCount == state.changeCount,
	}, true
}

// checkResponsivePeers is checkResignsConsumed for each session. It returns the unresponsive peers that have not passed,
// and whether all others have.
func (t *Tracker) checkResponsivePeers(ctx context.Context, probe api.Probe, state *remainderState) (blockedIDs []uint64, isConsumed bool) {
	previous := state.outputs
	state.outputs, isConsumed = make(map[Session]*sessionOutput, len(previous)), true
	for session, barriers := range t.barriers.sessions {
		sendRound, isPending := session.CheckKeyOutput(probe)
		if sendRound == 0 && !isPending {
			continue
		}
		output := previous[session]
		if output == nil || output.sendRound != sendRound {
			output = &sessionOutput{sendRound: sendRound}
			state.changeCount++
		}
		state.outputs[session] = output
		switch {
		case output.isConsumed:
		case isPending:
			output.dequeuedRound = 0
		default:
			output.dequeuedRound = cmp.Or(output.dequeuedRound, t.barriers.round)
			if output.isConsumed = barriers.output.passedRound.Load() >= output.dequeuedRound; !output.isConsumed {
				t.barriers.startBarrier(ctx, &barriers.output, session.WaitOutputConsumed)
			}
		}
		if !output.isConsumed && session.IsUnresponsive() {
			blockedIDs = append(blockedIDs, session.GetPeerID())
		} else {
			isConsumed = isConsumed && output.isConsumed
		}
	}
	return blockedIDs, isConsumed
}
