# Open bug: emergency-alert-misses-revocations

Bug 136. A model tester found it. It is open, and no fix has been tried.

The emergency alert misses `key revoke` and `federation revoke`.

Cause, as the tester read the code: internal/repo/ledger_monitor.go:129, :133.

The expected-failure test is [its script](../knownissues/scripts/emergency-alert-misses-revocations).
