package cache

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// revocationFollower reads the records of any replica that answers, with or without a quorum. Each read of the repository
// includes its records too, so the follower adds only those that no publication accompanies.
type revocationFollower struct {
	*fetcher
	replicas *failover.Group
	// readChanges is feed.Reader.ReadChanges.
	readChanges func(ctx context.Context, baseURL string, wait time.Duration) (model.Position, error)
	// isPushed selects long-polls. Otherwise the follower reads after each failed read of the repository.
	isPushed bool
	// leaderlessCount is the number of consecutive reads from a replica without a leader.
	leaderlessCount int
}

func (f *revocationFollower) run(ctx context.Context) {
	for ctx.Err() == nil {
		if f.isPushed {
			f.retryUntilSuccess(ctx, func(ctx context.Context) error { return f.readRecords(ctx, min(f.cycle/2, rrdp.MaxWait)) })
			continue
		}
		select {
		case <-ctx.Done():
		case <-f.readFailed:
			_ = f.readRecords(ctx, 0) // The repository's read has raised the alarm, and is repeated.
		}
	}
}

func (f *revocationFollower) readRecords(ctx context.Context, wait time.Duration) error {
	defer f.publisher.publishRevocations()
	position, err := failover.Call(ctx, f.replicas, wait, func(ctx context.Context, attempt failover.Attempt) (model.Position, error) {
		return f.readChanges(ctx, attempt.BaseURL, wait)
	})
	if err != nil {
		return err
	}
	if position != (model.Position{}) {
		f.leaderlessCount = 0
		f.catchUpWithRecords(ctx, position)
	} else if f.leaderlessCount++; f.leaderlessCount%2 == 0 { // The first read from a replica is no long-poll.
		f.replicas.PreferNextReplica() // This one may be cut off from the others.
	}
	return nil
}

// catchUpWithRecords briefly holds new records back while the served data is before their replica's position.
// A router that got them first would drop the routes whose replacements are under a key that it lacks.
func (f *revocationFollower) catchUpWithRecords(ctx context.Context, position model.Position) {
	log := f.publisher.getRevocations()
	isDone := func(data *rtr.Data) bool {
		return data.Revocations == log || data.Attestation.Position.Compare(position) >= 0
	}
	if data := f.publisher.server.GetData(); data != nil && isDone(data) {
		return
	}
	f.expediteRead(position)
	f.requestChanges()
	ctx, cancel := context.WithTimeout(ctx, model.Cycle(f.cycle).RefreshTimeout())
	defer cancel()
	f.publisher.waitForData(ctx, isDone)
}
