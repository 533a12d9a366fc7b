# The key report's gap outlasts a recovery

A model tester found it. Without a ledger entry after `repo recover`, the report was `unknown` for every later period.

**Cause.** The gap ended at the next entry.

**Fix.** It ends at the recovery, whose time is the epoch and so follows from the positions. A time before the last entry is that of a wrong clock, and is not used.

**Test.** `TestGapOfARecoveryEndsAtTheRecovery`.

**Cost.** None.
