# Open bug: health-json-omits-ledger-alarms

Bug 172. A model tester found it. It is open, and no fix has been tried.

A member's `health --json` omits the ledger's alarms.

Cause, as the tester read the code: operator/cli/health.go:60 prints `nodes`, not the verdict.

The expected-failure test is [its script](../knownissues/scripts/health-json-omits-ledger-alarms).
