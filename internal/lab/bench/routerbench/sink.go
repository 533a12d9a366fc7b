package routerbench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	sinkChunkBytes   = 1 << 20
	progressInterval = 500 * time.Millisecond
	// stallTimeout bounds the wait for a session and for the next route.
	stallTimeout = 2 * time.Minute
)

// sink counts the routes that the router sends on one session.
type sink struct {
	expectedCount int
	// storesMessages keeps the messages, so that they can be checked after the measurement.
	storesMessages bool
	// countsWithdrawals is set by expectChanges.
	countsWithdrawals atomic.Bool
	update            bgp.Update
	packedMessage     packed.Message

	mutex                 sync.Mutex
	chunks                [][]byte
	routeCount, byteCount int
	complete              chan struct{}
}

func newSink(expectedCount int, storesMessages bool) *sink {
	return &sink{expectedCount: expectedCount, storesMessages: storesMessages, complete: make(chan struct{})}
}

// takeOutput returns the stored messages and the size of all, and starts to count the next table.
func (s *sink) takeOutput() (chunks [][]byte, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunks, byteCount = s.chunks, s.byteCount
	s.chunks = nil
	s.routeCount = 0
	s.byteCount = 0
	s.complete = make(chan struct{})
	return chunks, byteCount
}

// expectChanges starts to count announcements and withdrawals, of which there must be count.
func (s *sink) expectChanges(count int) {
	s.takeOutput()
	s.countsWithdrawals.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expectedCount = count
}

func (s *sink) countRoutes(message bgp.Message) (count int, err error) {
	switch {
	case message.Type == bgp.TypeUpdate:
		err = bgp.ParseUpdate(message.Body, encoding, &s.update)
		if err == nil && len(s.update.Withdrawn) > 0 && !s.countsWithdrawals.Load() {
			err = fmt.Errorf("the sink received a withdrawal or a malformed UPDATE for %s", s.update.Withdrawn[0])
		}
		count = len(s.update.Announced[bgp.IPv4]) + len(s.update.Withdrawn)
	case message.Subtype == bgpsec.SubtypeResign:
		err = bgpsec.ParseResigns(message.Body, func(*bgpsec.Resign) { count++ })
	case message.Subtype == packed.SubtypeRoutes:
		err = s.packedMessage.Parse(message.Body)
		for index := range s.packedMessage.Items {
			count += s.packedMessage.Items[index].Members.Count()
		}
	}
	return count, err
}

func (s *sink) receiveMessage(message bgp.Message) error {
	count, err := s.countRoutes(message)
	if count == 0 || err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.storesMessages {
		s.storeMessage(message)
	}
	s.routeCount += count
	s.byteCount += bgp.HeaderLength + len(message.Body)
	if s.routeCount > s.expectedCount {
		return fmt.Errorf("the sink received %d routes, expected %d", s.routeCount, s.expectedCount)
	}
	if s.routeCount == s.expectedCount {
		close(s.complete)
	}
	return nil
}

func (s *sink) storeMessage(message bgp.Message) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) > sinkChunkBytes-bgp.MaxExtendedMessageLength {
		s.chunks = append(s.chunks, make([]byte, 0, sinkChunkBytes))
	}
	chunk := &s.chunks[len(s.chunks)-1]
	if message.Type == bgp.TypeUpdate {
		*chunk = bgp.AppendMessage(*chunk, bgp.TypeUpdate, message.Body)
	} else {
		*chunk = bgp.AppendExtension(*chunk, message.Subtype, message.Body)
	}
}

func (s *sink) getProgress() (routeCount int, complete <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.routeCount, s.complete
}

func (s *sink) waitForRoutes(ctx context.Context, step *progress.Step) error {
	reportedCount := 0
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		count, complete := s.getProgress()
		if count > reportedCount {
			step.Add(count - reportedCount)
			reportedCount = count
			progressTime = time.Now()
		}
		select {
		case <-complete:
			step.Add(s.expectedCount - reportedCount)
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progressInterval):
		}
	}
	return fmt.Errorf("the sink received %d of %d routes and then none for %s", reportedCount, s.expectedCount, stallTimeout)
}
