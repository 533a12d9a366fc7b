package egress

import (
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// A peer that acknowledges markers is sent at most this many batches that it has not processed.
	// The small bulk window keeps re-signs in the sender's queue, where urgent updates pass them,
	// and out of socket buffers, where nothing can.
	bulkWindow   = 2
	urgentWindow = 8
	// Both windows grow by one batch for each roundTripPerBatch of a link's round-trip time, so that
	// a long link still carries about 100,000 signed routes a second.
	roundTripPerBatch      = 5 * time.Millisecond
	maxInTransitBatchCount = 60
	// Urgent batches smaller than this are sent without a marker, to avoid one acknowledgement per update.
	minMarkedBatchSize = 64
)

// Run sends the table, End-of-RIB and then all changes, until the session ends. Urgent batches are
// encoded and written at once. Bulk batches get their own goroutines, so an urgent update never
// waits for their signatures.
func (s *Sender) Run() {
	inTransitCount := min(int(s.session.GetRoundTripTime()/roundTripPerBatch), maxInTransitBatchCount)
	s.access(func(tx *rib.ReadTx) {
		s.isStarted = true
		s.bulk.AddBelow(tx.GetIndexLimit())
		s.firstTable.AddBelow(tx.GetIndexLimit())
	})
	var workers sync.WaitGroup
	defer workers.Wait()
	var written *pendingWrite
	for isOpen := true; isOpen; {
		var work writerWork
		isOpen = s.session.Err() == nil
		unprocessedCount := max(s.session.UnacknowledgedMarkers()-inTransitCount, 0)
		s.access(func(tx *rib.ReadTx) {
			if written != nil {
				s.finishWrite(written)
			}
			if isOpen {
				work = s.planWork(tx, unprocessedCount)
			}
		})
		for range work.workerCount {
			workers.Go(s.sendBulkBatch)
		}
		switch written = nil; {
		case work.urgent != nil:
			written = work.urgent.encode()
			s.writeMessages(written.messages, written.routeCount >= minMarkedBatchSize)
		case work.sendsDefaults:
			s.sendDefaultRoutes()
		case work.sendsEndOfRIB:
			s.sendEndOfRIB()
		default:
			select {
			case <-s.signal:
			case <-s.session.Acknowledged():
			case <-s.session.Done():
			}
		}
	}
}

// writerWork is what the writer does next.
type writerWork struct {
	urgent                       *batch
	workerCount                  int
	sendsDefaults, sendsEndOfRIB bool
}

func (s *Sender) planWork(tx *rib.ReadTx, unprocessedCount int) (work writerWork) {
	// Default routes and End-of-RIB must follow the earlier batches, so no more are started meanwhile.
	if len(s.writes) == 0 && (s.isDefaultPending() || s.isEndOfRIBPending()) {
		return writerWork{sendsDefaults: s.isDefaultPending(), sendsEndOfRIB: s.isEndOfRIBPending()}
	}
	if s.workerCount+unprocessedCount < urgentWindow {
		work.urgent = s.dequeue(tx, &s.urgent)
	}
	// Marked urgent batches can fill the window for good, so bulk then gets a fixed share.
	if work.urgent != nil && work.urgent.write.routeCount >= minMarkedBatchSize {
		s.urgentRunLength++
	}
	for s.needsWorker() && (s.workerCount+unprocessedCount < bulkWindow || s.urgentRunLength >= urgentWindow/2) {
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
		maxWorkerCount = cap(s.pipeline.encoderTokens)
	}
	return s.workerCount < maxWorkerCount && s.getBulkCount() > s.waitingWorkerCount*signedBatchSize &&
		!s.isBulkBlocked && !s.isDefaultPending() && !s.isEndOfRIBPending()
}

func (s *Sender) sendBulkBatch() {
	var dequeued *batch
	var write *pendingWrite
	s.pipeline.encoderTokens <- struct{}{}
	s.access(func(tx *rib.ReadTx) {
		s.waitingWorkerCount--
		dequeued = s.dequeue(tx, s.selectBulkQueue())
		s.isBulkBlocked = dequeued == nil && len(s.writes) > 0
	})
	if dequeued != nil {
		background.Run(len(dequeued.signedRoutes), func() { write = dequeued.encode() })
	}
	<-s.pipeline.encoderTokens
	if write != nil {
		s.writeMessages(write.messages, true)
	}
	s.changeQueues(func(*rib.ReadTx) {
		s.workerCount--
		if write != nil {
			s.finishWrite(write)
		}
	})
}

func (s *Sender) writeMessages(messages []byte, isMarked bool) {
	// A failed write has closed the session, which ends Run.
	if len(messages) > 0 && isMarked {
		_ = s.session.WriteMarked(messages)
	} else if len(messages) > 0 {
		_ = s.session.Write(messages)
	}
}

func (s *Sender) isEndOfRIBPending() bool { return !s.hasSentEndOfRIB && s.firstTable.Len() == 0 }

func (s *Sender) sendEndOfRIB() {
	var messages []byte
	for family, isNegotiated := range s.families {
		if isNegotiated {
			messages = bgp.AppendEndOfRIB(messages, bgp.Family(family))
		}
	}
	s.writeMessages(messages, false)
	s.access(func(*rib.ReadTx) { s.hasSentEndOfRIB = true })
	notify.Send(s.pipeline.options.EndOfRIBSent)
}

func (s *Sender) isDefaultPending() bool {
	export := s.GetExport()
	return export != s.defaultExport && (export.OriginatesDefault() || s.defaultExport != nil && s.defaultExport.OriginatesDefault())
}

// sendDefaultRoutes announces or withdraws the router's own default routes, which are unsigned.
func (s *Sender) sendDefaultRoutes() {
	b := &batch{sender: s, export: s.GetExport(), write: &pendingWrite{}}
	for family, isNegotiated := range s.families {
		prefixes := []bgp.Prefix{{Family: bgp.Family(family)}}
		if isNegotiated && b.export.OriginatesDefault() {
			route := group{Attributes: policy.NewLocalAttributes(0)}
			b.export.Apply(policy.Decision{}, &route.Attributes, bgp.Family(family), &route.outgoing)
			b.encodeUnsigned(&route, prefixes)
		} else if isNegotiated {
			b.write.messages = bgp.AppendWithdrawals(b.write.messages, prefixes)
		}
	}
	s.writeMessages(b.write.messages, false)
	s.access(func(*rib.ReadTx) { s.defaultExport = b.export })
}
