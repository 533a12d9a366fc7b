// Package pool owns the reuse of large scratch objects.
package pool

import (
	"slices"
	"sync"
	"time"
)

// trimInterval is how long an object may stay unused before the pool drops it.
const trimInterval = 5 * time.Second

// Pool is a stack of idle objects. The zero value is ready, and it is safe for concurrent use.
//
// A sync.Pool keeps objects per processor and loses them to the collector. When they make up most
// of the heap, allocating them again triggers the next collection. See journal/router-speed.md.
type Pool[T any] struct {
	mutex sync.Mutex
	idle  []*T
	// unusedCount objects at the bottom of the stack have been idle since the last trim.
	unusedCount     int
	isTrimScheduled bool
}

// Get returns the object that was used last, or a new zero one.
func (p *Pool[T]) Get() *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return new(T)
	}
	object := p.idle[last]
	p.idle = slices.Delete(p.idle, last, last+1)
	p.unusedCount = min(p.unusedCount, last)
	return object
}

// Put makes object available to Get.
func (p *Pool[T]) Put(object *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, object)
	if !p.isTrimScheduled {
		p.scheduleTrim()
	}
}

func (p *Pool[T]) scheduleTrim() {
	p.unusedCount = len(p.idle)
	p.isTrimScheduled = len(p.idle) > 0
	if p.isTrimScheduled {
		time.AfterFunc(trimInterval, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.idle = slices.Delete(p.idle, 0, p.unusedCount)
			p.scheduleTrim()
		})
	}
}
