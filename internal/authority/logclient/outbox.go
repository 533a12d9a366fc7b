package logclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	outboxVersion   = 1
	outboxExtension = ".queued"
	// maxFirstOutboxNumber leaves room for the later files within the 12 digits of a name.
	maxFirstOutboxNumber = 900_000_000_000
)

// outboxFile holds events that were decided without a repository.
type outboxFile struct {
	Version int `json:"version"`
	// Nonce distinguishes equal requests, because the file's hash identifies its commit.
	Nonce string `json:"nonce"`
	// DecidedAt is on the repository's clock unless IsHostTime. The version of each event is the least that follows what the host knew.
	DecidedAt  time.Time `json:"decided_at,omitzero"`
	IsHostTime bool      `json:"is_host_time,omitempty"`
	// IsLowerBound means that the events were decided at an unknown time after DecidedAt. Nothing raises their version.
	IsLowerBound bool `json:"is_lower_bound,omitempty"`
	// Only v0.4.0 reads the next four, after a rollback. The first three identify the head of the copy at the decision.
	Base       uint64         `json:"base"`
	BaseHash   authority.Hash `json:"base_hash,omitzero"`
	BaseOrigin authority.Hash `json:"base_origin,omitzero"`
	// Predecessors are the hashes of the files that the outbox had then.
	Predecessors []authority.Hash  `json:"predecessors,omitempty"`
	Events       []authority.Event `json:"events"`
}

// outboxWriter bounds the time for which Enqueue waits for the disk.
type outboxWriter struct {
	mutex  sync.Mutex
	writer durable.TimeoutWriter
	// unconfirmedName is that of the file that is being written. The outbox omits it, because Enqueue can still fail.
	unconfirmedName atomic.Pointer[string]
}

func (l *Log[State]) getOutboxPrefix() string {
	return strings.TrimSuffix(formatFileName(l.options.ID), ".log") + "-"
}

// listOutbox returns the names of the queued files, the oldest first.
func (l *Log[State]) listOutbox() (names []string, err error) {
	if l.options.Directory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(l.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	unconfirmedName := l.outbox.unconfirmedName.Load()
	for _, entry := range entries {
		if unconfirmedName != nil && entry.Name() == *unconfirmedName {
			continue
		}
		if strings.HasPrefix(entry.Name(), l.getOutboxPrefix()) && strings.HasSuffix(entry.Name(), outboxExtension) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Enqueue stores events in the outbox, from which the next Synchronize of any process on this directory commits them.
// An event is skipped if a later decision has its subject. After an error, also that of durable.WriteTimeout, none is committed.
func (l *Log[State]) Enqueue(events ...authority.Event) error {
	return l.enqueueFile(l.GetTimestamp(), false, events)
}

// EnqueueSince is Enqueue for events that were decided at an unknown time after lowerBound.
// Each decision since lowerBound supersedes them, also one that the host knows.
func (l *Log[State]) EnqueueSince(lowerBound Timestamp, events ...authority.Event) error {
	return l.enqueueFile(lowerBound, true, events)
}

func (l *Log[State]) enqueueFile(decidedAt Timestamp, isLowerBound bool, events []authority.Event) error {
	if l.options.Directory == "" {
		return errors.New("a log without a directory has no outbox")
	}
	var predecessors []authority.Hash
	err := l.visitOutbox(func(_ string, hash authority.Hash, _ *outboxFile) error {
		predecessors = append(predecessors, hash)
		return nil
	})
	if err != nil {
		return err
	}
	head, known := l.copy.getShownHead(), l.copy.getSnapshot() // They follow the commit of each file that was removed before the visit.
	if !isLowerBound {
		events = known.versions.AssignVersions(l.options.Fold, events, known.versions.GetVersion(authority.AllQueuedSubject))
	}
	content, err := json.Marshal(outboxFile{
		Version: outboxVersion, Nonce: rand.Text(),
		DecidedAt: decidedAt.Time, IsHostTime: decidedAt.IsHostTime, IsLowerBound: isLowerBound,
		Base: head.Revision, BaseHash: head.Hash, BaseOrigin: head.GetOrigin(), Predecessors: predecessors, Events: events,
	})
	if err != nil {
		return err
	}
	l.outbox.mutex.Lock()
	defer l.outbox.mutex.Unlock()
	// Either the write or its timeout decides the outcome, whichever comes first.
	var isDecided atomic.Bool
	var writeErr error
	timeoutErr := l.outbox.writer.RunWrite(l.options.Directory, func() error {
		defer l.outbox.unconfirmedName.Store(nil)
		path, err := l.createOutboxFile(content)
		writeErr = err
		if isLate := isDecided.Swap(true); (isLate || err != nil) && path != "" && os.Remove(path) == nil {
			_ = durable.SyncDirectory(l.options.Directory) // The caller gets the earlier error.
		}
		return nil
	})
	if !isDecided.Swap(true) {
		return timeoutErr
	}
	return writeErr
}

// createOutboxFile returns the path of the file that it may have created, also with an error.
func (l *Log[State]) createOutboxFile(content []byte) (path string, err error) {
	for {
		l.outbox.unconfirmedName.Store(nil)
		names, err := l.listOutbox()
		if err != nil {
			return "", err
		}
		// A name must not recur, because a concurrent drainOutbox may still remove the file that had it.
		number := mathrand.Uint64N(maxFirstOutboxNumber)
		if len(names) > 0 {
			number, _ = strconv.ParseUint(strings.TrimSuffix(names[len(names)-1][len(l.getOutboxPrefix()):], outboxExtension), 10, 64)
		}
		name := fmt.Sprintf("%s%012d%s", l.getOutboxPrefix(), number+1, outboxExtension)
		if slices.Contains(names, name) {
			return "", fmt.Errorf("queued request %s: %w", name, fs.ErrExist)
		}
		path = filepath.Join(l.options.Directory, name)
		l.outbox.unconfirmedName.Store(&name)
		if err = durable.CreateFile(path, content, 0o600); !errors.Is(err, fs.ErrExist) {
			return path, errors.Join(err, durable.ApplyDirectoryOwner(l.options.Directory))
		}
	}
}

// ListQueued returns the events of the outbox, in order and with their versions.
func (l *Log[State]) ListQueued() (events []authority.Event, err error) {
	var files []*outboxFile
	err = l.visitOutbox(func(_ string, _ authority.Hash, queued *outboxFile) error {
		files = append(files, queued)
		return nil
	})
	return listEvents(files, l.copy.getSnapshot().clock), err
}

// FindOutboxCommitTime returns the time of the first commit from any host's outbox after since, or zero if the copy has none.
func (l *Log[State]) FindOutboxCommitTime(since time.Time) time.Time {
	for _, link := range l.copy.getSnapshot().chain.Links {
		commit, _, err := authority.DecodeCommit(link.Content)
		if err == nil && commit.ReplayBase == commit.Revision && commit.Time.After(since) {
			return commit.Time
		}
	}
	return time.Time{}
}

// listEvents gives each event the version of its file's time, unless it needs a later one.
func listEvents(files []*outboxFile, repository repositoryClock) (events []authority.Event) {
	localTime := time.Now()
	now := repository.convertTime(localTime)
	offset := now.Sub(localTime).Round(time.Second) // The rounding keeps a version the same in each call.
	var previous authority.Version
	for _, queued := range files {
		decidedAt := queued.DecidedAt
		if queued.IsHostTime {
			decidedAt = decidedAt.Add(offset)
		}
		version := authority.NewVersion(clock.SelectEarlier(decidedAt, now))
		if queued.IsLowerBound {
			version++
		} else {
			version = max(version, previous+1)
		}
		previous = max(previous, version)
		for _, event := range queued.Events {
			event.Version = max(event.Version, version)
			events = append(events, event)
		}
	}
	return events
}

func (l *Log[State]) visitOutbox(visit func(path string, hash authority.Hash, queued *outboxFile) error) error {
	names, err := l.listOutbox()
	for _, name := range names {
		path := filepath.Join(l.options.Directory, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Another process has committed it.
		}
		var queued outboxFile
		if err == nil {
			err = json.Unmarshal(content, &queued)
		}
		if err == nil && queued.Version != outboxVersion {
			err = fmt.Errorf("version is %d, expected %d", queued.Version, outboxVersion)
		}
		if err == nil && queued.DecidedAt.IsZero() { // v0.4.0 has written it.
			var info fs.FileInfo
			if info, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err == nil {
				queued.DecidedAt, queued.IsHostTime = info.ModTime(), true
			}
		}
		if err == nil {
			err = visit(path, sha256.Sum256(content), &queued)
		}
		if err != nil {
			return fmt.Errorf("queued request %s: %w", path, err)
		}
	}
	return err
}

// drainOutbox commits the net effect of all queued files at once, so that no state between two of them takes effect.
func (l *Log[State]) drainOutbox(ctx context.Context) error {
	var paths []string
	var hashes []authority.Hash
	var files []*outboxFile
	visitErr := l.visitOutbox(func(path string, hash authority.Hash, queued *outboxFile) error {
		paths, hashes, files = append(paths, path), append(hashes, hash), append(files, queued)
		return nil
	})
	if len(files) == 0 {
		return visitErr
	}
	_, err := l.commitSnapshot(ctx, func(base *snapshot[State]) (Change[State], error) {
		committedCount := len(files)
		for committedCount > 0 && !base.chain.HasOrigin(hashes[committedCount-1]) {
			committedCount--
		}
		if committedCount == len(files) {
			return Change[State]{}, nil
		}
		events := listEvents(files[committedCount:], base.clock)
		change := Change[State]{
			Events: l.SelectNetEffect(base.view.State, base.versions, events), WithoutLease: true, isForced: true,
			replayOf: hashes[len(hashes)-1], replayBase: base.view.Revision + 1,
		}
		l.moveLargeEventsToCheckpoint(base, &change)
		return change, nil
	})
	for _, path := range paths { // The oldest goes first, because the log names only the last.
		if err == nil {
			if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return cmp.Or(err, visitErr)
}
