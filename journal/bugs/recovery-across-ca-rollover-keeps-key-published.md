# A recovery across a CA key rollover left a key published in the ledger

Bug 193. A model tester found it. The key had left the views, but its emergency never ended and `ledger_revocation_unpublished` stayed.

**Cause.** The repository derived withdrawals by comparing with the previous point, without the objects of CA keys that are no longer
certified. After a recovery the trust anchor revokes the old CA key first, so nothing was left to compare with. The trust anchor's own point
had the same mistake after its key replacement.

**Fix.** The comparison for the ledger includes those objects. The checks of a publication still ignore them. Only the proposing replica
derives entries, so every release applies them alike.

**Test.** `TestLedgerSeesWhatLeavesAPointWhoseCAKeyWasReplaced` fails without the fix.

**Cost.** None. A ledger that already lists such a key as published keeps it.
