// Package follower owns a CA process's copy of the ledger: it keeps the copy current, appends to the
// ledger, and appends again what a recovery of the repository has lost.
package follower

import (
	"context"
	"fmt"
	"slices"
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
	AppendEntries(context.Context, ...ledger.Entry) (api.LedgerResult, error)
}

// View is the ledger as a CA must apply it. It is immutable.
type View struct {
	// State is empty until IsRead.
	*ledger.State
	// Position is the ledger.Entry.Basis of a request that is made now.
	Position uint64
	// LastEntryPosition is that of the last entry in the latest epoch, which State lacks until the lost entries are restored.
	LastEntryPosition uint64
	// ClockOffset is the repository's time minus the local time.
	ClockOffset time.Duration
	// IsRead means that the repository has answered this process.
	IsRead bool
}

// Follower is safe for concurrent use.
type Follower struct {
	writer ledger.Writer
	// restoreMutex serializes restoreEntries and dropRestoredCopies.
	restoreMutex sync.Mutex

	mutex      sync.Mutex
	repository Repository
	latest     publication.LedgerCopy
	view       View
	// unrestored holds the copies from earlier epochs whose lost entries have not been appended again.
	// Until they are, the view stays at the first of them.
	unrestored []publication.LedgerCopy
	// unverified holds the federation's lost key revocations that the repository has refused. It accepts one that a later key of the
	// trust anchor has signed only after that key's succession. Until then the cache file keeps the earlier epoch.
	unverified []ledger.Entry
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
	f := &Follower{
		writer: ledger.Writer{Identity: fmt.Sprintf("pathseal://as%d", asn), Member: asn, IsCA: true},
		view:   View{State: &ledger.State{}}, changed: make(chan struct{}), file: &cacheFile{path: path, asn: asn},
	}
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

// updateCopy reads the new entries, and waits up to wait for one.
func (f *Follower) updateCopy(ctx context.Context, wait time.Duration) error {
	f.mutex.Lock()
	repository := f.repository
	base := f.latest
	f.mutex.Unlock()
	if base.Epoch == 0 {
		base = publication.LedgerCopy{Query: base.Query}
	}
	read, err := repository.UpdateLedgerCopy(ctx, base, wait)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err != nil:
		return err
	case read.Epoch == f.latest.Epoch && read.Position >= f.latest.Position:
		f.latest = read
	case read.Epoch != f.latest.Epoch && base.Epoch == f.latest.Epoch:
		if f.latest.State != nil {
			f.unrestored = append(f.unrestored, f.latest)
		}
		f.latest = read
	default:
		return nil // A concurrent read has returned more.
	}
	f.view.ClockOffset = time.Until(read.Time)
	f.updateView()
	return nil
}

// updateView requires the mutex.
func (f *Follower) updateView() {
	previous := f.view
	shown := f.latest
	if len(f.unrestored) > 0 {
		shown = f.unrestored[0]
	}
	f.view.State = shown.State
	f.view.Position = f.latest.Position
	f.view.LastEntryPosition = f.latest.State.GetPosition()
	f.view.IsRead = true
	if !previous.IsRead || f.view.GetPosition() != previous.GetPosition() || f.view.CountEntries() != previous.CountEntries() {
		close(f.changed)
		f.changed = make(chan struct{})
	}
}

// restoreEntries appends what the latest epoch lacks. It requires the lease.
func (f *Follower) restoreEntries(ctx context.Context) error {
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	for appendedUntil := uint64(0); ; {
		f.mutex.Lock()
		repository := f.repository
		latest := f.latest
		unrestored := f.unrestored
		f.mutex.Unlock()
		if len(unrestored) == 0 {
			return nil
		}
		// A refused entry is one that a later decision has overtaken.
		batch := ledger.SelectRestorationBatch(unrestored[0].State.ListLostEntries(latest.State), appendedUntil)
		result, err := repository.AppendEntries(ctx, batch...)
		if err != nil {
			return fmt.Errorf("append the ledger entries that the repository has lost: %w", err)
		}
		f.mutex.Lock()
		f.unverified = append(f.unverified, selectUnverifiedEntries(batch, result.Refusals)...)
		f.mutex.Unlock()
		if err := f.updateCopy(ctx, 0); err != nil {
			return err
		}
		f.mutex.Lock()
		switch {
		case f.latest.Epoch != latest.Epoch:
			appendedUntil = 0
		case len(batch) > 0:
			appendedUntil = batch[len(batch)-1].Position
		default:
			appendedUntil = 0
			f.unrestored = f.unrestored[1:]
			f.updateView()
		}
		f.mutex.Unlock()
	}
}

// simulateRestoration appends to latest, in memory, the entries of earlier that it lacks. It requires the mutex.
func (f *Follower) simulateRestoration(earlier, latest *ledger.State) (*ledger.State, []*ledger.Refusal) {
	return latest.AppendEntries(f.writer, time.Now().Add(f.view.ClockOffset), earlier.ListLostEntries(latest)...)
}

// PredictRestoredView returns the latest epoch with the lost entries that this process would append after a takeover.
// It may lack the reversal of a lost reversible entry.
func (f *Follower) PredictRestoredView() View {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	view := f.view
	if len(f.unrestored) > 0 {
		view.State = f.latest.State
	}
	for _, earlier := range f.unrestored {
		view.State, _ = f.simulateRestoration(earlier.State, view.State)
	}
	return view
}

// dropRestoredCopies is restoreEntries without the lease: it drops the copies that have nothing to add to the latest epoch.
func (f *Follower) dropRestoredCopies() {
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isTemporary := func(refusal *ledger.Refusal) bool {
		return refusal != nil && refusal.Code != ledger.CodeForbidden && refusal.Code != ledger.CodeRevoked
	}
	for len(f.unrestored) > 0 {
		restored, refusals := f.simulateRestoration(f.unrestored[0].State, f.latest.State)
		if restored.CountEntries() != f.latest.State.CountEntries() || slices.ContainsFunc(refusals, isTemporary) {
			return
		}
		f.unrestored = f.unrestored[1:]
		f.updateView()
	}
}

func selectUnverifiedEntries(entries []ledger.Entry, refusals []*ledger.Refusal) (unverified []ledger.Entry) {
	for index, refusal := range refusals {
		if refusal != nil && refusal.Code == ledger.CodeForbidden && entries[index].Kind == ledger.KindKeyRevokedByFederation {
			unverified = append(unverified, entries[index])
		}
	}
	return unverified
}

// pruneUnverifiedEntries keeps and returns those of f.unverified whose key the federation has not revoked again. It requires the mutex.
func (f *Follower) pruneUnverifiedEntries() []ledger.Entry {
	f.unverified = slices.DeleteFunc(f.unverified, func(entry ledger.Entry) bool {
		key, _ := f.latest.State.GetKey(entry.Member, entry.SKI)
		return key.Cause == ledger.CauseFederation
	})
	return slices.Clone(f.unverified)
}

// retryUnverifiedEntries appends the result of pruneUnverifiedEntries. It requires the lease.
func (f *Follower) retryUnverifiedEntries(ctx context.Context) error {
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	f.mutex.Lock()
	repository := f.repository
	entries := f.pruneUnverifiedEntries()
	f.mutex.Unlock()
	if len(entries) == 0 {
		return nil
	}
	result, err := repository.AppendEntries(ctx, entries...)
	if err == nil {
		err = f.updateCopy(ctx, 0) // The cache file must get the accepted entries.
	}
	if err == nil {
		f.mutex.Lock()
		f.unverified = selectUnverifiedEntries(entries, result.Refusals)
		f.mutex.Unlock()
	}
	return err
}

// Synchronize returns once the view has every entry that precedes the call. It requires the lease.
func (f *Follower) Synchronize(ctx context.Context) error {
	if err := f.updateCopy(ctx, 0); err != nil {
		return fmt.Errorf("read the ledger: %w", err)
	}
	return f.restoreEntries(ctx)
}

// Append appends entries, and returns a refusal or nil for each. It requires the lease. The view may not have them yet.
func (f *Follower) Append(ctx context.Context, entries ...ledger.Entry) ([]*ledger.Refusal, error) {
	f.mutex.Lock()
	repository := f.repository
	f.mutex.Unlock()
	if err := f.restoreEntries(ctx); err != nil {
		return nil, err
	}
	result, err := repository.AppendEntries(ctx, entries...)
	return result.Refusals, err
}

// Commit is Append for one entry, followed by Synchronize. The error is a *ledger.Refusal if the entry is refused.
func (f *Follower) Commit(ctx context.Context, entry ledger.Entry) error {
	refusals, err := f.Append(ctx, entry)
	switch {
	case err != nil:
		return err
	case refusals[0] != nil:
		return refusals[0]
	}
	return f.Synchronize(ctx)
}

// Run keeps the view and the cache file current until ctx ends. observeSave receives the result of each write of that file.
func (f *Follower) Run(ctx context.Context, cycle model.Cycle, hasLease func() bool, observeSave func(error)) {
	backOff := retry.NewBackOff(min(cycle.PollInterval(), time.Second))
	for wait := time.Duration(0); ctx.Err() == nil; {
		err := f.updateCopy(ctx, wait)
		if err == nil && hasLease() {
			if err = f.restoreEntries(ctx); err == nil {
				err = f.retryUnverifiedEntries(ctx)
			}
		} else if err == nil {
			f.dropRestoredCopies()
		}
		f.mutex.Lock()
		latest := f.latest
		isRestored := len(f.unrestored) == 0
		unverified := f.pruneUnverifiedEntries()
		f.mutex.Unlock()
		switch {
		case err != nil: // The lease loop reports an unreachable repository.
			wait = 0
			clock.Sleep(ctx, backOff.NextBackOff())
			continue
		case len(unverified) > 0:
			observeSave(fmt.Errorf("the repository has lost the federation's revocation of key %s and does not accept its signature yet; "+
				"start the trust anchor, or revoke the key again", unverified[0].SKI))
		case isRestored:
			observeSave(f.fileWriter.RunWrite(f.file.path, func() error { return f.file.saveCopy(latest) }))
		}
		backOff.Reset()
		wait = min(time.Duration(cycle)/2, maxPollWait)
		if len(unverified) > 0 {
			wait = min(cycle.PollInterval(), 5*time.Second)
		}
	}
}
