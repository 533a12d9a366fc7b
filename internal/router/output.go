package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	signedBatchSize   = 512
	unsignedBatchSize = 4096
	// A peer that acknowledges markers is sent at most this many batches that it has not processed.
	// The small bulk window keeps re-signs in the sender's queue, where urgent updates pass them,
	// and out of socket buffers, where nothing can.
	bulkWindow   = 2
	urgentWindow = 8
	// Both windows grow by one batch for each roundTripPerBatch of a link's round-trip time, so that
	// a long link still carries about 100,000 signed routes a second.
	roundTripPerBatch      = 5 * time.Millisecond
	maxInTransitBatchCount = 60
	// minMarkedBatchSize spares ordinary churn the acknowledgements.
	minMarkedBatchSize = 64
)

// output is the sending half of an established session: the Adj-RIB-Out as sets of prefixes.
// A route is encoded and signed when its prefix is dequeued, so changes in between coalesce.
type output struct {
	peer    *peer
	session *bgp.Session
	bgpsec  familySet
	signal  signal
	// exportsAll is true for customers and iBGP peers; forbiddenFlags keep a route from this peer.
	exportsAll      bool
	forbiddenFlags  rib.Flags
	defaultNextHops nextHops
	// inTransitBatchCount is how many outstanding batches do not count against the windows.
	inTransitBatchCount int
	// ended is closed when the session has closed and all of its input is committed.
	ended chan struct{}

	// The router's mutex guards the remaining fields.
	advertised *rib.Set
	// urgent holds withdrawals and changed routes; bulk holds re-signs and table transfers.
	urgent, bulk *rib.Set
	// emergency is the subset of bulk that is sent first.
	emergency *rib.Set
	// batches have been dequeued but not yet written; unwritten holds their prefixes.
	batches      []*outputBatch
	unwritten    *rib.Set
	needsSignal  bool
	sentEndOfRIB bool
	// urgentRunLength counts the marked urgent batches since bulk had its turn.
	urgentRunLength int
	// tableCheckpoint and keyCheckpoint tell when bulk has sent the first table and the last key switch.
	tableCheckpoint, keyCheckpoint uint64
	signatureCache                 *signatureCache
}

// newOutput is called with the router's lock held.
func newOutput(p *peer, session *bgp.Session) *output {
	table := p.router.table
	o := &output{
		peer: p, session: session, signal: newSignal(), ended: make(chan struct{}),
		exportsAll: p.internal || p.config.Role == RoleCustomer, forbiddenFlags: rib.FlagNoAdvertise,
		advertised: table.NewSet(), urgent: table.NewSet(), bulk: table.NewSet(), emergency: table.NewSet(), unwritten: table.NewSet(),
	}
	o.inTransitBatchCount = min(int(session.GetRoundTripTime()/roundTripPerBatch), maxInTransitBatchCount)
	if !p.internal {
		o.forbiddenFlags |= rib.FlagNoExport
	}
	for family := range o.bgpsec {
		o.bgpsec[family] = session.Local.BGPsecSend[family] && session.Remote.BGPsecReceive[family] && session.Encoding.FourByteASN
	}
	return o
}

// queueFirstTable queues what End-of-RIB must follow: the table as it is when advertising starts.
// After a restart that is later than the start of the session.
func (o *output) queueFirstTable() {
	o.peer.router.mutex.Lock()
	defer o.peer.router.mutex.Unlock()
	o.queueTable()
	o.tableCheckpoint = o.bulk.Checkpoint()
	// Nothing has been advertised, so bulk now covers urgent, which must stay short for later changes.
	for indexes := []rib.Index(nil); o.urgent.Len() > 0; {
		indexes = o.urgent.Take(indexes[:0], unsignedBatchSize)
	}
}

func (o *output) free() {
	for _, set := range []*rib.Set{o.advertised, o.urgent, o.bulk, o.emergency, o.unwritten} {
		o.peer.router.table.FreeSet(set)
	}
}

func (o *output) sendsBGPsec() bool { return o.bgpsec != familySet{} }

func (o *output) getQueuedCount() int { return o.urgent.Len() + o.bulk.Len() + o.unwritten.Len() }

// permitsRoute applies split horizon, the well-known communities and valley-free export.
func (o *output) permitsRoute(source *rib.Source, header *rib.Header) bool {
	return source != o.peer.source && (!o.peer.internal || !source.IsInternal()) &&
		header.Flags&o.forbiddenFlags == 0 && (o.exportsAll || header.LocalPref >= localPrefCustomer)
}

// queueMatching adds the prefixes whose selected route matches to the bulk queue.
func (o *output) queueMatching(matches func(rib.Index, *rib.Source, rib.Route) bool) {
	table := o.peer.router.table
	for index := range table.Limit() {
		if source, route := table.GetBest(index); source != nil && matches(index, source, route) {
			o.bulk.Add(index)
		}
	}
	o.needsSignal = true
}

func (o *output) queueTable() {
	o.queueMatching(func(_ rib.Index, source *rib.Source, route rib.Route) bool {
		return o.permitsRoute(source, o.peer.router.table.GetHeader(route.Attributes()))
	})
}

// queueResign queues every advertised route that the router signs.
func (o *output) queueResign() {
	if !o.peer.internal && o.sendsBGPsec() {
		o.queueMatching(func(index rib.Index, _ *rib.Source, route rib.Route) bool {
			return route.State() != model.RouteUnsigned && o.advertised.Contains(index)
		})
		o.keyCheckpoint = o.bulk.Checkpoint()
	}
}

// run sends until the session ends. Urgent batches are encoded and written at once. Bulk batches
// get their own goroutines, so an urgent update never waits for their signatures.
func (o *output) run() {
	o.defaultNextHops = o.peer.findDefaultNextHops(o.session.LocalAddress)
	select {
	case <-o.peer.router.advertising:
		o.queueFirstTable()
	case <-o.session.Done():
	}
	var bulkSenders sync.WaitGroup
	defer bulkSenders.Wait()
	for o.session.Err() == nil {
		urgent, bulk := o.dequeueBatches()
		if bulk != nil {
			bulkSenders.Go(func() {
				var messages []byte
				runInBackground(len(bulk.signedRoutes), func() { messages = bulk.encode() })
				o.writeBatch(bulk, messages, true)
				o.signal.notify()
			})
		}
		if urgent != nil {
			o.writeBatch(urgent, urgent.encode(), len(urgent.indexes) >= minMarkedBatchSize)
		}
		if urgent == nil && bulk == nil {
			select {
			case <-o.signal:
			case <-o.session.Acknowledged():
			case <-o.session.Done():
			}
		}
	}
}

func (o *output) dequeueBatches() (urgent, bulk *outputBatch) {
	r := o.peer.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if o.keyCheckpoint != 0 && o.bulk.HasPassed(o.keyCheckpoint) {
		o.keyCheckpoint = 0
		r.drainSignal.notify()
	}
	// End-of-RIB must follow the whole table, so it waits for the bulk batches and no more are started.
	owesEndOfRIB := !o.sentEndOfRIB && o.bulk.HasPassed(o.tableCheckpoint)
	if owesEndOfRIB && len(o.batches) == 0 {
		urgent = newOutputBatch(o)
		urgent.endOfRIB, o.sentEndOfRIB = true, true
		r.sessionSignal.notify()
		return urgent, nil
	}
	outstandingCount := len(o.batches) + max(o.session.UnacknowledgedMarkers()-o.inTransitBatchCount, 0)
	if outstandingCount < urgentWindow {
		urgent = o.dequeue(o.urgent)
	}
	// Marked urgent batches can fill the window for good, so bulk then gets a fixed share.
	if urgent != nil && len(urgent.indexes) >= minMarkedBatchSize {
		o.urgentRunLength++
	}
	if (outstandingCount < bulkWindow || o.urgentRunLength >= urgentWindow/2) && !owesEndOfRIB {
		bulk, o.urgentRunLength = o.dequeueBulk(), 0
	}
	return urgent, bulk
}

// dequeue returns nil if nothing can be sent. A prefix stays queued while an earlier route to it is
// still to be written, which keeps the order per prefix.
func (o *output) dequeue(queue *rib.Set) *outputBatch {
	limit := unsignedBatchSize
	if o.sendsBGPsec() {
		limit = signedBatchSize
	}
	if queue.Len() == 0 {
		return nil
	}
	batch := newOutputBatch(o)
	batch.indexes = slices.DeleteFunc(queue.Take(batch.indexes, limit), func(index rib.Index) bool {
		isBlocked := o.unwritten.Contains(index)
		if o.unwritten.Add(index); isBlocked {
			queue.Add(index)
		}
		return isBlocked
	})
	if len(batch.indexes) == 0 {
		batch.free()
		return nil
	}
	batch.copyRoutes()
	o.batches = append(o.batches, batch)
	return batch
}

func (o *output) writeBatch(batch *outputBatch, messages []byte, isMarked bool) {
	write := o.session.Write
	if isMarked {
		write = o.session.WriteMarked
	}
	if len(messages) > 0 {
		if err := write(messages); err != nil {
			o.session.Close(err)
		}
	}
	o.peer.router.mutex.Lock()
	defer o.peer.router.mutex.Unlock()
	for _, index := range batch.indexes {
		o.unwritten.Remove(index)
	}
	o.batches = slices.DeleteFunc(o.batches, func(other *outputBatch) bool { return other == batch })
	for _, waiter := range batch.waiters {
		waiter <- struct{}{}
	}
	batch.free()
}

// waitOutputConsumed returns when the peer has consumed every route dequeued so far.
func (o *output) waitOutputConsumed(ctx context.Context) error {
	o.peer.router.mutex.Lock()
	written := make(chan struct{}, len(o.batches))
	for _, batch := range o.batches {
		batch.waiters = append(batch.waiters, written)
	}
	o.peer.router.mutex.Unlock()
	for range cap(written) {
		select {
		case <-written:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return o.session.WaitOutputConsumed(ctx)
}
