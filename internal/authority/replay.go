package authority

import (
	"cmp"
	"slices"
)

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

// ReplayPlanner is an optional part of a Fold, for decisions that also affect what is not their subject.
type ReplayPlanner[State any] interface {
	// PlanReplay replaces Versions.SelectLater for the events of a lost commit.
	PlanReplay(state State, versions Versions, lost []Event) []Event
	// ListSupersededSubjects returns the subjects whose value in the state of a lost checkpoint such a decision in versions has replaced.
	ListSupersededSubjects(versions Versions, lost State, lostVersions Versions) []string
}

// PlanReplay returns the events that repeat lost in state, as far as no decision in versions has superseded them.
func PlanReplay[State any](fold Fold[State], state State, versions Versions, lost []Event) []Event {
	if planner, canPlan := fold.(ReplayPlanner[State]); canPlan {
		return planner.PlanReplay(state, versions, lost)
	}
	return versions.SelectLater(fold, lost...)
}

// MergeCheckpoint returns state and its versions with the later decisions that the checkpoint of lost has, and their events for the ledger.
func MergeCheckpoint[State any](fold Fold[State], state State, versions Versions, lost *Commit) (State, Versions, []Event, error) {
	lostState, stateErr := fold.DecodeState(lost.Checkpoint)
	lostVersions, err := lost.GetVersions(fold)
	if err = cmp.Or(stateErr, err); err != nil {
		return state, versions, nil, err
	}
	isSuperseded := map[string]bool{}
	if planner, canPlan := fold.(ReplayPlanner[State]); canPlan {
		subjects := planner.ListSupersededSubjects(versions, lostState, lostVersions)
		lostVersions = lostVersions.clone()
		for _, subject := range subjects {
			isSuperseded[subject] = true
			delete(lostVersions.bySubject, subject)
			delete(lostVersions.retained, subject)
		}
	}
	merged, derived := fold.MergeState(state, lostState, func(subject string) int {
		if isSuperseded[subject] {
			return -1
		}
		return cmp.Compare(lostVersions.GetVersion(subject), versions.GetVersion(subject))
	})
	mergedVersions, events := versions.Merge(fold, lostVersions)
	isRetained := map[string]bool{}
	for _, event := range events {
		isRetained[fold.GetSubject(event)] = true
	}
	for _, event := range derived {
		if subject := fold.GetSubject(event); subject == "" || !isRetained[subject] {
			event.Member, event.Imported = cmp.Or(event.Member, lost.Log.ASN), true
			event.Version = max(AssumedVersion, mergedVersions.GetVersion(subject))
			events = append(events, event)
		}
	}
	return merged, mergedVersions, events, nil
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

// ListImportedEvents returns the events as they are recorded after a recovery has lost them. Each has a version.
func (c *Commit) ListImportedEvents() []Event {
	events := slices.Clone(c.Events)
	for index := range events {
		event := &events[index]
		if event.OccurredAt.IsZero() {
			event.OccurredAt = c.Time
		}
		if event.Imported && !c.ReplayOf.IsZero() { // A replay by v0.4.0 keeps only this time.
			event.Version = cmp.Or(event.Version, NewVersion(event.OccurredAt))
		}
		event.Imported, event.Version = true, cmp.Or(event.Version, NewVersion(c.Time))
	}
	return events
}
