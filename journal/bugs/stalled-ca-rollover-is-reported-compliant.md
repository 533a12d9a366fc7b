# The stalled rollover of a suspected CA key had no row in the key report

Found by a model tester.

**Symptom.** The report was `compliant` three hours after the suspicion, while the key was certified.

**Cause.** The ledger gets the suspicion only when the old key ends.

**Fix.** The summary includes each member's latest rollover record if that has a suspicion. It gets a row unless the ledger has one.

**Test.** `TestSuspectedCAKeyHasOneRowFromTheStartOfItsRollover`, `TestLedgerSummaryHasTheSuspicionOfACAKeyRollover`.

**Cost.** The summary has a new field, which v0.4.0 ignores.

**The next rollover replaced that record,** so a suspicion that a trust anchor on v0.4.0 had dropped left the report. Replicas now keep a member's last eight such rollovers,
in a new field of their state: `TestSuspicionOfACAKeyOutlastsTheNextRollover`. No script shows it.
