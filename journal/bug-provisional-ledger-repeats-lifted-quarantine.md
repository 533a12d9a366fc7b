# Open bug: provisional-ledger-repeats-lifted-quarantine

Bug 162. A model tester found it. It is open, and no fix has been tried.

While a replica runs v0.2.0, a takeover repeats a lifted quarantine and revokes the router's key.

Cause, as the tester read the code: Before the ledger starts, ca/follower/follower.go appends to a state in memory. That state outlives the
lease, never sees the other CA's decisions, overrides the member record at a takeover and is not saved.

The expected-failure test is [its script](../knownissues/scripts/provisional-ledger-repeats-lifted-quarantine).
