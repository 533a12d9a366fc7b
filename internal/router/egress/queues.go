package egress

import (
	"math"
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// A batch ends after batchSize prefixes, or when its signed routes reach maxBatchWeight.
	batchSize      = 2048
	maxBatchWeight = 4096
	// A re-sign with hints weighs its number of new signatures, because the peer verifies them fastest
	// in thousands. Any other signed route weighs routeWeight.
	routeWeight     = 8
	signedBatchSize = maxBatchWeight / routeWeight
	// urgentBatchSize is smaller, because every session can have an urgent batch at the same time.
	urgentBatchSize = 128
	// maxUrgentCount is the length of the urgent queue from which further changes are queued as bulk.
	maxUrgentCount = 4096
	// resignShare gives re-signs one in this many bulk batches while real changes are queued.
	resignShare = 4
)

// queues is a session's Adj-RIB-Out, as sets of prefixes. Dequeuing a prefix removes it from all queues.
type queues struct {
	// unwritten holds the prefixes that are dequeued but not written. They stay in the queues
	// meanwhile, which keeps the order per prefix.
	advertised, unwritten *rib.Set
	// urgent holds ordinary changes, bulk table transfers and changes to many routes, and resigns the
	// routes that changed only in signatures.
	urgent, bulk, resigns rib.Set
	// emergency is the subset of resigns that is sent first, and underRetiredKey the one that an
	// earlier key of the router may have signed.
	emergency, underRetiredKey rib.Set
	// resignedOnce is the subset of resigns whose received route was re-signed, and resignedRepeatedly the
	// subset of that for which it happened again, so that the number of changed hops is unknown.
	resignedOnce, resignedRepeatedly rib.Set
	// postponed holds re-signs that have left resigns, but not its subsets, to wait for another rollover.
	postponed rib.Set
	// awaitedQueues are those of the sets above for which a drain gate waits.
	awaitedQueues []*rib.Set
	// sentUnsigned holds the advertised routes that the peer could take signed but did not get so.
	sentUnsigned rib.Set
	// firstTable is the subset of bulk that End-of-RIB must follow.
	firstTable     rib.Set
	logReader      logReader
	external       externalRoutes
	bulkBatchCount int
	// isBulkBlocked means that the last bulk dequeue found only unwritten prefixes.
	isBulkBlocked bool
}

// setWord is one word of a rib.Set.
type setWord struct {
	index int
	mask  uint64
}

// pendingWrite is a batch from its dequeue to the end of its write.
type pendingWrite struct {
	pools      *batchPools
	words      []setWord
	routeCount int
	messages   []byte
	// waiters each get a value, for which they have room, once the messages are written.
	waiters []chan<- struct{}
}

// getBulkCount counts all uncopied changes in the log as one.
func (s *Sender) getBulkCount() int {
	count := s.bulk.Len() + s.resigns.Len() + s.postponed.Len()
	if s.isStarted && s.logReader.isBehind(&s.pipeline.log) {
		count++
	}
	return count
}

// getSendableCount is getBulkCount without the re-signs that are postponed or paused.
func (s *Sender) getSendableCount() int {
	return s.getBulkCount() - s.postponed.Len() - s.resigns.Len() + s.getResignQueue().Len()
}

func (s *Sender) getResignQueue() *rib.Set {
	if queue := s.getEmergencyQueue(); queue.Len() > 0 || s.pipeline.pauseTimer != nil {
		return queue
	}
	return &s.resigns
}

// getRelevantWord returns at least the prefixes of one word that the peer has or may be sent.
func (s *Sender) getRelevantWord(wordIndex int) uint64 {
	if s.GetExport().PermitsHeader(&policy.Header{Flags: policy.FlagCustomersOnly}) {
		return math.MaxUint64
	}
	return s.pipeline.unrestricted.GetWord(wordIndex) | s.advertised.GetWord(wordIndex)
}

// queueChanges reports whether the writer has to be woken.
func (s *Sender) queueChanges(changes []rib.BestChange, isBulk bool) bool {
	export, queue := s.GetExport(), &s.urgent
	if isBulk || s.urgent.Len() > maxUrgentCount {
		queue = &s.bulk
	}
	urgentCount, bulkCount := s.urgent.Len(), s.bulk.Len()+s.resigns.Len()
	for position := range changes {
		switch change := &changes[position]; {
		case change.Kind == rib.ChangeAlternative:
			queue.AddWord(change.WordIndex, change.Mask&s.external.getWord(change.WordIndex))
		case change.Kind == rib.ChangeSignatures && !s.SendsBGPsec(): // A re-signing storm ends at the island's edge.
		case change.Kind == rib.ChangeSignatures:
			if mask := change.Mask & s.advertised.GetWord(change.WordIndex); mask != 0 {
				s.resignedRepeatedly.AddWord(change.WordIndex, mask&s.resignedOnce.GetWord(change.WordIndex))
				s.resignedOnce.AddWord(change.WordIndex, mask)
				s.resigns.AddWord(change.WordIndex, mask)
				s.postponed.RemoveWord(change.WordIndex, mask)
			}
		case change.Source != nil && change.Source != s.source && export.PermitsHeader(&policy.Header{Flags: change.Flags}):
			queue.AddWord(change.WordIndex, change.Mask)
		default:
			queue.AddWord(change.WordIndex, change.Mask&s.advertised.GetWord(change.WordIndex))
		}
	}
	return s.urgent.Len() > urgentCount || s.bulk.Len()+s.resigns.Len() > bulkCount && s.needsWorker()
}

func (s *Sender) selectBulkQueue() *rib.Set {
	s.bulkBatchCount++
	s.copyLoggedChanges()
	if resigns := s.getResignQueue(); s.bulk.Len() == 0 || resigns.Len() > 0 && s.bulkBatchCount%resignShare == 0 {
		return resigns
	}
	return &s.bulk
}

// dequeue returns nil if the queue has no prefix that can be sent now.
func (s *Sender) dequeue(tx *rib.ReadTx, queue *rib.Set) *batch {
	if queue.Len() == 0 || s.isDefaultPending() {
		return nil
	}
	pools, maxSize := &bulkPools, batchSize
	if queue == &s.urgent {
		pools, maxSize = &urgentPools, urgentBatchSize
	}
	b, blocked := newBatch(s, pools), make([]setWord, 0, 16)
	for size := 0; queue.Len() > 0 && size < maxSize && b.weight < maxBatchWeight; size++ {
		wordIndex, mask := queue.TakeWord((maxBatchWeight - b.weight + routeWeight - 1) / routeWeight)
		if unwritten := mask & s.unwritten.GetWord(wordIndex); unwritten != 0 {
			blocked, mask = append(blocked, setWord{wordIndex, unwritten}), mask&^unwritten
		}
		if queue == &s.resigns && mask != 0 {
			kept := s.postponeRoutes(tx, wordIndex, mask)
			size, mask = size+bits.OnesCount64(mask&^kept)/4, kept
		} else if mask == 0 {
			continue
		}
		word := s.removeFromQueues(setWord{wordIndex, mask})
		if queue == &s.urgent || queue == &s.bulk {
			word.changed = mask
		}
		word.mask &= s.getRelevantWord(wordIndex)
		word.changed |= s.logReader.findUncopied(&s.pipeline.log, wordIndex, word.mask&^word.changed)
		s.unwritten.AddWord(wordIndex, word.mask)
		b.addPrefixes(tx, &word)
		size += bits.OnesCount64(word.mask)
	}
	for _, word := range blocked {
		queue.AddWord(word.index, word.mask)
	}
	s.signalDrainedQueues()
	if len(b.write.words) == 0 {
		defer pools.writes.Put(b.write)
		b.free()
		return nil
	}
	b.copyRoutes(tx)
	s.writes, s.sentCount = append(s.writes, b.write), s.sentCount+uint64(b.write.routeCount)
	return b
}

// dequeuedWord is a setWord with the subsets that say how its routes changed.
type dequeuedWord struct {
	setWord
	// changed holds the routes that changed in more than signatures.
	changed, resignedOnce, resignedRepeatedly uint64
}

func (q *queues) removeFromQueues(word setWord) dequeuedWord {
	for _, set := range [...]*rib.Set{&q.resigns, &q.postponed, &q.emergency, &q.underRetiredKey, &q.firstTable} {
		set.RemoveWord(word.index, word.mask)
	}
	return dequeuedWord{
		word, q.urgent.RemoveWord(word.index, word.mask) | q.bulk.RemoveWord(word.index, word.mask),
		q.resignedOnce.RemoveWord(word.index, word.mask), q.resignedRepeatedly.RemoveWord(word.index, word.mask),
	}
}

func (s *Sender) finishWrite(write *pendingWrite) {
	for _, word := range write.words {
		s.unwritten.RemoveWord(word.index, word.mask)
	}
	for _, waiter := range write.waiters {
		waiter <- struct{}{}
	}
	s.writes, s.isBulkBlocked = slices.DeleteFunc(s.writes, func(other *pendingWrite) bool { return other == write }), false
	*write = pendingWrite{pools: write.pools, words: write.words[:0], messages: write.messages[:0]}
	write.pools.writes.Put(write)
}
