package ingress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// committer stores the entries of a batch in one transaction.
type committer struct {
	*batch
	tx                              *rib.Tx
	lastIndex                       rib.Index
	resignCount, resignSegmentCount uint64
	mismatched                      map[bgp.Prefix]bool
	isTableFull                     bool
	// isOutdated means that the batch was imported under an earlier generation.
	isOutdated bool
	// replacesPredecessors means that the entries are the predecessors of pending routes.
	replacesPredecessors bool
}

// commit stores either the deferred entries or the others. Only compact re-signs that match no stored route stay deferred.
func (b *batch) commit(isDeferred, isBulk bool) {
	r := b.receiver
	var exceedsLimit, mustWait bool
	update := func(tx *rib.Tx) {
		r.pipeline.options.BeforeCommit(tx)
		c := committer{batch: b, tx: tx, lastIndex: rib.Index(r.lastIndex.Load())}
		// A compact re-sign keeps the stored result of the import.
		c.isOutdated = b.generation != r.pipeline.migrator.generation.Load() && len(b.resigns) == 0
		c.commitEntries(isDeferred)
		r.lastIndex.Store(uint32(c.lastIndex))
		r.pipeline.resignCount.Add(c.resignCount)
		r.pipeline.resignSegmentCount.Add(c.resignSegmentCount)
		exceedsLimit = c.isTableFull || r.exceedsPrefixLimit(&tx.ReadTx)
		mustWait = !isDeferred && len(r.deferred.superseded) > maxSupersededCount
	}
	if isBulk { // A method value would move update and its variables to the heap.
		r.table.UpdateBulk(b.cause, update)
	} else {
		r.table.Update(b.cause, update)
	}
	if exceedsLimit && b.session != nil {
		b.session.CloseWithoutRestart(ErrPrefixLimit)
	}
	if mustWait {
		r.deferred.wait()
	}
	if b.hasPending {
		r.pipeline.options.OnPending(r)
	}
}

func (c *committer) commitEntries(isDeferred bool) {
	c.internPaths()
	deferred := &c.receiver.deferred
	overtakes := !isDeferred && !deferred.isEmpty()
	if isDeferred {
		deferred.forgetSupersededBefore(c.firstSequence)
	} else if !overtakes {
		deferred.forgetSuperseded()
	}
	for position := range c.entries {
		entry := &c.entries[position]
		sequence := c.firstSequence + uint64(position)
		if isDeferred && deferred.isSuperseded(entry.prefix, sequence) {
			entry.isDeferred = false
		}
		if entry.isDeferred != isDeferred || len(c.resigns) > 0 && c.skipsResign(entry) {
			continue
		}
		c.prefetchFrom(&c.tx.ReadTx, position, c.lastIndex+1)
		if overtakes || c.hasDeferred && !isDeferred {
			deferred.markSuperseded(entry.prefix, sequence)
		}
		if !entry.hasIndex {
			entry.index = c.lastIndex + 1
		}
		c.commitEntry(entry)
	}
	c.releaseReferences()
}

func (c *committer) commitEntry(entry *entry) {
	if c.exceedsLoopLimit(entry) {
		entry.path = pathWithdrawn
	}
	if entry.path < 0 || !c.commitAnnouncement(entry) {
		c.isTableFull = c.isTableFull || entry.path >= 0
		c.commitWithdrawal(entry)
	} else if c.isOutdated {
		c.receiver.pipeline.markOutdated(c.tx, c.lastIndex)
	}
}

// releaseReferences ends what internPaths has started.
func (c *committer) releaseReferences() {
	c.releaseGroups()
	for position := range c.acceptedPaths {
		if id := c.acceptedPaths[position].id; id != 0 {
			c.tx.ReleasePath(id)
		}
	}
}

func (c *committer) internPaths() {
	for position := range c.acceptedPaths {
		accepted := &c.acceptedPaths[position]
		received := &c.paths[accepted.received]
		accepted.id = c.tx.InternPath(c.receiver.source, &received.Attributes, accepted.getAttributes())
		received.hasWithdrawnKey = received.hasFlaggedKey()
	}
}

// commitAnnouncement returns false if the table is full.
func (c *committer) commitAnnouncement(entry *entry) bool {
	accepted := &c.acceptedPaths[entry.accepted]
	if accepted.id == 0 {
		return false
	}
	route := rib.Announcement{
		Prefix: entry.prefix, IndexHint: entry.index, Path: accepted.id, State: entry.state, Reason: accepted.decision.Reason,
		IsRevalidation: c.cause != transition.CauseUpdate, IsResign: len(c.resigns) > 0,
		Signatures: c.getSignedPath(entry).Signatures, ArrivalTime: entry.arrivalTime,
	}
	if entry.item != noPosition {
		route.Member = rib.Member{Group: c.findGroup(entry), Position: entry.position}
		if route.Group == 0 {
			return false
		}
	}
	if c.paths[entry.path].hasWithdrawnKey && (route.State.IsUsable() || route.State == model.RoutePending) {
		route.State = model.RouteInvalid
	}
	if c.replacesPredecessors {
		c.tx.ReplacePredecessor(c.receiver.source, entry.index, &route)
		return true
	}
	var outcome rib.Outcome
	c.lastIndex, outcome = c.tx.Announce(c.receiver.source, &route)
	entry.isDeferred = false
	if outcome == rib.OutcomeMismatch {
		c.markMismatch(entry)
	} else if (outcome == rib.OutcomeResigned || outcome == rib.OutcomeBestResigned) && !route.IsRevalidation {
		c.resignCount++
		c.resignSegmentCount += uint64(len(c.paths[entry.path].Hops))
	}
	if outcome == rib.OutcomeBestResigned {
		c.receiver.pipeline.options.StoreHints(c.tx, c.lastIndex, c.hints[entry.hintOffset:][:entry.unverifiedCount])
	}
	return outcome != rib.OutcomeTableFull
}

func (c *committer) commitWithdrawal(entry *entry) {
	if entry.path == pathMalformed {
		c.tx.SetCause(transition.CauseMalformed)
		defer c.tx.SetCause(c.cause)
	}
	index, found := c.tx.FindPrefix(entry.prefix, entry.index)
	if found {
		c.lastIndex = index
		found = c.tx.Withdraw(c.receiver.source, index)
	}
	if entry.path == pathMalformed && !found {
		c.receiver.pipeline.options.Recorder.RecordDiscard(c.tx, entry.prefix, c.receiver.source.Name())
	}
}
