# A copy that starts at a checkpoint undoes a member's revocation

A model tester found it. After a recovery, a revoked member was certified again and two admitted ones were gone.

**Cause, fix and cost.** As in [checkpoint-copy-undoes-revocations](checkpoint-copy-undoes-revocations.md). The federation's states merge by the times that they already had.

**Test.** `TestFederationLogKeepsTheLatestDecisionOfEveryHolder`, `TestNoOutboxTakeoverOrRestoreUndoesADecision`.
