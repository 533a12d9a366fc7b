# Open bug: emergency-on-retired-key-is-backdated

Bug 170. A model tester found it. It is open, and no fix has been tried.

The emergency row of a retired key is dated at its scheduled revocation.

Cause, as the tester read the code: ledger/apply.go:150 keeps the first revocation's time, and ledger/summary.go drops the key.

The expected-failure test is [its script](../knownissues/scripts/emergency-on-retired-key-is-backdated).
