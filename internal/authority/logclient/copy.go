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
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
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
	loaded, _, err := c.extendSnapshot(c.latest, frames, trustAnySigner)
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
	for _, commit := range commits {
		next.signer = cmp.Or(commit.Signer, next.signer)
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
		c.file.ReplaceFrames(authority.ListContents(links, math.MaxInt)...)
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
		if err == nil && page.IsDiverged {
			next, links, err = c.mergeWithRepository(ctx, repository, base, page.Head)
		}
		if err != nil {
			return nil, err
		}
		if c.replaceSnapshot(base, next, links, page.IsDiverged) {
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
		WaitSeconds: wait.Seconds(), Epoch: base.view.Epoch, ForkedCount: len(base.chain.Forked),
	}
	var contents [][]byte
	for isComplete := false; !isComplete; read.WaitSeconds = 0 {
		page, err = repository.ReadLog(ctx, read)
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
	next.chain.Forked = nil
	for _, forked := range page.Forked {
		_, link, err := authority.DecodeCommit(forked.Content)
		if err != nil {
			return nil, nil, page, err
		}
		next.chain.Forked = append(next.chain.Forked, authority.ForkedLink{Link: link, Base: forked.Base})
	}
	return next, links, page, nil
}

var errRecoveredMeanwhile = errors.New("the repository was recovered during the request")

// mergeWithRepository pushes the commits that head lacks, and returns the repository's log with all of its known links.
func (c *logCopy[State]) mergeWithRepository(
	ctx context.Context, repository Repository, base *snapshot[State], head authority.Head,
) (*snapshot[State], []authority.Link, error) {
	history := c.listHistory(base.chain)
	missing := head.SelectMissing(history)
	shared := history[:len(history)-len(missing)]
	result, err := c.pushLinks(ctx, repository, missing)
	if err == nil && result.Refusal != "" && c.getSigner != nil { // The last signer may be a key that this host has replaced.
		var cover authority.Link
		empty := authority.Commit{Log: c.id, Revision: base.chain.GetRevision() + 1, Previous: base.chain.GetHash(), Time: time.Now()}
		if cover, err = empty.EncodeWithSecret(c.getSigner(), c.secret); err == nil {
			result, err = c.pushLinks(ctx, repository, append(slices.Clip(missing), cover))
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if result.Refusal != "" {
		c.logger.Warn("lost commits discarded", "log", c.id.String(), "count", len(missing), "reason", result.Refusal)
	} else {
		c.logger.Info("lost commits pushed", "log", c.id.String(), "count", len(missing))
	}
	common, _, err := c.extendSnapshot(new(snapshot[State]), authority.ListContents(shared, math.MaxInt), trustAnySigner)
	if err != nil {
		return nil, nil, err
	}
	next, links, page, err := c.readCommits(ctx, repository, common, 0)
	if err == nil && (page.IsDiverged || page.Epoch != result.Epoch) {
		err = errRecoveredMeanwhile
	}
	if err != nil {
		return nil, nil, err
	}
	if slices.Contains(next.chain.Hashes, base.chain.GetHash()) { // The repository may retain less than was pushed.
		shared, links = history, slices.DeleteFunc(links, func(link authority.Link) bool { return link.Revision <= base.chain.GetRevision() })
	}
	return next, slices.Concat(shared, links), nil
}

func (c *logCopy[State]) pushLinks(
	ctx context.Context, repository Repository, links []authority.Link,
) (result api.LogPushResult, err error) {
	for rest := authority.ListContents(links, math.MaxInt); len(rest) > 0 && result.Refusal == ""; {
		push := api.LogPush{Log: c.id, Commits: rest[:authority.CountPushable(rest)]}
		if result, err = repository.PushLog(ctx, push); err != nil {
			return result, fmt.Errorf("push %d commits of %s that the repository has lost: %w", len(rest), c.id, err)
		}
		rest = rest[len(push.Commits):]
	}
	return result, nil
}

// listHistory returns the links of chain, after the earlier ones that the file has.
func (c *logCopy[State]) listHistory(chain authority.Chain) []authority.Link {
	if c.file == nil {
		return chain.Links
	}
	frames, _ := c.file.ReadSavedFrames() // It returns the frames before any damage.
	_, saved, _ := authority.DecodeSequence(c.id, frames)
	first := chain.Links[0]
	saved = slices.DeleteFunc(saved, func(link authority.Link) bool { return link.Revision >= first.Revision })
	if len(saved) == 0 || !first.CanFollow(saved[len(saved)-1].Revision, saved[len(saved)-1].Hash) {
		return chain.Links
	}
	return append(saved, chain.Links...)
}
