# Before the ledger started, a restart lost a key revocation

Bug 164. A model tester found it.

While a replica runs v0.2.0, a CA's restart loses a `key revoke` of a retired key.

Cause: for a key that is already revoked, `key revoke` only appends a ledger entry, and until the ledger starts that was in the CA's memory.

Fix: the member record carries those entries until the ledger has them, and the command waits for the record. The next process appends them again.
A file on the CA's disk would not have survived a takeover.

Test: `TestRollingUpgradeOfTheCAsBeforeTheReplicasLosesNoDecision`. Cost: the record has a new optional field with at most 512 entries. A v0.2.0 CA that
takes over ignores it and writes the record without it.
