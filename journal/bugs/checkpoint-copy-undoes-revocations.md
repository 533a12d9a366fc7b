# A copy that starts at a checkpoint undoes revocations

A model tester found it. After `repo recover`, with a wiped CA and a cache that held the log from a checkpoint on, removed ROAs and decommissioned routers were back,
and a revoked join token yielded an operator's credentials.

**Cause.** A replay repeated only the events of a forked commit, never its checkpoint. It compared them with the commits since the fork, which it did not have.
The holder then overwrote its copy.

**Fix.** [Merging by subject](../subject-versions.md). A forked checkpoint is merged, and a holder keeps a fork until it has seen the replay.

**Test.** `TestMemberLogKeepsTheLatestDecisionOfEveryHolder`, `TestCopyThatStartsAtACheckpointReturnsItsStateAndUndoesNoLaterDecision`, `TestCacheKeepsLostCommitsUntilTheirReplay`.

**Cost.** [Larger checkpoints and new optional fields](../subject-versions.md#cost).
