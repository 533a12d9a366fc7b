package member

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/daemon"
)

// entryWriter appends the latest list of entries on a goroutine of its own, beside the writes of the publisher.
type entryWriter struct {
	node    *ca.Node
	changed chan struct{}

	mutex   sync.Mutex
	entries []ledger.Entry
	// attempted closes when the first append of entries has ended. isStarted means that this append has begun.
	attempted chan struct{}
	isStarted bool
}

func newEntryWriter(node *ca.Node) *entryWriter {
	return &entryWriter{node: node, changed: make(chan struct{}, 1), attempted: make(chan struct{})}
}

// setEntries replaces the entries that the ledger lacks.
func (w *entryWriter) setEntries(entries []ledger.Entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if reflect.DeepEqual(entries, w.entries) {
		return
	}
	w.entries = entries
	if w.isStarted {
		w.attempted = make(chan struct{})
		w.isStarted = false
	}
	notify.Send(w.changed)
}

// watchAttempt returns a channel that closes when the first append of the current entries has ended.
func (w *entryWriter) watchAttempt() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.attempted
}

// runAppends appends until ctx ends. Entries that stay in the list, because they were refused, are repeated once per cycle.
func (w *entryWriter) runAppends(ctx context.Context) error {
	cycle := w.node.Settings.Cycle.Duration()
	backOff := retry.NewBackOff(computeMaxRetryDelay(cycle))
	for ctx.Err() == nil {
		err := w.appendEntries(ctx)
		ca.SetErrorAlarm(w.node.Daemon.Alarms, ca.AlarmLedgerNotWritten, daemon.SeverityWarning, err)
		delay := cycle
		if _, isRefusal := errors.AsType[*ledger.Refusal](err); err != nil && !isRefusal {
			delay = backOff.NextBackOff()
		} else {
			backOff.Reset()
		}
		select {
		case <-w.changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *entryWriter) appendEntries(ctx context.Context) error {
	w.mutex.Lock()
	entries := w.entries
	if !w.isStarted {
		defer close(w.attempted)
	}
	w.isStarted = true
	w.mutex.Unlock()
	if len(entries) == 0 {
		return nil
	}
	refusals, err := w.node.Ledger.Append(ctx, entries...)
	return cmp.Or(err, findFailure(refusals))
}

// findFailure returns the first refusal that is not the result of a later decision, or nil.
func findFailure(refusals []*ledger.Refusal) error {
	for _, refusal := range refusals {
		if refusal != nil && !slices.Contains([]string{ledger.CodeRevoked, ledger.CodeWithheld, ledger.CodeSuperseded}, refusal.Code) {
			return refusal
		}
	}
	return nil
}
