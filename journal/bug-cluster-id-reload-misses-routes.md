# Open bug: cluster-id-reload-misses-routes

Bug 98. A model tester found it. It is open, and no fix has been tried.

A reload of `cluster_id` does not recover the routes that the old value rejected.

Cause, as the tester read the code: internal/router/ingress/batch.go:190 treats a CLUSTER_LIST loop as a withdrawal, so the routes are not
stored, and the reload sends no ROUTE-REFRESH.

The expected-failure test is [its script](../knownissues/scripts/cluster-id-reload-misses-routes).
