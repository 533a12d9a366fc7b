package repo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/revocations"
	"pathseal.example/pathseal/internal/repo/store"
	"pathseal.example/pathseal/internal/report"
)

const (
	tickInterval       = 50 * time.Millisecond
	minElectionTimeout = 400 * time.Millisecond
	maxElectionTimeout = 3 * time.Second
	eventQueueLength   = 1024

	// The log is compacted after this many entries or bytes.
	compactionEntryCount = 4096
	compactionBytes      = 32 << 20
	retainedEntryCount   = 256
)

// replicaView is what request handlers see of a replica. It is immutable.
type replicaView struct {
	state   *state
	status  consensus.Status
	blocker consensus.Blocker
	// leaderID is 0 unless the replica is serving and follows a leader.
	leaderID uint64
	// replaced closes when a later view is published; leadership ends when the leader or term changes.
	replaced   chan struct{}
	leadership context.Context
}

// replica connects a consensus.Node to the disk, the peers and the replicated state.
type replica struct {
	// isReplacing is true from before checkConcurrentReplacements until the replacement's request ends.
	isReplacing atomic.Bool

	process          *daemon.Daemon
	id               uint64
	cycle            model.Cycle
	electionTimeout  time.Duration
	transport        *transport
	reports          *report.Server
	revocations      *revocations.Server
	events           chan func()
	view             atomic.Pointer[replicaView]
	usages           usageCache
	rates            writeRates
	presence         caPresence
	cacheHosts       cacheHosts
	sharedReads      readScheduler
	memberSignals    memberSignals
	lastConfirmation atomic.Pointer[confirmation]
	reportStream     reportStream
	isDiskFailing    atomic.Bool
	// isSnapshotUnreadable makes the next entry start a compaction.
	isSnapshotUnreadable atomic.Bool
	// isUpgradeLost means that a client has data of a later format version than the repository has.
	isUpgradeLost atomic.Bool
	// servedNanoseconds is how long the replica has had a leader in the current epoch.
	servedNanoseconds atomic.Int64
	resumption        resumption
	// clock gives every time that a replica records or compares with an object's dates.
	clock clock.Agreement
	// replayStartState returns the state after the whole log at the start. It is nil once the replica has had a leader.
	replayStartState atomic.Pointer[func() (*state, error)]
	// proposals maps a command's RequestID to the chan bool that receives whether it was applied.
	proposals     sync.Map
	proposalQueue proposalQueue

	// The goroutine of runLoop owns the remaining fields.
	node          *consensus.Node
	storage       logStore
	state         *state
	endLeadership context.CancelFunc
	readBatches   map[uint64]chan struct{}
	// isReadOverdue holds from the timeout of a read until the next confirmation: see monitorQuorum.
	isReadOverdue bool
	// voteDeadline suspends the timers of a replica without a leader: see attemptWrite.
	voteDeadline time.Time

	compactions         sync.WaitGroup
	commands            commandDecoder
	isCompacting        bool
	compactedPosition   consensus.LogPosition
	uncompactedLogBytes int
}

func openReplica(process *daemon.Daemon, settings *Config) (*replica, error) {
	name := process.Credentials.Identity().Name
	cycle := settings.Cycle.Duration()
	r := &replica{
		process:         process,
		id:              uint64(slices.Index(settings.ListReplicaNames(), name) + 1),
		cycle:           model.Cycle(cycle),
		electionTimeout: min(max(cycle/8, minElectionTimeout), maxElectionTimeout),
		reports:         report.NewServer(cycle),
		events:          make(chan func(), eventQueueLength),
		readBatches:     map[uint64]chan struct{}{},
	}
	if err := settings.CheckIdentity(process.Credentials.Identity()); err != nil {
		return nil, err
	}
	storage, disk, err := store.Open(settings.DataDirectory.String())
	if err != nil {
		return nil, err
	}
	r.state, err = decodeState(disk.Snapshot.Data)
	if err != nil {
		_ = storage.Close()
		return nil, err
	}
	if err := storage.InvalidateBackups(disk); err != nil { // A replica with a full disk must start, and resume once there is space.
		process.Logger.Warn("a restore in place of an earlier backup may not be recognized", "error", err)
	}
	r.storage = storage
	r.transport = newTransport(r, settings.Replicas)
	if err := r.openRevocations(settings.DataDirectory.String(), disk); err != nil {
		_ = storage.Close()
		return nil, err
	}
	r.node = consensus.NewNode(consensus.Options{
		ID:            r.id,
		ReplicaCount:  len(settings.Replicas),
		ElectionTicks: int(r.electionTimeout / tickInterval),
		Random:        rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, disk)
	r.compactedPosition = r.node.GetApplied()
	initial := &replicaView{state: r.state, status: r.node.GetStatus(), replaced: make(chan struct{})}
	initial.leadership, r.endLeadership = context.WithCancel(context.Background())
	r.view.Store(initial)
	return r, nil
}

// submitEvent queues event for the goroutine of runLoop.
func (r *replica) submitEvent(ctx context.Context, event func()) error {
	select {
	case r.events <- event:
		return nil
	case <-ctx.Done():
		return r.explainUnavailability()
	}
}

func (r *replica) runLoop(ctx context.Context) error {
	defer r.compactions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for lastTickAt := time.Now(); ; {
		select {
		case <-ticker.C:
			if elapsed := time.Since(lastTickAt); hasLeader(r.view.Load()) {
				r.servedNanoseconds.Add(int64(min(elapsed, minElectionTimeout))) // A longer interval is a pause of this replica.
				r.resumption.observeAvailability(clock.Now(), r.cycle)
			}
			lastTickAt = time.Now()
			if r.node.GetLeader() != 0 || time.Now().After(r.voteDeadline) {
				r.node.Tick()
			}
		case event := <-r.events:
			event()
		case <-ctx.Done():
			return nil
		}
		for range len(r.events) { // Queued events share one fsync.
			(<-r.events)()
		}
		for work, exists := r.node.TakeWork(); exists; work, exists = r.node.TakeWork() {
			if err := r.completeWork(ctx, &work); err != nil {
				return err
			}
		}
		r.startCompaction(ctx)
	}
}

func (r *replica) completeWork(ctx context.Context, work *consensus.Work) (err error) {
	if work.Write != nil {
		if err := r.saveWrite(ctx, work); err != nil {
			return err
		}
		if work.Write.ClearLog {
			r.state, err = decodeState(work.Write.Snapshot.Data)
			if err != nil {
				return err
			}
			r.compactedPosition = r.node.GetApplied()
			r.uncompactedLogBytes = 0
		}
	}
	isAppliedByRequest := map[uint64]bool{}
	for _, data := range work.Commands {
		decoded, err := r.commands.decodeCommand(data)
		if err != nil {
			return err
		}
		previous := r.state
		r.state = previous.applyCommand(decoded)
		r.uncompactedLogBytes += len(data)
		if hasLeader(r.view.Load()) { // Otherwise the replica is catching up, and the command is old.
			r.rates.chargeCommand(decoded, len(data), time.Now())
		}
		isAppliedByRequest[decoded.RequestID] = r.state != previous
	}
	for number := range r.readBatches {
		r.isReadOverdue = r.isReadOverdue && number > work.ConfirmedRead
	}
	r.publishView()
	for requestID, isApplied := range isAppliedByRequest {
		if result, exists := r.proposals.LoadAndDelete(requestID); exists {
			result.(chan bool) <- isApplied
		}
	}
	for number, confirmed := range r.readBatches {
		if number <= work.ConfirmedRead {
			close(confirmed)
			delete(r.readBatches, number)
		}
	}
	for index := range work.Messages {
		if message := &work.Messages[index]; !r.transport.queueMessage(message) && isSnapshot(message) {
			r.node.ReportSnapshotSent(message.To)
		}
	}
	return nil
}

func (r *replica) publishView() {
	previous := r.view.Load()
	next := *previous
	next.state = r.state
	next.status = r.node.GetStatus()
	next.blocker = r.node.GetBlocker()
	next.leaderID = r.node.GetLeader()
	if r.state.isRetired(r.transport.getReplica(r.id).Name) || r.isReadOverdue && next.leaderID != r.id {
		next.leaderID = 0 // Heartbeats still arrive, but the leader answers no request.
	}
	if next.state.Position.Epoch != previous.state.Position.Epoch {
		r.servedNanoseconds.Store(0)
	}
	if next != *previous {
		r.replaceView(&next)
	}
}

func (r *replica) replaceView(next *replicaView) {
	previous := r.view.Load()
	isLeaderChanged := next.leaderID != previous.leaderID || next.status.Term != previous.status.Term
	if next.leaderID == r.id {
		r.updateGateInputs(previous.state, next.state, isLeaderChanged)
	}
	if isLeaderChanged {
		if next.leaderID == r.id {
			r.reports.Reset(next.state.Position.Epoch, next.state.ForeignPeerRouters)
		} else {
			r.reports.Suspend()
		}
		defer r.endLeadership()
		next.leadership, r.endLeadership = context.WithCancel(context.Background())
	}
	if next.leaderID != previous.leaderID || next.status.Phase != previous.status.Phase {
		r.process.Logger.Info("replica state changed", "phase", next.status.Phase.String(), "term", next.status.Term,
			"leader", r.transport.getReplica(next.leaderID).Name, "epoch", next.state.Position.Epoch, "serial", next.state.Position.Serial)
	}
	next.replaced = make(chan struct{})
	r.view.Store(next)
	close(previous.replaced)
	r.memberSignals.signalChanges(previous, next)
}

// computeRetainedCount returns how many log entries stay in memory for lagging replicas. Keeping none
// from before the previous compaction also bounds their size, to about compactionBytes.
func computeRetainedCount(previous, current consensus.LogPosition) uint64 {
	return min(retainedEntryCount, current.Index-previous.Index)
}

// startCompaction writes a snapshot in the background once the log is long enough.
func (r *replica) startCompaction(ctx context.Context) {
	position := r.node.GetApplied()
	content := r.state
	isDue := position.Index >= r.compactedPosition.Index+compactionEntryCount || r.uncompactedLogBytes >= compactionBytes ||
		position.Index > r.compactedPosition.Index && r.isSnapshotUnreadable.Load()
	if r.isCompacting || !isDue {
		return
	}
	r.isSnapshotUnreadable.Store(false)
	retainedCount := computeRetainedCount(r.compactedPosition, position)
	r.isCompacting = true
	r.compactedPosition = position
	r.uncompactedLogBytes = 0
	r.compactions.Go(func() {
		data, err := encodeState(content)
		var name string
		if err == nil {
			name, err = r.storage.WriteSnapshot(data)
		}
		r.process.Alarms.Set(err != nil, alarmCompactionFailed, daemon.SeverityWarning, fmt.Sprint(err))
		_ = r.submitEvent(ctx, func() { // It fails only at shutdown.
			r.isCompacting = false
			if err == nil {
				r.node.CompactLog(position, []byte(name), retainedCount) // The data would double the ledger's memory.
			}
		})
	})
}
