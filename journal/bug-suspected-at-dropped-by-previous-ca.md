# Open bug: suspected-at-dropped-by-previous-ca

Bug 133. A model tester found it. It is open, and no fix has been tried.

A v0.2.0 CA drops `--suspected-at` silently.

Cause, as the tester read the code: internal/operator/cli/rollover_start.go does not check that the result has the justification.

The expected-failure test is [its script](../knownissues/scripts/suspected-at-dropped-by-previous-ca).
