package egress

import (
	"context"
	"math"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// The session's window keeps bulk batches in the sender's queue, where urgent updates pass them, and out
	// of socket buffers, where nothing can. Urgent batches may exceed it by urgentAllowance.
	urgentAllowance = 32
	// urgentShare is the number of marked urgent batches after which a bulk batch is sent regardless of the window.
	urgentShare = 16
	// Urgent batches smaller than this are sent without a marker, to avoid one acknowledgement per update.
	minMarkedBatchSize = 64
)

// Run sends the table, End-of-RIB and then all changes, until the session ends. Urgent batches that
// no directSend took are encoded and written at once. Bulk batches get their own goroutines, so an urgent
// update never waits for their signatures. End-of-RIB waits until tableComplete is closed.
func (s *Sender) Run(tableComplete <-chan struct{}) {
	s.accessState(func(tx *rib.ReadTx) {
		s.isStarted = true
		if s.pipeline.options.RecordEvent != nil {
			s.backlog.queued = make(chan struct{}, 1)
			s.backlog.noteChange(time.Now)
		}
		s.logReader.sequence = s.pipeline.log.sequence
		s.queue.addTable(tx.GetIndexLimit())
		if s.session.Remote.Restarting {
			s.pipeline.recent.queueNewest(&s.queue)
		}
	})
	var workers sync.WaitGroup
	defer workers.Wait()
	defer s.waitForDirectSends()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if s.SendsBGPsec() || s.session.Encoding.PathKeys {
		workers.Go(func() { s.confirmOutput(ctx) })
	}
	if s.pipeline.options.RecordEvent != nil {
		workers.Go(func() { s.measureBacklog(ctx) })
	}
	var written *pendingWrite
	for isOpen := true; isOpen; {
		select {
		case <-tableComplete:
			tableComplete = nil
			s.completeTable()
		default:
		}
		var work writerWork
		isOpen = s.session.Err() == nil
		freeWindow := s.session.GetFreeWindow()
		s.accessState(func(tx *rib.ReadTx) {
			if written != nil {
				s.finishUrgent(written)
			}
			if isOpen {
				work = s.planWork(tx, freeWindow)
				work.requested = s.requested
				s.requested = requests{}
			}
		})
		for range work.workerCount {
			workers.Go(s.sendBulkBatch)
		}
		s.sendRequests(&work.requested)
		written = nil
		switch {
		case work.blockedWrite != nil:
			written = work.blockedWrite
			s.writeMessages(written.messages, false)
		case work.urgent != nil:
			written = work.urgent.encode()
			s.writeMessages(written.messages, written.routeCount >= minMarkedBatchSize)
		case work.defaultExport != nil:
			s.sendDefaultRoutes(work.defaultExport, work.replacedDefaults)
			s.accessState(func(*rib.ReadTx) { s.defaults.isSending = false })
		case work.sendsEndOfRIB:
			s.sendEndOfRIB()
		default:
			select {
			case <-s.signal:
			case <-tableComplete:
			case <-s.session.Acknowledged():
			case <-s.session.Done():
			}
		}
	}
}

// writerWork is what the writer does next.
type writerWork struct {
	requested     requests
	urgent        *batch
	blockedWrite  *pendingWrite
	workerCount   int
	sendsEndOfRIB bool
	// defaultExport is set if the router's own default routes are to be sent under it.
	defaultExport *policy.Export
	// replacedDefaults are the families in which the table's default route follows.
	replacedDefaults familySet
}

func (s *Sender) planWork(tx *rib.ReadTx, freeWindow int) (work writerWork) {
	if s.workerCount == 0 && s.countBulk() == 0 {
		s.session.RestartWindow()
		s.socketWindow = socketWindow{}
	}
	s.advanceDefaultWithdrawal()
	// Default routes and End-of-RIB must follow the earlier batches, so no more are started meanwhile.
	isIdle := len(s.writes) == 0
	if isIdle && s.defaults.isPending {
		s.defaults = defaultRoutes{isSending: true}
		work.defaultExport = s.GetExport()
		if !work.defaultExport.OriginatesDefault() {
			work.replacedDefaults = s.queueLearnedDefaults(tx)
		}
		return work
	}
	if isIdle && s.isEndOfRIBPending() {
		return writerWork{sendsEndOfRIB: true}
	}
	work.blockedWrite = s.urgent.blockedWrite
	s.urgent.blockedWrite = nil
	if freeWindow > -urgentAllowance || s.queue.countLane(laneUrgent) < minMarkedBatchSize {
		work.urgent = s.dequeueUrgent(tx)
	}
	// Marked urgent batches can fill the window for good, so bulk then gets a fixed share.
	if work.urgent != nil && work.urgent.write.routeCount >= minMarkedBatchSize {
		s.urgentRunLength++
	}
	for s.needsWorker() && (s.workerCount < freeWindow || s.urgentRunLength >= urgentShare) {
		s.urgentRunLength = 0
		s.workerCount++
		s.waitingWorkerCount++
		work.workerCount++
	}
	return work
}

// needsWorker reports whether another bulk batch can start, if the window allows it.
func (s *Sender) needsWorker() bool {
	maxWorkerCount := 1
	if s.SendsBGPsec() {
		maxWorkerCount = background.GetMaxSlotCount()
	}
	if s.lacksMarkers {
		maxWorkerCount = min(maxWorkerCount, s.socketWindow.getSize())
	}
	return s.workerCount < maxWorkerCount && s.countSendable() > s.waitingWorkerCount*max(s.resignBatchSize, signedBatchSize) &&
		!s.isBulkBlocked && !s.isDefaultPending() && !s.isEndOfRIBPending()
}

func (s *Sender) sendBulkBatch() {
	var dequeued *batch
	var write *pendingWrite
	s.acquireEncoder()
	s.bulkDequeueMutex.Lock()
	s.table.ReadBulk(func(tx *rib.ReadTx) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.waitingWorkerCount--
		dequeued = s.dequeueBulk(tx)
		s.isBulkBlocked = dequeued == nil && len(s.writes)+s.queue.held.Len() > 0
	})
	s.bulkDequeueMutex.Unlock()
	dequeuedAt := time.Now()
	if dequeued != nil {
		dequeued.waitForReused()
		background.Run(dequeued.estimateWork(), func() { write = dequeued.encode() })
	}
	s.releaseEncoder()
	encodedAt := time.Now()
	if write != nil {
		s.bulkWriteMutex.Lock()
		s.writeMessages(write.messages, true)
		s.bulkWriteMutex.Unlock()
	}
	writeTime := time.Since(encodedAt)
	s.changeQueues(func(*rib.ReadTx) {
		s.workerCount--
		if write != nil {
			s.socketWindow.recordBatch(encodedAt.Sub(dequeuedAt), writeTime, background.GetMaxSlotCount())
			s.shareAdvertisedBlocks(write)
			s.finishWrite(write)
		}
	})
}

// shareAdvertisedBlocks saves memory on a route server, whose clients get nearly the same prefixes.
func (s *Sender) shareAdvertisedBlocks(write *pendingWrite) {
	if s.isClient && len(s.pipeline.senders) >= minLoggedSenderCount {
		for _, word := range write.words {
			s.queue.advertised.ShareBlock(word.index, &s.pipeline.advertisedBlocks)
		}
	}
}

func (s *Sender) acquireEncoder() {
	if s.SendsBGPsec() {
		background.AcquireSlot(background.PriorityOutput)
	} else {
		s.pipeline.encoderTokens <- struct{}{}
	}
}

func (s *Sender) releaseEncoder() {
	if s.SendsBGPsec() {
		background.ReleaseSlot()
	} else {
		<-s.pipeline.encoderTokens
	}
}

func (s *Sender) writeMessages(messages []byte, isMarked bool) {
	// A failed write has closed the session, which ends Run.
	if len(messages) > 0 && isMarked {
		_ = s.session.WriteMarked(messages)
	} else if len(messages) > 0 {
		_ = s.session.Write(messages)
	}
}

// completeTable makes End-of-RIB follow the changes so far.
func (s *Sender) completeTable() {
	s.accessState(func(*rib.ReadTx) {
		s.copyLoggedChanges(math.MaxInt, math.MaxInt)
		s.queue.markFirstTable()
		s.isTableComplete = true
	})
}

func (s *Sender) isEndOfRIBPending() bool {
	return s.isTableComplete && !s.hasSentEndOfRIB && s.queue.firstTable.Len() == 0
}

func (s *Sender) sendEndOfRIB() {
	var messages []byte
	for family, isNegotiated := range s.families {
		if isNegotiated {
			messages = bgp.AppendEndOfRIB(messages, bgp.Family(family))
		}
	}
	s.writeMessages(messages, false)
	s.accessState(func(*rib.ReadTx) { s.hasSentEndOfRIB = true })
	notify.Send(s.pipeline.options.EndOfRIBSent)
}
