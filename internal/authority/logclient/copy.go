// Package logclient owns a node's side of an authority's log: the disposable copy, pushing what the repository has lost,
// and for the authority itself its commits, its outbox and the replay after a fork.
package logclient

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const copyFormat = "pathseal authority log 1"

// Repository is the part of publication.Client that this package uses.
type Repository interface {
	ReadLog(context.Context, api.LogRead) (api.LogPage, error)
	PushLog(context.Context, api.LogPush) (api.LogPushResult, error)
	WriteLog(context.Context, publication.LogWrite) (publication.LogResult, error)
}

// snapshot is a copy's content at one time. It is immutable.
type snapshot[State any] struct {
	view  View[State]
	chain authority.Chain
	// versions belongs to view.State. A copy without a signer has none.
	versions authority.Versions
	// lacksVersions means that v0.4.0 has written the latest checkpoint.
	lacksVersions bool
	// lost holds the commits of earlier branches that this copy has pushed, until it has seen their replay.
	lost []authority.Link
	// forkedCount is the repository's at the last read, also if the copy does not read those commits.
	forkedCount int
	clock       repositoryClock
	// signer has signed the last signed commit.
	signer model.SKI
}

// logCopy keeps the retained commits of one log in memory, and every commit that it has seen in a file.
// It is safe for concurrent use.
type logCopy[State any] struct {
	id              authority.ID
	fold            authority.Fold[State]
	isSignerTrusted func(*authority.Commit) bool
	secret          []byte
	// getSigner, unless it is nil, makes the copy read Chain.Forked, and keep its view until those are replayed.
	getSigner func() crypto.Signer
	logger    *slog.Logger
	// file is nil without a directory.
	file *durable.AppendFile

	mutex  sync.Mutex
	latest *snapshot[State]
	shown  View[State]
	// changed closes when shown gets another head or epoch.
	changed   chan struct{}
	shownHead authority.Link
}

// trustAnySigner is for commits that have been verified before, or that this process has signed.
func trustAnySigner(*authority.Commit) bool { return true }

func formatFileName(id authority.ID) string {
	if id.ASN == 0 {
		return "federation.log"
	}
	return fmt.Sprintf("as%d-%s.log", id.ASN, id.Enrolment)
}

// ParseFileName returns the log whose copy has the file name, and false for any other file.
func ParseFileName(name string) (id authority.ID, ok bool) {
	var enrolment []byte
	if _, err := fmt.Sscanf(name, "as%d-%x.log", &id.ASN, &enrolment); err == nil {
		copy(id.Enrolment[:], enrolment)
	}
	return id, formatFileName(id) == name
}

// loadFile continues with the usable commits of a damaged file, because the repository has the others.
func (c *logCopy[State]) loadFile(directory string) {
	path := filepath.Join(directory, formatFileName(c.id))
	file, frames, readErr := durable.OpenAppendFile(path, copyFormat)
	c.file = file
	lost, frames := splitLostFrames(frames)
	loaded, _, err := c.extendSnapshot(&snapshot[State]{lost: lost}, frames, trustAnySigner)
	if err != nil {
		file.ReplaceFrames()
	} else {
		c.setSnapshot(loaded)
	}
	if err = errors.Join(readErr, err); err != nil {
		c.logger.Warn("the copy of a log is incomplete", "file", path, "error", err)
	}
}

// extendSnapshot returns base with the commits contents.
func (c *logCopy[State]) extendSnapshot(
	base *snapshot[State], contents [][]byte, isSignerTrusted func(*authority.Commit) bool,
) (*snapshot[State], []authority.Link, error) {
	next := *base
	commits, links, err := authority.DecodeSequence(c.id, contents)
	if err != nil || len(links) == 0 {
		return &next, nil, err
	}
	if !links[0].CanFollow(base.chain.GetRevision(), base.chain.GetHash()) {
		return nil, nil, fmt.Errorf("revision %d of %s does not follow revision %d", links[0].Revision, c.id, base.chain.GetRevision())
	}
	_, err = authority.FindUntrusted(commits, func(commit *authority.Commit) error {
		if commit.Operator == "" && !isSignerTrusted(commit) {
			return fmt.Errorf("the log of %s is signed by key %s, which this host does not know or has replaced", c.id, commit.Signer)
		}
		return nil
	})
	if err == nil {
		next.view.State, err = authority.ApplyCommits(c.fold, base.view.State, commits)
	}
	if err == nil && c.getSigner != nil {
		next.versions, err = base.versions.ApplyCommits(c.fold, base.view.Revision, commits)
	}
	for _, commit := range commits {
		next.signer = cmp.Or(commit.Signer, next.signer)
		if len(commit.Checkpoint) > 0 {
			next.lacksVersions = commit.Versions == nil
		}
	}
	next.chain = base.chain.Append(links...)
	next.view.Revision = next.chain.GetRevision()
	return &next, links, err
}

func (c *logCopy[State]) getSnapshot() *snapshot[State] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest
}

// setSnapshot requires the mutex.
func (c *logCopy[State]) setSnapshot(next *snapshot[State]) {
	c.latest = next
	if len(next.chain.Forked) > 0 {
		return // The state lacks decisions until their replay.
	}
	if next.chain.GetHash() != c.shownHead.Hash || next.view.Epoch != c.shown.Epoch {
		close(c.changed)
		c.changed = make(chan struct{})
	}
	c.shown, c.shownHead = next.view, authority.Link{}
	if links := next.chain.Links; len(links) > 0 {
		c.shownHead = links[len(links)-1]
	}
}

// getShownHead returns the last commit of the view, or the zero Link.
func (c *logCopy[State]) getShownHead() authority.Link {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.shownHead
}

// replaceSnapshot stores next, and appends links to the file or replaces its content with them.
// It reports false if another goroutine has moved the head from that of base.
func (c *logCopy[State]) replaceSnapshot(base, next *snapshot[State], links []authority.Link, replacesFile bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest.chain.GetHash() != base.chain.GetHash() {
		return false
	}
	c.setSnapshot(next)
	switch {
	case c.file == nil:
	case replacesFile:
		c.file.ReplaceFrames(append(encodeLostFrames(next.lost), authority.ListContents(links, math.MaxInt)...)...)
	default:
		for _, link := range links {
			c.file.AppendFrame(link.Content)
		}
	}
	return true
}

// update returns once the copy has every commit that precedes the call, and the repository every commit of the copy.
// It waits up to wait for a change.
func (c *logCopy[State]) update(ctx context.Context, repository Repository, wait time.Duration) (*snapshot[State], error) {
	for ; ; wait = 0 {
		base := c.getSnapshot()
		next, links, page, err := c.readCommits(ctx, repository, base, wait)
		replacesFile := page.IsDiverged || len(base.lost) > 0 && page.ForkedCount == 0
		switch {
		case err != nil || !replacesFile:
		case page.IsDiverged:
			next, links, err = c.mergeWithRepository(ctx, repository, base, page.Head)
		case next.isLostReplayed():
			next.lost, links = nil, slices.Concat(c.listHistory(base.chain), links)
		default: // Another recovery has lost them before their replay.
			next, links, err = c.mergeWithRepository(ctx, repository, base, base.chain.GetHead())
		}
		if replacesFile && page.ForkedCount > 0 && c.getSigner != nil && httpapi.GetStatus(err) == http.StatusTooManyRequests &&
			c.replayOtherForks(ctx, repository) == nil {
			continue
		}
		if err != nil {
			return nil, err
		}
		if c.replaceSnapshot(base, next, links, replacesFile) {
			return next, nil
		}
	}
}

// readCommits returns base with the repository's later commits, unless the page is diverged.
func (c *logCopy[State]) readCommits(
	ctx context.Context, repository Repository, base *snapshot[State], wait time.Duration,
) (next *snapshot[State], links []authority.Link, page api.LogPage, err error) {
	read := api.LogRead{
		Log: c.id, Revision: base.chain.GetRevision(), Hash: base.chain.GetHash(), IncludesForked: c.getSigner != nil,
		WaitSeconds: wait.Seconds(), Epoch: base.view.Epoch, ForkedCount: base.forkedCount, CanPushCheckpoint: true,
	}
	var contents [][]byte
	clock := c.getSnapshot().clock
	for isComplete := false; !isComplete; read.WaitSeconds = 0 {
		sentAt := time.Now()
		if page, err = repository.ReadLog(ctx, read); err == nil {
			clock = clock.observeAnswer(sentAt, page.Time)
		}
		if err != nil || page.IsDiverged && len(contents) == 0 {
			return nil, nil, page, err
		} else if page.IsDiverged {
			return nil, nil, page, errRecoveredMeanwhile
		} else if len(page.Commits) == 0 {
			break
		}
		contents = append(contents, page.Commits...)
		last, _, err := authority.DecodeCommit(contents[len(contents)-1])
		if err != nil || last.Revision <= read.Revision {
			return nil, nil, page, cmp.Or(err, fmt.Errorf("the repository answered with a commit before revision %d", read.Revision+1))
		}
		read.Revision, read.Hash = last.Revision, last.Hash
		isComplete = last.Revision >= page.Head.Revision && (page.ForkedCount == 0 || c.getSigner == nil)
	}
	if next, links, err = c.extendSnapshot(base, contents, c.isSignerTrusted); err != nil {
		return nil, nil, page, err
	}
	next.view.IsRead, next.view.Epoch, next.view.RepositoryTime = true, page.Epoch, page.Time
	next.chain.Forked, next.forkedCount, next.clock = nil, page.ForkedCount, clock
	for _, forked := range page.Forked {
		_, link, err := authority.DecodeCommit(forked.Content)
		if err != nil {
			return nil, nil, page, err
		}
		next.chain.Forked = append(next.chain.Forked, authority.ForkedLink{Link: link, Base: forked.Base})
	}
	return next, links, page, nil
}
