# Open bug: reload-expires-retired-route

Bug 68. A model tester found it. It is open, and no fix has been tried.

An import policy reload or `peer drain` drops a route under a retired key at once.

Cause, as the tester read the code: router/rib/update.go:116 (storeInvalidSuccessor) takes the local change for a changed route;
ingress/commit.go:131 schedules the expiry.

The expected-failure test is [its script](../knownissues/scripts/reload-expires-retired-route).
