# A returning CA replays an abandoned reload

A model tester found it. A stopped CA had queued the removal of a ROA, and committed it after `ca apply-config` at its successor had confirmed the ROA.

**Cause, fix and cost.** As in [earlier-change-drops-later-reload](earlier-change-drops-later-reload.md). `ca apply-config` had committed nothing for an equal item.
It now commits every item of the file, about 9 bytes for each ROA, and a marker that supersedes all earlier queued changes.

**Test.** `TestEventWithAllQueuedSubjectSupersedesOnlyEarlierFiles`, `TestConfirmationChangesNothingAndSupersedesLostRemovals`.
