# Open bug: initial-copy-counts-as-original-disk

Bug 153. A model tester found it. It is open, and no fix has been tried.

A copy from before an epoch's first start counts as an original disk, and an acknowledged revocation can be lost.

Cause, as the tester read the code: repo/store/store.go:120 accepts an empty FileID, also when peers have a longer log.

The expected-failure test is [its script](../knownissues/scripts/initial-copy-counts-as-original-disk).
