package bgp

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
)

const (
	// maxAcknowledgementsPerWrite bounds the control buffer.
	maxAcknowledgementsPerWrite = 64
	maxOutputPollInterval       = 100 * time.Millisecond
	// minKeepaliveInterval is the limit of RFC 4271, section 4.4.
	minKeepaliveInterval = time.Second
)

// keepaliveMessage needs no allocation, which can wait for the garbage collector.
var keepaliveMessage = AppendMessage(nil, TypeKeepalive, nil)

// sessionOutput is the write side of a session.
type sessionOutput struct {
	// writeMutex serializes socket writes and guards the fields below it. It
	// stays locked while the peer does not read.
	writeMutex sync.Mutex
	// control holds keepalives, acknowledgements and the rest of a TryWrite, which precede the next
	// write. It can start in the middle of a message.
	control []byte
	marker  []byte
	vectors [3][]byte
	unsent  net.Buffers
	// hasFailed is true after a write error, which may have split a message, and from sendFinalOutput on.
	hasFailed bool

	// stateMutex guards the fields below it and is never held while blocking.
	stateMutex sync.Mutex
	// Stream offsets: the end of the completed writes, of the started writes,
	// and of the last data that a caller wrote.
	writtenBytes, startedBytes, dataEnd uint64
	// hasUnmarkedData is true if data follows the last marker.
	hasUnmarkedData bool
	// A marker is due while sentMarkers is below requestedMarkers.
	sentMarkers, requestedMarkers uint64
	acknowledgedMarkers           notify.Counter
	pendingAcknowledgements       int
	window                        deliveryWindow
	sendHold                      sendHoldState

	controlRequested, acknowledged chan struct{}
	// keepaliveRequests carries channels that the control writer closes once dataEnd includes a recent keepalive.
	keepaliveRequests chan chan struct{}
}

// Write sends data, which consists of whole messages, and blocks until the
// kernel has accepted it. An error means that the session has ended, or will when its input has been read.
func (s *Session) Write(data []byte) error { return s.writeData(data, false) }

// WriteMarked is Write followed by a marker, if the extension was negotiated.
// The peer acknowledges the marker once it has processed everything before it.
func (s *Session) WriteMarked(data []byte) error { return s.writeData(data, s.hasMarkers) }

func (s *Session) writeData(data []byte, isMarked bool) error {
	s.output.writeMutex.Lock()
	defer s.output.writeMutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.writeLocked(data, isMarked)
}

// writeLocked sends the pending control messages, data and an optional marker
// in one system call. The caller holds writeMutex.
func (s *Session) writeLocked(data []byte, isMarked bool) error {
	out := &s.output
	s.recordActivity()
	out.stateMutex.Lock()
	out.collectAcknowledgements()
	out.startedBytes += uint64(len(out.control) + len(data))
	if len(data) > 0 {
		out.dataEnd, out.hasUnmarkedData = out.startedBytes, true
	}
	out.marker = out.marker[:0]
	if isMarked || out.sentMarkers < out.requestedMarkers {
		out.marker = appendMarkerMessage(out.marker, safiMarker)
		out.startedBytes += uint64(len(out.marker))
		out.sentMarkers++
		out.window.recordWrite(time.Now())
		out.hasUnmarkedData = false
	}
	s.startSendHoldTimer()
	out.stateMutex.Unlock()

	out.vectors = [...][]byte{out.control, data, out.marker}
	out.unsent = out.vectors[:]
	count, err := out.unsent.WriteTo(s.connection)
	if err != nil {
		return s.handleWriteError(err)
	}
	out.vectors = [3][]byte{}
	out.control = out.control[:0]
	out.stateMutex.Lock()
	out.writtenBytes += uint64(count)
	out.stateMutex.Unlock()
	return nil
}

// handleWriteError is called with writeMutex held.
func (s *Session) handleWriteError(err error) error {
	out := &s.output
	out.control = nil
	if errors.Is(err, os.ErrDeadlineExceeded) { // Only Close sets a deadline.
		out.control = slices.Concat(out.unsent...)
	} else {
		out.hasFailed = true
	}
	out.vectors = [3][]byte{}
	// The peer's last messages may precede its reset in the receive queue. The reader gets them, and then finds the connection closed.
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return err
	}
	return s.closeWithError(err)
}

// sendFinalOutput completes an interrupted write and sends the NOTIFICATION. It blocks without writeMutex, so that a peer that
// does not read delays neither the session's handler nor the withdrawal of its routes.
func (s *Session) sendFinalOutput(notification *Notification) {
	out := &s.output
	out.writeMutex.Lock()
	remainder, hasFailed := out.control, out.hasFailed
	out.control, out.hasFailed = nil, true
	out.writeMutex.Unlock()
	if !hasFailed && s.connection.SetWriteDeadline(time.Time{}) == nil { // releaseConnection ends the write.
		_, _ = s.connection.Write(notification.AppendMessage(remainder))
	}
	_ = s.connection.CloseWrite()
}

// collectAcknowledgements moves pending acknowledgements to the control
// buffer. The caller holds both mutexes.
func (out *sessionOutput) collectAcknowledgements() {
	for range min(out.pendingAcknowledgements, maxAcknowledgementsPerWrite) {
		out.control = appendMarkerMessage(out.control, safiAcknowledgement)
		out.pendingAcknowledgements--
	}
	if out.pendingAcknowledgements > 0 {
		notify.Send(out.controlRequested)
	}
}

// acknowledgeMarkers never blocks. It writes directly when it can, because on
// a busy router the control writer may wait milliseconds for a processor while
// the peer's window is closed.
func (s *Session) acknowledgeMarkers(markerCount int) {
	out := &s.output
	out.stateMutex.Lock()
	defer out.stateMutex.Unlock()
	out.pendingAcknowledgements += markerCount
	if !out.writeMutex.TryLock() {
		notify.Send(out.controlRequested)
		return
	}
	defer out.writeMutex.Unlock()
	if len(out.control) == 0 && !out.hasFailed {
		out.collectAcknowledgements()
		s.writeWithoutBlocking(out.control)
	} else {
		notify.Send(out.controlRequested)
	}
}

// TryWrite is Write that never blocks. It sends nothing and returns false while earlier output waits for the
// kernel, or if the session is closed. Otherwise data precedes all later writes, and counts for WaitOutputConsumed.
func (s *Session) TryWrite(data []byte) (isAccepted bool) {
	out := &s.output
	if !out.writeMutex.TryLock() {
		return false
	}
	defer out.writeMutex.Unlock()
	if len(out.control) > 0 || s.Err() != nil {
		return false
	}
	out.stateMutex.Lock()
	defer out.stateMutex.Unlock()
	out.dataEnd = out.startedBytes + uint64(len(data))
	out.hasUnmarkedData = true
	s.startSendHoldTimer()
	s.writeWithoutBlocking(data)
	return true
}

// writeWithoutBlocking replaces control with the part of data that the kernel does not accept at once, and leaves that
// to the control writer. The caller holds both mutexes.
func (s *Session) writeWithoutBlocking(data []byte) {
	out := &s.output
	s.recordActivity()
	count := 0
	// The control writer retries after any error, and reports it.
	_ = s.socket.Control(func(descriptor uintptr) { count, _ = host.TransferBytes(syscall.SYS_WRITE, descriptor, data) })
	out.control = append(out.control[:0], data[count:]...)
	out.startedBytes += uint64(count)
	out.writtenBytes += uint64(count)
	if len(out.control) > 0 {
		notify.Send(out.controlRequested)
	}
}

// recordAcknowledgement ignores an acknowledgement for which no marker was sent.
func (out *sessionOutput) recordAcknowledgement(network roundTripTimes) {
	out.stateMutex.Lock()
	defer out.stateMutex.Unlock()
	if out.window.recordAcknowledgement(time.Now(), network) {
		out.acknowledgedMarkers.SetValue(out.acknowledgedMarkers.GetValue() + 1)
		notify.Send(out.acknowledged)
	}
}

// runControlWriter sends keepalives, requested markers, deferred
// acknowledgements and the final NOTIFICATION.
func (s *Session) runControlWriter() {
	defer close(s.controlStopped)
	keepalives := make(chan struct{}, 1)
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		if s.recordActivity(); s.Err() == nil {
			timer.Reset(s.HoldTime / 3)
			notify.Send(keepalives)
		}
	})
	defer timer.Stop()
	var keepaliveAt time.Time
	scheduleKeepalive := func(lastSentAt time.Time) {
		if keepaliveAt = lastSentAt; s.HoldTime > 0 {
			timer.Reset(s.HoldTime/3 - time.Since(lastSentAt))
		}
	}
	scheduleKeepalive(s.startedAt) // The handshake ends with one.
	for {
		select {
		case <-keepalives:
			scheduleKeepalive(time.Now())
			s.writeControl(keepaliveMessage)
		case done := <-s.output.keepaliveRequests:
			if s.HoldTime > 0 && time.Since(keepaliveAt) >= minKeepaliveInterval {
				scheduleKeepalive(time.Now())
				s.writeControl(keepaliveMessage)
			}
			s.output.stateMutex.Lock()
			s.output.dataEnd = max(s.output.dataEnd, s.output.startedBytes)
			s.output.stateMutex.Unlock()
			close(done)
		case <-s.output.controlRequested:
			s.writeControl(nil)
		case <-s.done:
			if notification := findOutgoingNotification(s.Err()); notification != nil {
				s.sendFinalOutput(notification)
			}
			return
		}
	}
}

func (s *Session) writeControl(message []byte) {
	out := &s.output
	out.writeMutex.Lock()
	defer out.writeMutex.Unlock()
	if !out.hasFailed {
		out.control = append(out.control, message...)
		// An error ends the session.
		_ = s.writeLocked(nil, false)
	}
}

// UnacknowledgedMarkers returns the number of markers that the peer has not
// acknowledged. It is always 0 if the extension was not negotiated.
func (s *Session) UnacknowledgedMarkers() int {
	s.output.stateMutex.Lock()
	defer s.output.stateMutex.Unlock()
	return int(s.output.sentMarkers - s.output.acknowledgedMarkers.GetValue())
}

// GetFreeWindow returns how many more marked writes keep the peer busy without delaying later
// writes. It is negative if too many are unacknowledged.
func (s *Session) GetFreeWindow() int {
	if !s.hasMarkers {
		return MaxWindow
	}
	s.output.stateMutex.Lock()
	defer s.output.stateMutex.Unlock()
	return s.output.window.getSize() - len(s.output.window.unacknowledged)
}

// RestartWindow declares that the caller has nothing more to send. If the peer has also processed
// everything, the window returns to its initial size, because the measured rate will be outdated.
func (s *Session) RestartWindow() {
	s.output.stateMutex.Lock()
	defer s.output.stateMutex.Unlock()
	if window := &s.output.window; len(window.unacknowledged) == 0 {
		window.size, window.hasQueued = window.initialSize, false
	}
}

// Acknowledged returns a capacity-1 channel that is signalled for each
// acknowledged marker. Acknowledgements arrive through ReadMessages.
func (s *Session) Acknowledged() <-chan struct{} { return s.output.acknowledged }

// WaitOutputConsumed returns once the peer has processed everything written
// before the call or, without the marker extension, once its TCP has
// acknowledged it. It returns nil when the session closes; the only error is
// that of ctx.
func (s *Session) WaitOutputConsumed(ctx context.Context) error {
	out := &s.output
	out.stateMutex.Lock()
	targetMarker, targetOffset := out.sentMarkers, out.dataEnd
	if s.hasMarkers && out.hasUnmarkedData {
		targetMarker++
		out.requestedMarkers = targetMarker
		notify.Send(out.controlRequested)
	}
	out.stateMutex.Unlock()
	if s.hasMarkers {
		return out.acknowledgedMarkers.WaitForValue(ctx, targetMarker, s.done)
	}
	for backOff := retry.NewBackOff(maxOutputPollInterval); !s.isDelivered(targetOffset); {
		select {
		case <-time.After(backOff.NextBackOff()):
		case <-s.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// ProbePeer is WaitOutputConsumed after a new marker or, without that extension, a keepalive. It also blocks on an idle, stalled session.
func (s *Session) ProbePeer(ctx context.Context) error {
	if s.hasMarkers {
		s.output.stateMutex.Lock()
		s.output.hasUnmarkedData = true
		s.output.stateMutex.Unlock()
		return s.WaitOutputConsumed(ctx)
	}
	done := make(chan struct{})
	for requests := s.output.keepaliveRequests; ; requests = nil {
		select {
		case requests <- done:
		case <-done:
			return s.WaitOutputConsumed(ctx)
		case <-s.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isDelivered reports whether TCP has acknowledged the stream up to offset. A
// write in progress can only cause a false negative.
func (s *Session) isDelivered(offset uint64) bool {
	s.output.stateMutex.Lock()
	defer s.output.stateMutex.Unlock()
	queuedBytes, err := getUnacknowledgedByteCount(s.socket)
	return offset == 0 || err == nil && offset+queuedBytes <= s.output.writtenBytes
}
