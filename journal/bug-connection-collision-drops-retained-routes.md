# Open bug: connection-collision-drops-retained-routes

Bug 175. A model tester found it. It is open, and no fix has been tried.

A connection collision during a peer's restart drops its retained routes.

Cause, as the tester read the code: `EndSession` in router/ingress/retention.go.

The expected-failure test is [its script](../knownissues/scripts/connection-collision-drops-retained-routes).
