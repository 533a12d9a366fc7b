package repo

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// confirmation says that every later view of the replica in epoch has the writes that were acknowledged before startedAt.
type confirmation struct {
	epoch uint64
	// startedAt is a value of clock.Now.
	startedAt time.Duration
}

// readRecent returns a view that includes every write acknowledged more than age before its return. If the replica is past
// position, that is its view as of a recent readConfirmed, which saves two round trips and a round of heartbeats.
func (r *replica) readRecent(ctx context.Context, position model.Position) (view *replicaView, age time.Duration, err error) {
	last, view := r.lastConfirmation.Load(), r.view.Load()
	current := view.state.Position
	if last != nil && hasLeader(view) && current.Epoch == last.epoch && current.Epoch == position.Epoch && current.Serial > position.Serial {
		// monitorQuorum confirms a read every two election timeouts.
		if age := clock.Now() - last.startedAt; age <= min(3*r.electionTimeout, r.cycle.PollInterval()) {
			return view, age, nil
		}
	}
	view, err = r.readConfirmed(ctx)
	return view, 0, err
}
