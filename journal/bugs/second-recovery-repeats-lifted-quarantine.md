# A second recovery repeated a lifted quarantine

Found by a model tester. A takeover revoked the router's good key.

**Cause.** The CA recognised a lifted quarantine by its rollover, which the first recovery had lost.

**Fix.** The state keeps the ID of the ledger's entry.

**Test.** `TestLiftedQuarantineStaysLiftedInARecordWithoutItsRollover`.

**Cost.** The state and the record have the optional field `quarantine_id`.
