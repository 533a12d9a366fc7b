package egress

import "pathseal.example/pathseal/internal/router/rib"

// lane is one of the queues of a session.
type lane uint8

const (
	// laneUrgent holds ordinary changes, and laneBulk table transfers and changes to many routes.
	laneUrgent lane = iota
	laneBulk
	// laneKeyCommunities holds the routes that may gain or lose key communities. No withdrawal must wait for a whole table of them.
	laneKeyCommunities
	// laneResigns holds the routes that changed only in signatures.
	laneResigns
	// laneEmergency holds the re-signs that are sent first, and laneRetiredKey those that an earlier
	// key of the router may have signed. Each member of either is also in laneResigns or postponed.
	laneEmergency
	laneRetiredKey
	laneCount
)

const (
	// maxUrgentCount is the length of laneUrgent from which further changes are queued as bulk.
	maxUrgentCount = 4096
	// resignShare gives re-signs, and key communities too, one in this many bulk batches while other changes are queued.
	resignShare = 4
)

// setWord is one word of a rib.Set.
type setWord struct {
	index int
	mask  uint64
}

func getIndexWord(index rib.Index) setWord { return setWord{int(index / 64), 1 << (index % 64)} }

// resignWord is a setWord with the subsets that say which signatures of its routes changed since they were last dequeued.
type resignWord struct {
	setWord
	// resigned holds those whose received route was re-signed, and resignedRepeatedly the subset for
	// which that happened again, so that the number of changed hops is unknown.
	resigned, resignedRepeatedly uint64
}

// dequeuedWord is a resignWord with the subsets that say what else changed.
type dequeuedWord struct {
	resignWord
	// changed holds the routes that may have changed in more than signatures.
	changed uint64
	// otherFormat holds those that the peer does not have in today's signature format and prefix set.
	otherFormat uint64
	// keyCommunities holds those that were in laneKeyCommunities.
	keyCommunities uint64
}

// outputQueue is a session's Adj-RIB-Out and the work on it, as sets of prefixes. It reads no table,
// socket or clock. A prefix is dequeued from all lanes at once, and not again before finishWrite,
// which keeps the order per prefix.
type outputQueue struct {
	// advertised holds the prefixes whose last dequeued message announced a route.
	// unwritten holds those that are dequeued but not written.
	advertised, unwritten *rib.Set
	// held is the table's set of the prefixes that must not be dequeued.
	held  *rib.Set
	lanes [laneCount]rib.Set
	// postponed holds the re-signs that have left laneResigns to wait for another rollover.
	postponed rib.Set
	// These qualify the next dequeue of a prefix; see dequeuedWord.
	resigned, resignedRepeatedly, otherFormat rib.Set
	// uncompared holds the prefixes for which a new export policy may give another result.
	uncompared rib.Set
	// firstTable holds the queued prefixes that End-of-RIB must follow.
	firstTable rib.Set
	// defaultReplacements holds the queued prefixes that the withdrawal of the router's own default routes must follow.
	defaultReplacements rib.Set
	// awaitedChanges holds the queued prefixes for which the current pass of a changeBarrier waits.
	awaitedChanges rib.Set
	// measuredChanges holds those for which the measurement of the backlog waits.
	measuredChanges rib.Set
	// blocked holds the unwritten prefixes that findNext has taken out of a lane.
	blocked        []setWord
	bulkBatchCount int
}

func (q *outputQueue) countLane(selected lane) int { return q.lanes[selected].Len() }

// countBulk returns at least the number of queued prefixes that are not urgent.
func (q *outputQueue) countBulk() int {
	return q.countLane(laneBulk) + q.countLane(laneKeyCommunities) + q.countLane(laneResigns) + q.postponed.Len()
}

// selectChangeLane returns the lane for the next changes.
func (q *outputQueue) selectChangeLane(isBulk bool) lane {
	if isBulk || q.countLane(laneUrgent) > maxUrgentCount {
		return laneBulk
	}
	return laneUrgent
}

// addChanges queues prefixes in laneUrgent or laneBulk.
func (q *outputQueue) addChanges(selected lane, word setWord) {
	q.lanes[selected].AddWord(word.index, word.mask)
}

// addBulkChanges is addChanges for laneBulk and a whole set.
func (q *outputQueue) addBulkChanges(prefixes *rib.Set) { q.lanes[laneBulk].AddSet(prefixes) }

// addAdvertisedChanges is addBulkChanges for the advertised members of prefixes.
func (q *outputQueue) addAdvertisedChanges(prefixes *rib.Set) {
	q.lanes[laneBulk].AddIntersection(prefixes, q.advertised)
}

// addTable queues every prefix below limit as changed.
func (q *outputQueue) addTable(limit rib.Index) { q.lanes[laneBulk].AddBelow(limit) }

// markFirstTable makes End-of-RIB wait for the changes that are queued now.
func (q *outputQueue) markFirstTable() {
	q.firstTable.AddSet(&q.lanes[laneUrgent])
	q.firstTable.AddSet(&q.lanes[laneBulk])
}

// markDefaultReplacements is markFirstTable for defaultReplacements.
func (q *outputQueue) markDefaultReplacements() {
	q.defaultReplacements.AddSet(&q.lanes[laneUrgent])
	q.defaultReplacements.AddSet(&q.lanes[laneBulk])
}

// markAwaitedChanges adds the queued changes to advertised routes to awaitedChanges.
func (q *outputQueue) markAwaitedChanges() {
	q.awaitedChanges.AddIntersection(&q.lanes[laneUrgent], q.advertised)
	q.awaitedChanges.AddIntersection(&q.lanes[laneBulk], q.advertised)
}

// markMeasuredChanges is markFirstTable for measuredChanges.
func (q *outputQueue) markMeasuredChanges(includesResigns bool) {
	q.measuredChanges.AddSet(&q.lanes[laneUrgent])
	q.measuredChanges.AddSet(&q.lanes[laneBulk])
	if includesResigns {
		q.measuredChanges.AddSet(&q.lanes[laneResigns])
	}
}

// addReceivedResigns queues the advertised prefixes of word, whose selected routes have new signatures.
func (q *outputQueue) addReceivedResigns(word setWord) {
	mask := word.mask & q.advertised.GetWord(word.index)
	if mask == 0 {
		return
	}
	q.resignedRepeatedly.AddWord(word.index, mask&q.resigned.GetWord(word.index))
	q.resigned.AddWord(word.index, mask)
	q.lanes[laneResigns].AddWord(word.index, mask)
	q.postponed.RemoveWord(word.index, mask)
}

// addReceivedFormatChanges is addReceivedResigns for routes that have another signature format or prefix set.
func (q *outputQueue) addReceivedFormatChanges(word setWord) {
	q.addReceivedResigns(word)
	q.otherFormat.AddWord(word.index, word.mask&q.advertised.GetWord(word.index))
}

// markOtherFormat makes the next message for each advertised member of prefixes a whole announcement.
func (q *outputQueue) markOtherFormat(prefixes *rib.Set) {
	q.otherFormat.AddIntersection(prefixes, q.advertised)
}

// addFormatChanges is markOtherFormat that also queues the routes as re-signs.
func (q *outputQueue) addFormatChanges(prefixes *rib.Set) {
	q.markOtherFormat(prefixes)
	q.releasePostponed()
	q.lanes[laneResigns].AddIntersection(prefixes, q.advertised)
}

// addRequested queues prefixes that the peer asks for because it lacks their routes or their set.
func (q *outputQueue) addRequested(word setWord) {
	q.addChanges(laneBulk, word)
	q.otherFormat.AddWord(word.index, word.mask)
}

// findUnchangedAtPeer returns the prefixes of word whose selected route the peer has, perhaps with older signatures.
func (q *outputQueue) findUnchangedAtPeer(word setWord) uint64 {
	mask := word.mask & q.advertised.GetWord(word.index)
	for _, set := range [...]*rib.Set{
		q.unwritten, &q.lanes[laneUrgent], &q.lanes[laneBulk], &q.lanes[laneKeyCommunities], &q.uncompared, &q.otherFormat,
	} {
		mask &^= set.GetWord(word.index)
	}
	return mask
}

func (q *outputQueue) getResignWord(word setWord) resignWord {
	return resignWord{word, word.mask & q.resigned.GetWord(word.index), word.mask & q.resignedRepeatedly.GetWord(word.index)}
}

// resignAdvertised queues every advertised route in laneResigns and in selected, which is a lane of re-signs.
func (q *outputQueue) resignAdvertised(selected lane) {
	q.releasePostponed()
	q.lanes[laneResigns].AddSet(q.advertised)
	q.lanes[selected].AddSet(q.advertised)
}

// prioritizeWord adds the queued re-signs of word to laneEmergency.
func (q *outputQueue) prioritizeWord(word setWord) {
	queued := q.lanes[laneResigns].GetWord(word.index) | q.postponed.GetWord(word.index)
	q.lanes[laneEmergency].AddWord(word.index, word.mask&queued)
}

// prioritizeSet is prioritizeWord for a whole set.
func (q *outputQueue) prioritizeSet(prefixes *rib.Set) {
	q.lanes[laneEmergency].AddIntersection(prefixes, &q.lanes[laneResigns])
	q.lanes[laneEmergency].AddIntersection(prefixes, &q.postponed)
}

// postpone holds members of laneResigns back until releasePostponed or their next received re-sign.
func (q *outputQueue) postpone(word setWord) {
	q.postponed.AddWord(word.index, q.lanes[laneResigns].RemoveWord(word.index, word.mask))
}

// postponeAll is postpone for all members of laneResigns.
func (q *outputQueue) postponeAll() {
	q.postponed.AddSet(&q.lanes[laneResigns])
	q.lanes[laneResigns] = rib.Set{}
}

func (q *outputQueue) releasePostponed() {
	q.lanes[laneResigns].AddSet(&q.postponed)
	q.postponed = rib.Set{}
}

// beginComparison follows a change of the export policy. Until finishComparison has named a prefix below limit,
// it counts as changed when it is dequeued.
func (q *outputQueue) beginComparison(limit rib.Index) { q.uncompared.AddBelow(limit) }

// finishComparison queues those prefixes of word that differ and have not been dequeued since beginComparison.
func (q *outputQueue) finishComparison(word setWord, differing uint64) {
	q.lanes[laneBulk].AddWord(word.index, differing&q.uncompared.RemoveWord(word.index, word.mask))
}

// resignOrder is the router's state that decides which re-signs are sent.
type resignOrder struct {
	// isOwnEmergency means that the router's network has an emergency rollover.
	isOwnEmergency bool
	// isPaused means that only the re-signs of emergencies are sent, unless a received one is queued:
	// that may replace a key whose revocation only the peer has seen.
	isPaused bool
}

func (q *outputQueue) selectResignLane(order resignOrder) lane {
	switch {
	case q.countLane(laneEmergency) > 0:
		return laneEmergency
	case order.isOwnEmergency && q.countLane(laneRetiredKey) > 0:
		return laneRetiredKey
	case order.isPaused && q.resigned.Len() == 0:
		return laneEmergency
	default:
		return laneResigns
	}
}

// countSendable is countBulk without the re-signs that are postponed or paused.
func (q *outputQueue) countSendable(order resignOrder) int {
	return q.countLane(laneBulk) + q.countLane(laneKeyCommunities) + q.countLane(q.selectResignLane(order))
}

// selectBulkLane returns the lane of the next batch that is not urgent.
func (q *outputQueue) selectBulkLane(order resignOrder) lane {
	q.bulkBatchCount++
	resigns := q.selectResignLane(order)
	if q.countLane(laneKeyCommunities) > 0 && (q.countLane(laneBulk)+q.countLane(resigns) == 0 || q.bulkBatchCount%resignShare == 1) {
		return laneKeyCommunities
	}
	if q.countLane(laneBulk) == 0 || q.countLane(resigns) > 0 && q.bulkBatchCount%resignShare == 0 {
		return resigns
	}
	return laneBulk
}

// findNext returns at most limit prefixes of a lane that may be dequeued, or an empty word if there are none.
// The caller dequeues or postpones them unless its batch ends, and then calls restoreBlocked.
func (q *outputQueue) findNext(selected lane, limit int) (word setWord) {
	for queue := &q.lanes[selected]; word.mask == 0 && queue.Len() > 0; {
		if word.index, word.mask = queue.FindNextWordExcept(limit, q.held); word.mask == 0 {
			break
		}
		if unwritten := word.mask & q.unwritten.GetWord(word.index); unwritten != 0 {
			q.blocked = append(q.blocked, setWord{word.index, queue.RemoveWord(word.index, unwritten)})
			word.mask &^= unwritten
		}
	}
	return word
}

// findSendable returns the prefixes of word that are in a lane and may be dequeued.
func (q *outputQueue) findSendable(selected lane, word setWord) uint64 {
	return word.mask & q.lanes[selected].GetWord(word.index) &^ q.unwritten.GetWord(word.index) &^ q.held.GetWord(word.index)
}

func (q *outputQueue) restoreBlocked(selected lane) {
	for _, word := range q.blocked {
		q.lanes[selected].AddWord(word.index, word.mask)
	}
	q.blocked = q.blocked[:0]
}

// dequeue removes prefixes that are not unwritten from all lanes. Those in relevant become unwritten, and are returned.
func (q *outputQueue) dequeue(word setWord, relevant uint64) dequeuedWord {
	index, mask := word.index, word.mask
	q.lanes[laneResigns].RemoveWord(index, mask)
	q.lanes[laneEmergency].RemoveWord(index, mask)
	q.lanes[laneRetiredKey].RemoveWord(index, mask)
	q.postponed.RemoveWord(index, mask)
	q.firstTable.RemoveWord(index, mask)
	q.defaultReplacements.RemoveWord(index, mask)
	q.awaitedChanges.RemoveWord(index, mask)
	q.measuredChanges.RemoveWord(index, mask)
	q.unwritten.AddWord(index, mask&relevant)
	changed := q.lanes[laneUrgent].RemoveWord(index, mask) | q.lanes[laneBulk].RemoveWord(index, mask)
	resigned := q.resigned.RemoveWord(index, mask)
	resignedRepeatedly := q.resignedRepeatedly.RemoveWord(index, mask)
	return dequeuedWord{
		resignWord:     resignWord{setWord{index, mask & relevant}, resigned, resignedRepeatedly},
		changed:        changed | q.uncompared.RemoveWord(index, mask),
		otherFormat:    q.otherFormat.RemoveWord(index, mask),
		keyCommunities: q.lanes[laneKeyCommunities].RemoveWord(index, mask),
	}
}

// finishWrite lets the prefixes of a written batch be dequeued again.
func (q *outputQueue) finishWrite(words []setWord) {
	for _, word := range words {
		q.unwritten.RemoveWord(word.index, word.mask)
	}
}
