// Package follower owns a CA process's copy of the ledger. It keeps the copy current, and pushes what a recovery of the repository
// has lost. That matters for the entries which are in no log: those from before its seed, and those that the repository derives.
package follower

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const maxPollWait = 20 * time.Second

// Repository is the part of publication.Client that a Follower uses.
type Repository interface {
	UpdateLedgerCopy(context.Context, publication.LedgerCopy, time.Duration) (publication.LedgerCopy, error)
	PushEntries(context.Context, []ledger.Entry) error
	AppendEntries(context.Context, ...ledger.Entry) (api.LedgerResult, error)
}

// View is the ledger as a CA must apply it. It is immutable.
type View struct {
	// State is empty until IsRead.
	*ledger.State
	// Position is the ledger.Entry.Basis of a request that is made now.
	Position uint64
	// ClockOffset is the repository's time minus the local time.
	ClockOffset time.Duration
	// IsRead means that the repository has answered this process.
	IsRead bool
}

// Follower is safe for concurrent use.
type Follower struct {
	mutex      sync.Mutex
	repository Repository
	// latest is replaced by a restarted copy only once that has its entries.
	latest publication.LedgerCopy
	view   View
	// changed closes when the view's state changes.
	changed chan struct{}

	// file belongs to the write that fileWriter runs.
	file       *cacheFile
	fileWriter durable.TimeoutWriter
}

// New returns the Follower of a CA of network asn, which is 0 for the trust anchor. It caches the entries at path.
func New(path string, asn uint32) *Follower {
	query := ledger.Query{Member: asn}
	if asn == 0 {
		query.Kinds = ledger.FederationKinds
	}
	f := &Follower{view: View{State: &ledger.State{}}, changed: make(chan struct{}), file: &cacheFile{path: path, asn: asn}}
	f.latest = f.file.loadCopy(query)
	return f
}

// SetRepository must precede every other call, and follow each change of the lease's holder.
func (f *Follower) SetRepository(repository Repository) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.repository = repository
}

// GetView returns the current view.
func (f *Follower) GetView() View {
	view, _ := f.WatchView()
	return view
}

// WatchView returns the current view, and a channel that closes when its state changes.
func (f *Follower) WatchView() (View, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.view, f.changed
}

func (f *Follower) getCopy() (Repository, publication.LedgerCopy) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.repository, f.latest
}

// updateCopy reads the new entries, and waits up to wait for one.
func (f *Follower) updateCopy(ctx context.Context, wait time.Duration) error {
	repository, base := f.getCopy()
	read, err := readAndMerge(ctx, repository, base, wait)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		f.latest.IsUnconfirmed = true
		return err
	}
	if base.RestartCount != f.latest.RestartCount || read.RestartCount == base.RestartCount && read.Position < f.latest.Position {
		return nil // A concurrent read has returned more.
	}
	previous := f.view
	f.latest, f.view = read, View{State: read.State, Position: read.Position, ClockOffset: time.Until(read.Time), IsRead: true}
	if !previous.IsRead || f.view.GetPosition() != previous.GetPosition() || f.view.CountEntries() != previous.CountEntries() {
		close(f.changed)
		f.changed = make(chan struct{})
	}
	return nil
}

func readAndMerge(
	ctx context.Context, repository Repository, base publication.LedgerCopy, wait time.Duration,
) (publication.LedgerCopy, error) {
	read, err := repository.UpdateLedgerCopy(ctx, base, wait)
	for mergedCount := base.RestartCount; err == nil && base.State != nil && read.RestartCount != mergedCount; {
		mergedCount = read.RestartCount
		if err := repository.PushEntries(ctx, base.State.ListLostEntries(read.State)); err != nil {
			return read, fmt.Errorf("push the entries that the repository has lost: %w", err)
		}
		read, err = repository.UpdateLedgerCopy(ctx, read, 0)
	}
	return read, err
}

// Synchronize returns once the view has every entry that precedes the call.
func (f *Follower) Synchronize(ctx context.Context) error {
	if err := f.updateCopy(ctx, 0); err != nil {
		return fmt.Errorf("read the ledger: %w", err)
	}
	return nil
}

// Commit appends entry without a log, and then calls Synchronize. It requires the lease. A refusal is a *ledger.Refusal.
func (f *Follower) Commit(ctx context.Context, entry ledger.Entry) error {
	if err := f.Synchronize(ctx); err != nil { // Lost entries must precede it.
		return err
	}
	repository, _ := f.getCopy()
	result, err := repository.AppendEntries(ctx, entry)
	switch {
	case err != nil:
		return err
	case result.Refusals[0] != nil:
		return result.Refusals[0]
	}
	return f.Synchronize(ctx)
}

// Run keeps the view and the cache file current until ctx ends. observeSave receives the result of each write of that file.
func (f *Follower) Run(ctx context.Context, cycle model.Cycle, observeSave func(error)) {
	backOff := retry.NewBackOff(min(cycle.PollInterval(), time.Second))
	for wait := time.Duration(0); ctx.Err() == nil; {
		if f.updateCopy(ctx, wait) != nil { // The lease loop reports an unreachable repository.
			wait = 0
			clock.Sleep(ctx, backOff.NextBackOff())
			continue
		}
		_, latest := f.getCopy()
		observeSave(f.fileWriter.RunWrite(f.file.path, func() error { return f.file.saveCopy(latest) }))
		backOff.Reset()
		wait = min(time.Duration(cycle)/2, maxPollWait)
	}
}
