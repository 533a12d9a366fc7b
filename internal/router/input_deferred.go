package router

import (
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// maxDeferredBatches bounds a peer's input that awaits verification.
	maxDeferredBatches = 4
	// minTransferBatchSize is the number of changed signed routes from which a batch counts as a table transfer.
	minTransferBatchSize = 256
)

// deferredInput tracks a peer's re-signs and table transfers, which are verified in the background
// while the session's reader goes on to later updates. The peer's inputMutex guards additions.
type deferredInput struct {
	session *bgp.Session
	tokens  chan struct{}
	batches sync.WaitGroup
	// prefixes, which the router's mutex guards, keeps the indexes of deferred entries from being reused.
	prefixes *rib.Set
	// lastFinished is closed when the batch added last and all before it are committed.
	lastFinished chan struct{}
}

func (q *deferredInput) isEmpty() bool { return len(q.tokens) == 0 }

// add takes ownership of batch.
func (q *deferredInput) add(batch *inputBatch) {
	q.tokens <- struct{}{}
	q.session.BeginDeferral()
	previousFinished, finished := q.lastFinished, make(chan struct{})
	q.lastFinished = finished
	q.batches.Go(func() {
		runInBackground(len(batch.entries), batch.verify)
		batch.commit()
		batch.free()
		if previousFinished != nil {
			<-previousFinished
		}
		q.session.EndDeferral()
		close(finished)
		<-q.tokens
	})
}

// compareWithTable skips the oldest hops that equal those of the peer's valid route to the same
// prefix. It numbers the entries to defer, and cancels deferred ones that these entries supersede.
func (b *inputBatch) compareWithTable(hasPending bool) {
	r, p := b.peer.router, b.peer
	if hasPending {
		p.deferred.batches.Wait() // A pending route needs its predecessor, so it must not overtake it.
	}
	if len(b.signatures) == 0 && p.deferred.isEmpty() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changeCount := 0
	for position := range b.entries {
		b.prefetchFrom(position)
		entry := &b.entries[position]
		entry.indexHint, entry.hasIndex = r.table.AddPrefix(entry.prefix, p.lastIndex+1)
		if !entry.hasIndex {
			continue
		}
		p.lastIndex = entry.indexHint
		p.deferred.prefixes.Add(p.lastIndex)
		if entry.needsVerification {
			entry.unverifiedCount -= uint8(r.table.CountVerifiedHops(p.source, p.lastIndex, b.getSignedPath(entry)))
			if entry.isResign = r.table.HasValidPath(p.source, p.lastIndex, &b.paths[entry.path].Attributes); !entry.isResign {
				changeCount++
			}
		}
	}
	defersResigns := !hasPending && b.cause == transition.CauseUpdate && len(b.entries) >= minBackgroundBatchSize
	b.numberEntries(defersResigns, defersResigns && changeCount >= minTransferBatchSize)
}

func (b *inputBatch) numberEntries(defersResigns, defersChanges bool) {
	p := b.peer
	// Once an entry of this batch is committed at once, so is every later one for the same prefix.
	batchNumber := p.allocateUpdateNumber()
	for position := range b.entries {
		switch entry := &b.entries[position]; {
		case !entry.hasIndex:
		case (defersResigns && entry.isResign || defersChanges && entry.needsVerification) && p.source.GetUpdateNumber(entry.indexHint) != batchNumber:
			entry.updateNumber = p.allocateUpdateNumber()
			p.source.SetUpdateNumber(entry.indexHint, entry.updateNumber)
		default:
			p.source.SetUpdateNumber(entry.indexHint, batchNumber)
			p.deferred.prefixes.Remove(entry.indexHint)
		}
	}
}

// deferEntries moves the numbered entries to the peer's deferredInput. They are normally
// the many, so they take the batch's memory along and the others are copied back.
func (b *inputBatch) deferEntries() {
	isUrgent := func(entry inputEntry) bool { return entry.updateNumber == 0 }
	if len(b.signatures) == 0 || !slices.ContainsFunc(b.entries, func(entry inputEntry) bool { return !isUrgent(entry) }) {
		return
	}
	deferred := newInputBatch(b.peer, b.cause)
	b.entries, deferred.entries = deferred.entries, b.entries
	b.paths, deferred.paths = deferred.paths, b.paths
	b.signatures, deferred.signatures = deferred.signatures, b.signatures
	for _, entry := range deferred.entries {
		if isUrgent(entry) {
			b.copyEntry(deferred, entry)
		}
	}
	deferred.entries = slices.DeleteFunc(deferred.entries, isUrgent)
	b.peer.deferred.add(deferred)
}

func (b *inputBatch) copyEntry(source *inputBatch, entry inputEntry) {
	if entry.path >= 0 {
		original, signatures := &source.paths[entry.path], source.getSignedPath(&entry).Signatures
		path := extendSlice(&b.paths)
		path.Header = original.Header
		path.Hops, path.keys = append(path.Hops[:0], original.Hops...), append(path.keys[:0], original.keys...)
		path.ASPath, path.Transitive = append(path.ASPath[:0], original.ASPath...), append(path.Transitive[:0], original.Transitive...)
		entry.path, entry.signatureOffset = b.finishPath(), int32(len(b.signatures))
		b.signatures = append(b.signatures, signatures...)
	}
	b.entries = append(b.entries, entry)
}

// allocateUpdateNumber is called with the router's mutex held. It never returns zero.
func (p *peer) allocateUpdateNumber() uint32 {
	p.lastUpdateNumber = max(p.lastUpdateNumber+1, 1)
	return p.lastUpdateNumber
}
