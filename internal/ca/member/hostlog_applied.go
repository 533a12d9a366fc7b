package member

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	h.sources = loaded.Sources
	lowerBound, addedAt := h.applied.UnchangedAt, h.applied.UnchangedAt
	if lowerBound.Time.IsZero() { // v0.4.0 has written the applied version, at its last start or reload.
		lowerBound = h.GetTimestamp()
		if info, err := os.Stat(filepath.Join(h.node.Settings.DataDirectory.String(), ca.AppliedVersionFileName)); err == nil {
			lowerBound.Time = info.ModTime()
		}
		addedAt = logclient.Timestamp{Time: h.estimateUpgradeAdditionTime(lowerBound.Time), IsHostTime: lowerBound.IsHostTime}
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
	h.saveAppliedVersion(next, next.RemoveItems(h.applied.RemoveItems(h.applied.Unconfirmed)))
	return nil
}

// estimateUpgradeAdditionTime dates an addition to a file that v0.4.0 applied at appliedAt. Unless the files are older, the result
// follows the commit of that reload, and each checkpoint of v0.4.0, which counts as a decision on every item. It follows no other decision.
func (h *hostLog) estimateUpgradeAdditionTime(appliedAt time.Time) time.Time {
	latest := clock.SelectLater(h.FindOutboxCommitTime(appliedAt), time.UnixMicro(int64(h.GetVersion(""))))
	return clock.SelectLater(appliedAt, clock.SelectEarlier(latest, h.sources.GetModificationTime()))
}

// submitEvents queues events, and then records file, which was read from sources, as applied. It requires the mutex.
func (h *hostLog) submitEvents(events []authority.Event, file memberlog.Version, sources ca.SourceFiles) error {
	if len(events) > 0 {
		if err := h.enqueueEvents(events...); err != nil {
			return fmt.Errorf("queue the changes of the configuration: %w", err)
		}
	}
	h.sources = sources
	h.saveAppliedVersion(file, memberlog.Version{})
	return nil
}

func (h *hostLog) saveAppliedVersion(version, unconfirmed memberlog.Version) {
	h.applied.Version, h.applied.Unconfirmed = version, unconfirmed
	if now := h.GetTimestamp(); h.sources.AreUnchanged() || h.applied.UnchangedAt.Time.IsZero() {
		h.applied.UnchangedAt = now
	}
	h.isUnsaved = h.appliedFile.SaveState(h.applied) != nil // It raises an alarm, and the next start submits only additions again.
	notify.Send(h.changed)
}

// repeatFailedSave reports whether the applied version is on the disk.
func (h *hostLog) repeatFailedSave() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isUnsaved = h.isUnsaved && h.appliedFile.SaveState(h.applied) != nil
	return !h.isUnsaved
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
	if !isKnown || !h.GetView().IsRead && !h.isImported() {
		return
	}
	if !hasSameItems(state, previous.state) || current.replacementVersion != previous.replacementVersion {
		*previous = current
		h.saveAppliedVersion(h.applied.Version, h.applied.Unconfirmed.RemoveItemsInForce(state))
	}
}
