# Open bug: ledger-quota-expires-manifest

Bug 140. A model tester found it. It is open, and no fix has been tried.

Above the ledger quota, one pending key stops new manifests, and all keys of the member expire.

Cause, as the tester read the code: The CA puts a pending key into every publication, and repo/ledger_publication.go refuses the whole
publication.

The expected-failure test is [its script](../knownissues/scripts/ledger-quota-expires-manifest).
