# A newer cache hides a lost quarantine

A model tester found it. After a recovery, the cache with the shorter copy pushed first, and a quarantined router got a key again.

**Cause, fix and cost.** As in [checkpoint-copy-undoes-revocations](checkpoint-copy-undoes-revocations.md). The log had skipped to that checkpoint, so no holder pushed the commits before it.
Now it does not skip, and a checkpoint retains the quarantines.

**Test.** `TestMemberLogKeepsTheLatestDecisionOfEveryHolder`, `TestCheckpointOfV040HidesNoLostQuarantine`.
