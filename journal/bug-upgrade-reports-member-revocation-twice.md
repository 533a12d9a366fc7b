# Open bug: upgrade-reports-member-revocation-twice

Bug 134. A model tester found it. It is open, and no fix has been tried.

A member's revocation under v0.2.0 becomes two rows with wrong times.

Cause, as the tester read the code: internal/repo/ledger_start.go:56, and internal/ca/anchor/decisions.go:74, :95.

The expected-failure test is [its script](../knownissues/scripts/upgrade-reports-member-revocation-twice).
