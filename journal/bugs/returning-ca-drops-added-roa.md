# A returning CA drops an added ROA

A model tester found it. A standby that had missed two checkpoints started with a new ROA, dropped it, and recorded it as applied.

**Cause, fix and cost.** As in [earlier-change-drops-later-reload](earlier-change-drops-later-reload.md).

**Test.** `TestOutboxOverridesAnEarlierCommitThatItsHostHasNotRead`.
