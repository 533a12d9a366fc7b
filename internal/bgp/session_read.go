package bgp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pool"
)

const largeBufferSize = 256 << 10

var errClosedByPeer = fmt.Errorf("connection closed by the peer: %w", io.EOF)

// readBuffer holds the bytes of one read and the messages that alias them.
type readBuffer struct {
	data     []byte
	messages []Message
}

// largeBuffers serves the sessions that have input waiting. A blocked session
// holds only its small buffer.
var largeBuffers pool.Pool[readBuffer]

// largeBufferCount is the number in use. From maxLargeBufferCount on, a session gets one only for an extended message.
var largeBufferCount atomic.Int32

const maxLargeBufferCount = 32

// sessionInput is the read side of a session. Fields without a comment about
// concurrency belong to the goroutine that calls ReadMessages.
type sessionInput struct {
	small readBuffer
	// buffer is &small or from largeBuffers; buffer.data[start:end] is unparsed.
	buffer     *readBuffer
	start, end int
	// isCounted is true while largeBufferCount includes the session. Any goroutine may use it.
	isCounted atomic.Bool
	// isBusy is true if the last read did not fit in the small buffer.
	isBusy bool
	// readCallback is readSocket, bound once; readErr is its result.
	readCallback func(descriptor uintptr) bool
	readErr      error
	// closeReason is a fatal message that follows the returned batch.
	closeReason   error
	lastMessageAt time.Time
	// holdExtension is zero unless the hold timer has expired once since lastMessageAt.
	holdExtension time.Duration
	// markerCount is the number of markers in the returned batch.
	markerCount int

	// socketMutex makes a read and its addition to receivedBytes atomic for
	// WaitInputConsumed.
	socketMutex   sync.Mutex
	receivedBytes uint64
	consumedBytes notify.Counter

	// deferrals has the progress that each unfinished deferral holds back, the oldest first.
	deferralMutex sync.Mutex
	deferrals     []inputProgress
}

// ReadMessages blocks until an UPDATE, ROUTE-REFRESH or extension message arrives, and returns all
// those that one read delivered. They are valid until the next call, which
// declares them processed (see BeginDeferral). An error is the session's close reason.
func (s *Session) ReadMessages() ([]Message, error) {
	input := &s.input
	if input.buffer == nil {
		input.small.data = make([]byte, MaxMessageLength)
		input.buffer = &input.small
		input.readCallback = input.readSocket
	}
	for s.Err() == nil && input.closeReason == nil {
		s.finishBatch()
		input.closeReason = s.fillBuffer()
		if input.closeReason != nil {
			break
		}
		input.closeReason = s.splitBuffer()
		if len(input.buffer.messages) > 0 {
			return input.buffer.messages, nil
		}
	}
	return nil, s.closeWithError(input.closeReason)
}

// fillBuffer blocks until it has read at least one byte or the hold timer expires.
func (s *Session) fillBuffer() error {
	input := &s.input
	for s.Err() == nil {
		err := s.socket.Read(input.readCallback)
		if err == nil {
			return input.readErr
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		// The deadline is advanced only when it passes, not for each message.
		if s.HoldTime == 0 || time.Since(input.lastMessageAt) < s.HoldTime+input.holdExtension {
			s.setHoldDeadline()
			continue
		}
		// Input that arrived while the caller was busy or the process was briefly paused
		// shows that the peer is alive.
		hasRead := false
		if err := s.socket.Control(func(descriptor uintptr) { hasRead = input.readSocket(descriptor) }); err != nil {
			return err
		}
		if hasRead {
			return input.readErr
		}
		// A pause of the host may have stopped the peer or the delivery of its packets too, so it gets as long again to resume.
		if delay := time.Since(input.lastMessageAt) - s.HoldTime; input.holdExtension == 0 && delay > 0 {
			input.holdExtension = delay + min(delay, s.HoldTime/3)
			continue
		}
		return newNotification(CodeHoldTimerExpired, 0, "no message for %v", s.HoldTime)
	}
	return s.Err()
}

func (s *Session) setHoldDeadline() {
	if s.HoldTime > 0 {
		// This fails only on a closed connection, which the next read reports.
		_ = s.connection.SetReadDeadline(s.input.lastMessageAt.Add(s.HoldTime + s.input.holdExtension))
	}
}

// readSocket reads without blocking, and returns false if no input is waiting.
func (in *sessionInput) readSocket(descriptor uintptr) bool {
	in.selectBuffer(in.isBusy)
	in.readErr = in.readOnce(descriptor)
	if in.readErr == syscall.EAGAIN { //nolint:errorlint // It is never wrapped, and errors.Is took 2% of an update's time.
		in.selectBuffer(false)
		return false
	}
	in.isBusy = in.end >= len(in.small.data)
	if in.isBusy && in.buffer == &in.small && largeBufferCount.Load() < maxLargeBufferCount {
		in.selectBuffer(true)
		// The next read reports a closed connection again.
		_ = in.readOnce(descriptor)
	}
	return true
}

func (in *sessionInput) readOnce(descriptor uintptr) error {
	in.socketMutex.Lock()
	defer in.socketMutex.Unlock()
	for {
		count, err := host.TransferBytes(syscall.SYS_READ, descriptor, in.buffer.data[in.end:])
		switch {
		case count > 0:
			in.end += count
			in.receivedBytes += uint64(count)
			return nil
		case err == nil:
			return errClosedByPeer
		case err != syscall.EINTR: //nolint:errorlint // See readSocket.
			return err
		}
	}
}

// selectBuffer moves the unparsed bytes to the start of a large or small buffer.
func (in *sessionInput) selectBuffer(isLarge bool) {
	isLarge = isLarge && (in.buffer != &in.small || largeBufferCount.Load() < maxLargeBufferCount)
	// An incomplete extended message may not fit in the small buffer.
	isLarge = isLarge || in.end-in.start >= len(in.small.data)
	previous := in.buffer
	if !isLarge {
		in.buffer = &in.small
	} else if previous == &in.small {
		largeBufferCount.Add(1)
		in.isCounted.Store(true)
		in.buffer = largeBuffers.Get()
		if in.buffer.data == nil {
			in.buffer.data = make([]byte, largeBufferSize)
		}
	}
	in.start, in.end = 0, copy(in.buffer.data, previous.data[in.start:in.end])
	if !isLarge && previous != &in.small {
		in.uncountBuffer()
		largeBuffers.Put(previous)
	}
}

func (in *sessionInput) uncountBuffer() {
	if in.isCounted.Swap(false) {
		largeBufferCount.Add(-1)
	}
}

// splitBuffer consumes the complete messages in the buffer and collects those
// for the caller. It stops at a message that ends the session.
func (s *Session) splitBuffer() error {
	input := &s.input
	buffer := s.input.buffer
	now := time.Now()
	buffer.messages = buffer.messages[:0]
	// RFC 8654 section 4: the local offer alone permits the peer to send extended messages.
	maxLength := Encoding{ExtendedMessages: s.Local.ExtendedMessage}.GetMaxMessageLength()
	for {
		message, length, err := splitLimitedMessage(buffer.data[input.start:input.end], maxLength)
		if length == 0 {
			return err
		}
		input.start += length
		input.lastMessageAt, input.holdExtension = now, 0
		switch message.Type {
		case TypeUpdate:
			buffer.messages = append(buffer.messages, message)
		case TypeRouteRefresh:
			switch safi := message.Body[3]; {
			case s.hasMarkers && safi == safiMarker:
				input.markerCount++
			case s.hasMarkers && safi == safiAcknowledgement:
				s.output.recordAcknowledgement(getRoundTripTimes(s.socket))
			case s.Features != 0 && safi == safiExtension:
				buffer.messages = append(buffer.messages, parseExtension(message.Body))
			default:
				buffer.messages = append(buffer.messages, message)
			}
		case TypeNotification:
			return parseNotification(message.Body)
		case TypeOpen:
			return newNotification(CodeStateMachine, subcodeUnexpectedInEstablished, "OPEN on an established session")
		case TypeKeepalive:
		}
	}
}

// WaitInputConsumed returns once every complete message that the kernel had
// received at the call has been returned by ReadMessages and processed. It
// returns nil when the session closes; the only error is that of ctx.
func (s *Session) WaitInputConsumed(ctx context.Context) error {
	return s.input.consumedBytes.WaitForValue(ctx, s.getInputEnd(), s.done)
}

// getInputEnd returns the number of bytes that the kernel has received.
func (s *Session) getInputEnd() uint64 {
	s.input.socketMutex.Lock()
	unreadBytes, err := getUnreadByteCount(s.socket)
	end := s.input.receivedBytes + unreadBytes
	s.input.socketMutex.Unlock()
	if err != nil {
		s.Close(err)
	}
	return end
}
