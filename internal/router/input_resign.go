package router

import (
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/bgp"
)

// maxDeferredBatches bounds a peer's re-signs that await verification. Only a peer without markers reaches it.
const maxDeferredBatches = 16

// resignQueue tracks a peer's re-signs that are verified in the background, while the session's
// reader goes on to later updates. The peer's inputMutex guards additions.
type resignQueue struct {
	session *bgp.Session
	tokens  chan struct{}
	batches sync.WaitGroup
	// lastFinished is closed when the batch added last and all before it are committed.
	lastFinished chan struct{}
}

func (q *resignQueue) isEmpty() bool { return len(q.tokens) == 0 }

// add takes ownership of batch.
func (q *resignQueue) add(batch *inputBatch) {
	q.tokens <- struct{}{}
	q.session.BeginDeferral()
	previousFinished, finished := q.lastFinished, make(chan struct{})
	q.lastFinished = finished
	q.batches.Go(func() {
		runInBackground(len(batch.entries), func() { batch.verify(batch.listUnverified()) })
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

// deferResigns moves the numbered entries to the peer's resignQueue. They are normally
// the many, so they take the batch's memory along and the others are copied back.
func (b *inputBatch) deferResigns() {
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
	b.peer.resigns.add(deferred)
}

func (b *inputBatch) copyEntry(source *inputBatch, entry inputEntry) {
	if entry.path >= 0 {
		original, signatures := &source.paths[entry.path], source.getSignedPath(&entry).Signatures
		path := extendSlice(&b.paths)
		path.Header, path.OriginASN = original.Header, original.OriginASN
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
