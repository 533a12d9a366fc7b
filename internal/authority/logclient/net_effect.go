package logclient

import (
	"slices"

	"pathseal.example/pathseal/internal/authority"
)

// SelectNetEffect returns the last of the queued events about each subject, unless state, with versions, has a later decision about it.
func (l *Log[State]) SelectNetEffect(state State, versions authority.Versions, queued []authority.Event) (net []authority.Event) {
	fold := l.options.Fold
	var applied []authority.Event
	queuedVersions := map[string]authority.Version{}
	for _, event := range queued {
		selected := authority.SelectSubjects(fold, event, func(subject string) bool {
			return event.Version >= max(versions.GetVersion(subject), versions.GetVersion(authority.AllQueuedSubject), queuedVersions[subject])
		})
		for _, subject := range authority.ListSubjects(fold, event) {
			queuedVersions[subject] = max(queuedVersions[subject], event.Version)
		}
		if len(selected) == 0 {
			l.options.Logger.Warn("a later decision has superseded a queued change", "log", l.options.ID.String(), "kind", event.Kind,
				"router", event.Router)
		} else if l.options.RebaseQueued != nil {
			selected = l.options.RebaseQueued(state, selected[0])
			state = fold.ApplyCommit(state, &authority.Commit{Events: selected})
		}
		applied = append(applied, selected...)
	}
	// The events of one decision have one version, and may share a subject.
	lastVersions := map[string]authority.Version{}
	for _, event := range slices.Backward(applied) {
		net = append(net, authority.SelectSubjects(fold, event, func(subject string) bool {
			if lastVersions[subject] == 0 {
				lastVersions[subject] = event.Version
			}
			return lastVersions[subject] == event.Version
		})...)
	}
	slices.Reverse(net)
	return net
}

// maxEventDataBytes leaves room in a commit for all but the Data of its events.
const maxEventDataBytes = authority.MaxCommitBytes / 4 * 3

// moveLargeEventsToCheckpoint replaces the events with several subjects by their result, if change would be too large for a commit.
// The difference between two states can be twice as large as either, and the ledger has no entry for such an event.
func (l *Log[State]) moveLargeEventsToCheckpoint(base *snapshot[State], change *Change[State]) {
	fold, dataBytes := l.options.Fold, 0
	for _, event := range change.Events {
		dataBytes += len(event.Data)
	}
	splitter, canSplit := fold.(authority.Splitter)
	if !canSplit || dataBytes <= maxEventDataBytes {
		return
	}
	var moved, kept []authority.Event
	for _, event := range change.Events {
		if splitter.ListSubjects(event) != nil {
			moved = append(moved, event)
		} else {
			kept = append(kept, event)
		}
	}
	change.Events, change.Seed = kept, new(fold.ApplyCommit(base.view.State, &authority.Commit{Events: moved}))
	change.SeedVersions = base.versions.ApplyEvents(fold, moved)
}
