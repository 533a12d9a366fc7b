# A replica or trust anchor on v0.4.0 dropped the suspicion of a CA rollover without a warning

Found by a model tester.

**Symptom.** The command succeeded, and the report stayed `compliant` after the upgrade.

**Cause.** The CA answered from its own copy of the record, and only the trust anchor wrote the suspicion to the ledger.

**Fix.** The CA answers from a read of the repository, so the command warns if the replicas have dropped the fields. If the trust anchor has, the [rollover's record](stalled-ca-rollover-is-reported-compliant.md) gives the row.

**Test.** `TestSuspectedCAKeyHasOneRowFromTheStartOfItsRollover` for the row, and the script with `--replicas` for the warning.

**Cost.** One read per such request. A row that only the record gives is lost at that member's next CA rollover.
