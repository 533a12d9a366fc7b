# The dashboard showed a superseded CA's state

Bug 168. A model tester found it. A quarantine and a freeze were missing.

**Cause.** Every CA that answered contributed keys, and the last one won.

**Fix.** The snapshot drops the keys of a CA that cannot confirm its lease if a later lease is listed, and otherwise those on which the
ledger disagrees.

**Test.** `TestSnapshotOmitsTheOutdatedKeysOfACutOffCA` fails without the fix. The bug's script failed before
and passes.

**Cost.** One further request to each CA for each snapshot.
