package fib

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gaissmai/bart"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	batchSize = 1024
	// retryDelay passes before refused routes are tried again.
	retryDelay = 30 * time.Second
	// backupInterval separates the scans for changed backups, of which the table gives no notice.
	backupInterval = 5 * time.Second
)

// Writer keeps a kernel routing table equal to the selected routes, and tells the table which next
// hops are resolvable. A re-sign does not touch the kernel.
type Writer struct {
	tracker     tracker
	table       *rib.Table
	logger      *slog.Logger
	signal      chan struct{}
	retrySignal chan struct{}
	isStarted   atomic.Bool
	writeCount  atomic.Uint64
	// needsBackupScan is set by a change that the table does not show.
	needsBackupScan atomic.Bool

	// These fields belong to the goroutine of Run. scannedChangeAt is the table's last change before the last scan.
	groups                          groups
	scannedChangeAt                 time.Time
	groupLog, repairLog, gatewayLog rate.Sometimes
	// comparison is nil unless a dump is in progress.
	comparison *comparison
	// isCleanupDue is true once the routes of an earlier process are no longer needed.
	isCleanupDue bool
	// indexes and routes are the buffers of writeBatch.
	indexes []rib.Index
	routes  []routeRequest

	// The remaining fields need either a rib.Tx, or a rib.ReadTx and then mutex.
	mutex sync.Mutex
	// As for a peer, ordinary changes pass bulk ones. writing keeps its indexes from being reused.
	changed, bulk, writing, refused *rib.Set
	multipath                       *multipath
	lastErr                         error
	lostSources                     []*rib.Source
	repairs                         repairHistory
}

// Status describes a Writer.
type Status struct {
	// QueuedCount counts the prefixes that are still to be written, and WriteCount the requests so far.
	QueuedCount, RefusedCount int
	WriteCount                uint64
	LastErr                   error
	// RepairCount counts the routes that were written again because the kernel's differed.
	RepairCount uint64
	// LastingDifference is nil unless the kernel's routes keep changing or cannot be read.
	LastingDifference error
	// UnresolvableNextHops is sorted.
	UnresolvableNextHops []netip.Addr
}

// NewWriter must be called before the table has routes.
func NewWriter(table *rib.Table, tx *rib.Tx, monitor *Monitor, logger *slog.Logger) *Writer {
	w := &Writer{
		tracker: tracker{
			table: table, monitor: monitor, signal: make(chan struct{}, 1), requests: make(chan chan struct{}),
			nextHops: map[policy.NextHop]trackedNextHop{}, indirect: &bart.Lite{}, refusedGateways: map[Gateway]bool{},
		},
		table: table, logger: logger, signal: make(chan struct{}, 1), retrySignal: make(chan struct{}, 1),
		groupLog: rate.Sometimes{Interval: time.Hour}, repairLog: rate.Sometimes{Interval: time.Minute},
		gatewayLog: rate.Sometimes{Interval: time.Minute},
		groups:     groups{monitor: monitor, numberByKey: map[groupKey]uint8{}, demand: map[groupKey]int{}},
		changed:    tx.NewSet(), bulk: tx.NewSet(), writing: tx.NewSet(), refused: tx.NewSet(),
	}
	tx.SetNextHopTracker(&w.tracker)
	tx.WatchBest(w.changed, w.bulk, w.signal)
	tx.SubscribeToHolds(func(queued *rib.Set) {
		queued.AddSet(w.changed)
		queued.AddSet(w.bulk)
	})
	tx.SubscribeToReleases(func(tx *rib.Tx) { tx.Notify(w.signal) })
	return w
}

// OnNetworkChange must follow each change that the monitor reports.
func (w *Writer) OnNetworkChange() {
	w.needsBackupScan.Store(true)
	notify.Send(w.tracker.signal)
	notify.Send(w.retrySignal)
}

// OnSourceLost moves the traffic of a source whose routes are about to be withdrawn to their backups.
func (w *Writer) OnSourceLost(source *rib.Source) {
	w.accessQueues(func(*rib.ReadTx) {
		if !slices.Contains(w.lostSources, source) {
			w.lostSources = append(w.lostSources, source)
		}
	})
	notify.Send(w.signal)
}

func (w *Writer) accessQueues(use func(*rib.ReadTx)) {
	w.table.Read(func(tx *rib.ReadTx) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		use(tx)
	})
}

// accessGateways also holds the tracker's mutex.
func (w *Writer) accessGateways(use func(*rib.ReadTx)) {
	w.accessQueues(func(tx *rib.ReadTx) {
		w.tracker.mutex.Lock()
		defer w.tracker.mutex.Unlock()
		use(tx)
	})
}

// scanIndexes calls visit for every index, within accessGateways.
func (w *Writer) scanIndexes(visit func(*rib.ReadTx, rib.Index)) {
	for start, limit := rib.Index(0), rib.Index(1); start < limit; start += batchSize {
		w.accessGateways(func(tx *rib.ReadTx) {
			limit = tx.GetIndexLimit()
			for index := start; index < min(start+batchSize, limit); index++ {
				visit(tx, index)
			}
		})
	}
}

// isBusy reports whether more than one batch is queued.
func (w *Writer) isBusy() (isBusy bool) {
	w.accessQueues(func(*rib.ReadTx) { isBusy = w.bulk.Len()+w.changed.Len() > batchSize })
	return isBusy
}

// GetStatus describes the writer.
func (w *Writer) GetStatus() (status Status) {
	w.accessQueues(func(*rib.ReadTx) {
		status = Status{
			QueuedCount: w.changed.Len() + w.bulk.Len() + w.writing.Len(), RefusedCount: w.refused.Len(),
			WriteCount: w.writeCount.Load(), LastErr: w.lastErr,
			RepairCount: w.repairs.totalRouteCount, LastingDifference: w.repairs.getLastingDifference(time.Now()),
		}
	})
	w.tracker.mutex.Lock()
	for nextHop, tracked := range w.tracker.nextHops {
		if tracked.gateway == (Gateway{}) && !tracked.isNew {
			status.UnresolvableNextHops = append(status.UnresolvableNextHops, nextHop.GetAddress())
		}
	}
	w.tracker.mutex.Unlock()
	slices.SortFunc(status.UnresolvableNextHops, netip.Addr.Compare)
	return status
}

// Run writes to the kernel from when start is closed; until then, an earlier process's routes
// forward the traffic. Once cleanup is closed too, it removes those that have no selected route.
func (w *Writer) Run(ctx context.Context, start, cleanup <-chan struct{}) error {
	kernel, err := openKernelTable(w.tracker.monitor.table)
	if err != nil {
		return err
	}
	defer kernel.close()
	foreignWrites, err := subscribeToForeignWrites(kernel)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return foreignWrites.reportEvents(ctx, func() { notify.Send(w.tracker.monitor.ownRoutesChanged) })
	})
	var workers sync.WaitGroup
	workers.Go(func() { w.tracker.run(ctx, w.isStarted.Load, w.queueDependents) })
	select {
	case <-start:
		w.isStarted.Store(true)
		chunks := make(chan dumpChunk)
		workers.Go(func() { w.dumpOnDemand(ctx, chunks) })
		w.processEvents(ctx, kernel, chunks, cleanup)
	case <-ctx.Done():
	}
	workers.Wait()
	return group.Wait()
}

func (w *Writer) processEvents(ctx context.Context, kernel *kernelTable, chunks <-chan dumpChunk, cleanup <-chan struct{}) {
	retryTicks, backupTicks := time.Tick(retryDelay), time.Tick(backupInterval)
	var retryTimeout, cleanupTimeout <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.signal:
			w.writeBatch(kernel)
		case chunk := <-chunks:
			w.handleDumpChunk(kernel, chunk)
		case <-w.tracker.monitor.ownObjectsChanged:
			w.reconcileGroups()
		case <-w.retrySignal:
			if retryTimeout == nil {
				retryTimeout = time.After(time.Second)
			}
		case <-retryTimeout:
			retryTimeout = nil
			w.queueRefused(kernel)
		case <-retryTicks:
			w.queueRefused(kernel)
		case <-backupTicks:
			w.refreshBackups()
		case <-cleanup:
			cleanup = nil
			cleanupTimeout = time.After(0)
		case <-cleanupTimeout:
			if w.GetStatus().QueuedCount > 0 { // A queued prefix may still use an earlier process's group.
				cleanupTimeout = time.After(time.Second)
			} else {
				w.isCleanupDue = true
				notify.Send(w.tracker.monitor.ownRoutesChanged)
			}
		}
	}
}

func (w *Writer) queueRefused(kernel *kernelTable) {
	w.retryRefusedGateways(kernel)
	w.probeGroupGateways(kernel)
	w.accessQueues(func(*rib.ReadTx) { w.bulk.AddSet(w.refused) })
	notify.Send(w.signal)
}

// queueDependents queues the prefixes whose kernel route can depend on one of the next hops.
func (w *Writer) queueDependents(nextHops []policy.NextHop) {
	var scope rib.Scope
	w.table.Read(func(tx *rib.ReadTx) { scope = tx.GetNextHopScope(nextHops...) })
	isMoved := map[policy.NextHop]bool{}
	for _, nextHop := range nextHops {
		isMoved[nextHop] = true
	}
	_ = w.table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // It fails only once the router stops.
		for route := range tx.Routes(index) {
			if (route.IsBest || w.multipath != nil && route.State.IsUsable()) && isMoved[tx.GetHeader(route.Path).NextHop] {
				w.mutex.Lock()
				w.bulk.Add(index)
				w.mutex.Unlock()
			}
		}
	}, func() error {
		notify.Send(w.signal)
		return nil
	})
}
