# A late holder returns no decision

A model tester found it. A cache that returned after two checkpoints had a lost ROA removal and a freeze, and the CA skipped both.

**Cause, fix and cost.** As in [checkpoint-copy-undoes-revocations](checkpoint-copy-undoes-revocations.md). Without the commits since the fork, every subject had counted as changed.

**Test.** `TestLostCommitReturnsAfterLaterCheckpoints`.
