package egress

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

type familySet = [bgp.FamilyCount]bool

// Sender is the sending half of an established session.
type Sender struct {
	pipeline *Pipeline
	table    *rib.Table
	session  *bgp.Session
	// source holds the peer's own routes, which it is not sent.
	source  *rib.Source
	peerASN uint32
	// isClient means that the router is the peer's route server.
	isClient bool
	// families are those that the session negotiated, and bgpsec those in which the peer takes signed routes.
	families, bgpsec                                  familySet
	sendsCompact, sendsHints, sendsPacked, sendsTrees bool
	signal                                            chan struct{}
	export                                            atomic.Pointer[policy.Export]
	// bulkWriteMutex lets one bulk batch at a time wait for the socket, so an urgent one waits for at most one.
	bulkWriteMutex sync.Mutex
	// bulkDequeueMutex does the same for mutex. Its waiters are outside transactions, where they delay no change to the table.
	bulkDequeueMutex sync.Mutex

	// The remaining fields need either a rib.Tx, or a rib.ReadTx and then mutex.
	mutex sync.Mutex
	queue outputQueue
	// sentUnsigned holds the advertised routes that the peer could take signed but did not get so.
	// unconvertible is the subset that is packed, which the peer does not take.
	sentUnsigned, unconvertible rib.Set
	// alternatives holds the prefixes for which a client was last sent another route than the selected one.
	alternatives sparseSet
	// originSets is nil unless the routes that the router signs first are packed.
	originSets *originSets
	logReader  logReader
	external   externalRoutes
	defaults   defaultRoutes
	barrier    changeBarrier
	backlog    backlogState
	// awaitedSets are the sets of queue for which a drain gate waits.
	awaitedSets                                 []*rib.Set
	isStarted, isTableComplete, hasSentEndOfRIB bool
	// isBulkBlocked means that the last bulk dequeue found only unwritten or held prefixes.
	isBulkBlocked bool
	sentKeys      sentKeys
	// rejectedKeys are those of SetRejectedKeys, and sendsPathKeys follows SetViewOutdated.
	rejectedKeys  rib.KeySet
	sendsPathKeys bool
	// sentPathKeys holds the prefixes that were last announced with path keys.
	sentPathKeys rib.Set
	retiredSKIs  []model.SKI
	requested    requests
	requestLimit requestLimit
	// writes have been dequeued but not yet written.
	writes []*pendingWrite
	urgent urgentState
	// workerCount counts the goroutines that each send one bulk batch; waitingWorkerCount of them have yet to dequeue.
	workerCount, waitingWorkerCount int
	// resignBatchSize is the number of routes in the last full batch, if that had re-signs from dequeueResigns, and otherwise 0.
	resignBatchSize int
	// socketWindow applies if lacksMarkers.
	lacksMarkers bool
	socketWindow socketWindow
	// urgentRunLength counts the marked urgent batches since bulk had its turn.
	urgentRunLength int
	signatureCache  *signatureCache
	sentCount       uint64
}

// AddSender returns the sender of a session. It queues nothing before Run.
func (p *Pipeline) AddSender(tx *rib.Tx, session *bgp.Session, source *rib.Source, export *policy.Export) *Sender {
	s := &Sender{
		pipeline: p, table: p.options.Table, session: session, source: source, peerASN: export.ASN, signal: make(chan struct{}, 1),
		queue: outputQueue{advertised: tx.NewSet(), unwritten: tx.NewSet(), held: tx.GetHeld()}, sentKeys: newSentKeys(),
		defaults: defaultRoutes{isPending: export.OriginatesDefault()}, barrier: changeBarrier{waits: map[model.KeyID]barrierWait{}},
	}
	s.export.Store(export)
	s.lacksMarkers = !session.Local.Markers || !session.Remote.Markers
	for family := range s.bgpsec {
		s.families[family] = session.Local.Families[family] && session.Remote.Families[family]
		s.bgpsec[family] = session.Local.BGPsecSend[family] && session.Remote.BGPsecReceive[family] && session.Encoding.FourByteASN
	}
	s.sendsCompact = s.SendsBGPsec() && session.Features.Has(bgp.FeatureCompactResign)
	s.sendsHints = s.sendsCompact && session.Encoding.ExtendedMessages && session.GetRoundTripTime() < maxHintRoundTripTime
	if s.sendsHints {
		p.hintSenders = append(p.hintSenders, s)
	}
	s.sendsPacked = s.SendsBGPsec() && session.Features.Has(bgp.FeaturePacked) && session.Encoding.ExtendedMessages
	s.sendsTrees = s.sendsPacked && session.Features.Has(bgp.FeatureBatchSignatures)
	s.isClient = export.IsRouteServerClient
	p.senders = append(p.senders, s)
	p.updateHasClients(tx)
	s.selectOriginSets(export)
	p.shareSignatures(s.peerASN)
	return s
}

// RemoveSender frees a sender whose Run has returned or was never called.
func (p *Pipeline) RemoveSender(tx *rib.Tx, sender *Sender) {
	isRemoved := func(other *Sender) bool { return other == sender }
	p.senders = slices.DeleteFunc(p.senders, isRemoved)
	p.hintSenders = slices.DeleteFunc(p.hintSenders, isRemoved)
	p.updateHasClients(tx)
	p.dropUnusedOriginSets()
	p.sendRounds.removeSender(sender)
	tx.FreeSet(sender.queue.advertised)
	tx.FreeSet(sender.queue.unwritten)
}

// SendsBGPsec reports whether the peer takes signed routes.
func (s *Sender) SendsBGPsec() bool { return s.bgpsec != familySet{} }

// SendsPacked reports whether the peer takes packed routes.
func (s *Sender) SendsPacked() bool { return s.sendsPacked }

func (s *Sender) isSigning() bool { return s.SendsBGPsec() && !s.session.Encoding.Internal }

// accessState runs use with access to the table and to all fields of the sender.
func (s *Sender) accessState(use func(*rib.ReadTx)) {
	s.table.Read(func(tx *rib.ReadTx) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		use(tx)
	})
}

// changeQueues is access that then wakes the writer.
func (s *Sender) changeQueues(change func(*rib.ReadTx)) {
	s.accessState(func(tx *rib.ReadTx) {
		s.backlog.noteChange(time.Now)
		change(tx)
	})
	notify.Send(s.signal)
}

// QueueTable advertises all routes again.
func (s *Sender) QueueTable() {
	s.changeQueues(func(tx *rib.ReadTx) {
		s.queue.addTable(tx.GetIndexLimit())
		s.defaults.isPending = s.defaults.isPending || s.GetExport().OriginatesDefault()
	})
}

// IsAdvertised reports whether the peer has been sent a route to the prefix.
func (s *Sender) IsAdvertised(_ *rib.ReadTx, index rib.Index) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.advertised.Contains(index)
}

// Status describes a Sender.
type Status struct {
	// QueuedCount includes the prefixes that are dequeued but not written, and those that are due to be withdrawn.
	AdvertisedCount, QueuedCount int
	// UnconvertibleCount counts the packed routes that a BGPsec peer without that format has unsigned.
	UnconvertibleCount int
	// SentCount counts the prefixes announced or withdrawn.
	SentCount uint64
	// IsStarted means that the table has been queued.
	IsStarted, HasSentEndOfRIB bool
}

// GetStatus describes the sender.
func (s *Sender) GetStatus(*rib.ReadTx) Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Status{
		AdvertisedCount: s.queue.advertised.Len(), SentCount: s.sentCount, HasSentEndOfRIB: s.hasSentEndOfRIB,
		UnconvertibleCount: s.unconvertible.Len(), IsStarted: s.isStarted,
		QueuedCount: s.queue.countLane(laneUrgent) + s.countBulk() + s.queue.unwritten.Len() + s.external.getCount(),
	}
}

// WaitOutputConsumed returns when the peer has consumed every route dequeued so far, or the session has ended.
func (s *Sender) WaitOutputConsumed(ctx context.Context) error {
	var written chan struct{}
	s.accessState(func(*rib.ReadTx) {
		written = make(chan struct{}, len(s.writes))
		for _, write := range s.writes {
			write.waiters = append(write.waiters, written)
		}
	})
	for range cap(written) {
		select {
		case <-written:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.session.WaitOutputConsumed(ctx)
}
