package repo

import (
	"context"
	"fmt"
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
	ResolveSnapshot(data []byte) ([]byte, error)
	SaveSuperseded(data []byte) error
	ReadSuperseded() ([]byte, error)
	RemoveSuperseded(data []byte) error
	Close() error
}

// saveWrite retries until work.Write is durable. After a failure the replica is silent, as if it were paused.
func (r *replica) saveWrite(ctx context.Context, work *consensus.Work) error {
	for index := range work.Appends {
		r.transport.queueMessage(&work.Appends[index])
	}
	for {
		startTime := time.Now()
		err := r.attemptWrite(work)
		if err == nil {
			if successorID := r.node.ReportWriteDuration(time.Since(startTime)); successorID != 0 {
				r.process.Logger.Warn("the disk is slow, so another replica takes the lead", "replica", r.transport.getReplica(successorID).Name)
			}
			r.isDiskFailing.Store(false)
			r.process.Alarms.Clear(alarmWriteFailed)
			return nil
		}
		r.suspendService(err.Error())
		select {
		case <-time.After(writeRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// suspendService gives up the replica's role until the write in progress is durable.
func (r *replica) suspendService(reason string) {
	r.isDiskFailing.Store(true)
	suspended := *r.view.Load()
	suspended.leaderID = 0
	r.replaceView(&suspended)
	r.process.Alarms.Raise(alarmWriteFailed, daemon.SeverityCritical, reason)
}

func (r *replica) storeWork(work *consensus.Work) error {
	if work.SupersededDisk != nil {
		if err := r.saveSuperseded(work.SupersededDisk); err != nil {
			return err
		}
		work.SupersededDisk = nil // A retry of the write needs no second copy.
	}
	return r.storage.SaveWrite(work.Write)
}

// attemptWrite saves work.Write once, and keeps a slow disk from starting or restarting an election.
// It suspends the service once the other replicas may have continued without this one.
func (r *replica) attemptWrite(work *consensus.Work) error {
	startTime := time.Now()
	result := make(chan error, 1)
	go func() { result <- r.storeWork(work) }()
	stallTimeout := max(maxWriteDuration, r.electionTimeout)
	stalled := time.After(stallTimeout)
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
		case <-stalled:
			r.suspendService(fmt.Sprintf("a write to the data directory has not completed within %s", stallTimeout))
		case <-ticker.C:
			if !r.isDiskFailing.Load() && time.Since(startTime)+r.electionTimeout < maxWriteDuration {
				for index := range work.Keepalives {
					r.transport.queueMessage(&work.Keepalives[index])
				}
			}
		}
	}
}
