package egress

import (
	"sync"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// maxDirectBatchSize is the length of laneUrgent up to which a batch is sent directly. It is below minMarkedBatchSize.
	maxDirectBatchSize = 16
	// maxDirectRouteCount bounds the routes that one transaction sends directly, over all senders.
	// The writers of the other senders work in parallel.
	maxDirectRouteCount = 64
)

// directSend holds the small urgent batches that a transaction has dequeued. The goroutine that ran it signs
// them in one call and writes them without blocking, which wakes no other thread. See journal/single-updates.md.
type directSend struct {
	pipeline     *Pipeline
	batches      []directBatch
	routeCount   int
	signingQueue signingQueue
}

// directBatch is a batch until it is encoded, and then a write.
type directBatch struct {
	sender    *Sender
	batch     *batch
	write     *pendingWrite
	isWritten bool
}

// urgentState allows a sender one urgent batch at a time, so a peer that does not read holds no more memory than that.
type urgentState struct {
	// isInProgress is true from the dequeue of the batch until it is written.
	isInProgress bool
	// blockedWrite is a direct batch that found the session busy, and is left to the writer.
	blockedWrite *pendingWrite
	// directSends counts the directSend values that refer to the sender. It needs no lock.
	directSends sync.WaitGroup
}

var directSends pool.Pool[directSend]

// dequeueDirect adds the sender's urgent changes to direct, and reports whether its writer has nothing else to do.
func (s *Sender) dequeueDirect(tx *rib.Tx, direct *directSend) (isComplete bool) {
	count := s.queue.countLane(laneUrgent)
	if count > maxDirectBatchSize || direct.routeCount+count > maxDirectRouteCount || s.session.Err() != nil {
		return false
	}
	dequeued := s.dequeueUrgent(&tx.ReadTx)
	if dequeued != nil {
		s.urgent.directSends.Add(1)
		direct.batches = append(direct.batches, directBatch{sender: s, batch: dequeued})
		direct.routeCount += count
	}
	return dequeued != nil && !s.hasWriterWork()
}

// dequeueUrgent returns nil while another urgent batch is in progress.
func (s *Sender) dequeueUrgent(tx *rib.ReadTx) *batch {
	if s.urgent.isInProgress {
		return nil
	}
	dequeued := s.dequeueBatch(tx, laneUrgent)
	s.urgent.isInProgress = dequeued != nil
	return dequeued
}

func (s *Sender) finishUrgent(write *pendingWrite) {
	s.finishWrite(write)
	s.urgent.isInProgress = false
}

// hasWriterWork reports whether planWork may find anything to do.
func (s *Sender) hasWriterWork() bool {
	return s.queue.countLane(laneUrgent) > 0 || s.urgent.blockedWrite != nil || s.defaults.isPending || s.isEndOfRIBPending() ||
		s.needsWorker() && s.workerCount < s.session.GetFreeWindow()
}

// scheduleSend sends the batches once tx has ended, and frees d.
func (d *directSend) scheduleSend(tx *rib.Tx, pipeline *Pipeline) {
	if len(d.batches) == 0 {
		directSends.Put(d)
		return
	}
	d.pipeline = pipeline
	// The cache is not used, because a bulk batch holds its mutex while it signs.
	d.signingQueue.setSigner(pipeline, pipeline.key, nil)
	tx.SetContinuation(d.sendBatches)
}

func (d *directSend) sendBatches() {
	for _, direct := range d.batches {
		direct.batch.queueSignatures(&d.signingQueue)
	}
	d.signingQueue.finishSigning()
	for index := range d.batches {
		direct := &d.batches[index]
		direct.write = direct.batch.encodeMessages()
		direct.isWritten = len(direct.write.messages) == 0 || direct.sender.session.TryWrite(direct.write.messages)
	}
	d.pipeline.options.Table.Read(func(*rib.ReadTx) {
		for _, direct := range d.batches {
			direct.finishBatch()
		}
	})
	for _, direct := range d.batches {
		direct.sender.urgent.directSends.Done()
	}
	clear(d.batches)
	d.batches = d.batches[:0]
	d.routeCount = 0
	d.pipeline = nil
	directSends.Put(d)
}

func (d directBatch) finishBatch() {
	s := d.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d.isWritten {
		s.finishUrgent(d.write)
	} else {
		s.urgent.blockedWrite = d.write
	}
	if s.hasWriterWork() {
		notify.Send(s.signal)
	}
}

// waitForDirectSends follows a transaction that started after the session had closed, from which on no direct send starts.
func (s *Sender) waitForDirectSends() {
	s.urgent.directSends.Wait()
	s.accessState(func(*rib.ReadTx) {
		if s.urgent.blockedWrite != nil {
			s.finishUrgent(s.urgent.blockedWrite)
			s.urgent.blockedWrite = nil
		}
	})
}
