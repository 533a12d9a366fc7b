package notify

import (
	"context"
	"sync"
)

// Counter is a number on which goroutines can wait.
type Counter struct {
	mutex sync.Mutex
	value uint64
	// changed exists only while there are waiters, so SetValue never allocates.
	changed chan struct{}
}

// GetValue returns the last argument of SetValue, or 0.
func (c *Counter) GetValue() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.value
}

// SetValue stores value and wakes the waiters.
func (c *Counter) SetValue(value uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.value = value
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// WaitForValue returns nil once the counter reaches target or done is closed.
func (c *Counter) WaitForValue(ctx context.Context, target uint64, done <-chan struct{}) error {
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
