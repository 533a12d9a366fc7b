package ingress

import (
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
)

const (
	// maxDeferredBatchCount bounds the batches that await verification, for a peer that has no delivery
	// window. A whole window leaves the socket at once, so that later updates pass it.
	maxDeferredBatchCount = 4
	// maxSupersededCount is the number of prefixes after which later updates wait for deferred batches.
	maxSupersededCount = 4096
)

// deferredBatches tracks a peer's re-signs and table transfers. They are verified in parallel and
// committed in order, while the session's reader goes on to later updates.
type deferredBatches struct {
	// tokens has one element for each batch, and updateTokens for each that counts against maxDeferredBatchCount.
	tokens, updateTokens chan struct{}
	// lastFinished is closed when the batch added last and all before it are committed.
	lastFinished chan struct{}
	nextSequence uint64
	// unhintedBatchCount is how many more batches ignore the peer's hints, after some have failed.
	unhintedBatchCount atomic.Int32

	// openMutex guards open, which is the batch of compact re-signs that still takes messages, and its content.
	openMutex sync.Mutex
	open      *batch
	// openComplete is closed when the last message of open has arrived.
	openComplete chan struct{}

	// The table's lock guards the remaining fields.
	// superseded holds the sequence number of the last entry that was committed ahead of deferred batches.
	superseded map[bgp.Prefix]uint64
	// supersededFilter has the bit of getFilterBit set for each prefix in superseded.
	supersededFilter [64]uint64
}

func (d *deferredBatches) isEmpty() bool { return len(d.tokens) == 0 }

func (d *deferredBatches) allocateSequences(count int) (first uint64) {
	first = d.nextSequence
	d.nextSequence += uint64(count)
	return first
}

// add runs prepare at once on a new goroutine, and commit after those of all earlier batches.
func (d *deferredBatches) add(session *bgp.Session, prepare, commit func()) {
	d.tokens <- struct{}{}
	session.BeginDeferral()
	previousFinished := d.lastFinished
	finished := make(chan struct{})
	d.lastFinished = finished
	go func() {
		prepare()
		if previousFinished != nil {
			<-previousFinished
		}
		commit()
		session.EndDeferral()
		<-d.tokens
		close(finished)
	}()
}

// deferBatch is deferredBatches.add, except that only free runs once the session's input is discarded.
func (r *Receiver) deferBatch(session *bgp.Session, prepare, commit, free func()) {
	r.deferred.add(session, func() {
		if !r.discardsInput(session) {
			prepare()
		}
	}, func() {
		if !r.discardsInput(session) {
			commit()
		}
		free()
	})
}

// discardsInput reports whether the session's routes will be dropped anyway. It never returns to false.
// It is false for an open session, which would acknowledge the input as processed.
func (r *Receiver) discardsInput(session *bgp.Session) bool {
	return session.Err() != nil && (r.pipeline.isStopping.Load() || !AllowsRetention(session))
}

func (d *deferredBatches) wait() {
	if d.lastFinished != nil {
		<-d.lastFinished
	}
}

func getFilterBit(prefix bgp.Prefix) uint64 { return prefix.High * 0x9e3779b97f4a7c15 >> 52 }

// supersededMaps holds empty maps. A table transfer fills one to maxSupersededCount hundreds of times.
var supersededMaps pool.Pool[map[bgp.Prefix]uint64]

func (d *deferredBatches) markSuperseded(prefix bgp.Prefix, sequence uint64) {
	if d.superseded == nil {
		if d.superseded = *supersededMaps.Get(); d.superseded == nil {
			d.superseded = map[bgp.Prefix]uint64{}
		}
	}
	d.superseded[prefix] = sequence
}

// forgetSuperseded is called while no batch is deferred.
func (d *deferredBatches) forgetSuperseded() {
	if d.superseded != nil {
		clear(d.superseded)
		supersededMaps.Put(new(d.superseded))
		d.superseded = nil
	}
}

// forgetSupersededBefore precedes the commit of the deferred batch that starts at sequence.
func (d *deferredBatches) forgetSupersededBefore(sequence uint64) {
	clear(d.supersededFilter[:])
	for prefix, supersedingSequence := range d.superseded {
		if bit := getFilterBit(prefix); supersedingSequence < sequence {
			delete(d.superseded, prefix)
		} else {
			d.supersededFilter[bit/64] |= 1 << (bit % 64)
		}
	}
}

// isSuperseded reports whether an update to prefix that was received after sequence has been committed.
func (d *deferredBatches) isSuperseded(prefix bgp.Prefix, sequence uint64) bool {
	bit := getFilterBit(prefix)
	return d.supersededFilter[bit/64]>>(bit%64)&1 != 0 && d.superseded[prefix] > sequence
}
