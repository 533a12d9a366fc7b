package tunnel

import (
	"errors"
	"io"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/relay"
)

// stream is a relay.Stream whose Read and Write block.
type stream struct {
	link    *Link
	state   *relay.Stream
	changed sync.Cond
	// recordEnd is nil for a stream that the peer has opened, and after Close.
	recordEnd func()
}

// newStream requires the service's mutex.
func newStream(link *Link, state *relay.Stream, recordEnd func()) *stream {
	s := &stream{link: link, state: state, changed: sync.Cond{L: &link.service.mutex}, recordEnd: recordEnd}
	state.OnChange = s.changed.Broadcast
	notify.Send(link.outputChanged)
	return s
}

// Read implements io.Reader.
func (s *stream) Read(buffer []byte) (int, error) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		if length, err := s.state.Read(buffer); length > 0 || err != nil {
			notify.Send(s.link.outputChanged)
			return length, err
		}
		s.changed.Wait()
	}
}

// Write implements io.Writer.
func (s *stream) Write(data []byte) (writtenLength int, err error) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	delete(s.link.service.unanswered, s)
	for {
		length, err := s.state.Write(data[writtenLength:])
		notify.Send(s.link.outputChanged)
		if writtenLength += length; writtenLength == len(data) || err != nil {
			return writtenLength, err
		}
		s.changed.Wait()
	}
}

// Close implements io.Closer. It may be repeated.
func (s *stream) Close() error {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	s.closeLocked()
	return nil
}

// closeLocked requires the service's mutex.
func (s *stream) closeLocked() {
	delete(s.link.service.unanswered, s)
	s.state.Close()
	if s.recordEnd != nil {
		s.recordEnd()
		s.recordEnd = nil
	}
	notify.Send(s.link.outputChanged)
}

// waitUntilEnded returns once either side has closed the stream.
func (s *stream) waitUntilEnded() {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for !s.state.HasEnded() {
		s.changed.Wait()
	}
}

// lingerTimeout is how long the last bytes of an ended stream, such as an Error Report, may wait for their receiver.
const lingerTimeout = time.Second

// spliceStreams copies in both directions until either side ends, and closes both.
func spliceStreams(relayed *stream, other io.ReadWriteCloser) {
	var group sync.WaitGroup
	defer group.Wait()
	delivered := make(chan struct{})
	group.Go(func() {
		_, _ = io.Copy(other, relayed) // The RTR client and the cache report what a failure means.
		close(delivered)
		_ = relayed.Close()
	})
	group.Go(func() {
		if _, err := io.Copy(relayed, other); !errors.Is(err, relay.ErrStreamClosed) {
			_ = relayed.Close()
		}
	})
	relayed.waitUntilEnded()
	select {
	case <-delivered:
	case <-time.After(lingerTimeout):
	}
	_, _ = relayed.Close(), other.Close()
}
