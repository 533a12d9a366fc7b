# Bug 423: a standby ignored the CA key rollover that follows a recovery

A model tester found it; 8d20c4c shows it too. The standby's takeover withdraws the trust anchor's old key without `--finish`, or abandons a member's rollover.

**Cause**, from the code: `refreshIssuers` keeps the record with the higher version. The recovery lost a finished rollover, so a restarted host numbers the next one
below the record in the standby's memory.

**Fix.** Each rollover starts at the repository's time in milliseconds, so a later one has the higher version.

**Test.** `TestRolloverAfterRecoveryHasHigherVersionThanLostRecord`.

**Cost.** None. A rollover that an earlier release starts is still numbered from the recovered record.
