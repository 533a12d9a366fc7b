package recorder

import (
	"fmt"
	"io"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// writeDelay is how long chunks that the tail holds wait for more, so that few updates wake the writer.
	writeDelay = 200 * time.Millisecond
	// flushTimeout bounds how long the effects of a transaction wait for its records to be written.
	flushTimeout = 250 * time.Millisecond
	// writeCostFactor is the ratio of a write's cost to its duration. Cost drains in real time,
	// so it accumulates only while writes take more than 1/writeCostFactor of the time.
	writeCostFactor = 4
	// writeCostLimit is the accumulated cost above which no flush waits.
	writeCostLimit = writeCostFactor * flushTimeout
	// backlogTimeout bounds how long a table dump and the router's stop wait for all records.
	backlogTimeout = 5 * time.Second
	// maxQueuedSize bounds the records that wait for a blocked write.
	maxQueuedSize = 256 << 20
)

// logWriter writes chunks in its own goroutine, so that a hung disk does not stop the routing.
// A transaction waits for it only if the tail cannot hold its chunks.
type logWriter struct {
	file      io.WriteCloser
	onFailure func(error)
	requested chan struct{}
	stopped   chan struct{}
	// delayTimer sends to requested.
	delayTimer *time.Timer

	// mutex is the last lock to be taken.
	mutex  sync.Mutex
	queued []byte
	tail   *transition.Tail
	// written is closed once the chunks so far are written or discarded. It is nil if that has happened.
	written chan struct{}
	// isLagging means that a flush has timed out, and that written has not been nil since.
	isLagging bool
	// costDrainedAt is the time at which the accumulated cost of writes reaches zero.
	costDrainedAt time.Time
	failure       error
	// reportOnce guards onFailure, which is called outside transactions.
	reportOnce sync.Once
}

// startLogWriter takes the results of transition.OpenTail as tail and unwritten.
func startLogWriter(file io.WriteCloser, tail *transition.Tail, unwritten []byte, onFailure func(error)) *logWriter {
	w := &logWriter{
		file: file, onFailure: onFailure, requested: make(chan struct{}, 1), stopped: make(chan struct{}), queued: unwritten, tail: tail,
	}
	if len(unwritten) > 0 {
		w.written = make(chan struct{})
	}
	w.delayTimer = time.AfterFunc(writeDelay, func() { notify.Send(w.requested) })
	go w.runWrites()
	return w
}

// queueChunks returns false if the tail holds chunks, or if the recording had already failed.
func (w *logWriter) queueChunks(chunks []byte) (needsFlush bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.failure != nil:
		return false
	case len(w.queued) >= maxQueuedSize:
		w.failure = fmt.Errorf("a write is blocked, and %d bytes of records wait for it", len(w.queued))
		w.queued = nil
		return true
	case len(w.queued) == 0:
		w.written = make(chan struct{})
		w.delayTimer.Reset(writeDelay)
	}
	if w.queued = append(w.queued, chunks...); len(w.queued) > transition.TailCapacity/2 {
		notify.Send(w.requested)
	}
	return !w.tail.AppendChunks(chunks)
}

// flushChunks waits up to flushTimeout for the queued chunks, unless the writer lags or has exceeded writeCostLimit.
func (w *logWriter) flushChunks() {
	notify.Send(w.requested)
	w.mutex.Lock()
	isLagging := w.isLagging || time.Until(w.costDrainedAt) > writeCostLimit
	w.mutex.Unlock()
	if !isLagging {
		w.waitForWrites(flushTimeout)
	}
	w.reportFailure()
}

func (w *logWriter) waitForWrites(timeout time.Duration) {
	w.mutex.Lock()
	written := w.written
	w.mutex.Unlock()
	if written == nil {
		return
	}
	notify.Send(w.requested)
	select {
	case <-written:
	case <-time.After(timeout):
		w.mutex.Lock()
		w.isLagging = w.written != nil
		w.mutex.Unlock()
	}
}

func (w *logWriter) runWrites() {
	for spare := []byte(nil); ; {
		select {
		case <-w.stopped:
			return
		case <-w.requested:
		}
		if spare = w.writeQueued(spare); cap(spare) > maxSpareSize {
			spare = nil
		}
		w.reportFailure()
	}
}

// writeQueued makes spare the queue's buffer, and returns the previous one once that is written.
func (w *logWriter) writeQueued(spare []byte) []byte {
	w.mutex.Lock()
	chunks, written := w.queued, w.written
	w.queued = spare[:0]
	w.mutex.Unlock()
	if len(chunks) == 0 {
		return chunks
	}
	startedAt := time.Now()
	_, err := w.file.Write(chunks)
	cost := writeCostFactor * min(time.Since(startedAt), flushTimeout)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	cost += max(w.costDrainedAt.Sub(startedAt), 0)
	w.costDrainedAt = startedAt.Add(min(cost, 2*writeCostLimit))
	if err != nil {
		w.queued, w.failure = nil, err
	} else {
		w.tail.ReleaseBytes(len(chunks))
	}
	if w.written == written || w.failure != nil {
		w.written, w.isLagging = nil, false
	}
	close(written)
	return chunks
}

func (w *logWriter) getFailure() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.failure
}

func (w *logWriter) reportFailure() {
	if err := w.getFailure(); err != nil {
		w.reportOnce.Do(func() { w.onFailure(err) })
	}
}

func (w *logWriter) closeFile() {
	w.waitForWrites(backlogTimeout)
	close(w.stopped)
	w.delayTimer.Stop()
	w.mutex.Lock()
	_ = w.tail.Close() // A remaining file is reused or removed at a later start.
	w.tail = nil
	w.mutex.Unlock()
	_ = w.file.Close() // Each write has reported its own error.
}
