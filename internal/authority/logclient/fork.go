package logclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// lostFramePrefix marks a frame of snapshot.lost in the file. No commit starts with it.
const lostFramePrefix = 0

var errRecoveredMeanwhile = errors.New("the repository was recovered during the request")

// mergeWithRepository pushes the commits that head lacks, and returns the repository's log with all of its known links.
func (c *logCopy[State]) mergeWithRepository(
	ctx context.Context, repository Repository, base *snapshot[State], head authority.Head,
) (*snapshot[State], []authority.Link, error) {
	history := c.listHistory(base.chain)
	missing := head.SelectMissing(history)
	shared := history[:len(history)-len(missing)]
	if last := len(shared) - 1; last >= 0 && !head.HasCommit(shared[last].Revision, shared[last].Hash) {
		shared = nil
	}
	var epoch uint64
	var lost []authority.Link
	for index, sequence := range slices.Concat([][]authority.Link{head.LimitFork(missing)}, authority.SplitSequences(base.lost)) {
		if len(sequence) == 0 {
			continue
		}
		result, err := c.pushSequence(ctx, repository, sequence)
		if err != nil {
			return nil, nil, err
		} else if epoch != 0 && result.Epoch != epoch {
			return nil, nil, errRecoveredMeanwhile
		}
		if epoch = result.Epoch; result.Refusal == "" {
			lost = append(lost, sequence...)
		} else if index == 0 && head.Revision == 0 {
			break // An empty log takes no fork.
		}
	}
	common, _, err := c.extendSnapshot(new(snapshot[State]), authority.ListContents(shared, math.MaxInt), trustAnySigner)
	if err != nil {
		return nil, nil, err
	}
	next, links, page, err := c.readCommits(ctx, repository, common, 0)
	if err == nil && page.IsDiverged && page.Head.Revision > common.view.Revision { // The push has exceeded the log's hashes.
		shared = nil
		next, links, page, err = c.readCommits(ctx, repository, new(snapshot[State]), 0)
	}
	if err == nil && (page.IsDiverged || epoch != 0 && page.Epoch != epoch) {
		err = errRecoveredMeanwhile
	}
	if err != nil {
		return nil, nil, err
	}
	if slices.Contains(next.chain.Hashes, base.chain.GetHash()) { // The repository may retain less than was pushed.
		shared, links = history, slices.DeleteFunc(links, func(link authority.Link) bool { return link.Revision <= base.chain.GetRevision() })
	}
	if page.ForkedCount > 0 {
		next.lost = lost
	}
	return next, slices.Concat(shared, links), nil
}

// replayOtherForks makes room in Chain.Forked for the commits of this copy. It uses another copy, so that no view lacks them meanwhile.
func (c *logCopy[State]) replayOtherForks(ctx context.Context, repository Repository) error {
	other, err := Open(Options[State]{
		ID: c.id, Fold: c.fold, Repository: repository, GetSigner: c.getSigner, Secret: c.secret, Logger: c.logger,
		IsTrustedKey: func(ski model.SKI) bool { return c.isSignerTrusted(&authority.Commit{Signer: ski}) },
	})
	if err == nil {
		_, err = other.Synchronize(ctx)
	}
	return err
}

func (c *logCopy[State]) pushSequence(ctx context.Context, repository Repository, sequence []authority.Link) (api.LogPushResult, error) {
	result, err := c.pushLinks(ctx, repository, sequence)
	if err == nil && result.Refusal != "" && c.getSigner != nil { // The last signer may be a key that this host has replaced.
		var cover authority.Link
		last := sequence[len(sequence)-1]
		empty := authority.Commit{Log: c.id, Revision: last.Revision + 1, Previous: last.Hash, Time: time.Now()}
		if cover, err = empty.EncodeWithSecret(c.getSigner(), c.secret); err == nil {
			result, err = c.pushLinks(ctx, repository, append(slices.Clip(sequence), cover))
		}
	}
	if err == nil && result.Refusal != "" {
		c.logger.Warn("lost commits discarded", "log", c.id.String(), "count", len(sequence), "reason", result.Refusal)
	} else if err == nil {
		c.logger.Info("lost commits pushed", "log", c.id.String(), "count", len(sequence))
	}
	return result, err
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
	if c.file == nil || len(chain.Links) == 0 {
		return chain.Links
	}
	frames, _ := c.file.ReadSavedFrames() // It returns the frames before any damage.
	_, frames = splitLostFrames(frames)
	_, saved, _ := authority.DecodeSequence(c.id, frames)
	first := chain.Links[0]
	saved = slices.DeleteFunc(saved, func(link authority.Link) bool { return link.Revision >= first.Revision })
	if len(saved) == 0 || !first.CanFollow(saved[len(saved)-1].Revision, saved[len(saved)-1].Hash) {
		return chain.Links
	}
	return append(saved, chain.Links...)
}

// splitLostFrames separates the frames of a file into snapshot.lost and the contents of the log.
func splitLostFrames(frames [][]byte) (lost []authority.Link, contents [][]byte) {
	for ; len(frames) > 0 && len(frames[0]) > 0 && frames[0][0] == lostFramePrefix; frames = frames[1:] {
		if _, link, err := authority.DecodeCommit(frames[0][1:]); err == nil {
			lost = append(lost, link)
		}
	}
	return lost, frames
}

func encodeLostFrames(lost []authority.Link) (frames [][]byte) {
	for _, link := range lost {
		frames = append(frames, append([]byte{lostFramePrefix}, link.Content...))
	}
	return frames
}

// isLostReplayed reports whether the chain has the replay of every lost commit. They are replayed in order.
func (s *snapshot[State]) isLostReplayed() bool {
	return !slices.ContainsFunc(authority.SplitSequences(s.lost), func(sequence []authority.Link) bool {
		return !s.chain.HasOrigin(sequence[len(sequence)-1].GetOrigin())
	})
}

// buildReplay repeats the first forked commit, as far as no later decision has superseded it.
// One that no trusted key has signed is dismissed by a replay without events.
func (l *Log[State]) buildReplay(base *snapshot[State]) (Change[State], error) {
	forked := base.chain.Forked[0]
	change := Change[State]{WithoutLease: true, isForced: true, replayOf: forked.GetOrigin(), replayBase: forked.Base}
	lost, isTrusted, err := base.chain.DecodeFirstForked(l.options.ID, l.copy.isSignerTrusted)
	if err != nil || base.chain.HasOrigin(forked.GetContentID()) {
		return change, err
	} else if !isTrusted {
		l.options.Logger.Warn("lost commit of an unknown key discarded", "log", l.options.ID.String(), "key", lost.Signer)
		return change, nil
	}
	state, versions := base.view.State, base.versions
	if forked.HasCheckpoint {
		if state, versions, change.Events, err = authority.MergeCheckpoint(l.options.Fold, state, versions, lost); err != nil {
			return change, err
		}
		change.Seed, change.SeedVersions = &state, versions
	}
	if !base.chain.HasOrigin(forked.GetOrigin()) {
		events := lost.ListImportedEvents()
		selected := authority.PlanReplay(l.options.Fold, state, versions, events)
		l.logSkippedEvents(events, selected)
		change.Events = append(change.Events, selected...)
	}
	if slices.ContainsFunc(change.Events, isQuarantineEvent) {
		later, err := l.listLaterQuarantineEvents(base.chain, change.Events)
		change.Events = append(change.Events, versions.ApplyEvents(l.options.Fold, change.Events).SelectLater(l.options.Fold, later...)...)
		return change, err
	}
	return change, nil
}

func isQuarantineEvent(event authority.Event) bool {
	return event.Kind == ledger.KindQuarantined || event.Kind == ledger.KindQuarantineLifted
}

// listLaterQuarantineEvents returns what the descendants of the first forked commit decide about the quarantines in events.
// A CA acts on the ledger's quarantines also while its view waits for the other replays, so one commit must have all of them.
func (l *Log[State]) listLaterQuarantineEvents(chain authority.Chain, events []authority.Event) (later []authority.Event, err error) {
	for index := 1; index < len(chain.Forked) && chain.Forked[index].Previous == chain.Forked[index-1].Hash; index++ {
		commit, _, err := authority.DecodeCommit(chain.Forked[index].Content)
		if err != nil {
			return nil, err
		}
		for _, event := range commit.ListImportedEvents() {
			hasRouter := func(earlier authority.Event) bool {
				return isQuarantineEvent(earlier) && earlier.Router == event.Router
			}
			if isQuarantineEvent(event) && slices.ContainsFunc(events, hasRouter) && (commit.Operator != "" || l.copy.isSignerTrusted(commit)) {
				later = append(later, event)
			}
		}
	}
	return later, nil
}

func (l *Log[State]) logSkippedEvents(events, selected []authority.Event) {
	if len(selected) < len(events) {
		l.options.Logger.Warn("replay skips events whose subjects have changed since", "log", l.options.ID.String(),
			"count", len(events)-len(selected), "first_kind", events[0].Kind)
	}
}
