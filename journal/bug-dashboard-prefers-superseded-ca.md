# Open bug: dashboard-prefers-superseded-ca

Bug 168. A model tester found it. It is open, and no fix has been tried.

The dashboard can show a superseded CA's state, without quarantines and freezes.

Cause, as the tester read the code: operator/dashboard/fleet_source.go:176 keeps the keys of a CA that cannot confirm its lease, and
static/main.js:17 (`joinKeys`) lets the last CA win.

The expected-failure test is [its script](../knownissues/scripts/dashboard-prefers-superseded-ca).
