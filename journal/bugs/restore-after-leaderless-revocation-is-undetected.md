# A restore after a revocation without a leader is not recognized

A model tester found it. Three replicas were backed up, started, acknowledged `key revoke`, and were restored in place. They then served the key.

**Cause.** Only a write to the Raft log replaced the [stamp](in-place-restore-counts-as-original-disk.md), and a replica without a leader makes none.

**Fix.** A replica with an intact disk replaces its stamp at each start, before it listens.

**Test.** `TestStartInvalidatesTheBackupsOfEveryRelease`.

**Cost.** Four flushes at each start. If they fail, the replica logs a warning and starts, so that a full disk needs no restart.
