package repo

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/httpapi"
)

var errOutcomeUnknown = errors.New("proposal may have been lost")

// limitRequest gives ctx a timeout that outlasts an election.
func (r *replica) limitRequest(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 5*r.electionTimeout)
}

func (r *replica) explainUnavailability() error {
	return httpapi.Errorf(http.StatusServiceUnavailable, "replica %s is unavailable: %s", r.process.Name, r.explainView(r.view.Load()))
}

// waitForView returns the first view that satisfies condition, or the current one and an error when ctx ends.
func (r *replica) waitForView(ctx context.Context, condition func(*replicaView) bool) (*replicaView, error) {
	for {
		view := r.view.Load()
		if condition(view) {
			return view, nil
		}
		select {
		case <-view.replaced:
		case <-ctx.Done():
			return view, r.explainUnavailability()
		}
	}
}

func hasLeader(view *replicaView) bool { return view.leaderID != 0 }

// readConfirmed returns a view that includes every write acknowledged before the call.
func (r *replica) readConfirmed(ctx context.Context) (*replicaView, error) {
	ctx, cancel := r.limitRequest(ctx)
	defer cancel()
	started := confirmation{r.view.Load().state.Position.Epoch, clock.Now()}
	batch := make(chan chan struct{}, 1)
	err := r.submitEvent(ctx, func() {
		number := r.node.RequestRead()
		if r.readBatches[number] == nil {
			r.readBatches[number] = make(chan struct{})
		}
		batch <- r.readBatches[number]
	})
	for confirmed := (chan struct{})(nil); err == nil; {
		select {
		case confirmed = <-batch:
		case <-confirmed:
			r.lastConfirmation.Store(&started)
			return r.waitForView(ctx, hasLeader)
		case <-ctx.Done():
			err = r.explainUnavailability()
		}
	}
	return nil, err
}

// monitorQuorum detects that a follower receives heartbeats but cannot reach its leader or apply its entries.
// The view then has no leader, which ends the long-polls and fails the readiness check.
func (r *replica) monitorQuorum(ctx context.Context) error {
	for {
		select {
		case <-time.After(2 * r.electionTimeout):
		case <-ctx.Done():
			return nil
		}
		if view := r.view.Load(); !hasLeader(view) || view.leaderID == r.id {
			continue
		}
		if _, err := r.readConfirmed(ctx); err != nil {
			_ = r.submitEvent(ctx, func() { // It fails only at shutdown.
				r.isReadOverdue = len(r.readBatches) > 0
				r.publishView()
			})
		}
	}
}

// commitCommand commits the result of buildCommand, which sees a confirmed state and returns nil
// if there is nothing to do. It starts again after a conflicting write or a lost proposal.
// It returns a state in which the command is in effect.
func (r *replica) commitCommand(ctx context.Context, buildCommand func(*state) (*command, error)) (*state, error) {
	return r.commitFromView(ctx, nil, true, buildCommand)
}

// commitLogWrite is commitCommand whose first attempt needs no confirmed read; see memberRevision.
func (r *replica) commitLogWrite(ctx context.Context, buildCommand func(*state) (*command, error)) (*state, error) {
	if view := r.view.Load(); hasLeader(view) && view.state.hasHostingFormat() {
		return r.commitFromView(ctx, view, false, buildCommand)
	}
	return r.commitCommand(ctx, buildCommand)
}

// commitAfterSharedRead is commitCommand for a periodic request, which rarely has a command and can wait for joinSharedRead.
func (r *replica) commitAfterSharedRead(ctx context.Context, buildCommand func(*state) (*command, error)) (*state, error) {
	read := r.joinSharedRead()
	select {
	case <-read.done:
	case <-ctx.Done():
		return nil, r.explainUnavailability()
	}
	if read.err != nil {
		return nil, read.err
	}
	return r.commitFromView(ctx, read.view, true, buildCommand)
}

// commitFromView first builds on view, unless that is nil.
func (r *replica) commitFromView(
	ctx context.Context, view *replicaView, isConfirmed bool, buildCommand func(*state) (*command, error),
) (_ *state, err error) {
	var slot proposalSlot
	defer func() { slot.release() }()
	for mayBeApplied := false; ; view, isConfirmed = nil, true {
		if view == nil {
			if view, err = r.readConfirmed(ctx); err != nil {
				return nil, err
			}
		}
		proposal, err := buildCommand(view.state)
		if proposal != nil && err == nil && !proposal.continuesUpload() {
			err = r.rates.checkRate(proposal.ASN, proposal.classifyWrite(), time.Now())
		}
		if !isConfirmed && (err != nil || !view.state.addExpectedRevision(proposal)) {
			continue
		}
		if err != nil && mayBeApplied { // A refusal would claim that nothing was applied.
			return nil, httpapi.Errorf(http.StatusServiceUnavailable, "outcome of the write is unknown: %v", err)
		} else if proposal == nil || err != nil {
			return view.state, err
		}
		if slot == nil {
			var hasWaited bool
			if slot, hasWaited = r.proposalQueue.acquireSlot(ctx, proposal.ASN, proposal.classifyWrite()); slot == nil {
				return nil, r.explainUnavailability()
			} else if hasWaited && !r.isProposalCurrent(view, proposal) {
				continue // Another replica may have committed the same request meanwhile.
			}
		}
		isApplied, err := r.proposeCommand(ctx, view, proposal, slot)
		slot = nil
		switch {
		case errors.Is(err, errOutcomeUnknown):
			mayBeApplied = true
		case err != nil:
			return nil, err
		case isApplied:
			return r.getStateInEpoch(proposal.Epoch)
		}
	}
}

// getStateInEpoch returns the current state, unless the replica has left epoch.
func (r *replica) getStateInEpoch(epoch uint64) (*state, error) {
	if current := r.view.Load().state; current.Position.Epoch == epoch {
		return current, nil
	}
	return nil, r.explainUnavailability()
}

// proposeCommand returns false if proposal has committed without effect.
// It releases slot, which may be nil, once the proposal has left Raft, even if that is after the end of ctx.
func (r *replica) proposeCommand(ctx context.Context, view *replicaView, proposal *command, slot proposalSlot) (isApplied bool, err error) {
	requestID, result := rand.Uint64(), make(chan bool, 1)
	proposal.RequestID, proposal.Epoch = requestID, view.state.Position.Epoch
	finish := func() {
		r.proposals.Delete(requestID)
		slot.release()
	}
	data, err := encodeRecord(proposal)
	if err == nil {
		r.proposals.Store(requestID, result)
		// A refused proposal is handled like a lost one.
		err = r.submitEvent(ctx, func() { _ = r.node.ProposeCommand(data) })
	}
	if err != nil {
		finish()
		return false, err
	}
	timeout := time.After(r.transport.computeTimeout(len(data)))
	select {
	case isApplied = <-result:
	case <-view.leadership.Done():
		err = errOutcomeUnknown
	case <-timeout:
		err = errOutcomeUnknown
	case <-ctx.Done():
		go func() {
			defer finish()
			select {
			case <-result:
			case <-view.leadership.Done():
			case <-timeout:
			}
		}()
		return false, r.explainUnavailability()
	}
	finish()
	return isApplied, err
}
