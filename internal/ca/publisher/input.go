package publisher

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
)

// rewriteInterval is how often an unchanged input is written again, which is what renews ROAs.
const rewriteInterval = time.Hour

// input passes the latest value to the one goroutine that writes it.
type input[T any] struct {
	value        atomic.Pointer[T]
	changed      chan struct{}
	wasAttempted atomic.Bool
}

func newInput[T any]() *input[T] { return &input[T]{changed: make(chan struct{}, 1)} }

func (i *input[T]) storeValue(value *T) {
	i.value.Store(value)
	i.notifyConsumer()
}

func (i *input[T]) notifyConsumer() { notify.Send(i.changed) }

func (i *input[T]) isInitialized() bool { return i.value.Load() == nil || i.wasAttempted.Load() }

// repeatAttempts calls attempt until ctx ends: after a signal on changed, after the delay that it
// returned, or with back-off after an error, which raises alarmCode.
func (p *Publisher) repeatAttempts(ctx context.Context, changed <-chan struct{}, alarmCode string, attempt func() (time.Duration, error)) {
	backOff := retry.NewBackOff(min(model.Cycle(p.options.Cycle).PollInterval(), time.Second))
	for ctx.Err() == nil {
		delay, err := attempt()
		if ctx.Err() != nil {
			return
		}
		p.options.Alarms.Set(err != nil, alarmCode, daemon.SeverityWarning, fmt.Sprint(err))
		if err != nil {
			delay = backOff.NextBackOff()
		} else {
			backOff.Reset()
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// runWriter passes each value of source to write until ctx ends.
func runWriter[T any](ctx context.Context, p *Publisher, source *input[T], alarmCode string, write func(context.Context, *T) error) {
	p.repeatAttempts(ctx, source.changed, alarmCode, func() (_ time.Duration, err error) {
		if value := source.value.Load(); value != nil {
			err = write(ctx, value)
			source.wasAttempted.Store(true)
		}
		return rewriteInterval, err
	})
}

func (p *Publisher) writeRecord(ctx context.Context, record *Record) error {
	err := p.options.Client.WriteRecord(ctx, record.Content)
	if err == nil {
		record.Acknowledge(ctx)
	}
	return err
}
