package member

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
)

// applyStart queues what the file has gained. A modification time says only that some byte was written, so each addition counts
// as decided at the earliest possible time, and a removal at that of its table.
func (h *hostLog) applyStart(loaded *ca.LoadedConfig) error {
	h.sourceFiles = h.statSourceFiles(loaded)
	lowerBound, addedAt := h.applied.UnchangedAt, h.applied.UnchangedAt
	if lowerBound.Time.IsZero() { // v0.4.0 has written the applied version, at its last start or reload.
		lowerBound = h.GetTimestamp()
		if info, err := os.Stat(filepath.Join(h.node.Settings.DataDirectory.String(), ca.AppliedVersionFileName)); err == nil {
			lowerBound.Time = info.ModTime()
		}
		// Its later checkpoints count as decisions on every item, so only the files' own time can date an addition.
		addedAt = lowerBound
		for _, info := range h.sourceFiles {
			if info != nil {
				addedAt.Time = clock.SelectLater(addedAt.Time, info.ModTime())
			}
		}
	}
	events, next := h.author.PlanStart(h.predictState(), h.applied.Version, loaded.Version)
	isRemoval := func(event authority.Event) bool { return event.Kind == ledger.KindDecommissioned }
	if additions := slices.DeleteFunc(slices.Clone(events), isRemoval); len(additions) > 0 {
		if err := h.EnqueueSince(addedAt, additions...); err != nil {
			return fmt.Errorf("queue the additions of the configuration: %w", err)
		}
	}
	for _, event := range slices.DeleteFunc(events, func(event authority.Event) bool { return !isRemoval(event) }) {
		removedAt := lowerBound
		for _, removal := range next.Removals {
			if removal.Name == event.Router && removal.Time.After(removedAt.Time) {
				removedAt = logclient.Timestamp{Time: removal.Time, IsHostTime: true}
			}
		}
		if err := h.EnqueueSince(removedAt, event); err != nil {
			return fmt.Errorf("queue the removal of router %s: %w", event.Router, err)
		}
	}
	unconfirmed := next.RemoveItems(h.applied.RemoveItems(h.applied.Unconfirmed))
	unconfirmed.Removals = nil // Each has its own time, so a reload must not decide it again.
	h.saveAppliedVersion(next, unconfirmed)
	return nil
}

// submitEvents queues events, and then records file as applied. It requires the mutex.
func (h *hostLog) submitEvents(events []authority.Event, file memberlog.Version) error {
	if len(events) > 0 {
		if err := h.enqueueEvents(events...); err != nil {
			return fmt.Errorf("queue the changes of the configuration: %w", err)
		}
	}
	h.saveAppliedVersion(file, memberlog.Version{})
	return nil
}

func (h *hostLog) saveAppliedVersion(version, unconfirmed memberlog.Version) {
	h.applied.Version, h.applied.Unconfirmed, h.applied.UnchangedAt = version, unconfirmed, h.GetTimestamp()
	_ = h.appliedFile.SaveState(h.applied) // It raises an alarm, and the next start submits only additions again.
	notify.Send(h.changed)
}

// appliedObservation is what the last call of updateAppliedVersion has seen.
type appliedObservation struct {
	state              memberlog.State
	replacementVersion authority.Version
}

// updateAppliedVersion follows each decision since previous. It confirms the start's items that are in force, and records that the
// file is still unchanged, so that a start applies an edit which follows the decision.
func (h *hostLog) updateAppliedVersion(previous *appliedObservation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state, isKnown := h.getState()
	current := appliedObservation{state, h.GetVersion(authority.AllQueuedSubject)}
	if !isKnown || !h.GetView().IsRead && !h.isImported() ||
		hasSameItems(state, previous.state) && current.replacementVersion == previous.replacementVersion {
		return
	}
	*previous = current
	h.applied.Unconfirmed = h.applied.Unconfirmed.RemoveItemsInForce(state)
	if now := h.GetTimestamp(); h.areSourceFilesUnchanged() {
		h.applied.UnchangedAt = now
	}
	_ = h.appliedFile.SaveState(h.applied) // It raises an alarm.
}

func (h *hostLog) statSourceFiles(loaded *ca.LoadedConfig) map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	for _, path := range []string{h.node.ConfigPath, loaded.ROAFile.String()} {
		if path != "" {
			files[path], _ = os.Stat(path) // A nil value counts as changed.
		}
	}
	return files
}

func (h *hostLog) areSourceFilesUnchanged() bool {
	for path, previous := range h.sourceFiles {
		info, err := os.Stat(path)
		if err != nil || !os.SameFile(info, previous) || !info.ModTime().Equal(previous.ModTime()) || info.Size() != previous.Size() {
			return false
		}
	}
	return len(h.sourceFiles) > 0
}
