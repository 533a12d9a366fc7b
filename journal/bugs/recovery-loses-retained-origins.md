# A recovery lost a revoked member's retained ROAs

Bug 4, found by a model tester.

**How it showed.** After `repo recover` from a disk without the member's last ROAs, and a restart of the trust anchor, the
member's prefix stayed origin-invalid without an alarm.

**Cause.** The copies existed only in the repository and in the process's memory.

**Fix.** The trust anchor saves the acknowledged copies with their epoch in `retained-origins.json`. In another epoch they replace
what the recovered disk has for that member, unless the ledger has a later revocation or end of origins than it had at the save.

**Options.** Using the file within its own epoch too would let a former lease holder undo its successor's changes.

A first version compared the decisions' times, and the daemon's test failed once on a busy machine. A request that is still pending
can be recorded again with a slightly later time, which discards the saved copies. Decisions are now compared by enrolment and by ID
(`TestSavedOriginsOutliveRepeatedRevocation`). Of six series of six runs, each failed before that change and none after it.

**Test.** `TestRestartedAnchorRepublishesRetainedOriginsInNewEpoch`, `TestSavedOriginsReplaceOlderROAsOfRecoveredRepository` and
`TestSavedOriginsDoNotUndoEndOnAnotherHost`. The second showed that a first version still preferred the older ROAs right after a
revocation.

**Cost and limits.** One new file, written when the copies change. They are still lost if the recovery and the loss of the active
trust anchor's data directory coincide: [bug 284](recovery-without-anchor-data-loses-origins.md).
