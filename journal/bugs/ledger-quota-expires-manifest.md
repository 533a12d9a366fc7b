# The ledger quota let a manifest expire

Bug 140. A model tester found it.

Above the ledger quota, one pending key stops new manifests, and all keys of the member expire.

Cause, fix, test and cost are those of [bug 139](exhausted-quota-blocks-revocation.md): the pending key was in every publication,
also in those that only replaced the manifest or the ROAs.
