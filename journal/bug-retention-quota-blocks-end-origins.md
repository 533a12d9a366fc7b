# Open bug: retention-quota-blocks-end-origins

Bug 156. A model tester found it. It is open, and no fix has been tried.

While the retained ROAs exceed their quota, `federation end-origins` withdraws nothing unless the rest fits.

Cause, as the tester read the code: ca/publisher/roa_signer.go:93 refuses the whole set, removals included.

The expected-failure test is [its script](../knownissues/scripts/retention-quota-blocks-end-origins).
