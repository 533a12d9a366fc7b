package egress

import (
	"math"
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// A batch ends after batchSize prefixes that are not sent packed, or when its signed routes reach maxBatchWeight.
	batchSize      = 2048
	maxBatchWeight = 16 << 10
	// routeWeight is that of a BGPsec route, of a prefix set, and of each group that is sent whole. Each packed route adds
	// the weight of its announcement or re-sign.
	routeWeight        = 32
	packedRouteWeight  = 4
	packedResignWeight = 2
	// A re-sign with hints weighs hintWeight per new signature, because the peer verifies them fastest in thousands.
	hintWeight      = 4
	signedBatchSize = maxBatchWeight / routeWeight
	// urgentBatchSize is smaller, because every session can have an urgent batch at the same time.
	urgentBatchSize = 128
)

// pendingWrite is a batch from its dequeue to the end of its write.
type pendingWrite struct {
	pools      *batchPools
	words      []setWord
	routeCount int
	messages   []byte
	// waiters each get a value, for which they have capacity, once the messages are written.
	waiters []chan<- struct{}
}

// countLogged counts all uncopied changes in the log as one.
func (s *Sender) countLogged() int {
	if s.isStarted && s.logReader.isBehind(&s.pipeline.log) {
		return 1
	}
	return 0
}

func (s *Sender) countBulk() int { return s.queue.countBulk() + s.countLogged() }

func (s *Sender) countSendable() int {
	return s.queue.countSendable(s.pipeline.getResignOrder()) + s.countLogged()
}

// getRelevantWord returns at least the prefixes of one word that the peer has or may be sent.
func (s *Sender) getRelevantWord(wordIndex int) uint64 {
	if s.isClient || s.GetExport().PermitsHeader(&policy.Header{Flags: policy.FlagCustomersOnly}) {
		return math.MaxUint64
	}
	return s.pipeline.unrestricted.GetWord(wordIndex) | s.queue.advertised.GetWord(wordIndex)
}

// queueChanges reports whether the writer has to be woken.
func (s *Sender) queueChanges(tx *rib.Tx, changes []rib.BestChange, isBulk bool) bool {
	export := s.GetExport()
	queue := &s.queue
	selected := queue.selectChangeLane(isBulk)
	urgentCount := queue.countLane(laneUrgent)
	bulkCount := queue.countLane(laneBulk) + queue.countLane(laneResigns)
	for position := range changes {
		change := &changes[position]
		word := setWord{change.WordIndex, change.Mask}
		isResign := change.Kind.IsResign() || change.Kind == rib.ChangeAlternativeSignatures
		if isResign && s.mayWithholdRoutes() {
			queue.addChanges(selected, setWord{word.index, word.mask & (s.alternatives.GetWord(word.index) | ^queue.advertised.GetWord(word.index))})
		}
		switch {
		case isResign && !s.SendsBGPsec() && !s.sendsPathKeys:
			continue // A re-signing storm ends at the island's edge.
		case change.Kind == rib.ChangeSignatures:
			queue.addReceivedResigns(setWord{word.index, word.mask &^ s.alternatives.GetWord(word.index)})
			continue
		case change.Kind == rib.ChangeFormat:
			queue.addReceivedFormatChanges(setWord{word.index, word.mask &^ s.alternatives.GetWord(word.index)})
			continue
		case change.Kind == rib.ChangeAlternative:
			word.mask &= s.getAlternativeWord(word.index)
			s.recordExternalChanges(tx, word)
		case change.Kind == rib.ChangeAlternativeSignatures:
			word.mask &= s.alternatives.GetWord(word.index)
		case change.Source == nil || !s.isClient && (change.Source == s.source || !export.PermitsHeader(&policy.Header{Flags: change.Flags})):
			word.mask &= queue.advertised.GetWord(word.index)
		}
		queue.addChanges(selected, word)
	}
	return queue.countLane(laneUrgent) > urgentCount || queue.countLane(laneBulk)+queue.countLane(laneResigns) > bulkCount && s.needsWorker()
}

// dequeueBulk returns nil if no prefix outside laneUrgent can be sent now.
func (s *Sender) dequeueBulk(tx *rib.ReadTx) *batch {
	const maxCopiedBlockCount = 16
	s.copyLoggedChanges(batchSize, maxCopiedBlockCount)
	if s.awaitsOwnKey() {
		s.queue.postponeAll()
	}
	return s.dequeueBatch(tx, s.queue.selectBulkLane(s.pipeline.getResignOrder()))
}

// dequeueBatch returns nil if the lane has no prefix that can be sent now.
func (s *Sender) dequeueBatch(tx *rib.ReadTx, selected lane) *batch {
	if s.queue.countLane(selected) == 0 || s.isDefaultPending() {
		return nil
	}
	pools := &bulkPools
	maxSize := batchSize
	if selected == laneUrgent {
		pools = &urgentPools
		maxSize = urgentBatchSize
	}
	b := newBatch(s, pools)
	for b.size < maxSize && b.weight < maxBatchWeight && (selected != laneUrgent || len(b.routes) < maxSize) {
		word := s.queue.findNext(selected, (maxBatchWeight-b.weight+routeWeight-1)/routeWeight)
		if word.mask == 0 {
			break
		}
		b.size++
		relevant := setWord{word.index, word.mask & s.getRelevantWord(word.index)}
		if s.SendsBGPsec() {
			prefetchRoutes(tx, relevant)
		}
		if s.sendsPacked {
			word.mask = word.mask&^relevant.mask | b.dequeueSets(tx, selected, relevant)
			word.mask = s.queue.findSendable(selected, word)
		}
		b.dequeueWord(tx, selected, word)
	}
	s.queue.restoreBlocked(selected)
	s.signalDrainedQueues()
	s.signalDefaultWithdrawal()
	if len(b.write.words) == 0 {
		defer pools.writes.Put(b.write)
		b.free()
		return nil
	}
	b.copyRoutes(tx)
	b.copyAlternatives(tx)
	b.extendAttestations(tx)
	b.offerResigns()
	if b.weight >= maxBatchWeight {
		s.resignBatchSize = b.write.routeCount * min(len(b.resignWords)+len(b.reused), 1)
	}
	s.writes = append(s.writes, b.write)
	s.sentCount += uint64(b.write.routeCount)
	return b
}

func prefetchRoutes(tx *rib.ReadTx, word setWord) {
	indexes := make([]rib.Index, 0, 64)
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, rib.GetFirstIndex(word.index, mask))
	}
	tx.PrefetchRoutes(nil, indexes)
}

// dequeueWord adds the prefixes of word to the batch, or postpones them.
func (b *batch) dequeueWord(tx *rib.ReadTx, selected lane, word setWord) {
	s := b.sender
	word.mask &^= b.postponeWord(tx, selected, word)
	dequeued := s.queue.dequeue(word, s.getRelevantWord(word.index))
	dequeued.changed |= s.alternatives.RemoveWord(word.index, word.mask)
	dequeued.changed |= s.logReader.findUncopied(&s.pipeline.log, word.index, dequeued.mask&^dequeued.changed)
	b.addPrefixes(tx, &dequeued)
}

// postponeWord returns the prefixes of word that it has postponed.
func (b *batch) postponeWord(tx *rib.ReadTx, selected lane, word setWord) (postponed uint64) {
	if selected == laneResigns {
		postponed = b.sender.findPostponed(tx, word)
	}
	if postponed != 0 {
		b.sender.queue.postpone(setWord{word.index, postponed})
		b.size += bits.OnesCount64(postponed) / 4
	}
	return postponed
}

func (s *Sender) finishWrite(write *pendingWrite) {
	s.queue.finishWrite(write.words)
	for _, waiter := range write.waiters {
		waiter <- struct{}{}
	}
	s.writes = slices.DeleteFunc(s.writes, func(other *pendingWrite) bool { return other == write })
	s.isBulkBlocked = false
	*write = pendingWrite{pools: write.pools, words: write.words[:0], messages: write.messages[:0]}
	write.pools.writes.Put(write)
}
