# A standby kept `ledger_not_saved`

Bug 298, found by a model tester in the code. A CA that lost its lease while the repository refused a restored revocation kept the alarm and
saved no ledger, even after another CA had restored it.

**Cause.** Only the lease's holder compared those entries with the ledger.

**Fix.** Every process does.

**Test.** `TestStandbySavesTheLedgerOnceAnotherCAHasRestoredARefusedRevocation`.

**Cost.** None.
