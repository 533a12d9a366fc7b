# A takeover forgot the revoked key of a cut-off router

Bug 54, found by a model tester.

**How it showed.** With 65 routers, `revoked_key_in_use` ended at a takeover, and the router was never told to stop signing.

**Cause.** The record then keeps one revoked key per router, and that was the standby.

**Fix.** Trimming never removes the key that the router holds. If the state lacks that key all the same, as after a record of an
earlier release, the ledger decides whether it is revoked.

**Options.** A larger history would only move the limit, and slow every step of a rollover.

**Test.** `TestShortestRecordKeepsTheRevokedKeyThatTheRouterHolds`, `TestKeyThatOnlyTheLedgerKnowsAsRevokedIsStopped`.

**Cost.** At most one more key per router in the record.
