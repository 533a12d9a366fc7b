package logclient

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const maxPollWait = 20 * time.Second

// ErrNotCommitted is the error of a Synchronize that has read the repository, and then failed to replay a fork or the outbox.
var ErrNotCommitted = errors.New("earlier changes are not committed")

// Options configures a Log.
type Options[State any] struct {
	ID         authority.ID
	Fold       authority.Fold[State]
	Repository Repository
	Cycle      model.Cycle
	// Directory, which must exist, holds the copy and the outbox. Only Run and SaveCopy write the copy. With "" there are none.
	Directory string
	// GetSigner returns the authority's current certified key. It is nil for a reader.
	GetSigner func() crypto.Signer
	// IsTrustedKey reports whether a key may have signed the last signed commit, whose hash covers the earlier ones.
	IsTrustedKey func(model.SKI) bool
	// Secret, unless it is nil, is shared by the authority's hosts. A commit that it authenticates is trusted whichever key has signed it.
	Secret []byte
	// HasLease, if it is set and holds, makes Run write checkpoints, and sign the head again after a change of the key.
	HasLease func() bool
	// RebaseQueued, if it is set, returns what a queued event means for state, which its host may not have known.
	RebaseQueued func(state State, queued authority.Event) []authority.Event
	// Logger and ObserveSave, which receives the result of each write of the copy, are optional.
	Logger      *slog.Logger
	ObserveSave func(error)
}

// View is an authority's state at one revision. It is immutable.
type View[State any] struct {
	// State is the zero State while Revision is 0, which means that the log has not been seeded.
	State    State
	Revision uint64
	// IsRead means that the repository has answered this process. Otherwise the view is the copy on disk.
	IsRead bool
	// Epoch and RepositoryTime are those of the last read.
	Epoch          uint64
	RepositoryTime time.Time
}

// Change is applied as one Raft entry, or not at all.
type Change[State any] struct {
	Events []authority.Event
	// Seed is the state before Events. It starts a log, and is required exactly if View.Revision is 0.
	Seed *State
	// SeedVersions has those of the decisions in Seed that are known.
	SeedVersions authority.Versions
	// Objects and UploadID are as for publication.Client.PublishUpload.
	Objects  []publication.Change
	UploadID uint64
	// Record and Routers, unless they are nil, replace the authority's record and its list of routers.
	Record  []byte
	Routers *[]api.EnrolledRouter
	// WithoutLease is allowed with only Events and Seed.
	WithoutLease bool

	// isForced adds a commit even without events.
	isForced   bool
	replayOf   authority.Hash
	replayBase uint64
}

// Result is the view after a Change, and a position at which its objects are in effect.
type Result[State any] struct {
	View     View[State]
	Position model.Position
	// LedgerPosition is that of the authority's last ledger entry as of View, or 0 if it is unknown.
	LedgerPosition uint64
}

// Log follows one log, and commits to it. It is safe for concurrent use.
type Log[State any] struct {
	options    Options[State]
	copy       *logCopy[State]
	repository atomic.Pointer[Repository]
	// commitSlot holds a value during each commit.
	commitSlot chan struct{}
	outbox     outboxWriter
	// cancelUpload is set during a write that CommitUrgently may interrupt.
	cancelUpload atomic.Pointer[context.CancelCauseFunc]
}

// Open returns a Log whose view is the copy on disk. It does not contact the repository.
func Open[State any](options Options[State]) (*Log[State], error) {
	if options.Fold == nil || options.IsTrustedKey == nil {
		return nil, errors.New("a log needs the options Fold and IsTrustedKey")
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.ObserveSave == nil {
		options.ObserveSave = func(error) {}
	}
	l := &Log[State]{options: options, commitSlot: make(chan struct{}, 1)}
	l.copy = &logCopy[State]{
		id: options.ID, fold: options.Fold, secret: options.Secret, getSigner: options.GetSigner,
		isSignerTrusted: func(commit *authority.Commit) bool {
			return commit.IsAuthenticated(options.Secret) || options.IsTrustedKey(commit.Signer)
		},
		logger: options.Logger, latest: new(snapshot[State]), changed: make(chan struct{}),
	}
	if options.Directory != "" {
		l.copy.loadFile(options.Directory)
	}
	l.SetRepository(options.Repository)
	return l, nil
}

// SetRepository replaces Options.Repository.
func (l *Log[State]) SetRepository(repository Repository) { l.repository.Store(&repository) }

// GetView returns the current view.
func (l *Log[State]) GetView() View[State] {
	view, _ := l.WatchView()
	return view
}

// WatchView returns the current view, and a channel that closes when its state or epoch changes.
func (l *Log[State]) WatchView() (View[State], <-chan struct{}) {
	l.copy.mutex.Lock()
	defer l.copy.mutex.Unlock()
	return l.copy.shown, l.copy.changed
}

// GetHead returns the hash of the last commit that the copy has, or the zero Hash.
func (l *Log[State]) GetHead() authority.Hash { return l.copy.getSnapshot().chain.GetHash() }

// GetVersion returns the version of the last decision about subject that the copy has.
func (l *Log[State]) GetVersion(subject string) authority.Version {
	return l.copy.getSnapshot().versions.GetVersion(subject)
}

// HasLostCommits reports whether the copy has pushed commits whose replay it has not seen.
func (l *Log[State]) HasLostCommits() bool { return len(l.copy.getSnapshot().lost) > 0 }

// SaveCopy returns once the copy is on disk. It is for a Log with a directory that does not Run.
func (l *Log[State]) SaveCopy() error { return l.copy.file.Flush() }

// Synchronize returns a view with every decision that the repository, the copy or the outbox had before the call.
// A start, a takeover and a restore all begin with it.
func (l *Log[State]) Synchronize(ctx context.Context) (View[State], error) {
	return l.synchronize(ctx, 0)
}

func (l *Log[State]) synchronize(ctx context.Context, wait time.Duration) (View[State], error) {
	latest, err := l.copy.update(ctx, *l.repository.Load(), wait)
	if err != nil {
		return l.GetView(), err
	}
	if len(latest.chain.Forked) > 0 {
		_, err = l.Commit(ctx, func(View[State]) (Change[State], error) { return Change[State]{}, nil })
	}
	if err == nil && l.options.GetSigner != nil && latest.view.Revision > 0 {
		err = l.drainOutbox(ctx)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrNotCommitted, err)
	}
	return l.GetView(), err
}

// Commit applies the result of buildChange, which it calls again after a conflicting commit. An empty Change commits nothing.
// A *ledger.Refusal and a *publication.RefusalError are definite. After another error the change may still take effect.
func (l *Log[State]) Commit(ctx context.Context, buildChange func(View[State]) (Change[State], error)) (Result[State], error) {
	return l.commitSnapshot(ctx, func(base *snapshot[State]) (Change[State], error) { return buildChange(base.view) })
}

func (l *Log[State]) commitSnapshot(
	ctx context.Context, buildChange func(*snapshot[State]) (Change[State], error),
) (result Result[State], err error) {
	select {
	case l.commitSlot <- struct{}{}:
		defer func() { <-l.commitSlot }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	for needsRead := !l.copy.getSnapshot().view.IsRead; ; {
		base := l.copy.getSnapshot()
		if needsRead {
			if base, err = l.copy.update(ctx, *l.repository.Load(), 0); err != nil {
				return result, err
			}
		}
		build, isReplay := buildChange, len(base.chain.Forked) > 0
		if isReplay {
			build = l.buildReplay
		}
		change, err := build(base)
		if err != nil {
			return result, err
		}
		result, needsRead, err = l.writeChange(ctx, base, &change)
		if err != nil || !needsRead && !isReplay {
			return result, err
		}
	}
}

// writeChange tries change once, on top of base.
func (l *Log[State]) writeChange(
	ctx context.Context, base *snapshot[State], change *Change[State],
) (_ Result[State], isConflict bool, err error) {
	write := publication.LogWrite{
		Log: l.options.ID, Head: base.chain.GetHash(), WithoutLease: change.WithoutLease,
		Objects: change.Objects, UploadID: change.UploadID, Routers: change.Routers,
	}
	if change.Record != nil {
		write.Record = &api.MemberRecord{Content: change.Record}
	}
	next, links := base, []authority.Link(nil)
	if len(change.Events) > 0 || change.Seed != nil || change.isForced {
		if write.Commit, err = l.signChange(base, change); err != nil {
			return Result[State]{}, false, err
		}
		// No other host could read past a commit that fails here.
		if next, links, err = l.copy.extendSnapshot(base, [][]byte{write.Commit}, trustAnySigner); err != nil {
			return Result[State]{}, false, err
		}
	} else if !write.NeedsLease() {
		return Result[State]{View: base.view}, false, nil
	}
	answer, err := l.sendWrite(ctx, write)
	switch {
	case err != nil || answer.IsConflict:
	case answer.LedgerRefusal != nil:
		err = answer.LedgerRefusal
	case answer.ObjectRefusal != nil:
		err = answer.ObjectRefusal
	case next != base:
		l.copy.replaceSnapshot(base, next, links, false) // It fails if a read has already returned the commit.
	}
	if err != nil || answer.IsConflict {
		return Result[State]{}, err == nil, err
	}
	return Result[State]{next.view, answer.Position, answer.LedgerPosition}, false, nil
}

func (l *Log[State]) signChange(base *snapshot[State], change *Change[State]) (content []byte, err error) {
	commit := authority.Commit{
		Log: l.options.ID, Revision: base.view.Revision + 1, Previous: base.chain.GetHash(), Time: base.clock.getTime(),
		Events: change.Events, ReplayOf: change.replayOf, ReplayBase: change.replayBase,
	}
	switch {
	case l.options.GetSigner == nil:
		return nil, fmt.Errorf("this host has no key for the log of %s", l.options.ID)
	case change.Seed != nil && base.view.Revision > 0 && !change.isForced:
		return nil, fmt.Errorf("the log of %s has already been seeded", l.options.ID)
	case change.Seed != nil:
		if commit.Checkpoint, err = l.options.Fold.EncodeState(*change.Seed); err != nil {
			return nil, err
		}
		commit.SetVersions(change.SeedVersions)
	}
	if change.replayOf.IsZero() {
		commit.Events = base.versions.AssignVersions(l.options.Fold, commit.Events, authority.NewVersion(commit.Time))
	}
	link, err := commit.EncodeWithSecret(l.options.GetSigner(), l.options.Secret)
	return link.Content, err
}

// WriteCheckpoint commits the state, unless the log is empty. Run does so whenever one is due.
func (l *Log[State]) WriteCheckpoint(ctx context.Context) error {
	_, err := l.commitSnapshot(ctx, func(base *snapshot[State]) (Change[State], error) {
		if base.view.Revision == 0 {
			return Change[State]{}, nil
		}
		return Change[State]{Seed: &base.view.State, SeedVersions: base.versions, WithoutLease: true, isForced: true}, nil
	})
	return err
}

// maintainLog writes a checkpoint once it is due, and lets the current key sign the head.
func (l *Log[State]) maintainLog(ctx context.Context) error {
	if latest := l.copy.getSnapshot(); latest.chain.NeedsCheckpoint() || latest.lacksVersions {
		return l.WriteCheckpoint(ctx)
	}
	_, err := l.commitSnapshot(ctx, func(base *snapshot[State]) (Change[State], error) {
		signer, err := rpki.ComputeSKI(l.options.GetSigner().Public())
		return Change[State]{isForced: base.view.Revision > 0 && signer != base.signer}, err
	})
	return err
}

// Run keeps the view, the copy on disk and the repository current, until ctx ends.
func (l *Log[State]) Run(ctx context.Context) error {
	var saving sync.WaitGroup
	defer saving.Wait()
	if l.copy.file != nil {
		saving.Go(func() { l.copy.file.Run(ctx, l.options.ObserveSave) })
	}
	backOff := retry.NewBackOff(min(l.options.Cycle.PollInterval(), time.Second))
	for wait, isFailing := time.Duration(0), false; ctx.Err() == nil; {
		_, err := l.synchronize(ctx, wait)
		if err == nil && l.options.HasLease != nil && l.options.HasLease() {
			err = l.maintainLog(ctx)
		}
		if err == nil {
			backOff.Reset()
			wait, isFailing = min(time.Duration(l.options.Cycle)/2, maxPollWait), false
			continue
		}
		if !isFailing && ctx.Err() == nil {
			l.options.Logger.Info("log not synchronized", "log", l.options.ID.String(), "error", err)
		}
		wait, isFailing = 0, true
		clock.Sleep(ctx, backOff.NextBackOff())
	}
	return nil
}

// NoFold is the Fold of a node that only holds a log.
type NoFold struct{}

// ApplyCommit implements authority.Fold.
func (NoFold) ApplyCommit(struct{}, *authority.Commit) struct{} { return struct{}{} }

// EncodeState implements authority.Fold.
func (NoFold) EncodeState(struct{}) ([]byte, error) { return nil, errors.ErrUnsupported }

// DecodeState implements authority.Fold.
func (NoFold) DecodeState([]byte) (struct{}, error) { return struct{}{}, nil }

// MergeState implements authority.Fold.
func (NoFold) MergeState(_, _ struct{}, _ func(string) int) (struct{}, []authority.Event) {
	return struct{}{}, nil
}

// GetSubject implements authority.Fold.
func (NoFold) GetSubject(authority.Event) string { return "" }
