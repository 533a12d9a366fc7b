# Open bug: re-added-router-skips-fallback-wait

Bug 149. A model tester found it. It is open, and no fix has been tried.

A router that reloads remove and restore rolls its key without waiting for a cut-off router, which loses routes.

Cause, as the tester read the code: ca/rollover/gates.go:101 exempts every ActorRecovery rollover.

The expected-failure test is [its script](../knownissues/scripts/re-added-router-skips-fallback-wait).
