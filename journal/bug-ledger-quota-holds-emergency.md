# Open bug: ledger-quota-holds-emergency

Bug 138. A model tester found it. It is open, and no fix has been tried.

Just above the ledger quota, an emergency can stay in `publish` without a deadline.

Cause, as the tester read the code: repo/ledger_publication.go:94 grants the reserve only if the same publication withdraws a key.
ca/rollover/emergency.go:86 has no deadline for a standby whose publication is refused.

The expected-failure test is [its script](../knownissues/scripts/ledger-quota-holds-emergency).
