# Open bug: exhausted-quota-blocks-revocation

Bug 139. A model tester found it. It is open, and no fix has been tried.

With the ledger quota's reserve used, `key revoke` of the active key is not published.

Cause, as the tester read the code: ca/member/reconcile.go:85 puts the next standby in the same publication, and
repo/ledger_publication.go:94 refuses the whole ("it can still revoke keys"). The CA never retries without the new key.

The expected-failure test is [its script](../knownissues/scripts/exhausted-quota-blocks-revocation).
