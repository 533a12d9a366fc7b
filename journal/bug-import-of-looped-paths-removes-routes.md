# Open bug: import-of-looped-paths-removes-routes

Bug 176. A model tester found it. It is open, and no fix has been tried.

An import of paths with the router's own ASN succeeds and removes all imported routes.

Cause, as the tester read the code: Looped paths count as usable in bgp/mrt/dump.go `addEntry` and router/ingress/batch.go.

The expected-failure test is [its script](../knownissues/scripts/import-of-looped-paths-removes-routes).
