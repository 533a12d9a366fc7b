package rtr

import (
	"sync"

	"pathseal.example/pathseal/internal/base/sortedset"
)

// SharedKeys lets the clients of one router share a list of keys while their caches agree, so that a change
// allocates one list and not one for each cache. The zero value is ready, and nil shares nothing.
type SharedKeys struct {
	mutex  sync.Mutex
	latest []Key
}

// applyChanges is sortedset.Apply.
func (s *SharedKeys) applyChanges(keys []Key, changes []keyChange) ([]Key, error) {
	if s == nil || len(changes) == 0 {
		return sortedset.Apply(keys, changes, compareKeys)
	}
	s.mutex.Lock()
	candidate := s.latest
	s.mutex.Unlock()
	// The mutex is not held meanwhile, so that a large response of one cache delays no other.
	result, err := sortedset.ApplyOrReuse(keys, changes, compareKeys, candidate)
	if err == nil {
		s.mutex.Lock()
		s.latest = result
		s.mutex.Unlock()
	}
	return result, err
}
