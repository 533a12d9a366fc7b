# Open bug 423: a standby ignores the CA key rollover that follows a recovery

A model tester found it; 8d20c4c shows it too. The standby's takeover withdraws the trust anchor's old key without `--finish`, or abandons a member's rollover.

**Cause**, from the code: `refreshIssuers` keeps the record with the higher version. The recovery lost a finished rollover, so a restarted host numbers the next one
below the record in the standby's memory.

**Not tried yet.** Preferring a record in progress for a certified key to a finished one, or starting each rollover at a version from the clock.

The expected-failure test is [its script](../knownissues/scripts/outdated-standby-record-ends-rollover).
