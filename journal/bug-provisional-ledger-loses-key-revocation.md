# Open bug: provisional-ledger-loses-key-revocation

Bug 164. A model tester found it. It is open, and no fix has been tried.

While a replica runs v0.2.0, a CA's restart loses a `key revoke` of a retired key.

Cause, as the tester read the code: Before the ledger starts, ca/follower/follower.go appends to a state in memory. That state outlives the
lease, never sees the other CA's decisions, overrides the member record at a takeover and is not saved.

The expected-failure test is [its script](../knownissues/scripts/provisional-ledger-loses-key-revocation).
