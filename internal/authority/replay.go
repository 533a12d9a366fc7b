package authority

import "slices"

// Rebaser is an optional part of a Fold, for events that change several subjects.
type Rebaser interface {
	// RebaseEvent returns what remains of lost after the events later, which have been committed since.
	RebaseEvent(lost Event, later []Event) []Event
}

// ApplyCommits returns the state after sequence, which either follows state or has a checkpoint.
func ApplyCommits[State any](fold Fold[State], state State, sequence []*Commit) (_ State, err error) {
	for index, commit := range slices.Backward(sequence) {
		if len(commit.Checkpoint) > 0 {
			if state, err = fold.DecodeState(commit.Checkpoint); err != nil {
				return state, err
			}
			sequence = sequence[index:]
			break
		}
	}
	for _, commit := range sequence {
		state = fold.ApplyCommit(state, commit)
	}
	return state, nil
}

// SelectReplayEvents returns those of lost, which were decided on top of revision base, that no commit of chain has superseded.
// A decision that the fork has too, that was replayed with an earlier base, or whose origin is in predecessors overtakes nothing.
// If chain no longer has every commit since base, each subject may have changed.
func SelectReplayEvents[State any](
	fold Fold[State], chain Chain, base uint64, lost []Event, predecessors ...Hash,
) (selected []Event, err error) {
	links := chain.ListLinksAfter(base)
	if len(links) > 0 && links[0].Revision > base+1 {
		return slices.DeleteFunc(slices.Clone(lost), func(event Event) bool { return fold.GetSubject(event) != "" }), nil
	}
	commits := make([]*Commit, len(links))
	isEarlier := map[Hash]bool{}
	for _, origin := range predecessors {
		isEarlier[origin] = true
	}
	for index, link := range links {
		if commits[index], _, err = DecodeCommit(link.Content); err != nil {
			return nil, err
		}
		if !link.ReplayOf.IsZero() && commits[index].ReplayBase <= base {
			isEarlier[link.ReplayOf] = true
		}
	}
	for _, forked := range chain.Forked {
		isEarlier[forked.GetOrigin()] = isEarlier[forked.GetOrigin()] || forked.Base == base
	}
	var later []Event
	for index, link := range links {
		if !isEarlier[link.GetOrigin()] {
			later = append(later, commits[index].Events...)
		}
	}
	isChanged := map[string]bool{}
	for _, event := range later {
		isChanged[fold.GetSubject(event)] = true
	}
	rebaser, canRebase := fold.(Rebaser)
	for _, event := range lost {
		if subject := fold.GetSubject(event); subject == "" || !isChanged[subject] {
			selected = append(selected, event)
		} else if canRebase {
			selected = append(selected, rebaser.RebaseEvent(event, later)...)
		}
	}
	return selected, nil
}

// FindBase returns the last revision that c shares with a copy whose head had revision, hash and origin. If a recovery has lost that
// head, its replay names the fork. Without a replay the fork is unknown, and the result is 0.
func (c Chain) FindBase(revision uint64, hash, origin Hash) (uint64, error) {
	if !c.GetHead().LacksCommit(revision, hash) {
		return revision, nil
	}
	for _, link := range slices.Backward(c.Links) {
		if link.ReplayOf == origin {
			replay, _, err := DecodeCommit(link.Content)
			if err != nil {
				return 0, err
			}
			return min(replay.ReplayBase, revision), nil
		}
	}
	return 0, nil
}

// DecodeFirstForked returns the first of c.Forked, and whether isSignerTrusted accepts it or one of its signed descendants.
func (c Chain) DecodeFirstForked(id ID, isSignerTrusted func(*Commit) bool) (first *Commit, isTrusted bool, err error) {
	isDescendant := map[Hash]bool{}
	for _, forked := range c.Forked {
		if first != nil && !isDescendant[forked.Previous] {
			continue
		}
		commit, _, err := DecodeCommit(forked.Content)
		if err != nil {
			return nil, false, err
		}
		if first == nil {
			first = commit
		}
		isDescendant[commit.Hash] = true
		if first.Log == id && (first.Operator != "" || commit.Operator == "" && isSignerTrusted(commit)) {
			return first, true, nil
		}
	}
	return first, false, nil
}

// ListImportedEvents returns the events as they are recorded after a recovery has lost them.
func (c *Commit) ListImportedEvents() []Event {
	events := slices.Clone(c.Events)
	for index := range events {
		events[index].Imported = true
		if events[index].OccurredAt.IsZero() {
			events[index].OccurredAt = c.Time
		}
	}
	return events
}
