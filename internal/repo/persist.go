package repo

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	writeRetryInterval = 250 * time.Millisecond
	// maxWriteDuration is the disk latency that causes no election even if the election timeout is shorter.
	maxWriteDuration = 2 * time.Second
)

// logStore is the part of store.Store that a running replica uses.
type logStore interface {
	SaveWrite(write *consensus.Write) error
	WriteSnapshot(data []byte) (name string, err error)
	Close() error
}

// saveWrite retries until work.Write is durable. After a failure the replica is silent, as if it were paused.
func (r *replica) saveWrite(ctx context.Context, work *consensus.Work) error {
	for {
		err := r.attemptWrite(work)
		r.isDiskFailing.Store(err != nil)
		if err == nil {
			r.process.Alarms.Clear(alarmWriteFailed)
			return nil
		}
		r.process.Alarms.Raise(alarmWriteFailed, daemon.SeverityCritical, err.Error())
		suspended := *r.view.Load()
		suspended.leaderID = 0
		r.replaceView(&suspended)
		select {
		case <-time.After(writeRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// attemptWrite saves work.Write once, and keeps a slow disk from starting or restarting an election.
func (r *replica) attemptWrite(work *consensus.Work) error {
	startTime := time.Now()
	result := make(chan error, 1)
	go func() { result <- r.storage.SaveWrite(work.Write) }()
	ticker := time.NewTicker(r.electionTimeout / 4)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			if len(work.Keepalives) == 0 {
				// There is no leader. Each voter writes before it answers, and its disk may be as slow as this one.
				r.voteDeadline = time.Now().Add(min(2*time.Since(startTime), maxWriteDuration))
			}
			return err
		case <-ticker.C:
			if !r.isDiskFailing.Load() && time.Since(startTime)+r.electionTimeout < maxWriteDuration {
				for index := range work.Keepalives {
					r.transport.queueMessage(&work.Keepalives[index])
				}
			}
		}
	}
}
