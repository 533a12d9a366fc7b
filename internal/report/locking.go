package report

import (
	"sync"
	"time"
)

// changeQueue holds the calls of Reset, Suspend and SetRouterList that found Server.mutex locked.
// They come from the Raft loop, which must not wait for a member's request.
type changeQueue struct {
	mutex   sync.Mutex
	changes []func()
}

// submitChange runs change under the mutex, in order, and before any later use of the aggregator. It does not wait for the mutex.
func (s *Server) submitChange(change func()) {
	s.pending.mutex.Lock()
	s.pending.changes = append(s.pending.changes, change)
	s.pending.mutex.Unlock()
	if s.mutex.TryLock() {
		defer s.mutex.Unlock()
		s.applyChanges()
		return
	}
	go s.runLocked(func() {})
}

func (s *Server) applyChanges() {
	s.pending.mutex.Lock()
	changes := s.pending.changes
	s.pending.changes = nil
	s.pending.mutex.Unlock()
	for _, change := range changes {
		change()
	}
}

func (s *Server) runLocked(run func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyChanges()
	run()
}

// useAggregator calls use under the mutex, unless the server is suspended.
func (s *Server) useAggregator(use func(now time.Time)) error {
	return s.runWithoutRequest(func(time.Time) { use(s.clock.advanceTime(s.cycle)) })
}

// runWithoutRequest is useAggregator for work that does not show that reports can reach the server.
func (s *Server) runWithoutRequest(use func(now time.Time)) error {
	err := errSuspended
	s.runLocked(func() {
		if s.aggregator != nil {
			err = nil
			use(s.clock.getTime(s.cycle))
		}
	})
	return err
}

// useAggregatorAs is useAggregator for work whose amount network asn chooses. Only one of its requests at a time
// waits for the mutex, so their number does not delay other networks.
func (s *Server) useAggregatorAs(asn uint32, use func(now time.Time)) error {
	mutex, _ := s.networkMutexes.LoadOrStore(asn, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	defer mutex.(*sync.Mutex).Unlock()
	return s.useAggregator(use)
}
