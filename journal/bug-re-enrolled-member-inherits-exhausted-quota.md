# Open bug: re-enrolled-member-inherits-exhausted-quota

Bug 141. A model tester found it. It is open, and no fix has been tried.

A member that enrols again inherits the ledger quota that its revoked credentials used.

Cause, as the tester read the code: ledger/apply.go:56 counts across enrolments; ledger/quota.go.

The expected-failure test is [its script](../knownissues/scripts/re-enrolled-member-inherits-exhausted-quota).
