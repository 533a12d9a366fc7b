# A stale checkpoint replaces later decisions

A model tester found it. After a change of the number of replicas, a returning cache replaced the log with a lost branch.

**Cause, fix and cost.** As in [checkpoint-copy-undoes-revocations](checkpoint-copy-undoes-revocations.md). The repository had taken "no commit in this epoch" as proof that a checkpoint descends from the head.

**Test.** `TestMemberLogKeepsTheLatestDecisionOfEveryHolder`, `TestOnlyALaterCheckpointOfV040ReplacesARecoveredLog`.
