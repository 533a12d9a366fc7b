package relay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	// MaxStreamCount is the largest number of unfinished streams that one side of a session has opened, until the other raises it.
	MaxStreamCount = 64
	// RaisedStreamCount is the limit after Multiplexer.RaiseLimit. Half of it serves 256 routers with two caches each.
	RaisedStreamCount = 1024
	// The windows are the bytes that may be sent towards the cache, and away from it, before the receiver has read them.
	requestWindow  = 32 << 10
	responseWindow = 256 << 10
	// maxOutputLength ends the data of one AppendOutput, so that an UPDATE waits for no more.
	maxOutputLength = 16 << 10
)

// streamID has acceptedBit if the peer has opened the stream. A message has the sender's value.
type streamID uint32

const acceptedBit streamID = 1 << 31

// ErrStreamClosed is the result of writing to a stream that either side has closed.
var ErrStreamClosed = errors.New("the relayed stream is closed")

// Multiplexer carries the streams of one session. Its memory is bounded by RaisedStreamCount and the windows. The zero value is ready.
type Multiplexer struct {
	// streams holds each stream until both sides have sent its Close. The one at nextIndex has the next turn.
	streams     []*Stream
	nextIndex   int
	nextID      streamID
	openedCount int
	// ownLimit and peerLimit are what each side accepts if that exceeds MaxStreamCount. needsLimit means that ownLimit is unsent.
	ownLimit, peerLimit int
	needsLimit          bool
}

// Stream is a reliable byte stream between a router and its peer.
type Stream struct {
	// Path has the requested cache, and the routers that the stream has passed, from its client on.
	Path Path
	// OnChange, if set, is called when Read or Write may make progress.
	OnChange func()

	id            streamID
	input, output bytes.Buffer
	// sendCredit is what Write may still accept, and receiveCredit what the peer may still send.
	// consumedLength counts the bytes that Read has returned since the last Credit message.
	sendCredit, receiveCredit, consumedLength int
	sendWindow, receiveWindow                 int

	needsOpen, isClosed, hasSentClose, hasReceivedClose bool
}

// CountFreeStreams returns how many more streams OpenStream can open.
func (m *Multiplexer) CountFreeStreams() int { return max(m.peerLimit, MaxStreamCount) - m.openedCount }

// RaiseLimit lets the peer open RaisedStreamCount streams.
func (m *Multiplexer) RaiseLimit() { m.ownLimit, m.needsLimit = RaisedStreamCount, true }

// OpenStream requires a positive CountFreeStreams, and 1 to MaxHopCount hops.
func (m *Multiplexer) OpenStream(path Path) *Stream {
	for m.findStream(m.nextID) != nil {
		m.nextID = (m.nextID + 1) &^ acceptedBit
	}
	stream := m.addStream(m.nextID, path, requestWindow, responseWindow)
	stream.needsOpen = true
	m.nextID = (m.nextID + 1) &^ acceptedBit
	m.openedCount++
	return stream
}

func (m *Multiplexer) addStream(id streamID, path Path, sendWindow, receiveWindow int) *Stream {
	stream := &Stream{
		Path: path, id: id, sendCredit: sendWindow, sendWindow: sendWindow, receiveCredit: receiveWindow, receiveWindow: receiveWindow,
	}
	m.streams = append(m.streams, stream)
	return stream
}

func (m *Multiplexer) findStream(id streamID) *Stream {
	if index := slices.IndexFunc(m.streams, func(stream *Stream) bool { return stream.id == id }); index >= 0 {
		return m.streams[index]
	}
	return nil
}

// ReceiveMessage handles a message of any subtype but SubtypePaths, and returns the stream that it opens, if any.
// After an error the peer has broken the protocol.
func (m *Multiplexer) ReceiveMessage(subtype bgp.ExtensionSubtype, body []byte) (accepted *Stream, err error) {
	if subtype > SubtypeLimit {
		return nil, nil
	}
	if len(body) < 4 {
		return nil, fmt.Errorf("message of subtype %#x has %d bytes, expected at least 4", subtype, len(body))
	}
	if subtype == SubtypeLimit {
		m.peerLimit = max(m.peerLimit, int(min(binary.BigEndian.Uint32(body), RaisedStreamCount)))
		return nil, nil
	}
	id, payload := streamID(binary.BigEndian.Uint32(body))^acceptedBit, body[4:]
	if subtype == SubtypeOpen {
		return m.acceptStream(id, payload)
	}
	stream := m.findStream(id)
	if stream == nil || stream.needsOpen || stream.hasReceivedClose {
		return nil, fmt.Errorf("message of subtype %#x names stream %#x, which is not open", subtype, id)
	}
	err = stream.receivePayload(subtype, payload)
	stream.notifyChange()
	m.removeFinishedStreams()
	return nil, err
}

func (m *Multiplexer) acceptStream(id streamID, payload []byte) (*Stream, error) {
	path, rest, err := parsePath(payload)
	switch {
	case err != nil:
		return nil, err
	case len(rest) > 0:
		return nil, fmt.Errorf("request for stream %#x has %d trailing bytes", id, len(rest))
	case id&acceptedBit == 0 || m.findStream(id) != nil:
		return nil, fmt.Errorf("stream %#x is not the peer's to open", id)
	case len(m.streams)-m.openedCount == max(m.ownLimit, MaxStreamCount):
		return nil, fmt.Errorf("the peer opened more than %d streams", len(m.streams)-m.openedCount)
	}
	return m.addStream(id, path, responseWindow, requestWindow), nil
}

func (s *Stream) receivePayload(subtype bgp.ExtensionSubtype, payload []byte) error {
	switch {
	case subtype == SubtypeData && len(payload) <= s.receiveCredit:
		s.receiveCredit -= len(payload)
		if !s.isClosed {
			s.input.Write(payload)
		}
	case subtype == SubtypeCredit && len(payload) == 4 &&
		int64(binary.BigEndian.Uint32(payload)) <= int64(s.sendWindow-s.sendCredit-s.output.Len()):
		s.sendCredit += int(binary.BigEndian.Uint32(payload))
	case subtype == SubtypeClose && len(payload) == 0:
		s.hasReceivedClose = true
		s.output = bytes.Buffer{}
	default:
		return fmt.Errorf("message of subtype %#x with %d bytes is malformed or exceeds the window of stream %#x", subtype, len(payload), s.id)
	}
	return nil
}

// AppendOutput appends the messages that are due, with at most maxOutputLength of data and one more message.
// Streams take turns. The caller repeats it until it appends nothing, and after each other call.
func (m *Multiplexer) AppendOutput(dst []byte) []byte {
	limit := len(dst) + maxOutputLength
	if m.needsLimit {
		m.needsLimit = false
		dst = bgp.AppendExtension(dst, SubtypeLimit, binary.BigEndian.AppendUint32(nil, uint32(m.ownLimit)))
	}
	for idleCount := 0; idleCount < len(m.streams) && len(dst) < limit; {
		m.nextIndex %= len(m.streams)
		stream, start := m.streams[m.nextIndex], len(dst)
		m.nextIndex++
		if dst = stream.appendOutput(dst); len(dst) > start {
			idleCount = 0
		} else {
			idleCount++
		}
	}
	m.removeFinishedStreams()
	return dst
}

func (s *Stream) appendOutput(dst []byte) []byte {
	switch {
	case s.hasSentClose:
	case s.needsOpen:
		s.needsOpen = false
		return appendStreamMessage(dst, SubtypeOpen, s.id, appendPath(nil, s.Path))
	case s.consumedLength >= s.receiveWindow/4:
		dst = appendStreamMessage(dst, SubtypeCredit, s.id, binary.BigEndian.AppendUint32(nil, uint32(s.consumedLength)))
		s.receiveCredit += s.consumedLength
		s.consumedLength = 0
	case s.output.Len() > 0:
		return appendStreamMessage(dst, SubtypeData, s.id, s.output.Next(maxDataLength))
	case s.HasEnded():
		s.hasSentClose = true
		return appendStreamMessage(dst, SubtypeClose, s.id, nil)
	}
	return dst
}

func (m *Multiplexer) removeFinishedStreams() {
	m.streams = slices.DeleteFunc(m.streams, func(stream *Stream) bool {
		isFinished := stream.hasSentClose && stream.hasReceivedClose
		if isFinished && stream.id&acceptedBit == 0 {
			m.openedCount--
		}
		return isFinished
	})
}

// AbortStreams ends every stream as if the peer had closed it, and sends nothing.
func (m *Multiplexer) AbortStreams() {
	for _, stream := range m.streams {
		stream.hasSentClose, stream.hasReceivedClose = true, true
		stream.notifyChange()
	}
	m.removeFinishedStreams()
}

func (s *Stream) notifyChange() {
	if s.OnChange != nil {
		s.OnChange()
	}
}

// Write accepts as much of data as the window allows, which may be nothing.
func (s *Stream) Write(data []byte) (acceptedLength int, err error) {
	if s.HasEnded() {
		return 0, ErrStreamClosed
	}
	acceptedLength = min(len(data), s.sendCredit)
	s.sendCredit -= acceptedLength
	return s.output.Write(data[:acceptedLength])
}

// Read returns the received bytes, which may be none, and io.EOF after the last of a closed stream.
func (s *Stream) Read(buffer []byte) (int, error) {
	if s.input.Len() == 0 && s.HasEnded() {
		return 0, io.EOF
	}
	length := copy(buffer, s.input.Next(len(buffer)))
	s.consumedLength += length
	return length, nil
}

// Close discards the input. The accepted output is still sent.
func (s *Stream) Close() {
	s.isClosed, s.input = true, bytes.Buffer{}
	s.notifyChange()
}

// HasEnded reports whether either side has closed the stream.
func (s *Stream) HasEnded() bool { return s.isClosed || s.hasReceivedClose }
