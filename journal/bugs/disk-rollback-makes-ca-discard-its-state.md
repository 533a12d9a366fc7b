# A rollback of disks makes a CA discard its state

A model tester found it. After a rollback of every replica's image, a running CA whose copy started at a checkpoint adopted the old log, and 8,000 ROAs were gone.

**Cause, fix and cost.** As in [checkpoint-copy-undoes-revocations](checkpoint-copy-undoes-revocations.md).

**Test.** `TestMemberLogKeepsTheLatestDecisionOfEveryHolder`.
