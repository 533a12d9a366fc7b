package bgp

import (
	"context"
	"sync"
)

// waitableCounter is a monotonic counter on which goroutines can wait.
type waitableCounter struct {
	mutex sync.Mutex
	value uint64
	// changed exists only while there are waiters, so setValue never allocates.
	changed chan struct{}
}

func (c *waitableCounter) getValue() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.value
}

func (c *waitableCounter) setValue(value uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.value = value
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// waitForValue returns nil once the counter reaches target or done is closed.
func (c *waitableCounter) waitForValue(ctx context.Context, target uint64, done <-chan struct{}) error {
	for {
		c.mutex.Lock()
		if c.value >= target {
			c.mutex.Unlock()
			return nil
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
