package member

import (
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
)

// latestValue passes the latest value to one consumer. Storing never blocks.
type latestValue[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
}

func newLatestValue[T any]() *latestValue[T] { return &latestValue[T]{changed: make(chan struct{}, 1)} }

func (m *latestValue[T]) storeValue(value T) {
	m.mutex.Lock()
	m.value = value
	m.mutex.Unlock()
	m.notifyConsumer()
}

func (m *latestValue[T]) loadValue() T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.value
}

// consumeValue is loadValue for the consumer: it also discards a pending notification.
func (m *latestValue[T]) consumeValue() T {
	select {
	case <-m.changed:
	default:
	}
	return m.loadValue()
}

func (m *latestValue[T]) notifyConsumer() {
	notify.Send(m.changed)
}

// waitForChange returns after a notification, after timeout, or when ctx ends.
// It reports whether it consumed a notification.
func (m *latestValue[T]) waitForChange(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-m.changed:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// computeMaxRetryDelay bounds the back-off of calls to the repository and to routers.
func computeMaxRetryDelay(cycle time.Duration) time.Duration {
	return min(model.Cycle(cycle).PollInterval(), time.Second)
}
