package daemon

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a write in progress.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout is how long a daemon that stops waits for its log's reader.
	logFlushTimeout = 2 * time.Second
)

// logQueue is an io.Writer that never blocks. Each Write is one line, which is dropped if the queue is full.
type logQueue struct {
	output                io.Writer
	droppedCount          atomic.Uint64
	signal, stop, stopped chan struct{}

	mutex      sync.Mutex
	lines      [][]byte
	queuedSize int
}

func newLogQueue(output io.Writer) *logQueue {
	return &logQueue{output: output, signal: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{})}
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedSize+len(line) > maxQueuedLogBytes {
		q.droppedCount.Add(1)
	} else {
		q.lines = append(q.lines, append([]byte(nil), line...))
		q.queuedSize += len(line)
	}
	notify.Send(q.signal)
	return len(line), nil
}

// run writes the lines until close. Whenever the output works again after lines were dropped, it passes their number to onDropped.
func (q *logQueue) run(onDropped func(lineCount uint64)) {
	defer close(q.stopped)
	var reportedCount uint64
	for {
		select {
		case <-q.stop:
			q.writeLines()
			return
		case <-q.signal:
		}
		isWritten := q.writeLines()
		if count := q.droppedCount.Load(); isWritten && count > reportedCount {
			onDropped(count - reportedCount)
			reportedCount = count
		}
	}
}

// writeLines makes one Write per line, so that lines stay whole in a pipe that processes share. It reports whether the last one succeeded.
func (q *logQueue) writeLines() (isWritten bool) {
	q.mutex.Lock()
	lines := q.lines
	q.lines = nil
	q.queuedSize = 0
	q.mutex.Unlock()
	for _, line := range lines {
		_, err := q.output.Write(line)
		isWritten = err == nil
		if !isWritten {
			q.droppedCount.Add(1)
		}
	}
	return isWritten
}

// close returns when the queued lines are written, or after timeout.
func (q *logQueue) close(timeout time.Duration) {
	close(q.stop)
	select {
	case <-q.stopped:
	case <-time.After(timeout):
	}
}
