package router

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rib"
	"pathseal.example/pathseal/internal/transition"
)

const (
	// A batch is the most that an urgent update waits for in the sender.
	signedBatchSize   = 512
	unsignedBatchSize = 4096
	// A peer that acknowledges markers is sent at most this many batches that it has not processed.
	// The small bulk window keeps re-signs in the sender's queue, where urgent updates pass them,
	// and out of socket buffers, where nothing can.
	bulkWindow   = 2
	urgentWindow = 6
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
	// batchToken is held from dequeueing a batch until it is written.
	batchToken chan struct{}
	// exportsAll is true for customers and iBGP peers; forbiddenFlags keep a route from this peer.
	exportsAll     bool
	forbiddenFlags rib.Flags

	// The router's mutex guards the remaining fields.
	advertised *rib.Set
	// urgent holds withdrawals and changed routes; bulk holds re-signs and table transfers.
	urgent, bulk *rib.Set
	needsSignal  bool
	sentEndOfRIB bool
	// tableCheckpoint and keyCheckpoint tell when bulk has sent the first table and the last key switch.
	tableCheckpoint, keyCheckpoint uint64
	signatureCache                 *signatureCache
}

// newOutput is called with the router's lock held.
func newOutput(p *peer, session *bgp.Session) *output {
	table := p.router.table
	o := &output{
		peer: p, session: session, signal: newSignal(), batchToken: make(chan struct{}, 1),
		exportsAll: p.internal || p.config.Role == RoleCustomer, forbiddenFlags: rib.FlagNoAdvertise,
		advertised: table.NewSet(), urgent: table.NewSet(), bulk: table.NewSet(),
	}
	if !p.internal {
		o.forbiddenFlags |= rib.FlagNoExport
	}
	for family := range o.bgpsec {
		o.bgpsec[family] = session.Local.BGPsecSend[family] && session.Remote.BGPsecReceive[family] && session.Encoding.FourByteASN
	}
	o.queueTable()
	o.tableCheckpoint = o.bulk.Checkpoint()
	return o
}

func (o *output) free() {
	for _, set := range []*rib.Set{o.advertised, o.urgent, o.bulk} {
		o.peer.router.table.FreeSet(set)
	}
}

func (o *output) sendsBGPsec() bool { return o.bgpsec != familySet{} }

func (o *output) getQueuedCount() int { return o.urgent.Len() + o.bulk.Len() }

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
			return route.State() != transition.StateUnsigned && o.advertised.Contains(index)
		})
		o.keyCheckpoint = o.bulk.Checkpoint()
	}
}

// run sends until the session ends. It alternates between the queues, so that neither starves.
func (o *output) run() error {
	select {
	case <-o.peer.router.advertising:
	case <-o.session.Done():
		return o.session.Err()
	}
	for {
		urgentCount, err := o.sendBatch(o.urgent, urgentWindow)
		if err != nil {
			return err
		}
		bulkCount, err := o.sendBatch(o.bulk, bulkWindow)
		if err != nil {
			return err
		}
		if urgentCount+bulkCount > 0 {
			continue
		}
		select {
		case <-o.signal:
		case <-o.session.Acknowledged():
		case <-o.session.Done():
			return o.session.Err()
		}
	}
}

// sendBatch returns the number of prefixes that it took from queue.
func (o *output) sendBatch(queue *rib.Set, window int) (int, error) {
	if o.session.UnacknowledgedMarkers() >= window {
		return 0, nil
	}
	o.batchToken <- struct{}{}
	defer func() { <-o.batchToken }()
	batch := newOutputBatch(o)
	defer batch.free()
	batch.dequeue(queue)
	switch messages := batch.encode(); {
	case len(messages) == 0:
		return len(batch.indexes), nil
	case queue == o.bulk || len(batch.indexes) >= minMarkedBatchSize:
		return len(batch.indexes), o.session.WriteMarked(messages)
	default:
		return len(batch.indexes), o.session.Write(messages)
	}
}
