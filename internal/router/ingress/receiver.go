package ingress

import (
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// ErrPrefixLimit is the reason with which a Receiver closes the session of a peer that sends too many routes.
var ErrPrefixLimit = &bgp.Notification{
	Code: bgp.CodeCease, Subcode: bgp.CeaseMaximumPrefixes, Reason: "the peer exceeded max_prefixes or filled the table",
}

// Receiver maintains the routes of one peer. It outlives the peer's sessions.
type Receiver struct {
	pipeline     *Pipeline
	table        *rib.Table
	source       *rib.Source
	logger       *slog.Logger
	malformedLog rate.Sometimes

	updateCount    atomic.Uint64
	maxPrefixCount atomic.Uint32
	isRetaining    atomic.Bool
	// retentionDeadline is retention.deadline while isRetaining.
	retentionDeadline atomic.Int64
	awaitsEndOfRIB    [bgp.FamilyCount]atomic.Bool
	importPolicy      atomic.Pointer[policy.Import]
	// lastIndex is the index of the last batch's last prefix. Routers tend to number prefixes in the same order.
	lastIndex atomic.Uint32

	// mutex is held from the start of a batch to its commit or deferral, so that the peer's routes
	// change in order. It is taken before the table's lock, and guards the fields below.
	mutex            sync.Mutex
	isClosed         bool
	session          *bgp.Session
	sessionStartTime time.Duration
	retention        retention
	deferred         deferredBatches
	revoked          revokedRoutes
}

// AddReceiver returns the receiver of a new peer. It needs SetImport before its first message.
func (p *Pipeline) AddReceiver(tx *rib.Tx, name string, isInternal bool, logger *slog.Logger) *Receiver {
	receiver := &Receiver{
		pipeline: p, table: p.options.Table, source: tx.AddSource(name, isInternal), logger: logger,
		malformedLog: rate.Sometimes{First: 3, Interval: time.Minute},
		deferred:     deferredBatches{tokens: make(chan struct{}, bgp.MaxWindow), updateTokens: make(chan struct{}, maxDeferredBatchCount)},
	}
	p.receivers[receiver.source] = receiver
	return receiver
}

// Remove withdraws the routes of a receiver that has no session, and frees it.
func (r *Receiver) Remove() {
	r.Stop()
	r.table.Update(transition.CauseSession, func(*rib.Tx) { delete(r.pipeline.receivers, r.source) })
	r.table.RemoveSource(r.source)
}

// Stop ends the revalidation and the retention timer of the peer's routes.
func (r *Receiver) Stop() {
	r.runPaused(func() {
		r.isClosed = true
		r.stopRetentionTimer()
	})
}

// Source returns the source of the peer's routes.
func (r *Receiver) Source() *rib.Source { return r.source }

// GetUpdateCount returns the number of UPDATEs received.
func (r *Receiver) GetUpdateCount() uint64 { return r.updateCount.Load() }

// GetImport returns the policy given to SetImport, or nil.
func (r *Receiver) GetImport() *policy.Import { return r.importPolicy.Load() }

// SetImport applies a policy to the peer's stored and future routes. It needs no ROUTE-REFRESH,
// because rejected routes stay in the table. A maxPrefixCount of zero means no limit.
func (r *Receiver) SetImport(importPolicy *policy.Import, maxPrefixCount uint32) {
	r.maxPrefixCount.Store(maxPrefixCount)
	previous := r.importPolicy.Swap(importPolicy)
	if previous == nil || previous.Equal(importPolicy) {
		return
	}
	isChanged, isNextHopChanged := previous.NewChangeMatcher(importPolicy), previous.NewNextHopMatcher(importPolicy)
	var received policy.Attributes
	r.revalidateMatching(transition.CausePolicy, func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		if route.Source == r.source && isNextHopChanged != nil {
			tx.LoadReceived(route.Path, &received)
			return isNextHopChanged(&received.Header)
		}
		return route.Source == r.source && isChanged(tx.GetPrefix(index))
	})
}

// SwitchImport is SetImport for future routes. The stored ones need StartMigration in the same transaction.
func (r *Receiver) SwitchImport(_ *rib.Tx, importPolicy *policy.Import, maxPrefixCount uint32) {
	r.maxPrefixCount.Store(maxPrefixCount)
	r.importPolicy.Store(importPolicy)
}

// ProcessUpdates applies UPDATE messages from the last ReadMessages of the session. An error ends the session.
func (r *Receiver) ProcessUpdates(messages []bgp.Message) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := 0
	for index := 0; index < len(messages) && size < minLargeInputSize; index++ {
		size += len(messages[index].Body)
	}
	parser := r.newUpdateParser(r.session.Encoding, size >= minLargeInputSize)
	for index := 0; index < len(messages) && parser.addBody(messages[index].Body); {
		index++
	}
	return parser.finishParsing()
}

// updateParser divides UPDATE bodies into batches, and processes those.
type updateParser struct {
	// current is nil once the session has closed.
	current  *batch
	encoding bgp.Encoding
	isLarge  bool
	err      error
}

func (r *Receiver) newUpdateParser(encoding bgp.Encoding, isLarge bool) updateParser {
	current := r.newUpdateBatch(isLarge)
	current.isBulk = current.startTime-r.sessionStartTime < sessionStartDuration
	return updateParser{current: current, encoding: encoding, isLarge: isLarge}
}

// addBody returns false if no further body may follow.
func (p *updateParser) addBody(body []byte) bool {
	current, r := p.current, p.current.receiver
	if p.err = current.addMessage(body, p.encoding); p.err != nil {
		return false
	}
	if isEndOfRIB, family := current.update.EndOfRIB, current.update.EndOfRIBFamily; isEndOfRIB || len(current.entries) >= maxBatchSize {
		current.processUpdates()
		if isEndOfRIB && r.session != nil {
			r.receiveEndOfRIB(family)
		}
		if r.session != nil && r.session.Err() != nil {
			p.current = nil
			return false
		}
		p.current = r.newUpdateBatch(p.isLarge)
		p.current.isBulk = true
	}
	return true
}

func (p *updateParser) finishParsing() error {
	if p.current != nil {
		p.current.processUpdates()
	}
	return p.err
}

// ReplaceRoutes replaces all routes of a receiver that has no sessions with those of UPDATE bodies.
func (r *Receiver) ReplaceRoutes(encoding bgp.Encoding, bodies iter.Seq[[]byte]) (err error) {
	r.runPaused(func() {
		r.table.Update(transition.CauseUpdate, func(tx *rib.Tx) { tx.RetainRoutes(r.source) })
		parser := r.newUpdateParser(encoding, true)
		bodies(parser.addBody)
		err = parser.finishParsing()
		r.dropRetained(transition.CauseUpdate, allFamilies)
	})
	return err
}

// runPaused calls work while none of the peer's batches is in progress, unless the receiver has stopped.
func (r *Receiver) runPaused(work func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deferred.wait()
	if !r.isClosed {
		work()
	}
}

// WaitForBatches returns once the batches in progress are committed. Later ones start meanwhile.
func (r *Receiver) WaitForBatches() {
	r.mutex.Lock()
	finished := r.deferred.lastFinished
	r.mutex.Unlock()
	if finished != nil {
		<-finished
	}
}

// ExpirePredecessors ends the use of the routes that the peer had changed by deadline, a value of clock.Now,
// in more than their signatures, and whose successors are pending under one of keys.
func (r *Receiver) ExpirePredecessors(keys rib.KeySet, deadline time.Duration) {
	r.table.SweepSource(transition.CausePendingTimeout, r.source, func(tx *rib.Tx, index rib.Index) {
		tx.ExpirePredecessor(r.source, index, keys, deadline)
	})
}
