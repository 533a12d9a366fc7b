# Open bug: dry-run-misses-idle-stalled-session

Bug 74. A model tester found it. It is open, and no fix has been tried.

A dry run lists no risk for an idle stalled session, and the emergency loses its routes.

The expected-failure test is [its script](../knownissues/scripts/dry-run-misses-idle-stalled-session).
